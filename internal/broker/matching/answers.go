package matching

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// RecordTTL is how long a node keeps an answer after its last post, and a confirmation or
	// a withdrawal. It outlasts a client's requests for one offer.
	RecordTTL        = 15 * time.Second
	maxAnswerRecords = 1 << 17
	// maxQueryCount bounds the requests for one answer that bypass admission on one node.
	maxQueryCount = 8
	// maxRepostGap without a post shows that a relay no longer holds its answer.
	maxRepostGap = 4 * signaling.AnswerRepostInterval
)

// answerRecord caches the answers to one offer that this node has seen, the first one first.
// The relays own them: a node that has lost its cache has it again after one round of reposts.
type answerRecord struct {
	answers    []cachedAnswer
	queryCount int
}

type cachedAnswer struct {
	Answer
	postedAt timing.Instant
}

// IsCacheComplete reports whether a node that has run for uptime has had every answer reposted.
// Until then it must leave the queries that it cannot answer to other nodes.
func IsCacheComplete(uptime timing.Instant) bool {
	return uptime.Sub(0) >= signaling.AnswerRepostInterval*3/2
}

// AdmitQuery reports whether this node has an answer for tag. The request must then be opened
// however busy the node is.
func (e *Engine) AdmitQuery(tag signaling.OfferTag) bool {
	record, _ := e.answers.Get(tag, e.now)
	if record == nil || record.queryCount >= maxQueryCount {
		return false
	}
	record.queryCount++
	return true
}

// findAnswer returns an encoded answer to offer, or nil. Unless match is zero, it must be that
// one, and its relay must still post it.
func (e *Engine) findAnswer(offer signaling.OfferID, match signaling.MatchID) []byte {
	for _, cached := range e.listAnswers(offer.GetTag()) {
		isSelected := match == signaling.MatchID{} || (match == cached.Match && e.now.Sub(cached.postedAt) <= maxRepostGap)
		if cached.Offer == offer && isSelected {
			return cached.Encoded
		}
	}
	return nil
}

// receiveAnswer takes a post from a peer. Only this cell may know that the answer is unneeded.
func (e *Engine) receiveAnswer(sender *membership.Node, answer Answer) {
	if e.cells.isRemote(sender) && answer.Encoded != nil && e.isUnneeded(answer) {
		e.sendMessage(sender, cancellationMessage{answer.Match})
	}
	e.acceptAnswer(answer)
}

// acceptAnswer runs for each post of an answer, on the nodes that distributeAnswer selects.
func (e *Engine) acceptAnswer(answer Answer) {
	e.endReturn(answer.Match)
	if answer.Encoded != nil {
		e.cacheAnswer(answer)
	}
	switch o := e.offers[answer.Offer.GetTag()]; {
	case o == nil || o.Request.ID != answer.Offer:
	case answer.Encoded == nil:
		e.handleDecline(o, answer.Match)
	default:
		e.answerOffer(o, answer)
	}
}

func (e *Engine) cacheAnswer(answer Answer) {
	record, _ := e.answers.Get(answer.Offer.GetTag(), e.now)
	if record == nil {
		record = &answerRecord{}
	}
	if index := slices.IndexFunc(record.answers, func(cached cachedAnswer) bool { return cached.Match == answer.Match }); index >= 0 {
		record.answers[index].postedAt = e.now
	} else if len(record.answers) < 2*MaxAttempts {
		record.answers = append(record.answers, cachedAnswer{answer, e.now})
	}
	e.answers.Put(answer.Offer.GetTag(), record, e.now)
}

// isUnneeded reports whether the client of answer has withdrawn its offer, or a bridge has seen
// it use another answer. Nothing else cancels an answer.
func (e *Engine) isUnneeded(answer Answer) bool {
	tag := answer.Offer.GetTag()
	return e.isCancelled(answer.Match) || e.isWithdrawn(tag) || slices.ContainsFunc(e.listAnswers(tag), func(other cachedAnswer) bool {
		_, isConfirmed := e.confirmedMatches.Get(other.Match, e.now)
		return isConfirmed && other.Offer == answer.Offer && other.Match != answer.Match
	})
}

// isConnecting reports whether the relay of answer still waits for its client.
func (e *Engine) isConnecting(answer Answer) bool {
	_, isConfirmed := e.confirmedMatches.Get(answer.Match, e.now)
	return !isConfirmed && !e.isWithdrawn(answer.Offer.GetTag()) && e.findAnswer(answer.Offer, answer.Match) != nil
}

func (e *Engine) isCancelled(match signaling.MatchID) bool {
	_, found := e.cancelledMatches.Get(match, e.now)
	return found
}

func (e *Engine) isWithdrawn(tag signaling.OfferTag) bool {
	_, found := e.withdrawals.Get(tag, e.now)
	return found
}

// WithdrawOffer takes a client's verified withdrawal of the offer with the given tag.
func (e *Engine) WithdrawOffer(tag signaling.OfferTag) {
	if e.isWithdrawn(tag) {
		return
	}
	e.broadcastMessage(withdrawalMessage{tag})
	e.applyWithdrawal(tag)
	for _, cached := range e.listAnswers(tag) {
		if relayCell, _ := e.getMatchCells(cached.Match); relayCell != e.cells.own {
			e.sendToCells(cell.NewSet(relayCell), cancellationMessage{cached.Match})
		}
	}
}

func (e *Engine) listAnswers(tag signaling.OfferTag) []cachedAnswer {
	if record, _ := e.answers.Get(tag, e.now); record != nil {
		return record.answers
	}
	return nil
}

// applyWithdrawal runs on every node of a cell. It cancels the answers of relays whose polls are held here;
// the others are cancelled at their next post.
func (e *Engine) applyWithdrawal(tag signaling.OfferTag) {
	e.withdrawals.Put(tag, struct{}{}, e.now)
	if o := e.offers[tag]; o != nil {
		e.abandonOffer(o)
	}
	if ticketID, isListed := e.refusedResumes.Get(tag, e.now); isListed {
		e.unlistWaiter(ticketID)
	}
	for _, cached := range e.listAnswers(tag) {
		e.cancelAtHeldPoll(cached.Match)
	}
}

// applyCancellation is applyWithdrawal for one match that another cell has found unneeded.
func (e *Engine) applyCancellation(sender *membership.Node, match signaling.MatchID) {
	if e.isCancelled(match) {
		return
	}
	e.cancelledMatches.Put(match, struct{}{}, e.now)
	e.cancelAtHeldPoll(match)
	if e.cells.isRemote(sender) {
		e.broadcastMessage(cancellationMessage{match})
	}
}

func (e *Engine) cancelAtHeldPoll(match signaling.MatchID) {
	record, _ := e.cluster.Matches.DecodeMatchID(match)
	if held := e.pool.FindPoll(record.Relay); held != nil {
		e.cancelMatch(held.Owner.(*Poll), match)
	}
}

// cancelMatch tells the relay of p to release match. Any beyond the reply's limit are cancelled
// at their next post.
func (e *Engine) cancelMatch(p *Poll, match signaling.MatchID) {
	if len(p.Cancelled) < signaling.MaxAnswers {
		p.Cancelled = append(p.Cancelled, match)
	}
	e.completePoll(p)
}
