package matching

import (
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// simSlot is one match at its relay.
type simSlot struct {
	offer       *simOffer
	isConnected bool
}

// simRelay follows the relay's side of the protocol.
type simRelay struct {
	id          pool.RelayID
	capacity    int
	answerDelay time.Duration
	sequence    uint32
	address     simAddress
	timestamps  []membership.Timestamp
	slots       map[signaling.MatchID]*simSlot
	// pollNumber ends the effect of older polls.
	pollNumber int
	isFull     bool
}

func (s *simulation) releaseSlot(r *simRelay, match signaling.MatchID) {
	delete(r.slots, match)
	if r.isFull && len(r.slots) < r.capacity {
		s.sendPoll(r, nil)
	}
}

// postAnswers sends a request of r, which is held if capacity is not 0.
func (s *simulation) postAnswers(r *simRelay, capacity int, answers []Answer, onReply func(*Poll)) {
	r.sequence++
	request := &PollRequest{Sequence: r.sequence, Timestamps: r.timestamps, Answers: answers}
	freeSlots, sentAt := max(capacity-len(r.slots), 0), s.now
	s.postRequest(simRoute{isRepeatable: true, isDuplicated: s.random.Float64() < s.duplicateShare, addressKey: s.drawAddressKey(&r.address)}, func(node *simNode, respond func(func())) func() {
		p := &Poll{Poll: pool.Poll{Relay: r.id, Domain: signaling.FailureDomain{Prefix: uint32(r.id)}, Measured: nat.Profile{Class: nat.Open}, FreeSlots: freeSlots, Capacity: capacity}}
		p.Context = func(stamp membership.Timestamp) {
			s.checkPollAge(p, sentAt)
			respond(func() {
				r.timestamps = append([]membership.Timestamp{stamp}, r.timestamps[:min(len(r.timestamps), 2)]...)
				s.applyCancellations(r, p.Cancelled)
				onReply(p)
			})
		}
		node.engine.SubmitPoll(p, request)
		return nil
	}, func() { onReply(&Poll{}) })
}

func (s *simulation) applyCancellations(r *simRelay, cancelled []signaling.MatchID) {
	for _, match := range cancelled {
		if slot := r.slots[match]; slot != nil {
			s.checkCancellation(slot.offer, match)
			s.releaseSlot(r, match)
		}
	}
}

func (s *simulation) sendPoll(r *simRelay, answers []Answer) {
	r.pollNumber++
	pollNumber := r.pollNumber
	r.isFull = len(r.slots) == r.capacity
	s.postAnswers(r, r.capacity, answers, func(p *Poll) {
		if pollNumber != r.pollNumber {
			return
		}
		var answers []Answer
		var delay time.Duration
		for _, assigned := range p.Assignments {
			match := assigned.Offer.Match
			r.slots[match], s.relayByMatch[match], delay = &simSlot{offer: s.offers[assigned.Offer.Offer]}, r, r.answerDelay
			s.checkCapacity(r, assigned.Offer)
			answers = append(answers, Answer{assigned.Offer.Offer, match, match[:]})
		}
		r.isFull = false
		s.runAfter(delay, func() {
			for _, answer := range answers {
				if o := s.offers[answer.Offer]; o.answeredAt == 0 {
					o.answeredAt = s.now
				}
				s.scheduleRepost(r, answer, s.now.Add(signaling.MinAnswerLifetime-delay))
			}
			s.sendPoll(r, answers)
		})
	})
}

func (s *simulation) scheduleRepost(r *simRelay, answer Answer, deadline timing.Instant) {
	s.runAfter(signaling.AnswerRepostInterval, func() {
		switch slot := r.slots[answer.Match]; {
		case slot == nil || slot.isConnected:
		case s.now > deadline:
			s.releaseSlot(r, answer.Match)
		default:
			s.postAnswers(r, 0, []Answer{answer}, func(*Poll) {})
			s.scheduleRepost(r, answer, deadline)
		}
	})
}
