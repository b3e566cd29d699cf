package broker

import (
	"slices"

	"pathfrost.org/pathfrost/internal/signaling"
)

// checkedAnswer is a relay's answer to an offer that the relay was really given.
type checkedAnswer struct {
	answerMessage
	hasMoreSlots bool
}

// checkAnswers drops answers whose match ID was not issued to this relay for
// this offer, and removes the candidates that clients must not contact.
func (b *Broker) checkAnswers(keys *keyring, p *poll, posted []signaling.RelayAnswer) (checked []checkedAnswer) {
	for _, answer := range posted {
		match, isValid := keys.decodeMatchID(answer.Match)
		if !isValid || match.relay != p.credential.relay || match.offerTag != getOfferTag(answer.Offer) {
			continue
		}
		message := answerMessage{offer: answer.Offer, match: answer.Match, postCount: answer.PostCount}
		if !answer.IsDeclined {
			message.encoded = (&signaling.Answer{
				Match: answer.Match, RelayClass: match.relayClass, Domain: p.domain,
				Descriptor: answer.Descriptor.FilterCandidates(b.settings.AllowPrivateCandidates),
			}).AppendTo(make([]byte, 0, answerBufferSize))
		}
		checked = append(checked, checkedAnswer{message, match.hasMoreSlots})
	}
	return checked
}

// answerBufferSize fits an answer with two candidates.
const answerBufferSize = 192

// routeAnswer takes an answer that arrived in p to its offer's home.
func (b *Broker) routeAnswer(answer *checkedAnswer, p *poll) {
	if _, isHeldHere := b.returningPolls[answer.match]; isHeldHere {
		b.endReturn(answer.match)
	} else if answer.hasMoreSlots {
		b.sendUrgentStatus()
		b.broadcast(returnedMessage{answer.match})
	}
	home := b.findHome(answer.offer)
	if home == nil || b.offers[answer.offer] != nil {
		b.addVerdict(p, answer.match, b.acceptAnswer(answer.answerMessage))
		return
	}
	if p.verdictKey == 0 {
		p.verdictKey = b.newRequestKey()
		b.pollsAwaitingVerdict[p.verdictKey] = p
	}
	p.awaitedVerdictCount++
	answer.verdictKey = p.verdictKey
	b.send(home, answer.answerMessage)
}

// verdict is what became of an answer at its offer's home.
type verdict uint8

const (
	verdictAccepted verdict = iota
	verdictCancelled
	// verdictUndelivered means that the offer may be at a node that is out of reach.
	verdictUndelivered
	// verdictCancelledIfPostedOnce is for a cluster in which the offer may have another home.
	verdictCancelledIfPostedOnce
	verdictCount = 4
)

// addVerdict completes p if its relay has to act.
func (b *Broker) addVerdict(p *poll, match signaling.MatchID, v verdict) {
	p.reply.MayHaveOtherHome = p.reply.MayHaveOtherHome || v == verdictCancelledIfPostedOnce
	if (v == verdictCancelled || v == verdictCancelledIfPostedOnce) && !slices.Contains(p.reply.Cancelled, match) {
		p.reply.Cancelled = append(p.reply.Cancelled, match)
	}
	if v != verdictAccepted {
		p.reply.HasUndeliveredAnswer = p.reply.HasUndeliveredAnswer || v == verdictUndelivered
		b.completePoll(p)
	}
}

func (b *Broker) applyVerdict(m verdictMessage) {
	if p := b.pollsAwaitingVerdict[m.key]; p != nil {
		b.addVerdict(p, m.match, m.verdict)
		if p.awaitedVerdictCount--; (p.capacity == 0 || len(p.matches) > 0) && p.awaitedVerdictCount == 0 {
			b.completePoll(p)
		}
	}
}

// finishedOffer is what a node remembers of an offer for the client's retry.
type finishedOffer struct {
	encoded []byte
	// losers are the other matches that this node made, if its choice is certain
	// to be the one that the client got. Only these are cancelled.
	losers []signaling.MatchID
	// wasHome means that the answer went from here to a request for the offer.
	wasHome bool
}

// acceptAnswer runs on the offer's home.
func (b *Broker) acceptAnswer(answer answerMessage) (v verdict) {
	isDeclined := answer.encoded == nil
	o := b.offers[answer.offer]
	switch {
	case o != nil && isDeclined:
		b.handleDecline(o, answer.match)
	case o != nil:
		if !o.hasLiveSink() {
			v = b.getDeliveryVerdict(answer, false)
		}
		b.finishedOffers.put(answer.offer, finishedOffer{answer.encoded, b.listLosers(o, answer.match), o.hasLiveSink()}, b.now)
		result := offerResult{encodedAnswer: answer.encoded}
		if len(o.attempts) > 0 {
			result.relayWait = max(b.now-o.attempts[0].startedAt-answer.queueDelay, 0)
		}
		b.finishOffer(o, result)
	case !isDeclined:
		finished, found := b.finishedOffers.get(answer.offer, b.now)
		if !found {
			finished = finishedOffer{encoded: answer.encoded}
		} else if b.mayBeReplaced() {
			finished.losers = nil
		} else if isLoser := slices.Contains(finished.losers, answer.match); isLoser && b.isClusterWhole() {
			return verdictCancelled
		} else if isLoser && answer.postCount == 1 {
			return verdictCancelledIfPostedOnce
		}
		b.finishedOffers.put(answer.offer, finished, b.now)
		v = b.getDeliveryVerdict(answer, finished.wasHome)
	}
	// The client may be waiting at another node that took itself for the home.
	if !answer.isBroadcast && (o == nil || !b.isMembershipStable()) {
		answer.isBroadcast, answer.verdictKey = true, 0
		b.broadcast(answer)
	}
	return v
}

const (
	// overduePostCount is reached 2 s after an answer whose client has not connected.
	// The reply may have been lost, and the client may be asking another node.
	overduePostCount = 3
	// maxRedeliveredPostCount ends the search for a node that is down. So many posts
	// miss a reachable node of three less than once in a million.
	maxRedeliveredPostCount = 40
)

// getDeliveryVerdict has the relay spread an answer over a partition, which this
// node cannot tell from a peer that is down.
func (b *Broker) getDeliveryVerdict(answer answerMessage, wasHome bool) verdict {
	if b.hasMissingPeer() && (!wasHome || answer.postCount >= overduePostCount) && answer.postCount < maxRedeliveredPostCount {
		return verdictUndelivered
	}
	return verdictAccepted
}

// listLosers returns nothing if a request for the offer may have moved to another
// home, which may have chosen another of these matches.
func (b *Broker) listLosers(o *offer, winner signaling.MatchID) (losers []signaling.MatchID) {
	if b.mayBeReplaced() || slices.ContainsFunc(o.sinks, func(sink resultSink) bool { return sink.peer != nil && b.isRecentlyLost(sink.peer) }) {
		return nil
	}
	for _, a := range o.attempts {
		if a.match != winner {
			losers = append(losers, a.match)
		}
	}
	return losers
}
