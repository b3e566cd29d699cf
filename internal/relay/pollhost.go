package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

// pauseCheckInterval is how often a paused relay checks for the next day. One
// long timer would miss the time that the host spends asleep.
const pauseCheckInterval = time.Minute

// limitRefreshInterval keeps the traffic of a relay that its limits have paused small.
const limitRefreshInterval = 20 * time.Minute

// pollHost is a Relay as its poll loop sees it.
type pollHost struct {
	*Relay
	// onRegistered runs after each successful check of the broker.
	onRegistered func()
	// limitRefreshes limits the directory requests while a limit is exceeded.
	limitRefreshes *rate.Limiter
}

func (r *Relay) runPollLoop(ctx context.Context, onRegistered func()) {
	RunPollLoop(ctx, r.signaler, pollHost{r, onRegistered, rate.NewLimiter(rate.Every(limitRefreshInterval), 1)})
}

func (h pollHost) PrepareStep(interrupt context.CancelFunc) PollStep {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.enforceLimits() // The hours can end while no data flows.
	select {
	case h.pollStepStarted <- struct{}{}:
	default:
	}
	// A lowered capacity is advertised once the matches beyond it have drained.
	step := PollStep{IsWaiting: h.brokerState == StateWaiting, Poll: signaling.Poll{FreeSlots: h.countAdvertisedSlots(), Capacity: max(h.limits.Capacity, len(h.matches))}}
	step.Poll.AcceptsPaced = h.acceptsPaced()
	step.Poll.NeedsEviction = step.Poll.FreeSlots > h.countFreeSlots()
	// A registration is never interrupted by a freed slot: brokerState is not StateWaiting.
	h.interruptPoll, h.isPollIdle = interrupt, step.Poll.FreeSlots == 0
	switch pauseReason := h.findPauseReason(); {
	case pauseReason == StateBridgeUnreachable:
		step.Pause = h.awaitBridge
	case pauseReason != "":
		step.Pause = func(ctx context.Context) error {
			defer h.config.OnChange()
			err := backoff.Sleep(ctx, pauseCheckInterval)
			if err == nil && (!pauseReason.isExceededLimit() || h.limitRefreshes.Allow()) {
				h.refreshDirectory(ctx)
			}
			return err
		}
	case step.IsWaiting:
		step.Poll.Answers, step.Poll.Outcomes, h.outcomes = h.listPendingAnswers(), h.outcomes, nil
	}
	return step
}

// refreshDirectory replaces the poll of a paused relay: the reply may bring other fronts, bridges or STUN servers.
func (h pollHost) refreshDirectory(ctx context.Context) { _, _ = h.signaler.PostAnswers(ctx, nil, nil) }

func (h pollHost) awaitBridge(ctx context.Context) error {
	h.refreshDirectory(ctx)
	h.checkBridge(ctx)
	return backoff.Sleep(ctx, maxBackoff/2+rand.N(maxBackoff/2)) // A successful check interrupts it.
}

func (h pollHost) SetBrokerState(state State) {
	if state == StateWaiting {
		h.onRegistered()
	}
	h.setBrokerState(state)
}

func (h pollHost) NotifyPossibleNetworkChange()            { h.requestRetest() }
func (h pollHost) CancelMatches(ids []signaling.MatchID)   { h.cancelMatches(ids) }
func (h pollHost) LogEvent(name string, attributes ...any) { h.config.OnEvent(name, attributes...) }

func (h pollHost) AcceptOffers(result signaling.PollResult) (declined []signaling.RelayOffer) {
	var started []*match
	for _, offer := range result.Offers {
		if h.hasMatch(offer.Match) {
			continue // A duplicated request. The next poll repeats its answer.
		}
		h.evictStalledMatches()
		m := h.acquireSlot(offer)
		if m == nil {
			declined = append(declined, offer)
			continue
		}
		h.config.OnEvent("match_started", "offer", offer.Offer.String(), "match", offer.Match.String(), "poll_age_ms", int(result.Age.Milliseconds()))
		h.matchGroup.Go(m.run)
		started = append(started, m)
	}
	for _, m := range started {
		select {
		case <-m.answered:
		case <-m.ctx.Done():
			declined = append(declined, m.offer)
		}
	}
	return declined
}

func (r *Relay) setBrokerState(state State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state == StateExcluded {
		r.drainMatchesFrom(0)
	}
	r.brokerState = state
	r.config.OnChange()
}

func (r *Relay) hasMatch(id signaling.MatchID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.matches, func(m *match) bool { return m.offer.Match == id })
}

// listPendingAnswers returns the answers whose client has not connected. It needs mutex.
func (r *Relay) listPendingAnswers() []signaling.RelayAnswer {
	var answers []signaling.RelayAnswer
	for _, m := range r.matches {
		if m.answer != nil && !m.isConnected() && m.ctx.Err() == nil {
			answers = append(answers, *m.answer)
		}
	}
	return answers
}

// cancelMatches ends the matches that lost to another relay. One whose client has
// connected stays, whatever a broker says.
func (r *Relay) cancelMatches(ids []signaling.MatchID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, m := range r.matches {
		if !m.isConnected() && slices.Contains(ids, m.offer.Match) {
			m.cancel(endCancelled)
		}
	}
}
