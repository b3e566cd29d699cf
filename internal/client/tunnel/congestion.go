package tunnel

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A relay that acknowledges everything and delivers nothing leads to a failed bridge or to
// a congested one. A few new matches get around a failed node. More would only add their
// handshakes to the congestion, from every session at once, so each session has a budget.

const (
	// requestBurst covers a failed ingress, and two replacements that dial it again.
	requestBurst = 3
	// requestInterval keeps a session's handshakes, about 20 kB each, near 1 kB/s.
	requestInterval = 20 * time.Second
	// bridgeSilenceMemory spans the gaps in which a congested path looks healthy.
	bridgeSilenceMemory = 10 * time.Second
	// finalResumePeriod is the end of the resume window, in which no budget applies.
	finalResumePeriod = 12 * time.Second
	// slowAttachTimeout replaces rendezvous.StageTimeout for an attach whose relay is
	// alive. It covers that relay's dial and one round trip through full queues.
	slowAttachTimeout = 20 * time.Second
)

// requestBudget paces one session's matches while the fault is beyond its relays.
type requestBudget struct {
	limiter *rate.Limiter
	// silenceTime is when a live relay last led to a silent bridge.
	silenceTime time.Time
}

func newRequestBudget() requestBudget {
	return requestBudget{limiter: rate.NewLimiter(rate.Every(requestInterval), requestBurst)}
}

func (b *requestBudget) isInForce(now time.Time) bool {
	return now.Sub(b.silenceTime) < bridgeSilenceMemory
}

// hasRequests reports whether count requests could start now.
func (b *requestBudget) hasRequests(now time.Time, count float64) bool {
	return !b.isInForce(now) || b.limiter.TokensAt(now) >= count
}

// chargeMatch is not called for a refused request, which costs no bridge anything.
func (b *requestBudget) chargeMatch(now time.Time) {
	if b.isInForce(now) {
		b.limiter.AllowN(now, 1) // An exempt request may find the budget empty.
	}
}

// isWaitingForBridge reports whether the relay of m is alive, and no reply comes through it.
func (t *tunnel) isWaitingForBridge(now time.Time, m *match) bool {
	return m.isSilentBeyondRelay(0) || (t.isAttachStalled(now, m) && m.latestCarrier.IsAcknowledged())
}

// checkBridgeSilence updates the budget from the last stats.
func (t *tunnel) checkBridgeSilence(now time.Time) {
	t.isBridgeSilent = slices.ContainsFunc(t.matches, func(m *match) bool { return t.isWaitingForBridge(now, m) })
	if t.isBridgeSilent {
		t.budget.silenceTime = now
	} else if t.hasHealthyPath && !t.budget.isInForce(now) {
		t.detourCount = 0
	}
}

// allowsUrgentRequest exempts a session that has nothing left to wait for.
func (t *tunnel) allowsUrgentRequest(now time.Time) bool {
	return !t.isBridgeSilent || t.budget.hasRequests(now, 1) || t.isResumeWindowEnding()
}

func (t *tunnel) isResumeWindowEnding() bool {
	timeLeft := t.getResumeTimeLeft()
	return timeLeft > 0 && timeLeft < finalResumePeriod
}

// allowsSpareRequest leaves one request for an outage.
func (t *tunnel) allowsSpareRequest(now time.Time) bool { return t.budget.hasRequests(now, 2) }
