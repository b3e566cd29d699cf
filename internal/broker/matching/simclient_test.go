package matching

import (
	"encoding/binary"
	"strconv"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

// simOffer is one client's offer, with what relays and nodes did with it.
type simOffer struct {
	request  signaling.OfferRequest
	exchange signaling.OfferExchange
	address  simAddress
	// These are 0 until the first time.
	assignedAt, answeredAt, closedAt timing.Instant
	startedAt, lastSentAt            timing.Instant
	// uncertainUntil is the end of the last offer request that was not refused as unassigned.
	uncertainUntil timing.Instant
	requestCount   int
	// duplicateDelay sums the delays of the second copies of its requests.
	duplicateDelay                                          time.Duration
	isRefused, isWithdrawn, isConfirmed, hasHiddenDuplicate bool
	taken                                                   signaling.MatchID
}

// simCopy is one copy of a client's request at one node.
type simCopy struct {
	arrivedAt                timing.Instant
	isAssigned, isUnassigned bool
}

func (s *simulation) getTime() time.Time { return time.Time{}.Add(s.now.Sub(0)) }

func (s *simulation) startOffer() *simOffer {
	o := &simOffer{startedAt: s.now, exchange: signaling.StartOfferExchange(s.getTime())}
	o.request.Class, o.request.Kind = nat.Open, drawOne(s.random, signaling.KindNew, signaling.KindResume)
	binary.BigEndian.PutUint64(o.request.ID[:], s.random.Uint64())
	s.offers[o.request.ID] = o
	s.sendOfferRequest(o, s.random.IntN(5) == 0 && s.faults != simBacklogsOnly)
	return o
}

// withdrawOffer ends the offer unless it has ended. The front does not cancel its requests.
func (s *simulation) withdrawOffer(o *simOffer) {
	if o.closedAt != 0 {
		return
	}
	o.isWithdrawn, o.closedAt = true, s.now
	s.counts.withdrawn.Add(1)
	s.endedCount++
	s.postRequest(simRoute{addressKey: s.drawAddressKey(&o.address)}, func(node *simNode, respond func(func())) func() {
		node.engine.WithdrawOffer(o.request.ID.GetTag())
		respond(func() {})
		return nil
	}, func() {})
}

// drawClientRoute duplicates a request either in the client's own transport, which tells the
// exchange, or in a third party.
func (s *simulation) drawClientRoute() (route simRoute, isHidden bool) {
	if s.hasHiddenDuplicates {
		return simRoute{isDuplicated: s.random.Float64() < s.duplicateShare}, true
	}
	return simRoute{isDuplicated: s.random.Float64() < s.duplicateShare/4}, false
}

func (s *simulation) sendOfferRequest(o *simOffer, isReplyLost bool) {
	if o.isWithdrawn {
		return
	}
	isQuery, age := o.exchange.GetStep().Type == signaling.TypeQuery, s.now.Sub(o.startedAt)
	route, isHidden := s.drawClientRoute()
	route.addressKey = s.drawAddressKey(&o.address)
	if route.isDuplicated && !isQuery {
		o.hasHiddenDuplicate, o.duplicateDelay = isHidden, o.duplicateDelay+s.duplicateDelay
	}
	o.lastSentAt = s.now
	o.requestCount++
	s.counts.requests.Add(1)
	handleReply := func(reply simReply) {
		if isReplyLost {
			reply = simReply{}
		}
		reply.IsDuplicated = route.isDuplicated && !isHidden
		reply.IsUnassigned = reply.IsUnassigned && !reply.IsDuplicated
		s.handleOfferReply(o, reply, isQuery)
	}
	s.postRequest(route, func(node *simNode, respond func(func())) func() {
		// The password attributes an assignment to this copy.
		request, requestCopy := o.request, &simCopy{arrivedAt: s.now}
		request.Age, request.Descriptor.Password = age, strconv.Itoa(len(s.copies))
		s.copies[request.Descriptor.Password] = requestCopy
		return s.admitRequest(node, &Offer{Request: &request, IsQuery: isQuery, Context: func(reply simReply) {
			s.checkNodeReply(o, node, requestCopy, reply)
			respond(func() { handleReply(reply) })
		}})
	}, func() { handleReply(simReply{}) })
}

func (s *simulation) handleOfferReply(o *simOffer, reply simReply, isQuery bool) {
	if o.isWithdrawn {
		return
	}
	if !isQuery && !reply.IsUnassigned {
		o.uncertainUntil = s.now
	}
	o.exchange.HandleReply(s.getTime(), reply.ExchangeReply)
	next := o.exchange.GetStep()
	if !isQuery && (next.IsDone || next.Type == signaling.TypeQuery) {
		o.isRefused = reply.refusal.RetryAfter > 0
		s.checkFirstResult(o, reply, !next.IsDone)
	}
	if next.IsDone {
		s.endOffer(o, reply, isQuery)
	} else {
		s.runAfter(next.SendTime.Sub(s.getTime()), func() { s.sendOfferRequest(o, false) })
	}
}

func (s *simulation) endOffer(o *simOffer, reply simReply, wasQuery bool) {
	o.closedAt = s.now
	if reply.Result == signaling.RequestAnswered {
		s.counts.matched.Add(1)
		if wasQuery {
			s.counts.lateMatches.Add(1)
		}
		o.taken = signaling.MatchID(reply.answer)
		s.runAfter(s.drawDuration(300*time.Millisecond, 1500*time.Millisecond), func() { s.connectClient(o) })
		return
	}
	s.checkClose(o)
	if wasQuery {
		s.counts.closedAfterQueries.Add(1)
	} else {
		s.counts.finalRefusals.Add(1)
	}
	s.endedCount++
}

// connectClient has a bridge confirm the match, and ends it after its relay's further posts.
func (s *simulation) connectClient(o *simOffer) {
	relay := s.relayByMatch[o.taken]
	if slot := relay.slots[o.taken]; slot != nil {
		slot.isConnected, o.isConfirmed = true, true
		for _, node := range s.nodes {
			s.runTurn(node, func() {
				node.engine.HandleBridgeReport("bridge-1", &feedback.Report{ConfirmedMatches: []signaling.MatchID{o.taken}})
			})
		}
	} else if s.faults == simCrashes {
		s.addProblem(o, "P7: the relay released the answer before its client connected")
	}
	s.runAfter(2*signaling.AnswerRepostInterval, func() {
		s.releaseSlot(relay, o.taken)
		s.endedCount++
	})
}
