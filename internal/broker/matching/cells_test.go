package matching

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// newCellEngine returns the engine of the node with the given index, among cells of three.
func newCellEngine(index, cellCount int) *Engine {
	var names []string
	for number := range 3 * cellCount {
		names = append(names, fmt.Sprint("broker-", number+1))
	}
	engine := newTestEngine(names[index], 1, names...)
	engine.SetCluster(groupIntoCells(engine.cluster, 3))
	return engine
}

func TestMatchIDsAreDistinctAndNameBothCells(t *testing.T) {
	const cellCount = cell.MaxCount
	isUsed := make([]bool, sequenceCount)
	for _, index := range []int{0, 1, 2, 3, 3*cellCount - 1} {
		engine := newCellEngine(index, cellCount)
		for offerCell := range engine.cells.all.All() {
			for range sequenceCount / (3 * cellCount * cellCount) {
				sequence := engine.takeMatchSequence(offerCell)
				actualRelayCell, actualOfferCell := engine.getMatchCells(engine.cluster.Matches.EncodeMatchID(MatchRecord{}, sequence))
				if isUsed[sequence] || int(actualRelayCell) != index/3 || actualOfferCell != offerCell {
					t.Fatalf("node %d: sequence %d is reused, or names cells %d and %d in place of %d and %d", index, sequence, actualRelayCell, actualOfferCell, index/3, offerCell)
				}
				isUsed[sequence] = true
			}
		}
	}
}

// countMessagesToOtherCells runs one second with offerCount matches, outcomes and refusals on one node.
func countMessagesToOtherCells(offerCount int) (count int) {
	engine, output := newCellEngine(0, 4), &Output{}
	runTurn := func(event func()) {
		event()
		output.Reset()
		engine.Flush(output)
		for _, addressed := range output.Messages {
			if engine.cells.isRemote(engine.members.FindPeer(addressed.Peer)) {
				count++
			}
		}
	}
	submitPoll := func(relay int, answers ...Answer) *Poll {
		p := &Poll{Poll: pool.Poll{Relay: pool.RelayID(relay + 1), Measured: nat.Profile{Class: nat.PortRestricted}, FreeSlots: 1 - len(answers), Capacity: 1}}
		p.Domain.Prefix = uint32(p.Relay)
		runTurn(func() {
			engine.SubmitPoll(p, &PollRequest{Sequence: uint32(len(answers) + 1), Timestamps: []membership.Timestamp{engine.members.GetTimestamp(engine.now)}, Answers: answers})
		})
		return p
	}
	for index := range offerCount {
		runTurn(func() {
			engine.SetTime(timing.Instant(time.Second) * timing.Instant(index) / timing.Instant(offerCount))
		})
		p := submitPoll(index)
		for _, class := range []nat.Class{nat.PortRestricted, nat.Symmetric} {
			request := &signaling.OfferRequest{Offer: signaling.Offer{ID: signaling.NewOfferID(), Kind: signaling.KindResume, Class: class}}
			runTurn(func() { engine.SubmitOffer(&Offer{Request: request}) })
		}
		assigned := p.Assignments[0].Offer
		submitPoll(index, Answer{assigned.Offer, assigned.Match, []byte{1}})
		runTurn(func() { engine.reportOutcome(signaling.Outcome{Match: assigned.Match}, ReporterClient) })
	}
	return count
}

func TestMessagesToOtherCellsDoNotGrowWithTheLoad(t *testing.T) {
	if lightCount, heavyCount := countMessagesToOtherCells(100), countMessagesToOtherCells(5000); lightCount == 0 || heavyCount > lightCount {
		t.Errorf("100 matches and refusals cause %d messages to other cells, and 5,000 cause %d", lightCount, heavyCount)
	}
}

