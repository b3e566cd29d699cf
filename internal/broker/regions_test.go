package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// runRegions has brokers 1 and 2 and bridge 1 in one region, and broker 3 and bridges 2 and 3 in another. Each broker is a cell.
func runRegions(t *testing.T, run func(*testCluster)) {
	t.Parallel()
	runCluster(t, clusterOptions{nodeCount: 3, getPlacement: func(role cluster.Role, index int) cluster.Placement {
		if role == cluster.RoleBroker {
			return cluster.Placement{Cell: cell.Number(index), Region: []string{"west", "west", "east"}[index]}
		}
		return cluster.Placement{Region: []string{"west", "east", "east"}[index]}
	}}, run)
}

func TestNewSessionGetsABridgeOfItsRegionWhileOneTakesSessions(t *testing.T) {
	runRegions(t, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		near := c.startBridge("bridge-1", feedback.Load{SessionCount: 100})
		for number := 2; number <= 3; number++ {
			c.startBridge(fmt.Sprint("bridge-", number), feedback.Load{})
		}
		for _, isDraining := range []bool{false, true} {
			near.mutex.Lock()
			near.load.IsDraining = isDraining
			near.mutex.Unlock()
			time.Sleep(2 * feedback.ReportInterval)
			for range 10 {
				relay.release(c.newClient(nat.Open, 0).requireMatchWith(relay, signaling.KindNew).Match)
				time.Sleep(4 * oneWayDelay)
				if offers := relay.listOffers(); (offers[len(offers)-1].Bridge == "bridge-1") == isDraining {
					c.t.Fatalf("bridge-1 drains: %t; the relay was sent to %s", isDraining, offers[len(offers)-1].Bridge)
				}
			}
		}
	})
}

func TestSessionGetsRelaysOfItsOwnersRegionFirst(t *testing.T) {
	for owner, expectedOrder := range map[string][]int{"bridge-1": {0, 1, 2}, "bridge-2": {2, 0, 1}} {
		t.Run(owner, func(t *testing.T) {
			runRegions(t, func(c *testCluster) {
				var relays []*testRelay
				for node := range 3 {
					relays = append(relays, c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: node}))
				}
				for _, expected := range expectedOrder {
					client := c.newClient(nat.PortRestricted, 0)
					client.issueTickets(1)
					offer := client.makeOffer(signaling.KindResume)
					offer.OwnerHint = owner
					answer, err := client.SendOffer(c.ctx, offer)
					if err != nil {
						c.t.Fatal(err)
					}
					if !relays[expected].connect(answer.Match) {
						c.t.Fatalf("got the relay of cell %d, expected that of cell %d", slices.Index(relays, findRelay(relays, answer)), expected)
					}
				}
			})
		})
	}
}

func TestSessionWhoseRelaysKeepFailingLeavesItsOwnersRegion(t *testing.T) {
	runRegions(t, func(c *testCluster) {
		distant := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: 0})
		var blocked []*testRelay
		for range 16 {
			blocked = append(blocked, c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 4, node: 2}))
		}
		client := c.newClient(nat.PortRestricted, 0)
		for range 24 {
			client.issueTickets(1)
			offer := client.makeOffer(signaling.KindResume)
			offer.OwnerHint = "bridge-2"
			answer, err := client.SendOffer(c.ctx, offer)
			require.NoError(c.t, err)
			if distant.connect(answer.Match) {
				return
			}
			client.ReportUnansweredChecks(answer)
			findRelay(blocked, answer).release(answer.Match)
			time.Sleep(4 * oneWayDelay)
		}
		c.t.Fatal("every relay was in the owner's region")
	})
}
