package tunnel

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// A session's owner is suspect while no path works and an attach was refused, or while
// streams wait to open and live relays bring no reply. Either may be a relay's doing, so
// suspicion only redirects new streams to a second session. The first one then retries
// through that session's relay, and takes new streams again if it recovers.

const (
	// minAttachStallDelay is the least time without a reply after which an attach has
	// stalled. Above it the delay is attachStallRoundTrips; a reply takes one.
	minAttachStallDelay, attachStallRoundTrips = 400 * time.Millisecond, 2
	// maxOwnerRetryDelay bounds the wait between attaches to a suspect owner.
	maxOwnerRetryDelay = 5 * time.Second
	// freshMatchInterval separates attaches through a relay of the session's own, in
	// case only the second session's bridge cannot reach the owner.
	freshMatchInterval = 15 * time.Second
	// minFreshMatchInterval applies at the end of the resume window.
	minFreshMatchInterval = time.Second
	// silentMatchTimeout frees the scarce slots that lead to an owner which was reported
	// unreachable. Healthy lossy paths are silent for up to 3 s.
	silentMatchTimeout = 4 * time.Second
	// singleMatchSilence makes one live relay's silence as telling as that of two. It
	// outlasts a retransmission by that relay.
	singleMatchSilence = 500 * time.Millisecond
	// yieldDelay is how long a path through a live relay may be suspect while no other
	// slot is free. It outlasts two retransmissions by that relay.
	yieldDelay = 1200 * time.Millisecond
)

// getStallDelay returns how long the path handshake of m may take.
func (t *tunnel) getStallDelay(m *match) time.Duration {
	if t.roundTrip == 0 {
		// Opening the data channel took at least two round trips to the relay.
		return max(minAttachStallDelay, 2*m.handshakeTime.Sub(m.answerTime))
	}
	return max(minAttachStallDelay, attachStallRoundTrips*t.roundTrip)
}

// isAttachStalled reports whether the relay of m has connected, and no bridge replies.
func (t *tunnel) isAttachStalled(now time.Time, m *match) bool {
	return !m.isConnected && !m.isReleased && !m.handshakeTime.IsZero() && len(m.links) == 0 && now.Sub(m.handshakeTime) > t.getStallDelay(m)
}

func (t *tunnel) countStalledAttaches(now time.Time) (count int) {
	for _, m := range t.matches {
		if t.isAttachStalled(now, m) {
			count++
		}
	}
	return count
}

// isSilentBeyondRelay reports whether every path of m has been suspect for longer
// than duration, although its relay has acknowledged what the client sent.
func (m *match) isSilentBeyondRelay(duration time.Duration) bool {
	return !m.isReleased && len(m.links) > 0 && !slices.ContainsFunc(m.links, func(link *link) bool {
		return !link.stats.Suspect || link.stats.SuspectDuration < duration || !link.carrier.IsAcknowledged()
	})
}

// isSilentBeyondRelays reports whether the session's live relays point to its owner.
func (t *tunnel) isSilentBeyondRelays() bool {
	silentCount := 0
	for _, m := range t.matches {
		if m.isSilentBeyondRelay(singleMatchSilence) {
			return true
		} else if m.isSilentBeyondRelay(0) {
			silentCount++
		}
	}
	return silentCount > 1
}

// yieldUselessSlots gives back live relays that lead to no working bridge. When the
// pool is empty, these are the only slots that the client can get.
func (t *tunnel) yieldUselessSlots(now time.Time) {
	for _, m := range t.matches {
		if m.isSilentBeyondRelay(yieldDelay) || (t.isOwnerSuspect && t.isAttachStalled(now, m)) {
			t.isOwnerSuspect = t.isOwnerSuspect || t.pendingOpenCount > 0
			t.failureCount++
			m.isReleased = true
			m.cancel()
		}
	}
}

func (t *tunnel) releaseSilentMatches() {
	for _, m := range t.matches {
		hasLiveLink := slices.ContainsFunc(m.links, func(link *link) bool { return link.stats.SuspectDuration < silentMatchTimeout })
		if m.isConnected && !hasLiveLink {
			m.cancel()
		}
	}
}

