package broker

import (
	"context"
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

// moveCounter counts the replies after which a client would try another front.
type moveCounter struct {
	testTransport
	moveCount int
}

func (m *moveCounter) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	result, err := m.testTransport.Post(ctx, request)
	if errors.Is(err, signaling.ErrRefusingBrokers) {
		m.moveCount++
	}
	return result, err
}

func TestOnlyRefusalsOfAPartitionedNodeMoveAClient(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2}, func(c *testCluster) {
		for _, isCut := range []bool{false, true, false} {
			c.setCut(0, 1, isCut)
			time.Sleep(2 * linkTimeout)
			front := &moveCounter{testTransport: testTransport{cluster: c, address: c.newAddress()}}
			client := &testClient{signaling.NewClient(front, c.deployment.NewStore()), &front.testTransport, nat.Open}
			for range 10 {
				if _, err := client.send(signaling.KindResume); err == nil {
					c.t.Fatal("an offer was answered without a relay")
				}
				time.Sleep(time.Second)
			}
			if (front.moveCount > 0) != isCut {
				c.t.Errorf("the client moved %d times while isCut was %v", front.moveCount, isCut)
			}
		}
	})
}

func TestAnswersMoveAResumeOnlyIfAPartitionedNodeDoesNotHearItsOwner(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		c.startBridge("bridge-1", feedback.Load{})
		for _, test := range []struct {
			owner           string
			isCut, expected bool
		}{{"bridge-2", false, false}, {"bridge-1", true, false}, {"bridge-2", true, true}} {
			c.setCut(0, 1, test.isCut)
			time.Sleep(2 * linkTimeout)
			front := &moveCounter{testTransport: testTransport{cluster: c, address: c.newAddress()}}
			client := &testClient{signaling.NewClient(front, c.deployment.NewStore()), &front.testTransport, nat.Open}
			for range 2 {
				client.issueTickets(1)
				offer := client.makeOffer(signaling.KindResume)
				offer.OwnerHint = test.owner
				answer, err := client.SendOffer(c.ctx, offer)
				if err != nil {
					c.t.Fatalf("%+v: %v", test, err)
				}
				relay.release(answer.Match)
				time.Sleep(4 * time.Second)
			}
			if (front.moveCount > 0) != test.expected {
				c.t.Errorf("%+v: the client moved %d times", test, front.moveCount)
			}
		}
	})
}
