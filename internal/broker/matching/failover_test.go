package matching

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

var (
	seedCount = flag.Uint64("seeds", 300, "number of seeds of each TestAnsweredOfferSurvives test")
	firstSeed = flag.Uint64("first-seed", 0, "their first seed")
)

const (
	simOfferCount = 60
	// Offers and faults start between these times.
	simStart, simEnd = 4 * time.Second, 18 * time.Second
	simSetupTimeout  = 11 * time.Second
	// simTransitTime is the longest that an answer takes from its relay to every node.
	simTransitTime = 300 * time.Millisecond
)

// simOffer is one client's offer, with what relays and nodes did with it.
type simOffer struct {
	request  signaling.OfferRequest
	exchange signaling.OfferExchange
	// assignmentTimes includes the matches that never reached their relay.
	assignmentTimes map[signaling.MatchID]timing.Instant
	// These are 0 until the first time.
	assignedAt, answeredAt timing.Instant
	startedAt, lastSentAt  timing.Instant
	isEnded, allowsAnyNode bool
	taken                  signaling.MatchID
}

// simRelay follows the relay's side of the protocol.
type simRelay struct {
	id          pool.RelayID
	capacity    int
	answerDelay time.Duration
	sequence    uint32
	timestamps  []membership.Timestamp
	// slots maps each match to whether its client has connected.
	slots map[signaling.MatchID]bool
	// pollNumber ends the effect of older polls.
	pollNumber int
	isFull     bool
}

// simCounts are summed over the seeds.
type simCounts struct{ offers, matched, recovered, finalRefusals, timedRefusals, outages, lateAnswers, separatedAnswers atomic.Int64 }

// simFaults selects what a simulation injects.
type simFaults int

const (
	// simCrashes are kills and shedding.
	simCrashes simFaults = iota
	// simSplits adds pauses and partitions.
	simSplits
	// simSplitsAndBacklogs adds links that are read late.
	simSplitsAndBacklogs
	// simBacklogsOnly has every link read late and every node shedding, and nothing else.
	simBacklogsOnly
)

type simulation struct {
	*simNetwork
	counts *simCounts
	faults simFaults
	// duplicateShare of all requests reach a second node, duplicateDelay after the first.
	duplicateShare float64
	duplicateDelay time.Duration
	offers         map[signaling.OfferID]*simOffer
	relayByMatch   map[signaling.MatchID]*simRelay
	endedCount     int
	problems       []string
}

func runSimulation(seed uint64, faults simFaults, counts *simCounts) (problems []string) {
	random := rand.New(rand.NewPCG(seed, 7))
	s := &simulation{
		simNetwork: newSimNetwork(random, drawOne(random, 3, 3, 3, 3, 3, 2, 5)), counts: counts, faults: faults,
		duplicateShare: drawOne(random, 0, 0.3, 1), duplicateDelay: drawOne(random, 0, 0, 500*time.Millisecond, 3*time.Second),
		offers: map[signaling.OfferID]*simOffer{}, relayByMatch: map[signaling.MatchID]*simRelay{},
	}
	s.onAssignment = func(assigned signaling.RelayOffer) {
		o := s.offers[assigned.Offer]
		if o.assignmentTimes[assigned.Match] = s.now; o.assignedAt == 0 {
			o.assignedAt = s.now
		}
	}
	// Few relays make refusals common, and leave a repeated offer nothing but its first answer.
	for index := range drawOne(random, 2, 6, 24) {
		s.sendPoll(&simRelay{
			id: pool.RelayID(index + 1), capacity: drawOne(random, 1, 4), slots: map[signaling.MatchID]bool{},
			answerDelay: drawOne(random, 100*time.Millisecond, 100*time.Millisecond, 1200*time.Millisecond, 2*time.Second),
		}, nil)
	}
	for range simOfferCount {
		s.runAfter(s.drawDuration(simStart, simEnd), s.startOffer)
	}
	if faults == simBacklogsOnly {
		s.duplicateShare = 0
		s.runAfter(simStart, s.starveNodes)
	} else {
		for range 1 + random.IntN(4) {
			s.runAfter(s.drawDuration(simStart, simEnd), s.injectFault)
		}
	}
	for index := 0; faults == simSplitsAndBacklogs && index < 2*len(s.nodes); index++ {
		s.runAfter(s.drawDuration(simStart, simEnd), func() {
			maxQueueDelay, duration := s.drawDuration(0, 1500*time.Millisecond), s.drawDuration(time.Second, 8*time.Second)
			s.slowLink(random.IntN(len(s.nodes)), random.IntN(len(s.nodes)), maxQueueDelay, duration)
			s.splitUntil = max(s.splitUntil, s.now.Add(duration+maxQueueDelay))
		})
	}
	s.runUntil(func() bool { return s.endedCount == simOfferCount })
	return s.problems
}