// checkOwner updates isOwnerSuspect from the last stats.
func (t *tunnel) checkOwner(now time.Time) {
	switch {
	case t.hasHealthyPath:
		t.isOwnerSuspect, t.ownerRefusalCount, t.failureCount, t.ownerRetryTime = false, 0, 0, time.Time{}
	case t.ownerRefusalCount > 0:
		t.isOwnerSuspect = true
		// Other clients keep their paths: under congestion a direct one outlasts the link
		// between two nodes. A symmetric client holds the slots that are scarce.
		if t.manager.dialer.GetClass() == nat.Symmetric {
			t.releaseSilentMatches()
		}
	case t.hasConnected && t.pendingOpenCount > 0 && (t.countStalledAttaches(now) > 0 || t.isSilentBeyondRelays()):
		t.isOwnerSuspect = true
	}
	if failure := t.manager.backoff.lastFailure; failure != nil && failure.IsShortOfRelays() && !t.hasHealthyPath && t.allowsUrgentRequest(now) {
		t.yieldUselessSlots(now)
	}
}

// recordOwnerRefusal notes a path that a bridge node did not pass to the owner.
func (t *tunnel) recordOwnerRefusal(now time.Time) {
	if t.identity != nil && !t.hasHealthyPath {
		t.ownerRefusalCount++
		t.postponeOwnerRetry(now)
	}
}

func (t *tunnel) postponeOwnerRetry(now time.Time) {
	delay := getExponentialDelay(minRetryDelay, maxOwnerRetryDelay, t.failureCount)
	t.ownerRetryTime = now.Add(clampToResumeWindow(delay, t.getResumeTimeLeft()))
}

// retrySuspectOwner is requestUrgentMatch for a session that has been replaced. A
// failed bridge leaves thousands of these, so they must not compete for slots.
func (t *tunnel) retrySuspectOwner(now time.Time, c census) {
	if now.Before(t.ownerRetryTime) {
		return
	}
	isBorrowing := slices.ContainsFunc(c.pending, func(m *match) bool { return m.isBorrowed })
	timeLeft := t.getResumeTimeLeft()
	mayRequest := !slices.ContainsFunc(c.pending, func(m *match) bool { return !m.isBorrowed }) ||
		(t.isResumeWindowEnding() && len(c.pending) < maxPendingMatches)
	var lender *match
	if current := t.manager.current; current != nil {
		if index := slices.IndexFunc(current.matches, func(m *match) bool { return m.findHealthyLink() != nil }); index >= 0 {
			lender = current.matches[index]
		}
	}
	interval := freshMatchInterval
	if lender == nil {
		interval = clampToResumeWindow(maxOwnerRetryDelay, timeLeft)
	} else if timeLeft > 0 {
		// A relay grants few extra carriers, so borrowing alone can miss an owner that returns late.
		interval = min(interval, max(timeLeft/3, minFreshMatchInterval))
	}
	switch {
	case mayRequest && now.Sub(t.lastRequestTime) > interval && !now.Before(t.manager.backoff.getRetryTime(timeLeft)):
		request := t.newRequest(signaling.KindResume)
		request.RequiresMapping = t.manager.backoff.requiresMapping(now, timeLeft)
		t.startMatch(request)
	case lender != nil && !isBorrowing:
		t.borrowMatch(now, lender)
	}
}

// borrowMatch attaches over an extra carrier of another session's match.
func (t *tunnel) borrowMatch(now time.Time, lender *match) {
	via := lender.findHealthyLink().carrier
	m := t.addMatch(signaling.KindResume)
	m.grant, m.answerTime, m.isBorrowed = lender.grant, now, true
	t.manager.workers.Go(func() {
		err := t.runCarrier(m, func(ctx context.Context) (*rendezvous.Carrier, error) {
			return t.manager.dialer.ConnectExtraCarrier(ctx, via)
		})
		t.manager.update(func() {
			if err != nil {
				t.failureCount++
				t.postponeOwnerRetry(time.Now())
			}
			t.endCarrier(m, nil)
		})
	})
}

// chooseOtherBridge returns a route hint that is none of avoided, because the brokers
// take seconds to notice that a bridge is gone.
func (t *tunnel) chooseOtherBridge(avoided ...string) string {
	others := slices.DeleteFunc(slices.Clone(t.manager.store.Current().Bridges), func(bridge directory.Endpoint) bool {
		return slices.Contains(avoided, bridge.Name)
	})
	if len(avoided) == 0 || len(others) == 0 {
		return ""
	}
	return others[rand.N(len(others))].Name
}
