package broker

import (
	"context"
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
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