func TestSummaryGivesPositionsWithinAFactorOfTwo(t *testing.T) {
	const group, startTime = signaling.RelayGroup(3), 1_700_000_000_000
	random := rand.New(rand.NewPCG(1, 1))
	for _, waiterCount := range []int{1, 2, 3, 4, 5, 100, 20_000} {
		source, receiver := newWaitlist(maxWaiters), newWaitlist(maxWaiters)
		// Most arrive within a burst, and a few long before or after it.
		drawArrivalTime := func() int64 { return startTime + int64(random.NormFloat64()*float64(int(1000)<<random.IntN(12))) }
		for id := range waiterCount {
			source.putWaiter(uint64(id+1), waiter{drawArrivalTime(), 1, demand{groups: 1 << group}, signaling.RankNew}, 0)
		}
		parsed, err := ParseMessage(source.summarize(0).AppendTo(nil))
		if err != nil {
			t.Fatal(err)
		}
		receiver.remote.putSummary(1, receivedSummary{waitlistSummary: parsed.(*waitlistSummary)})
		for range 1000 {
			ticket := WaitTicket{ID: maxWaiters, ArrivalTime: drawArrivalTime()}
			exact, estimated := source.countAhead(signaling.RankNew, ticket), receiver.countAhead(signaling.RankNew, ticket)
			if expected, actual := exact.getCount(group, false), estimated.getCount(group, false); actual > 2*expected || expected > 2*actual {
				t.Fatalf("%d waiters: %d are ahead, and the summary gives %d", waiterCount, expected, actual)
			}
		}
	}
}

func TestSummaryOfARestartedNodeDoesNotHideItsCellsWaiters(t *testing.T) {
	engine, group := newCellEngine(0, 2), signaling.RelayGroup(3)
	full := &waitlistSummary{rankCounts: [signaling.RankCount]int32{1}, queues: []queueSummary{{group: group, count: 1, leaves: []int64{1}}}}
	for _, step := range []struct {
		at       time.Duration
		sender   string
		summary  *waitlistSummary
		expected int
	}{
		{0, "broker-4", full, 1}, {0, "broker-5", &waitlistSummary{}, 1}, {0, "broker-4", &waitlistSummary{}, 0},
		{0, "broker-2", full, 0}, {0, "broker-6", full, 1}, {time.Second, "broker-2", full, 0},
	} {
		engine.SetTime(timing.Instant(step.at))
		engine.members.FindPeer(step.sender).IsLive = true
		engine.ReceiveMessage(step.sender, step.summary)
		if actual := engine.waitlist.countUrgent(group); actual != step.expected || engine.GetStats().WaiterCount[signaling.RankResume] != step.expected {
			t.Errorf("%s at %s: %d clients wait, expected %d", step.sender, step.at, actual, step.expected)
		}
	}
}

func TestNoSlotIsKeptForACellThatThisNodeCannotReach(t *testing.T) {
	for isLive, expectedCount := range map[bool]int{true: 0, false: 1} {
		engine := newCellEngine(0, 2)
		engine.members.FindPeer("broker-4").IsLive = isLive
		engine.ReceiveMessage("broker-4", &waitlistSummary{queues: []queueSummary{{rank: signaling.RankNew, group: openIPv4Group, count: 1, leaves: []int64{1}}}})
		poll := &Poll{Poll: pool.Poll{Relay: 1, Measured: openIPv4Group.GetProfile(), FreeSlots: 1, Capacity: 1}}
		engine.SubmitPoll(poll, &PollRequest{Sequence: 1, Timestamps: []membership.Timestamp{engine.members.GetTimestamp(0)}})
		request := newRequest(signaling.KindNew, nat.Open, 0)
		if engine.SubmitOffer(&Offer{Request: &request, ReceivedTime: 1000}); len(poll.Assignments) != expectedCount {
			t.Errorf("with IsLive %t for the waiter's node, a later offer got %d slots, expected %d", isLive, len(poll.Assignments), expectedCount)
		}
	}
}

func TestRepeatedPostsReachEveryNodeWithTheNextSummary(t *testing.T) {
	for _, cellCount := range []int{1, 4} {
		engine, output := newCellEngine(0, cellCount), &Output{}
		answer := Answer{signaling.NewOfferID(), engine.cluster.Matches.EncodeMatchID(MatchRecord{}, engine.takeMatchSequence(0)), []byte{1}}
		countCopies := func() (count int) {
			output.Reset()
			engine.Flush(output)
			for _, addressed := range output.Messages {
				if _, isAnswer := addressed.Message.(answerMessage); isAnswer {
					count++
				}
			}
			return count
		}
		for postIndex := range 3 {
			engine.SubmitPoll(&Poll{}, &PollRequest{Answers: []Answer{answer}})
			immediateCount := countCopies()
			for range summaryTicks {
				engine.SetTime(engine.now.Add(membership.HeartbeatInterval))
			}
			if totalCount := immediateCount + countCopies(); (immediateCount > 0) != (postIndex == 0) || totalCount != len(engine.statuses)-1 {
				t.Errorf("%d cells, post %d: %d copies at once and %d in all, expected one for each of %d peers", cellCount, postIndex, immediateCount, totalCount, len(engine.statuses)-1)
			}
		}
	}
}
