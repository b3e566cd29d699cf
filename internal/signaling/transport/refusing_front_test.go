package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

func TestSealedRefusalsCostOneBlockedFrontPerMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.addFront("a.front.example", "h2")
		for _, name := range []string{"b.front.example", "c.front.example"} {
			network.addFront(name, "h2").dialDelay.Store(int64(time.Hour))
		}
		last := network.addFront("d.front.example", "h2")
		transport := network.newTransport(NewClient, "")
		for _, expectedDelay := range []time.Duration{connectStagger, connectStagger, 0} {
			postRefusedOffer(t, transport)
			expectSuccessAfter(t, transport, expectedDelay)
		}
		expectCount(t, "requests to the last front", &last.requestCount, 1)
	})
}

func TestSilentFrontDelaysAMoveByOneStagger(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, _, second *testFront, _ bool) {
		second.setHandler(delayEcho(time.Hour))
		transport := network.newTransport(NewClient, "")
		postRefusedOffer(t, transport)
		expectSuccessAfter(t, transport, connectStagger)
	})
}

func TestMoveSucceedsAlthoughARefusalOvertakesTheReply(t *testing.T) {
	const answerDelay = 2 * connectStagger
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		second.setHandler(delayEcho(answerDelay))
		transport := network.newTransport(NewClient, "")
		postRefusedOffer(t, transport)
		expectSuccessAfter(t, transport, connectStagger)
		time.Sleep(answerDelay)
		expectSuccessAfter(t, transport, answerDelay)
		expectSuccessAfter(t, transport, answerDelay)
		expectCount(t, "requests to the refusing front", &first.requestCount, 2)
	})
}

func TestMoveAfterALateReplyGoesToAnUntriedFront(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.addFront("a.front.example", "h2")
		network.addFront("b.front.example", "h2").setHandler(delayEcho(2 * connectStagger))
		last := network.addFront("c.front.example", "h2")
		transport := network.newTransport(NewClient, "")
		for _, expectedDelay := range []time.Duration{connectStagger, 0} {
			postRefusedOffer(t, transport)
			expectSuccessAfter(t, transport, expectedDelay)
			time.Sleep(2 * connectStagger)
			expectSuccessAfter(t, transport, 2*expectedDelay)
		}
		expectCount(t, "requests to the last front", &last.requestCount, 2)
	})
}

func TestReplyToAnEarlierRequestDoesNotUndoAMove(t *testing.T) {
	runWithTwoFronts(t, func(t *testing.T, network *testNetwork, first, second *testFront, _ bool) {
		first.setHandler(delayEcho(200 * time.Millisecond))
		transport := network.newTransport(NewClient, "")
		go func() {
			postRefusedOffer(t, transport)
		}()
		time.Sleep(100 * time.Millisecond)
		expectSuccessAfter(t, transport, 200*time.Millisecond)
		expectSuccessAfter(t, transport, 0)
		expectCount(t, "requests to the second front", &second.requestCount, 1)
	})
}

func postRefusedOffer(t *testing.T, transport *Transport) {
	_, _ = transport.Post(t.Context(), signaling.Request{Path: signaling.ClientPath, Body: []byte("offer"), Validate: func([]byte) error { return signaling.ErrRefusingBrokers }})
}