// starveNodes makes every echo about a second old, which is longer than a lease.
func (s *simulation) starveNodes() {
	for sender, node := range s.nodes {
		node.isShedding = true
		for receiver := range s.nodes {
			s.slowLink(sender, receiver, 450*time.Millisecond-s.links[[2]int{sender, receiver}].delay, simEnd)
		}
	}
}

// injectFault may overlap others.
func (s *simulation) injectFault() {
	node, duration := drawOne(s.random, s.nodes...), s.drawDuration(100*time.Millisecond, drawOne(s.random, 2*time.Second, 8*time.Second))
	other := (node.index + 1 + s.random.IntN(len(s.nodes)-1)) % len(s.nodes)
	kind := s.random.IntN(8)
	if s.faults == simCrashes {
		kind %= 3
	}
	switch {
	case node.isDead:
	case kind < 3 && s.countRunningNodes() > 1:
		// The node may have been cut off before, so that it dies with writes held.
		delay := drawOne(s.random, 0, 0, 300*time.Millisecond)
		for peer := 0; delay > 0 && peer < len(s.nodes); peer++ {
			s.cutLink(node.index, peer, delay+time.Millisecond)
		}
		s.runAfter(delay, func() {
			if !node.isDead && s.countRunningNodes() > 1 {
				s.killNode(node, kind == 0)
				s.runAfter(duration, func() { s.startNode(node.index) })
			}
		})
	case s.faults == simCrashes:
	case kind == 3:
		s.pauseNode(node, duration)
	case kind == 4:
		s.cutLink(node.index, other, duration)
	case kind == 5:
		s.cutLink(node.index, other, duration)
		s.cutLink(other, node.index, duration)
	default:
		for peer := range s.nodes {
			if s.cutLink(node.index, peer, duration); kind == 6 {
				s.cutLink(peer, node.index, duration)
			}
		}
	}
	if shedding := drawOne(s.random, s.nodes...); s.random.IntN(3) == 0 {
		shedding.isShedding = true
		s.runAfter(duration, func() { shedding.isShedding = false })
	}
}

func (s *simulation) countRunningNodes() int {
	return len(slices.DeleteFunc(slices.Clone(s.nodes), func(node *simNode) bool { return node.isDead }))
}

func (s *simulation) drawAccessDelay() time.Duration {
	return s.drawDuration(10*time.Millisecond, 150*time.Millisecond)
}

// postRequest sends one or two copies of a request. The first response wins, and onError runs if
// there is none. handle calls its argument with what the requester does on that response.
func (s *simulation) postRequest(queried *signaling.OfferID, handle func(node *simNode, respond func(onResponse func())), onError func()) {
	delays, isDone := []time.Duration{0}, false
	if s.random.Float64() < s.duplicateShare {
		delays = append(delays, s.duplicateDelay)
	}
	finishOnce := func(action func()) {
		s.runAfter(s.drawAccessDelay(), func() {
			if !isDone {
				isDone = true
				action()
			}
		})
	}
	accessDelay, failedCount := s.drawAccessDelay(), 0
	for _, delay := range delays {
		s.runAfter(accessDelay+delay, func() {
			s.sendThroughFront(queried, func(node *simNode, finish func() bool) {
				handle(node, func(onResponse func()) {
					if finish() {
						finishOnce(onResponse)
					}
				})
			}, func() {
				if failedCount++; failedCount == len(delays) {
					finishOnce(onError)
				}
			})
		})
	}
}

