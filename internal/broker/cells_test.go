package broker

import (
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

const (
	testCellSize, testCellCount = 2, 3
	// These are the indexes of one node of each cell.
	firstCellNode, secondCellNode, thirdCellNode = 0, 3, 4
	// summaryDelay is the time after which other cells know of a waiter.
	summaryDelay = 250 * time.Millisecond
)

func groupIntoCells(cellSize int) func(cluster.Role, int) cluster.Placement {
	return func(role cluster.Role, index int) cluster.Placement {
		if role != cluster.RoleBroker {
			return cluster.Placement{}
		}
		return cluster.Placement{Cell: cell.Number(index / cellSize)}
	}
}

func runCells(t *testing.T, run func(*testCluster)) {
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: testCellSize * testCellCount, getPlacement: groupIntoCells(testCellSize)}, run)
}

func TestOpenRelayServesEveryCell(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4, node: firstCellNode})
		c.startRelays(2, relayOptions{class: nat.PortRestricted, capacity: 4, node: secondCellNode})
		for _, node := range []int{secondCellNode, thirdCellNode, secondCellNode, thirdCellNode} {
			if answer := c.newClient(nat.Symmetric, node).requireMatch(signaling.KindNew); !relay.connect(answer.Match) {
				c.t.Fatalf("the client at node %d got another relay than the open one", node)
			}
		}
		c.newClient(nat.Symmetric, secondCellNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
	})
}

func TestOwnCellComesBeforeAnEqualRelayButNotBeforeABetterOne(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relays := slices.Concat(
			c.startRelays(1, relayOptions{class: nat.PortRestricted, capacity: 1, node: firstCellNode + 1}),
			c.startRelays(1, relayOptions{class: nat.PortRestricted, capacity: 2, node: secondCellNode}),
			c.startRelays(1, relayOptions{class: nat.Open, capacity: 1, node: firstCellNode}),
		)
		for _, expected := range []int{0, 1, 1, 2} {
			answer := c.newClient(nat.PortRestricted, firstCellNode).requireMatch(signaling.KindNew)
			if !relays[expected].connect(answer.Match) {
				c.t.Fatalf("got relay %d, expected %d", slices.Index(relays, findRelay(relays, answer)), expected)
			}
		}
	})
}

func TestSlotsGoByRankAndArrivalAcrossCells(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: firstCellNode})
		held := c.newClient(nat.Open, firstCellNode).requireMatch(signaling.KindNew).Match
		relay.connect(held)
		// The clients of the relay's own cell ask four times as often as their hints say. The last is a resume.
		nodes, expected := []int{secondCellNode, firstCellNode, thirdCellNode, firstCellNode, secondCellNode, thirdCellNode}, []int{5, 0, 1, 2, 3, 4}
		served := make(chan int, len(nodes))
		var clients sync.WaitGroup
		for index, node := range nodes {
			client, kind, hintDivisor := c.newClient(nat.Open, node), signaling.KindNew, time.Duration(1)
			if node == firstCellNode {
				hintDivisor = 4
			} else if index == len(nodes)-1 {
				kind = signaling.KindResume
				client.issueTickets(8)
			}
			clients.Go(func() {
				answer, _ := client.waitForMatch(kind, hintDivisor)
				served <- index
				relay.connect(answer.Match)
				time.Sleep(time.Second)
				relay.release(answer.Match)
			})
			time.Sleep(summaryDelay)
		}
		relay.release(held)
		clients.Wait()
		for position, index := range expected {
			if actual := <-served; actual != index {
				c.t.Fatalf("slot %d went to client %d, expected %d", position, actual, index)
			}
		}
	})
}

func TestSpareInAnotherCellIsTakenBack(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relays, bridge := c.startRelays(2, relayOptions{class: nat.PortRestricted, capacity: 4, node: firstCellNode}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 8, signaling.KindSpare, feedback.ReclaimSpare)
		for _, node := range []int{secondCellNode, thirdCellNode} {
			startTime := time.Now()
			answer := c.newClient(nat.PortRestricted, node).requireMatch(signaling.KindNew)
			if elapsed := time.Since(startTime); !findRelay(relays, answer).connect(answer.Match) || elapsed > 500*time.Millisecond {
				c.t.Errorf("a new session at node %d got a spare's slot after %s, expected at most 500ms", node, elapsed)
			}
		}
		if reclaimCount, _ := bridge.getState(); reclaimCount != 2 {
			c.t.Errorf("%d spares were taken back for 2 new sessions", reclaimCount)
		}
	})
}

