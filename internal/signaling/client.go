package signaling

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
)

const (
	// maxClientRetryAfter is the longest hint of a broker that a client without a relay follows.
	maxClientRetryAfter = time.Minute
	// MaxSpareRetryAfter is the same for a spare. Brokers use it while fronts defer new sessions.
	MaxSpareRetryAfter = 5 * time.Minute
	// maxTickets bounds the tickets that a client holds.
	maxTickets = 16
	// failureTTL is how long failures steer matching after the last one.
	failureTTL = 10 * time.Minute
	// OverdueAge is when a match with no outcome starts to count as failed in the next
	// offer, until maxOverdueAge: a client asks again long before hole punching times out.
	OverdueAge    = 1500 * time.Millisecond
	maxOverdueAge = 15 * time.Second
)

// Client is a client's end of signaling. It holds resume tickets and remembers
// outcomes. It starts no goroutines and is safe for concurrent use.
type Client struct {
	requester
	withdrawalKey   Key
	openOfferCount  atomic.Int32
	refusals        refusalRun
	lostTicketCount atomic.Uint64

	// mutex guards the fields below.
	mutex          sync.Mutex
	tickets        []heldTicket
	class          nat.Class
	history        [nat.ClassCount]ClassHistory
	failedPrefixes []uint32
	// failedTCPPrefixes are those of failedPrefixes that have failed over TCP.
	failedTCPPrefixes []uint32
	lastFailure       time.Time
	pendingMatches    []pendingMatch
	outcomes          []Outcome
	stageCounts       []StageCount
	// udpWait and tcpWait are separate, since a client may wait for both kinds of relay at once.
	udpWait, tcpWait waitState
	// hasTCPFailed is the outcome of the last match over TCP.
	hasTCPFailed bool
	// lacksResumePriority means that the last sealed reply to a resume renewed no ticket.
	lacksResumePriority bool
	// consecutiveFailureCount is OfferRequest.ConsecutiveFailureCount without the overdue matches.
	consecutiveFailureCount uint8
}

// waitState is a client's positions among those that wait for one kind of relay.
type waitState struct {
	tickets [RankCount][]byte
	// refusedResume is the offer for which the brokers keep a slot, or zero.
	refusedResume OfferID
}

// getWaitState needs mutex.
func (c *Client) getWaitState(isTCP bool) *waitState {
	if isTCP {
		return &c.tcpWait
	}
	return &c.udpWait
}

type heldTicket struct {
	claim          [TicketSize]byte
	wasInHandshake bool
	// mayBeSpent means that an offer with the ticket got no reply.
	mayBeSpent bool
}

// pendingMatch is an answer whose outcome is not known yet.
type pendingMatch struct {
	match       MatchID
	relayClass  nat.Class
	prefix      uint32
	answeredAt  time.Time
	isReachable func() bool
	isTCP       bool
}

// NewClient returns a Client that applies directory updates to store.
func NewClient(transport Transport, store *directory.Store) *Client {
	client := &Client{requester: requester{transport: transport, store: store, encapsulate: encapsulateKey}}
	_, _ = rand.Read(client.withdrawalKey[:]) // crypto/rand.Read never fails.
	return client
}

// applyOfferReply keeps what later offers need of the sealed reply to request.
func (c *Client) applyOfferReply(request *OfferRequest, reply *OfferReply, isOpen bool) {
	c.addTicket(reply.Ticket)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answer, wait := &reply.Answer, c.getWaitState(request.Descriptor.IsTCP())
	answer.rank = request.GetRank()
	if answer.rank == RankResume {
		wait.refusedResume, c.lacksResumePriority = OfferID{}, len(reply.Ticket) == 0
		// Only its own call may withdraw an open offer, since it still awaits an answer.
		if reply.Refusal.Reason != ReasonNone && len(reply.WaitTicket) > 0 && !isOpen {
			wait.refusedResume = request.ID
		}
	}
	if len(reply.WaitTicket) > 0 {
		wait.tickets[answer.rank] = bytes.Clone(reply.WaitTicket)
	}
	if reply.Refusal.Reason == ReasonNone && !answer.Method.UsesGuesses() {
		pending := pendingMatch{answer.Match, answer.RelayClass, answer.Domain.Prefix, time.Now(), request.IsReachable, answer.Method == nat.MethodTCP}
		c.pendingMatches = keepLast(append(c.pendingMatches, pending), MaxOutcomes)
	}
}

// LacksResumePriority reports whether a broker ranked the last resume as a new session, because it had no valid ticket.
func (c *Client) LacksResumePriority() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lacksResumePriority
}