func (s *simulation) getTime() time.Time { return time.Time{}.Add(s.now.Sub(0)) }

func (s *simulation) startOffer() {
	o := &simOffer{startedAt: s.now, assignmentTimes: map[signaling.MatchID]timing.Instant{}}
	o.request.Class, o.request.Kind = nat.Open, drawOne(s.random, signaling.KindNew, signaling.KindResume)
	binary.BigEndian.PutUint64(o.request.ID[:], s.random.Uint64())
	s.offers[o.request.ID] = o
	var step signaling.ExchangeStep
	o.exchange, step = signaling.StartOfferExchange(s.getTime())
	s.sendOfferRequest(o, step, s.random.IntN(5) == 0 && s.faults != simBacklogsOnly)
}

func (s *simulation) sendOfferRequest(o *simOffer, step signaling.ExchangeStep, isReplyLost bool) {
	content := &simRequest{o.request, step.Type == signaling.TypeQuery}
	content.request.AllowsAnyNode, o.lastSentAt = step.AllowsAnyNode, s.now
	s.requests, o.allowsAnyNode = append(s.requests, content), step.AllowsAnyNode
	body, tag := encodeIndex(len(s.requests)-1), o.request.ID.GetTag()
	handleReply := func(reply simReply) {
		if isReplyLost {
			reply = simReply{}
		}
		if next := o.exchange.HandleReply(s.getTime(), reply.ExchangeReply); next.IsDone {
			s.endOffer(o, reply, content.isQuery)
		} else {
			s.runAfter(next.Delay, func() { s.sendOfferRequest(o, next, false) })
		}
	}
	var queried *signaling.OfferID
	if content.isQuery {
		queried = &o.request.ID
	}
	s.postRequest(queried, func(node *simNode, respond func(func())) {
		request := &Request{Tag: tag, Body: body, Context: func(reply simReply) { respond(func() { handleReply(reply) }) }}
		switch {
		case !content.isQuery:
			node.engine.RouteRequest(request)
		case node.engine.AdmitQuery(tag):
			s.admitRequest(node, request, s.now)
		default:
			respond(func() { handleReply(simReply{}) })
		}
	}, func() { handleReply(simReply{}) })
}

func (s *simulation) addProblem(o *simOffer, problem string) {
	s.problems = append(s.problems, fmt.Sprintf("%s: offer sent at %s, assigned at %s, answered at %s, last request at %s, last kill at %s, duplicate delay %s, now %s",
		problem, o.startedAt.Sub(0), o.assignedAt.Sub(0), o.answeredAt.Sub(0), o.lastSentAt.Sub(0), s.lastKillAt.Sub(0), s.duplicateDelay, s.now.Sub(0)))
}

