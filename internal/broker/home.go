package broker

import (
	"bytes"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// hedgeDelay is how long one relay has to answer before another is tried too.
	// An answer takes a STUN round trip and two trips through the front.
	hedgeDelay = time.Second
	// minResumeHedgeDelay is the floor of the shorter delay of a resume, whose user
	// is stalled. It applies to the first earlyHedgeCount relays.
	minResumeHedgeDelay = 300 * time.Millisecond
	earlyHedgeCount     = 2
	// maxAttempts bounds the relays that one offer occupies and is disclosed to.
	maxAttempts = 4
	// offerTimeout bounds an offer at its home, well within a CDN's timeout.
	offerTimeout = 5 * time.Second
	// recoveryDelay is how long a retried offer waits for an earlier relay to post
	// its answer again.
	recoveryDelay = signaling.AnswerRepostInterval + 500*time.Millisecond
	// refusalDelay is the same wait when no other relay is free. It allows one late or lost post.
	refusalDelay = recoveryDelay + signaling.AnswerRepostInterval
	// answerMemory outlasts a client's retries and a relay's setup deadline.
	answerMemory      = 15 * time.Second
	maxFinishedOffers = 1 << 17
	// maxActiveOffers bounds the offers at one home. Other kinds stop at half, which
	// leaves room for the sessions of a lost site.
	maxActiveOffers = 1 << 16
	// maxSinks bounds the duplicate requests that wait for one offer.
	maxSinks = 4
)

// resultSink is a request that waits for an offer's result, here or on a peer.
type resultSink struct {
	local *clientRequest
	peer  *peer
	key   uint64
}

// attempt is one relay that was given the offer.
type attempt struct {
	handOutResult
	startedAt  instant
	isDeclined bool
}

// offer is an offer at its home, from its arrival to an answer or a refusal.
// Broker.mutex guards it.
type offer struct {
	admittedOffer
	bridge   string
	sinks    []resultSink
	attempts []attempt
	deadline instant
	// refuseAfter delays a refusal while a relay that a lost home chose may still answer.
	refuseAfter instant
	// waitDeadline ends the current wait for returning slots.
	waitDeadline instant
	search       search
	// timer fires at wakeAt and starts the next search.
	timer  *time.Timer
	wakeAt instant
	// earlyDeclines arrived before the peer's report of the hand-out.
	earlyDeclines []signaling.MatchID
}

// submitOffer runs on the offer's home.
func (b *Broker) submitOffer(admitted admittedOffer, sink resultSink) {
	request := admitted.request
	if finished, found := b.finishedOffers.get(request.ID, b.now); found {
		b.deliverResult(sink, offerResult{encodedAnswer: finished.encoded})
		return
	}
	if reason, found := b.slowRefusals.get(request.ID, b.now); found {
		b.deliverResult(sink, offerResult{refusal: signaling.Refusal{Reason: reason, RetryAfter: b.getRetryHint(request.Kind)}})
		return
	}
	o := b.offers[request.ID]
	limit := maxActiveOffers
	if request.Kind != signaling.KindResume {
		limit /= 2
	}
	if o != nil && len(o.sinks) < maxSinks {
		o.sinks = append(o.sinks, sink)
		return
	}
	if o != nil || len(b.offers) >= limit {
		b.deliverResult(sink, offerResult{refusal: signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: b.getRetryHint(request.Kind)}})
		return
	}
	o = &offer{admittedOffer: admitted, bridge: b.chooseBridge(request.OwnerHint), sinks: []resultSink{sink}, deadline: b.now + offerTimeout}
	b.offers[request.ID] = o
	switch {
	case o.bridge == "":
		b.refuseOffer(o, signaling.ReasonNoBridge)
	case request.IsRetry:
		o.refuseAfter = b.now + refusalDelay
		b.scheduleOffer(o, b.now+recoveryDelay)
	default:
		// A front repeats a request unchanged when a node fails, so IsRetry may be missing.
		if !b.isMembershipStable() {
			o.refuseAfter = b.now + refusalDelay
		}
		b.startSearch(o, true)
	}
}

// scheduleOffer replaces the offer's timer.
func (b *Broker) scheduleOffer(o *offer, at instant) {
	o.wakeAt = min(at, o.deadline)
	if o.timer != nil {
		o.timer.Reset(o.wakeAt - b.now)
		return
	}
	o.timer = time.AfterFunc(o.wakeAt-b.now, func() {
		b.lock()
		defer b.unlock()
		if b.offers[o.request.ID] == o && b.now >= o.wakeAt {
			b.handleOfferTimer(o)
		}
	})
}

