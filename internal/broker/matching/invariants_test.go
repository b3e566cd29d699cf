package matching

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
)

// This file checks the invariants S1, S2 and L of docs/protocol/signaling.md, and P4 to P6. Its limits
// are the documented values, not the constants of the code under test.
const (
	expectedSearchTimeout = 3500 * time.Millisecond
	expectedQueryWindow   = 9 * time.Second
	// expectedOfferDeadline ends the queries of a client that reaches no broker.
	expectedOfferDeadline = 18500 * time.Millisecond
	expectedMaxPollAge    = 30 * time.Second
	// minStableInterval is the premise of L.
	minStableInterval = 2300 * time.Millisecond
	// maxRequestOverhead is two access delays, the admission queue and the delay before a repeat.
	maxRequestOverhead = 2*maxAccessDelay + maxAdmissionDelay + 110*time.Millisecond
)

func (s *simulation) addProblem(o *simOffer, problem string) {
	s.problems = append(s.problems, fmt.Sprintf("%s: offer sent at %s, assigned at %s, answered at %s, last request at %s, faults %v, now %s",
		problem, o.startedAt.Sub(0), o.assignedAt.Sub(0), o.answeredAt.Sub(0), o.lastSentAt.Sub(0), s.faultIntervals, s.now.Sub(0)))
}

// checkAssignment sees every offer that any node gives to a poll.
func (s *simulation) checkAssignment(assigned signaling.RelayOffer) {
	o, cause := s.offers[assigned.Offer], s.copies[assigned.Descriptor.Password]
	if s.matchIDs[assigned.Match] {
		s.addProblem(o, "S1: two assignments have one match ID")
	}
	if cause.isUnassigned {
		s.addProblem(o, "S2: a request was assigned after it was refused as unassigned")
	}
	s.matchIDs[assigned.Match], cause.isAssigned, o.assignedAt = true, true, cmp.Or(o.assignedAt, s.now)
	s.counts.assignments.Add(1)
}

// checkPollAge sees the reply to every copy of a poll that its relay sent at sentAt.
func (s *simulation) checkPollAge(p *Poll, sentAt timing.Instant) {
	if len(p.Assignments) > 0 && s.now.Sub(sentAt) > expectedMaxPollAge {
		s.addProblem(s.offers[p.Assignments[0].Offer.Offer], "P5: a poll was handed out after 30 s")
	}
}

// checkCapacity sees a relay take an offer. It takes every one, so that this checks the nodes.
func (s *simulation) checkCapacity(r *simRelay, assigned signaling.RelayOffer) {
	if len(r.slots) > r.capacity {
		s.addProblem(s.offers[assigned.Offer], "P4: a relay got more offers than its capacity")
	}
}

// checkNodeReply sees the reply to every copy of a client's request, also one that is not delivered.
func (s *simulation) checkNodeReply(o *simOffer, node *simNode, requestCopy *simCopy, reply simReply) {
	requestCopy.isUnassigned = reply.IsUnassigned
	if reply.IsUnassigned && requestCopy.isAssigned {
		s.addProblem(o, "S2: an assigned request was refused as unassigned")
	}
	if reply.Result == signaling.RequestRefused && reply.refusal.RetryAfter <= 0 {
		s.addProblem(o, "P6: a refusal has no retry hint")
	}
	if s.now > max(requestCopy.arrivedAt.Add(expectedSearchTimeout), node.resumedAt) {
		s.addProblem(o, "P6: a running node replied after the search time")
	}
}

func (s *simulation) checkCancellation(o *simOffer, match signaling.MatchID) {
	if !o.isWithdrawn && (!o.isConfirmed || o.taken == match) {
		s.addProblem(o, "S1: an answer was cancelled without a withdrawal or the confirmation of another match")
	}
}

// checkFirstResult sees the reply that ends signaling.OfferCall.Send.
func (s *simulation) checkFirstResult(o *simOffer, reply simReply, isOpen bool) {
	elapsed := s.now.Sub(o.startedAt)
	if s.faults != simCrashes && s.faults != simBacklogsOnly {
		return // A request can wait at a paused node.
	}
	if elapsed > expectedSearchTimeout+time.Duration(o.requestCount)*maxRequestOverhead+o.duplicateDelay {
		s.addProblem(o, "P6: the client had no result within the search time")
	}
	if s.faults != simBacklogsOnly || reply.Result == signaling.RequestAnswered {
		return
	}
	if reply.refusal.Reason == signaling.ReasonOverloaded && elapsed > maxRequestOverhead {
		s.addProblem(o, "P6: a shed offer was not refused within one round trip")
	}
	// At the end of a search, a claim may still be at a peer.
	if isOpen && o.assignedAt == 0 && elapsed < expectedSearchTimeout {
		s.addProblem(o, "P6: the refusal of an offer that no relay was given was not final")
	}
}

// checkClose sees a client close an offer without an answer.
func (s *simulation) checkClose(o *simOffer) {
	if o.uncertainUntil != 0 && o.lastSentAt.Sub(o.uncertainUntil) < expectedQueryWindow && s.now.Sub(o.uncertainUntil) < expectedOfferDeadline {
		s.addProblem(o, "S2: an offer was closed before the end of its query window")
	}
}

// checkDelivery runs long after the last client has ended, so it includes answers that were made
// after their offer was closed.
func (s *simulation) checkDelivery(o *simOffer) {
	if o.answeredAt == 0 || o.taken != (signaling.MatchID{}) || o.isWithdrawn {
		return
	}
	s.counts.unusedAnswers.Add(1)
	switch {
	case o.hasHiddenDuplicate && o.isRefused:
	case s.hasStableInterval(o.answeredAt, o.closedAt):
		s.addProblem(o, "L: an answer was not delivered although the nodes reached each other")
	default:
		s.addProblem(o, "P7: an answer was not delivered")
	}
}

// hasStableInterval reports whether no fault was in effect for minStableInterval between start and end.
func (s *simulation) hasStableInterval(start, end timing.Instant) bool {
	for _, fault := range s.faultIntervals { // They are in the order of their starts.
		if min(fault.start, end).Sub(start) >= minStableInterval {
			return true
		}
		start = max(start, fault.end)
	}
	return end.Sub(start) >= minStableInterval
}

// isAdvertisedAsFree reports whether a node holds a poll of relay in which every slot is free.
func (s *simulation) isAdvertisedAsFree(relay *simRelay) bool {
	return slices.ContainsFunc(s.nodes, func(node *simNode) bool {
		held := node.engine.pool.FindPoll(relay.id)
		return !node.isDead && held != nil && held.FreeSlots == relay.capacity
	})
}