// endOffer checks the promise.
func (s *simulation) endOffer(o *simOffer, reply simReply, wasQuery bool) {
	s.counts.offers.Add(1)
	o.isEnded = true
	for match, assignedAt := range o.assignmentTimes {
		if s.faults == simCrashes && !reply.HasAnswer && s.relayByMatch[match] != nil && assignedAt <= s.lastKillAt {
			s.addProblem(o, "an offer that a relay was given before a crash was lost")
		}
	}
	switch {
	case reply.HasAnswer:
		if s.counts.matched.Add(1); wasQuery {
			s.counts.recovered.Add(1)
		}
		o.taken = signaling.MatchID(reply.answer)
		s.runAfter(s.drawDuration(300*time.Millisecond, 1500*time.Millisecond), func() { s.connectClient(o) })
		return
	case wasQuery:
		if s.counts.timedRefusals.Add(1); s.faults == simBacklogsOnly && !o.allowsAnyNode && o.assignedAt == 0 {
			s.addProblem(o, "the refusal of a first request was not final")
		}
		s.checkUndeliveredAnswer(o)
	case reply.Reason == signaling.ReasonNone:
		if s.counts.outages.Add(1); s.faults == simCrashes || s.splitUntil < o.startedAt {
			s.addProblem(o, "no node replied, although one was running")
		}
		s.checkUndeliveredAnswer(o)
	case reply.Reason == signaling.ReasonNoAnswer:
		if s.counts.finalRefusals.Add(1); o.answeredAt != 0 {
			s.addProblem(o, "refused as unanswered")
		}
	default:
		if s.counts.finalRefusals.Add(1); o.assignedAt != 0 && o.assignedAt <= reply.decidedAt {
			s.addProblem(o, "final refusal of an assigned offer")
		} else if o.answeredAt != 0 {
			s.counts.lateAnswers.Add(1) // The refusal was held up, and a copy was assigned after it.
		}
	}
	s.endedCount++
}

// checkUndeliveredAnswer allows the two cases in which no node can help a client that gives up
// after its timeout: the answer came too late, or it and the client's requests stayed on two
// sides of a partition or a pause that outlasted the relay's last post.
func (s *simulation) checkUndeliveredAnswer(o *simOffer) {
	switch {
	case o.answeredAt == 0:
	case o.lastSentAt.Sub(o.answeredAt) <= simTransitTime:
		s.counts.lateAnswers.Add(1)
	case o.lastSentAt.Sub(s.splitUntil) <= signaling.AnswerRepostInterval+simTransitTime:
		s.counts.separatedAnswers.Add(1)
	default:
		s.addProblem(o, "an answer was not delivered")
	}
}

// connectClient has a bridge confirm the match, and ends it after its relay's further posts.
func (s *simulation) connectClient(o *simOffer) {
	relay := s.relayByMatch[o.taken]
	if _, isHeld := relay.slots[o.taken]; isHeld {
		relay.slots[o.taken] = true
		for _, node := range s.nodes {
			s.runTurn(node, func() {
				node.engine.HandleBridgeReport("bridge-1", &feedback.Report{ConfirmedMatches: []signaling.MatchID{o.taken}})
			})
		}
	}
	s.runAfter(2*signaling.AnswerRepostInterval, func() {
		s.releaseSlot(relay, o.taken)
		s.endedCount++
	})
}

func (s *simulation) releaseSlot(r *simRelay, match signaling.MatchID) {
	if delete(r.slots, match); r.isFull && len(r.slots) < r.capacity {
		s.sendPoll(r, nil)
	}
}

// postAnswers sends a request of r, which is held if capacity is not 0.
func (s *simulation) postAnswers(r *simRelay, capacity int, answers []Answer, onReply func(*Poll)) {
	r.sequence++
	request := &PollRequest{Sequence: r.sequence, Timestamps: r.timestamps, Answers: answers}
	freeSlots := max(capacity-len(r.slots), 0)
	s.postRequest(nil, func(node *simNode, respond func(func())) {
		p := &Poll{Poll: pool.Poll{Relay: r.id, Domain: signaling.Domain{Prefix: uint32(r.id)}, Measured: nat.Profile{Class: nat.Open}, FreeSlots: freeSlots, Capacity: capacity}}
		p.Context = func(stamp membership.Timestamp) {
			respond(func() {
				r.timestamps = append([]membership.Timestamp{stamp}, r.timestamps[:min(len(r.timestamps), 2)]...)
				s.applyCancellations(r, answers, p.Cancelled)
				onReply(p)
			})
		}
		node.engine.SubmitPoll(p, request)
	}, func() { onReply(&Poll{}) })
}