// ToggleSpareClaim converts between a ticket and the claim of a spare offer,
// which differ in one bit. A broker can thus give spares the lowest priority
// before it opens them, and a front cannot tell them apart.
func ToggleSpareClaim(claim [TicketSize]byte) [TicketSize]byte {
	claim[SealedTicketSize-1] ^= 1
	return claim
}

// SetTickets replaces the client's resume tickets. It ignores any of another size.
func (c *Client) SetTickets(tickets [][]byte) {
	c.mutex.Lock()
	c.tickets = nil
	c.mutex.Unlock()
	for _, ticket := range tickets {
		c.addTicket(ticket)
	}
}

// CountLostTickets returns how many offers may have spent a ticket without getting a new one.
func (c *Client) CountLostTickets() uint64 { return c.lostTicketCount.Load() }

func (c *Client) addTicket(ticket []byte) {
	if len(ticket) == TicketSize {
		c.holdTicket(heldTicket{claim: [TicketSize]byte(ticket)})
	}
}

// holdTicket keeps the tickets that may be spent after the others.
func (c *Client) holdTicket(ticket heldTicket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.tickets, func(held heldTicket) bool { return held.mayBeSpent })
	if index < 0 || ticket.mayBeSpent {
		index = len(c.tickets)
	}
	c.tickets = keepLast(slices.Insert(c.tickets, index, ticket), maxTickets)
}

// takeTicket returns the oldest unspent ticket, else one that may be spent, else random bytes
// that look like one. A spare leaves the best ticket to a resume.
func (c *Client) takeTicket(kind Kind) (ticket heldTicket, hasTicket bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if (kind == KindResume && len(c.tickets) > 0) || (kind == KindSpare && len(c.tickets) > 1) {
		index := 0
		if kind == KindSpare && c.tickets[1].mayBeSpent {
			index = 1
		}
		ticket = c.tickets[index]
		c.tickets = slices.Delete(c.tickets, index, index+1)
		return ticket, true
	}
	_, _ = rand.Read(ticket.claim[:]) // crypto/rand.Read never fails.
	return ticket, false
}

// ReportOutcome records how the match of answer turned out; call it once per
// match. Later offers carry the report and steer away from what failed. It also
// counts StageHolePunching and StageBridge.
func (c *Client) ReportOutcome(answer Answer, result Result) {
	c.recordOutcome(answer, result, result != ResultNoConnection)
}

// ReportUnansweredChecks replaces ReportOutcome if the relay's packets arrived, but none was shown to reach it.
// That is ResultNoData for matching, since the NAT classes suit each other, and a failure of StageHolePunching.
func (c *Client) ReportUnansweredChecks(answer Answer) { c.recordOutcome(answer, ResultNoData, false) }

func (c *Client) recordOutcome(answer Answer, result Result, hasReachedRelay bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outcomes = keepLast(append(c.outcomes, Outcome{answer.Match, result}), MaxOutcomes)
	c.pendingMatches = slices.DeleteFunc(c.pendingMatches, func(pending pendingMatch) bool { return pending.match == answer.Match })
	if result == ResultCarriedData {
		c.getWaitState(answer.Method == nat.MethodTCP).tickets[answer.rank] = nil // Until now a failed match could have kept the client's position.
		c.consecutiveFailureCount = 0
		c.queue.reset()
	}
	c.addStageCount(newStageCount(StageHolePunching, 0, hasReachedRelay))
	if hasReachedRelay {
		c.addStageCount(newStageCount(StageBridge, 0, result == ResultCarriedData))
	}
	if answer.Method.UsesGuesses() && result == ResultNoConnection {
		return // Guessing can fail with any relay.
	}
	switch history := &c.history[answer.RelayClass]; {
	case answer.Method == nat.MethodTCP:
		c.hasTCPFailed = result != ResultCarriedData // It says nothing of NAT classes.
	case result == ResultNoConnection:
		history.FailureCount = addSaturating(history.FailureCount, 1)
	default:
		*history = ClassHistory{HasConnected: true}
	}
	if result != ResultCarriedData {
		c.failedPrefixes = keepLast(append(c.failedPrefixes, answer.Domain.Prefix), MaxAvoidDomains)
		if answer.Method == nat.MethodTCP {
			c.failedTCPPrefixes = keepLast(append(c.failedTCPPrefixes, answer.Domain.Prefix), MaxAvoidDomains)
		}
		c.lastFailure, c.consecutiveFailureCount = time.Now(), addSaturating(c.consecutiveFailureCount, 1)
	}
}