func (b *Broker) handleOfferTimer(o *offer) {
	if o.search.claimKey != 0 {
		o.refuseAfter = b.now + refusalDelay // The slow peer may still hand the offer out.
	}
	switch {
	case b.now >= o.deadline:
		b.refuseOffer(o, signaling.ReasonNoAnswer)
	case len(o.attempts) >= maxAttempts:
		b.stopSearch(o)
		b.scheduleOffer(o, o.deadline)
	default:
		// An offer that has waited in vain for returning slots does not wait again.
		b.startSearch(o, o.search.waitQueue == nil)
	}
}

// addAttempt records a hand-out, and hedges if no answer follows.
func (b *Broker) addAttempt(o *offer, result handOutResult) {
	if len(o.attempts) > 0 {
		b.metrics.hedges.Inc()
	}
	o.attempts = append(o.attempts, attempt{handOutResult: result, startedAt: b.now})
	delay := hedgeDelay
	if o.request.Kind == signaling.KindResume && len(o.attempts) <= earlyHedgeCount {
		delay = min(max(b.answerLatency.getUpperBound(), minResumeHedgeDelay), hedgeDelay)
	}
	b.scheduleOffer(o, b.now+delay)
	if slices.Contains(o.earlyDeclines, result.match) {
		b.handleDecline(o, result.match)
	}
}

func (b *Broker) handleDecline(o *offer, match signaling.MatchID) {
	index := slices.IndexFunc(o.attempts, func(a attempt) bool { return a.match == match })
	if index < 0 && len(o.earlyDeclines) < maxAttempts {
		o.earlyDeclines = append(o.earlyDeclines, match)
	}
	if index < 0 || o.attempts[index].isDeclined {
		return
	}
	o.attempts[index].isDeclined = true
	if len(o.attempts) >= maxAttempts {
		b.handleEmptySearch(o)
	} else if index == len(o.attempts)-1 && o.search.claimKey == 0 {
		b.startSearch(o, true)
	}
}

// handleEmptySearch refuses the offer, unless a relay may still answer it.
func (b *Broker) handleEmptySearch(o *offer) {
	switch {
	case slices.ContainsFunc(o.attempts, func(a attempt) bool { return !a.isDeclined }):
		b.scheduleOffer(o, b.now+hedgeDelay/4)
	case b.now < o.refuseAfter:
		b.scheduleOffer(o, min(b.now+hedgeDelay/4, o.refuseAfter))
	case len(o.attempts) >= maxAttempts:
		b.refuseOffer(o, signaling.ReasonNoAnswer)
	case o.request.Kind == signaling.KindSpare:
		b.refuseOffer(o, signaling.ReasonNoSurplus)
	default:
		b.refuseOffer(o, signaling.ReasonNoRelay)
	}
}

func (b *Broker) getRetryHint(kind signaling.Kind) time.Duration {
	return b.demand.getRetryHint(kind, b.pool.getMatchRate(b.now), b.now)
}

func (b *Broker) refuseOffer(o *offer, reason signaling.Reason) {
	hint := b.getRetryHint(o.request.Kind)
	if age := b.now - (o.deadline - offerTimeout); age > recoveryDelay {
		b.slowRefusals.put(o.request.ID, reason, b.now)
	}
	// A confined offer is refused for its subset, which says nothing of the pool.
	if reason == signaling.ReasonNoRelay && !o.search.wasConfined {
		b.demand.addRefusal(o.request.Kind, &o.search.preference, hint, b.now)
	}
	b.finishOffer(o, offerResult{refusal: signaling.Refusal{Reason: reason, RetryAfter: hint}})
}

func (b *Broker) removeOffer(o *offer) {
	delete(b.offers, o.request.ID)
	b.stopSearch(o)
	if o.timer != nil {
		o.timer.Stop()
	}
}

// finishOffer delivers the result, and reports the relays that declined, or had
// hedgeDelay to answer and did not.
func (b *Broker) finishOffer(o *offer, result offerResult) {
	b.removeOffer(o)
	result.disclosedCount = uint8(len(o.attempts))
	for _, sink := range o.sinks {
		b.deliverResult(sink, result)
		result.disclosedCount = 0
	}
	for _, a := range o.attempts {
		if bytes.HasPrefix(result.encodedAnswer, a.match[:]) {
			b.answerLatency.addSample(min(b.now-a.startedAt, hedgeDelay))
			break
		}
		if match, isValid := b.getKeys().decodeMatchID(a.match); isValid && (a.isDeclined || b.now-a.startedAt >= hedgeDelay) {
			b.reportOutcome(signaling.Outcome{Match: a.match, Result: signaling.ResultNoData}, match, witnessBroker)
		}
	}
}

func (b *Broker) deliverResult(sink resultSink, result offerResult) {
	if sink.local != nil {
		b.completeRequest(sink.local, result)
	} else {
		b.send(sink.peer, resultMessage{sink.key, result})
	}
}