func (s *simulation) applyCancellations(r *simRelay, posted []Answer, cancelled []signaling.MatchID) {
	for _, answer := range posted {
		if o := s.offers[answer.Offer]; slices.Contains(cancelled, answer.Match) {
			if !o.isEnded || o.taken == answer.Match {
				s.addProblem(o, "an answer that the client took, or may still take, was cancelled")
			}
			s.releaseSlot(r, answer.Match)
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
			r.slots[match], s.relayByMatch[match], delay = false, r, r.answerDelay
			answers = append(answers, Answer{assigned.Offer.Offer, match, match[:]})
		}
		r.isFull = false
		s.runAfter(delay, func() {
			for _, answer := range answers {
				if o := s.offers[answer.Offer]; o.answeredAt == 0 {
					o.answeredAt = s.now
				}
				s.scheduleRepost(r, answer, s.now.Add(simSetupTimeout-delay))
			}
			s.sendPoll(r, answers)
		})
	})
}

func (s *simulation) scheduleRepost(r *simRelay, answer Answer, deadline timing.Instant) {
	s.runAfter(signaling.AnswerRepostInterval, func() {
		switch isConnected, isHeld := r.slots[answer.Match]; {
		case isConnected || !isHeld:
		case s.now > deadline:
			s.releaseSlot(r, answer.Match)
		default:
			s.postAnswers(r, 0, []Answer{answer}, func(*Poll) {})
			s.scheduleRepost(r, answer, deadline)
		}
	})
}

// TestAnsweredOfferSurvivesCrashes checks P7 as it is promised: under kills, shedding and fronts
// that duplicate requests, no offer that a relay had at a crash is lost. For a long run add -seeds 100000.
func TestAnsweredOfferSurvivesCrashes(t *testing.T) { checkSurvival(t, simCrashes) }

// TestAnsweredOfferSurvivesFaults adds pauses and partitions, which may outlast a client's queries.
func TestAnsweredOfferSurvivesFaults(t *testing.T) { checkSurvival(t, simSplits) }

func TestAnsweredOfferSurvivesFaultsWithBacklogs(t *testing.T) {
	checkSurvival(t, simSplitsAndBacklogs)
}

// TestRefusalsStayFinalWhileHeartbeatsAreLate checks P6 on nodes that are short of CPU.
func TestRefusalsStayFinalWhileHeartbeatsAreLate(t *testing.T) {
	// An offer that needed "allows any node" for a free slot, and was then refused, still ends in queries.
	counts := runSimulations(t, simBacklogsOnly)
	if timedCount, finalCount := counts.timedRefusals.Load(), counts.finalRefusals.Load(); timedCount >= finalCount {
		t.Errorf("%d refusals took signaling.RecoveryTimeout and %d were final at once, expected fewer of the former", timedCount, finalCount)
	}
}

func checkSurvival(t *testing.T, faults simFaults) {
	counts := runSimulations(t, faults)
	if *seedCount >= 100 && min(counts.matched.Load(), counts.recovered.Load(), counts.finalRefusals.Load(), counts.timedRefusals.Load()) == 0 {
		t.Error("the simulation did not reach every way in which an offer can end")
	}
}

func runSimulations(t *testing.T, faults simFaults) *simCounts {
	var counts simCounts
	var nextSeed atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextSeed.Add(1) - 1; index < *seedCount; index = nextSeed.Add(1) - 1 {
				for _, problem := range runSimulation(*firstSeed+index, faults, &counts) {
					t.Errorf("seed %d: %s", *firstSeed+index, problem)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d offers: %d matched (%d by a query), %d final refusals, %d refusals after queries, %d failures",
		counts.offers.Load(), counts.matched.Load(), counts.recovered.Load(), counts.finalRefusals.Load(), counts.timedRefusals.Load(), counts.outages.Load())
	t.Logf("undelivered answers: %d after the client's last request, %d across a partition or a pause", counts.lateAnswers.Load(), counts.separatedAnswers.Load())
	if undeliveredCount := counts.lateAnswers.Load() + counts.separatedAnswers.Load(); undeliveredCount > 2+counts.offers.Load()/10_000 {
		t.Errorf("%d answers were not delivered, expected at most 1 in 10,000 offers", undeliveredCount)
	}
	return &counts
}
