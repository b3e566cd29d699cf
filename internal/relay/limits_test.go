package relay

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

// startDownload sends from the bridge without end and counts what the client reads.
func startDownload(clientHop, bridgeHop carrier.MessageConn, byteCount *atomic.Int64) *carrier.Conn {
	client, bridge := carrier.NewConn(clientHop, carrier.Options{IsClient: true}), carrier.NewConn(bridgeHop, carrier.Options{})
	go func() {
		for err := error(nil); err == nil; {
			_, err = bridge.Write(make([]byte, 16<<10))
		}
	}()
	go func() {
		for err := error(nil); err == nil; {
			var count int64
			count, err = io.CopyN(io.Discard, client, 4096)
			byteCount.Add(count)
		}
	}()
	return client
}

func TestBandwidthLimitIsSharedEquallyByMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 3, BitsPerSecond: 8e6}})
		var single, multiple atomic.Int64
		client, bridge := f.connectClient()
		startDownload(client, bridge, &single)
		client, bridge = f.connectClient()
		first := startDownload(client, bridge, &multiple)
		if _, err := first.RequestExtraCarrier(context.Background(), carriertest.NewDescriptor(publicAddress)); err != nil {
			t.Fatal(err)
		}
		client, bridge = f.connectLastCarrier()
		startDownload(client, bridge, &multiple)

		chatClient, chatBridge := f.connectClient()
		f.advanceTime(20 * time.Second)
		start := time.Now()
		_ = chatBridge.WriteMessage(newDataMessage(100))
		if readMessage(t, chatClient); time.Since(start) != 0 {
			t.Errorf("a small message waited %s behind downloads", time.Since(start))
		}
		for _, byteCount := range []int64{single.Load(), multiple.Load()} {
			if math.Abs(float64(byteCount)/10e6-1) > 0.02 {
				t.Errorf("a match got %d bytes in 20 s, expected half of 8 Mbit/s", byteCount)
			}
		}
	})
}

func TestSmallMessagesCannotExceedBandwidthLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{BitsPerSecond: 800_000}})
		client, bridge := f.connectClient()
		go discardMessages(bridge)
		go func() {
			for client.WriteMessage(newDataMessage(smallMessageSize-1)) == nil {
			}
		}()
		f.advanceTime(10 * time.Second)
		if relayedBytes := f.relay.GetStatus().RelayedBytes; relayedBytes < 1e6 || relayedBytes > 1.1e6 {
			t.Fatalf("%d bytes in 10 s, expected about 1,000,000", relayedBytes)
		}
	})
}

func TestDailyLimitDrainsAndResumesNextDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usage := Usage{}
		usage.advanceTo(time.Now())
		usage.Bytes = 7e6
		f := startFixture(t, Config{Limits: Limits{Capacity: 2, DailyBytes: 10e6, BitsPerSecond: 8e6}, Usage: usage})
		var byteCount atomic.Int64
		clientHop, bridgeHop := f.connectClient()
		client := startDownload(clientHop, bridgeHop, &byteCount)
		<-client.Exiting()
		<-client.Done()
		f.expectStatus(StateDailyLimit, 0)
		if byteCount.Load() < 2.9e6 || byteCount.Load() > 3e6 || f.heldPolls != 0 {
			t.Fatalf("%d bytes relayed and %d polls held, expected just under 3,000,000 and none", byteCount.Load(), f.heldPolls)
		}
		f.advanceTime(24*time.Hour + pauseCheckInterval)
		f.connectClient()
		f.expectStatus(StateRelaying, 1)
	})
}

func TestRaisingDailyLimitResumesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usage := Usage{}
		usage.advanceTo(time.Now())
		usage.Bytes = 10e6
		f := startFixture(t, Config{Limits: Limits{DailyBytes: 10e6}, Usage: usage})
		f.expectStatus(StateDailyLimit, 0)
		if err := f.relay.SetLimits(Limits{Capacity: 1}); err != nil {
			t.Fatal(err)
		}
		f.expectStatus(StateWaiting, 0)
	})
}

func TestInvalidLimitsAreRejected(t *testing.T) {
	for _, limits := range []Limits{{}, {Capacity: 5}, {Capacity: 1, BitsPerSecond: -1}, {Capacity: 1, BitsPerSecond: 1000}, {Capacity: 1, DailyBytes: -1}} {
		if _, err := New(Config{Limits: limits}); err == nil {
			t.Errorf("limits %+v were accepted", limits)
		}
	}
}