// ResetHistory forgets past outcomes. Call it after a network change.
func (c *Client) ResetHistory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history, c.failedPrefixes, c.pendingMatches, c.consecutiveFailureCount = [nat.ClassCount]ClassHistory{}, nil, nil, 0
	c.hasTCPFailed, c.failedTCPPrefixes = false, nil
}

// CountFrontResult counts one request to the front with the given directory URL.
func (c *Client) CountFrontResult(frontURL string, isSuccess bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addStageCount(newStageCount(StageFront, GetFrontID(frontURL), isSuccess))
}

// CountSTUNResult counts one attempt to learn the client's public address.
func (c *Client) CountSTUNResult(isSuccess bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addStageCount(newStageCount(StageSTUN, 0, isSuccess))
}

func newStageCount(stage CountedStage, front uint32, isSuccess bool) StageCount {
	if isSuccess {
		return StageCount{Stage: stage, Front: front, Successes: 1}
	}
	return StageCount{Stage: stage, Front: front, Failures: 1}
}

func (c *Client) addStageCount(added StageCount) {
	for index := range c.stageCounts {
		if count := &c.stageCounts[index]; count.Stage == added.Stage && count.Front == added.Front {
			count.Successes, count.Failures = addSaturating(count.Successes, added.Successes), addSaturating(count.Failures, added.Failures)
			return
		}
	}
	c.stageCounts = keepLast(append(c.stageCounts, added), MaxStageCounts)
}

// makeRequest moves the pending reports into a request for offer.
func (c *Client) makeRequest(offer Offer) *OfferRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if offer.Class != c.class && !offer.Descriptor.IsTCP() {
		c.class, c.history = offer.Class, [nat.ClassCount]ClassHistory{}
	}
	if len(c.failedPrefixes) > 0 && time.Since(c.lastFailure) > failureTTL {
		c.failedPrefixes, c.failedTCPPrefixes, c.consecutiveFailureCount = nil, nil, 0
		for class := range c.history {
			c.history[class].FailureCount = min(c.history[class].FailureCount, 1)
		}
	}
	request := &OfferRequest{Offer: offer, History: c.history, FailedPrefixes: slices.Clone(c.failedPrefixes), Outcomes: c.outcomes, StageCounts: c.stageCounts}
	c.outcomes, c.stageCounts = nil, nil
	request.WaitTicket, request.ConsecutiveFailureCount = c.getWaitState(offer.Descriptor.IsTCP()).tickets[offer.GetRank()], c.consecutiveFailureCount
	// A spare is how a client on TCP finds that UDP works without STUN.
	request.AvoidsTCPRelay = offer.IsUDPSuspect && offer.Kind != KindSpare && !c.hasTCPFailed
	for _, pending := range c.pendingMatches {
		if age := time.Since(pending.answeredAt); age < OverdueAge || age > maxOverdueAge {
			continue
		}
		request.FailedPrefixes = keepLast(append(request.FailedPrefixes, pending.prefix), MaxAvoidDomains)
		request.ConsecutiveFailureCount = addSaturating(request.ConsecutiveFailureCount, 1)
		if pending.isTCP {
			request.AvoidsTCPRelay = false // A slow dial says nothing of NAT classes.
		} else if pending.isReachable == nil || !pending.isReachable() {
			history := &request.History[pending.relayClass]
			history.FailureCount = addSaturating(history.FailureCount, 1)
			request.Outcomes = keepLast(append(request.Outcomes, Outcome{pending.match, ResultOverdue}), MaxOutcomes)
		}
	}
	// A spare never gets a failed relay, and under a block of UDP that would soon be every one.
	if offer.Kind == KindSpare && offer.Descriptor.IsTCP() {
		request.FailedPrefixes = slices.Clone(c.failedTCPPrefixes)
	}
	return request
}

func (c *Client) restoreReports(request *OfferRequest) {
	finalOutcomes := slices.DeleteFunc(request.Outcomes, func(outcome Outcome) bool { return outcome.Result == ResultOverdue })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outcomes = keepLast(slices.Concat(finalOutcomes, c.outcomes), MaxOutcomes)
	for _, count := range request.StageCounts {
		c.addStageCount(count)
	}
}

func keepLast[T any](items []T, maxCount int) []T {
	return slices.Delete(items, 0, max(len(items)-maxCount, 0))
}

func addSaturating(left, right uint8) uint8 { return uint8(min(int(left)+int(right), 255)) }
