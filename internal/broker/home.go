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
	// maxHedgeDelay applies when every answer is slow, as behind an overloaded front,
	// where hedges would only add to the load.
	maxHedgeDelay = 2 * time.Second
	// searchTimeout is how long an offer may be given to further relays.
	searchTimeout = 3500 * time.Millisecond
	// recoveryDelay is how long a retried offer waits for an earlier relay to post
	// its answer again, before it is given to another.
	recoveryDelay = signaling.AnswerRepostInterval + 500*time.Millisecond
	// answerTimeout is how long an offer is not refused after a relay may have
	// received it. It allows a slow relay to lose its first post.
	answerTimeout = maxHedgeDelay + recoveryDelay
	// offerTimeout bounds an offer at its home, well within a CDN's timeout.
	offerTimeout = searchTimeout + answerTimeout
	// searchInterval paces the searches of an offer that waits for an answer.
	searchInterval = hedgeDelay / 4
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
	bridge      string
	sinks       []resultSink
	attempts    []attempt
	submittedAt instant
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
		finished.wasHome = true
		b.finishedOffers.put(request.ID, finished, b.now)
		b.deliverResult(sink, offerResult{encodedAnswer: finished.encoded})
		return
	}
	if reason, found := b.slowRefusals.get(request.ID, b.now); found && b.isMembershipStable() {
		b.deliverResult(sink, offerResult{refusal: signaling.Refusal{Reason: reason, RetryAfter: b.getRetryHint(request.Kind)}})
		return
	}
	o := b.offers[request.ID]
	limit := maxActiveOffers
	if request.Kind != signaling.KindResume {
		limit /= 2
	}
	if o != nil && len(o.sinks) < maxSinks {
		// Another home may have had the offer meanwhile, and taken its answer.
		hadOtherHome := !o.hasLiveSink() || (request.IsRetry && !b.isClusterWhole())
		if o.sinks = append(o.sinks, sink); hadOtherHome {
			b.stopSearch(o)
			o.submittedAt, o.refuseAfter = b.now, b.now+answerTimeout
			b.scheduleOffer(o, b.now+recoveryDelay)
		}
		return
	}
	wasHandedOut := b.admission.wasHandedOut(admitted.claimTag, request.ID, b.now)
	if o != nil || (len(b.offers) >= limit && !wasHandedOut) {
		b.deliverResult(sink, offerResult{refusal: signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: b.getRetryHint(request.Kind)}})
		return
	}
	o = &offer{admittedOffer: admitted, bridge: b.chooseBridge(request.OwnerHint), sinks: []resultSink{sink}, submittedAt: b.now}
	b.offers[request.ID] = o
	switch {
	case o.bridge == "":
		b.refuseOffer(o, signaling.ReasonNoBridge)
	case request.IsRetry || wasHandedOut:
		o.refuseAfter = b.now + answerTimeout
		b.scheduleOffer(o, b.now+recoveryDelay)
	default:
		// A front repeats a request unchanged when a node fails, and that node's
		// announcement of a hand-out may have been lost with it.
		if !b.isMembershipStable() {
			o.refuseAfter = b.now + answerTimeout
		}
		b.startSearch(o, true)
	}
}

// scheduleOffer replaces the offer's timer.
func (b *Broker) scheduleOffer(o *offer, at instant) {
	o.wakeAt = min(at, o.submittedAt+offerTimeout)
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
		o.refuseAfter = b.now + answerTimeout // The slow peer may still hand the offer out.
	}
	// An offer that has waited in vain for returning slots does not wait again.
	b.startSearch(o, o.search.waitQueue == nil)
}

// mayHandOut reports whether the offer can still be given to a further relay.
func (o *offer) mayHandOut(now instant) bool {
	return len(o.attempts) < maxAttempts && now-o.submittedAt <= searchTimeout && o.hasLiveSink()
}

// hasLiveSink is false once every request for the offer is on a lost peer, which
// takes it to another home.
func (o *offer) hasLiveSink() bool {
	return slices.ContainsFunc(o.sinks, func(sink resultSink) bool { return sink.peer == nil || sink.peer.isLive })
}

// addAttempt records a hand-out, and hedges if no answer follows.
func (b *Broker) addAttempt(o *offer, result handOutResult) {
	if len(o.attempts) > 0 {
		b.metrics.hedges.Inc()
	}
	o.attempts = append(o.attempts, attempt{handOutResult: result, startedAt: b.now})
	minDelay := hedgeDelay
	if o.request.Kind == signaling.KindResume && len(o.attempts) <= earlyHedgeCount {
		minDelay = minResumeHedgeDelay
	}
	b.scheduleOffer(o, b.now+b.getHedgeDelay(minDelay))
	if slices.Contains(o.earlyDeclines, result.match) {
		b.handleDecline(o, result.match)
	}
}

func (b *Broker) getHedgeDelay(minDelay time.Duration) time.Duration {
	return min(max(b.answerLatency.getUpperBound(), minDelay), maxHedgeDelay)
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
	if (index == len(o.attempts)-1 || !o.mayHandOut(b.now)) && o.search.claimKey == 0 {
		b.startSearch(o, true)
	}
}

// handleEmptySearch refuses the offer, unless a relay may still answer it.
func (b *Broker) handleEmptySearch(o *offer) {
	refuseAt, isUnanswered := o.refuseAfter, len(o.attempts) >= maxAttempts
	timeout := answerTimeout
	if !b.isClusterWhole() {
		timeout = offerTimeout // Several posts of an answer may miss this node.
	}
	for _, a := range o.attempts {
		if !a.isDeclined {
			refuseAt, isUnanswered = max(refuseAt, a.startedAt+timeout), true
		}
	}
	switch refuseAt = min(refuseAt, o.submittedAt+offerTimeout); {
	case b.now < refuseAt && o.mayHandOut(b.now):
		b.scheduleOffer(o, min(b.now+searchInterval, refuseAt))
	case b.now < refuseAt:
		b.scheduleOffer(o, refuseAt)
	case isUnanswered:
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
	if age := b.now - o.submittedAt; age > recoveryDelay && o.hasLiveSink() {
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
			b.answerLatency.addSample(min(b.now-a.startedAt, maxHedgeDelay))
			break
		}
		if match, isValid := b.getKeys().decodeMatchID(a.match); isValid && (a.isDeclined || b.now-a.startedAt >= b.getHedgeDelay(hedgeDelay)) {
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