func TestAnswerFollowsAClientWhoseAddressChangesDuringItsOffer(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relay, client := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: firstCellNode}), c.newClient(nat.Open, secondCellNode)
		client.transport.isReplyLost = func() bool {
			isFirst := client.transport.node == secondCellNode
			client.transport.node, client.transport.address = thirdCellNode, c.newAddress()
			return isFirst
		}
		answer, err := client.obtainAnswer(client.makeOffer(signaling.KindNew))
		if err != nil || !relay.connect(answer.Match) || len(relay.listOffers()) != 1 {
			c.t.Errorf("got error %v after %d assignments, expected the answer to the first", err, len(relay.listOffers()))
		}
	})
}

func TestWithdrawalInAnyCellFreesTheSlot(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: firstCellNode})
		for _, test := range []struct {
			node    int
			timeout time.Duration
		}{{secondCellNode, time.Millisecond}, {firstCellNode, time.Millisecond}, {thirdCellNode, signaling.AnswerRepostInterval + summaryDelay}} {
			client := c.newClient(nat.Open, secondCellNode)
			call := client.NewOfferCall(client.makeOffer(signaling.KindNew))
			answer, err := call.Send(c.ctx)
			client.transport.node = test.node
			client.requireWithdrawal(call)
			time.Sleep(test.timeout)
			if err != nil || !relay.wasCancelled(answer.Match) {
				c.t.Fatalf("error %v, or the relay holds the slot %s after a withdrawal at node %d", err, test.timeout, test.node)
			}
			time.Sleep(summaryDelay)
		}
	})
}

func TestConfirmationCancelsTheLosingAnswerInAnotherCell(t *testing.T) {
	runCells(t, func(c *testCluster) {
		slow := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: firstCellNode, answerDelay: 2 * time.Second})
		fast := c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: thirdCellNode})
		answer := c.newClient(nat.PortRestricted, secondCellNode).requireMatch(signaling.KindNew)
		if !fast.connect(answer.Match) {
			c.t.Fatal("the offer was not answered by the second relay")
		}
		c.confirmMatch(answer.Match)
		time.Sleep(slow.answerDelay)
		if !slow.wasCancelled(slow.listOffers()[0].Match) || fast.wasCancelled(answer.Match) {
			c.t.Error("expected the cancellation of the slow relay's answer, and of no other")
		}
	})
}

func TestFailuresInOtherCellsDemoteARelay(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 4, node: firstCellNode})
		for _, node := range []int{secondCellNode, thirdCellNode} {
			c.newClient(nat.PortRestricted, node).failMatch(relay).sendReports()
		}
		if class := c.newClient(nat.Open, firstCellNode).requireMatch(signaling.KindNew).RelayClass; class != nat.Symmetric {
			c.t.Errorf("after two failures the relay has class %s, expected symmetric", class)
		}
	})
}

func TestPublishedChangeOfTheCellsLosesNoOffer(t *testing.T) {
	runCells(t, func(c *testCluster) {
		relays := c.startRelays(12, relayOptions{class: nat.Open, capacity: 4, node: anyNode, answerDelay: 300 * time.Millisecond})
		for _, cellSize := range []int{3, 6, 1} {
			var clients sync.WaitGroup
			for range 6 {
				client := c.newClient(nat.Open, anyNode)
				clients.Go(func() {
					if answer, err := client.send(signaling.KindNew); err != nil || !findRelay(relays, answer).connect(answer.Match) {
						c.t.Errorf("during a change to cells of %d, an offer got error %v or a released answer", cellSize, err)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			c.deployment.SetPlacements(groupIntoCells(cellSize))
			c.deployment.Publish(c.t)
			clients.Wait()
			time.Sleep(settleDuration)
		}
	})
}

func TestRequestsOfOneSourceInsideSessionsReachOneCell(t *testing.T) {
	runCells(t, func(c *testCluster) {
		owner := c.startOwner()
		var reachedCells cell.Set
		for source := range byte(20) {
			var cells cell.Set
			for session := range uint64(5) {
				// The broker replies with status 400, which is enough to see where the request went.
				_, _ = owner.Forward(c.ctx, brokerlink.Origin{Session: session, Source: token.SourceTag{0: 1, 17: source}}, nil)
				cells.Add(cell.Number(owner.lastNode.Load() / testCellSize))
			}
			if reachedCells |= cells; cells != cell.NewSet(cells.Select(0)) {
				c.t.Errorf("the sessions of one source reached cells %b, expected one", cells)
			}
		}
		if reachedCells != cell.NewSet(0, 1, 2) {
			c.t.Errorf("20 sources reached cells %b, expected all three", reachedCells)
		}
	})
}
