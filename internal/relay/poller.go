package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// The delay after a failed request doubles from minBackoff to maxBackoff. One
	// failure is usually one broker node; the maximum puts a relay back in the
	// pool well within a client's 60 s window.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 10 * time.Second
	// unreachableFailureCount consecutive failures are reported to the volunteer.
	unreachableFailureCount = 3
	// minPollInterval keeps a broker that holds no polls from causing a busy loop.
	minPollInterval = 50 * time.Millisecond
	// pauseCheckInterval is how often a paused relay checks for the next day. One
	// long timer would miss the time that the host spends asleep.
	pauseCheckInterval = time.Minute
)

// poller is the state of the poll loop. While all is well each request starts
// from the reply to the last, with no timer between them.
type poller struct {
	relay        *Relay
	failureCount int
	// declined waits for the next poll.
	declined []signaling.RelayAnswer
	// onRegistered runs after each successful check of the broker.
	onRegistered func()
	isRegistered bool
}

func (r *Relay) runPollLoop(ctx context.Context, onRegistered func()) {
	p := poller{relay: r, onRegistered: onRegistered}
	for ctx.Err() == nil {
		stepContext, interrupt := context.WithCancel(ctx)
		err := p.runStep(stepContext, interrupt)
		if err != nil && stepContext.Err() == nil {
			_ = backoff.Sleep(stepContext, p.handleFailure(err)) // An interruption retries at once.
		}
		interrupt()
	}
}

// runStep does one of: wait out a pause, check the broker, poll.
func (p *poller) runStep(ctx context.Context, interrupt context.CancelFunc) error {
	r := p.relay
	r.mutex.Lock()
	// A lowered capacity is advertised once the matches beyond it have drained.
	poll := signaling.Poll{FreeSlots: r.countFreeSlots(), Capacity: max(r.limits.Capacity, len(r.matches))}
	pauseReason, isWaiting := r.findPauseReason(), r.brokerState == StateWaiting
	// A registration is never interrupted by a freed slot: brokerState is not StateWaiting.
	r.interruptPoll, r.isPollIdle = interrupt, poll.FreeSlots == 0
	if isWaiting && pauseReason == "" {
		poll.Answers = append(r.listPendingAnswers(), p.declined...)
		poll.Outcomes, r.outcomes, p.declined = r.outcomes, nil, nil
	}
	r.mutex.Unlock()

	switch {
	case pauseReason == StateBridgeUnreachable:
		// The broker's reply may bring a directory with other bridges.
		_, _ = r.signaler.PostAnswers(ctx, nil, nil)
		r.checkBridge(ctx)
		return backoff.Sleep(ctx, maxBackoff/2+rand.N(maxBackoff/2)) // A successful check interrupts it.
	case pauseReason != "":
		defer r.config.OnChange()
		return backoff.Sleep(ctx, pauseCheckInterval)
	case !isWaiting:
		return p.checkBroker(ctx)
	}
	return p.sendPoll(ctx, poll)
}

// checkBroker sends a request that the broker does not hold, so that the status
// is right without waiting 20 s for a poll's reply.
func (p *poller) checkBroker(ctx context.Context) (err error) {
	r := p.relay
	if p.isRegistered {
		_, err = r.signaler.PostAnswers(ctx, nil, nil)
	} else {
		err = r.signaler.Register(ctx)
	}
	if err != nil {
		return err
	}
	if p.isRegistered && p.failureCount >= unreachableFailureCount {
		r.requestRetest() // The outage may have been a move to another network.
	}
	p.isRegistered = true
	p.onRegistered()
	r.setBrokerState(StateWaiting)
	return nil
}

func (p *poller) sendPoll(ctx context.Context, poll signaling.Poll) error {
	r := p.relay
	r.config.OnEvent("poll_sent", "free_slots", poll.FreeSlots, "capacity", poll.Capacity)
	result, err := r.signaler.Poll(ctx, poll)
	r.cancelMatches(result.Cancelled)
	if err != nil {
		return err
	}
	p.failureCount = 0
	if result.Age > signaling.MaxPollAge {
		// P5. The host was asleep or frozen, and may now be on another network.
		r.requestRetest()
		return nil
	}
	if len(result.Offers) == 0 {
		return backoff.Sleep(ctx, minPollInterval-result.Age)
	}
	p.acceptOffers(result)
	return nil
}

// acceptOffers returns once each offer has an answer, which the next poll carries.
func (p *poller) acceptOffers(result signaling.PollResult) {
	r := p.relay
	var started []*match
	for _, offer := range result.Offers {
		if r.hasMatch(offer.Match) {
			continue // A duplicated request. The next poll repeats its answer.
		}
		m := r.acquireSlot(offer)
		if m == nil {
			p.decline(offer)
			continue
		}
		r.config.OnEvent("match_started", "offer", offer.Offer.String(), "match", offer.Match.String(), "poll_age_ms", int(result.Age.Milliseconds()))
		r.matchGroup.Go(m.run)
		started = append(started, m)
	}
	for _, m := range started {
		select {
		case <-m.answered:
		case <-m.ctx.Done():
			p.decline(m.offer)
		}
	}
}

func (p *poller) decline(offer signaling.RelayOffer) {
	p.declined = append(p.declined, signaling.RelayAnswer{Offer: offer.Offer, Match: offer.Match, IsDeclined: true})
}

// handleFailure updates the status and returns the delay before the next request.
func (p *poller) handleFailure(err error) time.Duration {
	r := p.relay
	r.config.OnEvent("poll_failed", "error", err.Error())
	if refusal, isRefusal := errors.AsType[*signaling.RefusedError](err); isRefusal {
		switch refusal.Reason {
		case signaling.ReasonExcludedCountry, signaling.ReasonExcludedNetwork:
			r.setBrokerState(StateExcluded)
		case signaling.ReasonPrefixFull:
			r.setBrokerState(StatePrefixFull)
		default:
		}
		return refusal.RetryAfter
	}
	p.failureCount++
	if p.failureCount >= unreachableFailureCount {
		r.setBrokerState(StateBrokerUnreachable)
	}
	return backoff.Exponential{Initial: minBackoff, Limit: maxBackoff}.GetDelay(p.failureCount - 1)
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
		if m.answer != nil && !m.isConnected && m.ctx.Err() == nil {
			answers = append(answers, *m.answer)
		}
	}
	return answers
}

// cancelMatches ends the matches that lost to another relay. One whose client has
// connected stays: after a broker failure, a client may use either answer.
func (r *Relay) cancelMatches(ids []signaling.MatchID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, m := range r.matches {
		if !m.isConnected && slices.Contains(ids, m.offer.Match) {
			m.cancel(endCancelled)
		}
	}
}
