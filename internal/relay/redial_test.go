package relay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// redialingClient is a client that reads the hop states.
type redialingClient struct {
	*carriertest.PipeEnd
	f     *fixture
	state carrier.HopState
}

func (f *fixture) connectRedialingClient() (*redialingClient, *carriertest.PipeEnd) {
	f.sendOffers(newOffer())
	pipe, bridge := f.connectLastCarrier()
	client := &redialingClient{PipeEnd: pipe, f: f}
	client.expectState(carrier.HopState{Bridge: "bridge-1"})
	return client, bridge
}

func (c *redialingClient) expectState(expected carrier.HopState) {
	c.f.t.Helper()
	synctest.Wait()
	select {
	case c.state = <-c.HopStates():
	default:
	}
	if c.state != expected {
		c.f.t.Fatalf("the hop state is %+v, expected %+v", c.state, expected)
	}
}

// expectNewLink returns the bridge's end of the newest WebSocket, which must carry the match.
func (c *redialingClient) expectNewLink(generation uint32, name string) *carriertest.PipeEnd {
	c.f.t.Helper()
	c.expectState(carrier.HopState{Generation: generation, Bridge: name})
	bridge := c.f.dials[len(c.f.dials)-1].conn
	carriertest.ExpectDatagrams(c.f.t, bridge, []byte("token"))
	packet := newPacket(uint8(generation)) // A client opens new channels after each replacement.
	expectDelivery(c.f.t, c, bridge, packet)
	expectDelivery(c.f.t, bridge, c, packet)
	return bridge
}

func newPacket(channel uint8) []byte { return append([]byte{channel}, make([]byte, 99)...) }

func expectDelivery(t testing.TB, sender, receiver carrier.Conn, datagram []byte) {
	t.Helper()
	require.NoError(t, sender.WriteDatagrams([][]byte{datagram}))
	carriertest.ExpectDatagrams(t, receiver, datagram)
}

func TestClosedWebSocketIsReplacedAtAnotherBridge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectRedialingClient()
		_ = bridge.Close()
		client.expectState(carrier.HopState{Bridge: "bridge-1", Status: carrier.HopDisconnected, IsRedialing: true})
		f.advanceTime(redialSpread)
		client.expectNewLink(1, "bridge-2")
	})
}

func TestBridgeCanAskForRedialOfSameNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectRedialingClient()
		f.runLocked(func() { f.slowBridge, f.dialDelay = "bridge-1", time.Second })
		carrier.WriteHopSignal(bridge, carrier.SignalRedial)
		client.expectState(carrier.HopState{Bridge: "bridge-1", IsRedialing: true})
		expectForwarding(t, bridge, client)
		f.advanceTime(redialSpread + time.Second)
		client.expectNewLink(1, "bridge-1")
	})
}

func TestRedialPresentsTheRenewedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.refusesToken = true
		client, bridge := f.connectRedialingClient()
		carrier.WriteHopSignal(bridge, carrier.SignalRedial)
		f.advanceTime(redialInterval / 2)
		carrier.WriteRenewedToken(bridge, []byte("renewed"))
		expectForwarding(t, bridge, client) // The token does not reach the client.
		f.runLocked(func() { f.refusesToken = false })
		f.advanceTime(redialInterval)
		client.expectState(carrier.HopState{Generation: 1, Bridge: "bridge-1"})
		carriertest.ExpectDatagrams(t, f.dials[len(f.dials)-1].conn, []byte("renewed"))
		if bridge.WriteDatagrams(newDatagrams(1, 1)) == nil {
			t.Fatal("the WebSocket to the old process is still open")
		}
	})
}

func TestMatchOutlastsOutageOfAllBridges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectRedialingClient()
		f.runLocked(func() { f.deadBridge = "bridge-" })
		_ = bridge.Close()
		f.advanceTime(55 * time.Second)
		f.expectStatus(StateBridgeUnreachable, 1)
		f.runLocked(func() { f.deadBridge = "bridge-2" })
		f.advanceTime(redialInterval)
		client.expectNewLink(1, "bridge-1")
		f.expectStatus(StateRelaying, 1)
	})
}

func TestRequestedRedialMakesBeforeItBreaks(t *testing.T) {
	for _, request := range []carrier.RedialRequest{{Bridge: "bridge-2"}, {Bridge: "bridge-1", AvoidsBridge: true}} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			f.slowBridge, f.dialDelay = "bridge-2", time.Second
			client, first := f.connectRedialingClient()
			client.RequestRedial(request)
			f.advanceTime(f.dialDelay - time.Millisecond)
			client.expectState(carrier.HopState{Bridge: "bridge-1", IsRedialing: true})
			expectForwarding(t, first, client)
			expectForwarding(t, client, first)
			f.advanceTime(redialSpread + time.Millisecond)
			second := client.expectNewLink(1, "bridge-2")
			expectDelivery(t, client, first, path.MarshalClose(0, path.StatusClosed))
			expectDelivery(t, second, client, make([]byte, minOwnerDatagramSize))
			synctest.Wait()
			if first.WriteDatagrams(newDatagrams(1, 1)) == nil {
				t.Fatal("the first WebSocket is still open")
			}
		})
	}
}

func TestFailedRequestKeepsTheWebSocket(t *testing.T) {
	for name, test := range map[string]struct{ requested, deadBridge, silentBridge string }{
		"unlisted": {requested: "wss://unlisted.invalid"}, "dead": {"bridge-2", "bridge-2", ""}, "no pong": {"bridge-2", "", "bridge-2"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			f.deadBridge, f.silentBridge = test.deadBridge, test.silentBridge
			client, bridge := f.connectRedialingClient()
			for range 2 * maxUnusedLinks {
				client.RequestRedial(carrier.RedialRequest{Bridge: test.requested})
				f.advanceTime(redialInterval)
				client.expectState(carrier.HopState{Bridge: "bridge-1"})
			}
			expectForwarding(t, bridge, client)
			if test.silentBridge == "" && len(f.dials) != 1 {
				t.Fatalf("%s: dials = %v, expected only the first", name, f.dials)
			}
			_ = client.Close()
			f.expectStatus(StateWaiting, 0)
		})
	}
}

func TestDatagramDropsRequestThatRequiresSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.slowBridge, f.dialDelay = "bridge-2", time.Second
		client, bridge := f.connectRedialingClient()
		request := carrier.RedialRequest{Bridge: "bridge-2", RequiresSilence: true}
		client.RequestRedial(request)
		f.advanceTime(f.dialDelay / 2)
		expectForwarding(t, bridge, client)
		client.expectState(carrier.HopState{Bridge: "bridge-1"})
		client.RequestRedial(request)
		f.advanceTime(2 * f.dialDelay)
		client.expectNewLink(1, "bridge-2")
	})
}

func TestSilentBridgeIsReplacedUnlessItAnswersFirst(t *testing.T) {
	for _, answersFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			f.slowBridge, f.dialDelay, f.silentBridge = "bridge-2", time.Second, "bridge-1"
			client, bridge := f.connectRedialingClient()
			for range 2 {
				expectForwarding(t, client, bridge)
				f.advanceTime(replyDelay)
			}
			client.expectState(carrier.HopState{Bridge: "bridge-1"})
			f.advanceTime(minPongTimeout)
			client.expectState(carrier.HopState{Bridge: "bridge-1", Status: carrier.HopSilent, IsRedialing: true})
			if answersFirst {
				expectForwarding(t, bridge, client)
			}
			f.advanceTime(2 * f.dialDelay)
			if answersFirst {
				client.expectState(carrier.HopState{Bridge: "bridge-1"})
			} else {
				client.expectNewLink(1, "bridge-2")
			}
		})
	}
}

func TestRefusedTokenIsReportedUntilTheSilentBridgeAnswers(t *testing.T) {
	for _, answersInTime := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			f.silentBridge, f.refusesToken = "bridge-1", true
			client, bridge := f.connectRedialingClient()
			for range 2 {
				expectForwarding(t, client, bridge)
				f.advanceTime(replyDelay)
			}
			f.advanceTime(maxPongTimeout - time.Millisecond)
			f.expectStatus(StateBridgeUnreachable, 1)
			client.expectState(carrier.HopState{Bridge: "bridge-1", Status: carrier.HopSilent, IsRedialing: true})
			if !answersInTime {
				f.advanceTime(time.Millisecond)
				client.expectState(carrier.HopState{Bridge: "bridge-1", Status: carrier.HopSilent, IsRedialing: true, IsTokenRefused: true})
			}
			expectForwarding(t, bridge, client)
			client.expectState(carrier.HopState{Bridge: "bridge-1"})
			// The refusal may have come from a bridge with an old manifest, so it does not count in the next silence.
			f.runLocked(func() { f.deadBridge = "bridge-" })
			f.advanceTime(3 * quietPingDelay)
			client.expectState(carrier.HopState{Bridge: "bridge-1", Status: carrier.HopSilent, IsRedialing: true})
		})
	}
}

// leaveSilentBridge returns the bridge's end of the WebSocket that the relay has replaced.
func (f *fixture) leaveSilentBridge() (*redialingClient, *carriertest.PipeEnd) {
	f.silentBridge = "bridge-1"
	client, first := f.connectRedialingClient()
	for range 2 {
		expectForwarding(f.t, client, first)
		f.advanceTime(replyDelay)
	}
	f.advanceTime(minPongTimeout + redialSpread)
	client.expectNewLink(1, "bridge-2")
	return client, first
}

func TestClientReturnsToSlowBridgeWithoutADial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, first := f.leaveSilentBridge()
		f.runLocked(func() { f.silentBridge, f.deadBridge = "", "bridge-1" })
		f.advanceTime(4 * time.Second)
		carrier.WriteHopSignal(first, carrier.SignalPong)
		client.RequestRedial(carrier.RedialRequest{Generation: 1, Bridge: "bridge-1"})
		client.expectState(carrier.HopState{Generation: 2, Bridge: "bridge-1"})
		f.advanceTime(retentionTimeout)
		expectForwarding(t, client, first)
		expectForwarding(t, first, client)
	})
}

func TestRetainedWebSocketClosesOnceItsReplacementReachesAnOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		_, first := f.leaveSilentBridge()
		for _, size := range []int{minOwnerDatagramSize - 1, carrier.MinDatagramSize} {
			_ = f.dials[1].conn.WriteDatagrams(newDatagrams(1, size))
			synctest.Wait()
			if isClosed := first.Err() != nil; isClosed != (size == carrier.MinDatagramSize) {
				t.Fatalf("isClosed is %t after a datagram of %d bytes", isClosed, size)
			}
		}
	})
}

// leaveBridgeWithAPath returns the bridges' ends of the WebSocket with channel 0, and of its replacement, which has reached an owner.
func (f *fixture) leaveBridgeWithAPath() (client *redialingClient, first, second *carriertest.PipeEnd) {
	client, first = f.connectRedialingClient()
	expectDelivery(f.t, first, client, newPacket(0))
	client.RequestRedial(carrier.RedialRequest{Bridge: "bridge-1", AvoidsBridge: true, RequiresSilence: true})
	f.advanceTime(redialSpread)
	second = client.expectNewLink(1, "bridge-2")
	expectDelivery(f.t, second, client, append(newPacket(1), make([]byte, minOwnerDatagramSize)...))
	return client, first, second
}

func TestPathStaysOnItsWebSocketUntilEitherEndClosesIt(t *testing.T) {
	for _, isClosedByClient := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			client, first, second := f.leaveBridgeWithAPath()
			for range 3 {
				f.advanceTime(retentionTimeout / 2)
				require.NoError(t, client.WriteDatagrams([][]byte{newPacket(1), newPacket(0)}))
				carriertest.ExpectDatagrams(t, first, newPacket(0))
				carriertest.ExpectDatagrams(t, second, newPacket(1))
				expectDelivery(t, first, client, newPacket(0))
			}
			if closeSignal := path.MarshalClose(0, path.StatusClosed); isClosedByClient {
				expectDelivery(t, client, first, closeSignal)
			} else {
				expectDelivery(t, first, client, closeSignal)
			}
			synctest.Wait()
			if first.WriteDatagrams(newDatagrams(1, 1)) == nil {
				t.Fatal("the first WebSocket is open without a path")
			}
		})
	}
}

func TestRetainedWebSocketToARevokedBridgeCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		_, first, _ := f.leaveBridgeWithAPath()
		f.cluster.Sign(t, "bridge-1")
		_, err := f.relay.config.Store.Update(f.cluster.Manifest.Directory.Signed)
		require.NoError(t, err)
		synctest.Wait()
		if first.WriteDatagrams(newDatagrams(1, 1)) == nil {
			t.Fatal("the WebSocket to the revoked bridge is open")
		}
	})
}

func TestWebSocketWithAPathOutlastsFurtherRedialsUntilItIsUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, first, second := f.leaveBridgeWithAPath()
		client.RequestRedial(carrier.RedialRequest{Generation: 1, Bridge: "bridge-1", RequiresSilence: true})
		f.advanceTime(redialSpread)
		client.expectNewLink(2, "bridge-1")
		expectDelivery(t, client, first, newPacket(0))
		if second.WriteDatagrams(newDatagrams(1, 1)) == nil {
			t.Fatal("a third WebSocket is open")
		}
		f.advanceTime(retentionTimeout)
		if first.WriteDatagrams(newDatagrams(1, 1)) == nil {
			t.Fatal("the first WebSocket is open after retentionTimeout without a datagram from the client")
		}
	})
}

func TestRetainedWebSocketClosesAndItsRoundTripExtendsTheDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 4 * time.Second
		f := startFixture(t, Config{})
		client, first := f.leaveSilentBridge()
		f.runLocked(func() { f.silentBridge, f.slowBridge, f.dialDelay = "", "bridge-1", dialRoundTrips*roundTrip })
		f.advanceTime(roundTrip - minPongTimeout - redialSpread)
		carrier.WriteHopSignal(first, carrier.SignalPong)
		f.runLocked(func() { f.silentBridge = "bridge-1" }) // An instant pong would replace the measurement.
		f.advanceTime(retentionTimeout)
		if first.WriteDatagrams(newDatagrams(1, 1)) == nil {
			t.Fatal("the first WebSocket is open after retentionTimeout")
		}
		f.runLocked(func() { f.silentBridge = "" })
		client.RequestRedial(carrier.RedialRequest{Generation: 1, Bridge: "bridge-1"})
		f.advanceTime(f.dialDelay + redialSpread)
		client.expectNewLink(2, "bridge-1")
	})
}

func TestWebSocketThatOnlyReceivesAfterAnOutageIsSoonReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.silentBridge = "bridge-1"
		client, bridge := f.connectRedialingClient()
		f.runLocked(func() { f.deadBridge = "bridge-" })
		f.advanceTime(50 * time.Second)
		expectForwarding(t, bridge, client)
		client.expectState(carrier.HopState{Bridge: "bridge-1"})
		f.runLocked(func() { f.deadBridge = "" })
		for range 2 {
			expectForwarding(t, client, bridge)
			f.advanceTime(replyDelay)
		}
		f.advanceTime(minPongTimeout + redialSpread)
		client.expectNewLink(1, "bridge-2")
	})
}

func TestSlowDialDoesNotDelayLaterDetection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.slowBridge, f.dialDelay = "bridge-2", 6*time.Second
		client, _ := f.connectRedialingClient()
		client.RequestRedial(carrier.RedialRequest{Bridge: "bridge-2"})
		f.advanceTime(f.dialDelay + redialSpread)
		bridge := client.expectNewLink(1, "bridge-2")
		for range 2 * quietPingDelay / time.Second {
			expectForwarding(t, bridge, client)
			f.advanceTime(time.Second)
		}
		f.runLocked(func() { f.silentBridge, f.deadBridge = "bridge-2", "bridge-1" })
		for range 2 {
			expectForwarding(t, client, bridge)
			f.advanceTime(replyDelay)
		}
		f.advanceTime(minPongTimeout)
		client.expectState(carrier.HopState{Generation: 1, Bridge: "bridge-2", Status: carrier.HopSilent, IsRedialing: true})
	})
}

func TestEndSignalEndsMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectRedialingClient()
		_ = bridge.WriteDatagrams([][]byte{[]byte("last")})
		carrier.WriteHopSignal(bridge, carrier.SignalEnd)
		_ = bridge.Close()
		f.expectEndReason(endBridgeEnded)
		carriertest.ExpectDatagrams(t, client, []byte("last"))
	})
}

func TestRedialsThatCarryNothingEndMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.connectRedialingClient()
		for range maxUnusedLinks + 1 {
			f.expectStatus(StateRelaying, 1)
			_ = f.dials[len(f.dials)-1].conn.Close()
			f.advanceTime(redialInterval)
		}
		f.expectEndReason(endRedialsUnused)
	})
}

// The client takes a new match every second, and asks for a redial as often as one can finish.
func TestRedialsOfOneRelayAreLimitedAcrossMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		const matchCount = 120
		for range matchCount {
			client, _ := f.connectRedialingClient()
			for range time.Second / redialSpread {
				client.RequestRedial(carrier.RedialRequest{Bridge: "bridge-2"})
				f.advanceTime(redialSpread)
			}
			_ = client.Close()
			synctest.Wait()
		}
		redialCount := len(slices.DeleteFunc(f.dials, func(dial fakeDial) bool { return dial.name != "bridge-2" }))
		if limit := MaxCapacity * (redialBurst + matchCount/int(redialInterval/time.Second)); redialCount > limit || redialCount < redialBurst {
			t.Fatalf("%d redials in %d s, expected %d to %d", redialCount, matchCount, redialBurst, limit)
		}
	})
}

func TestReachableClientGetsMaxSetupTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.sendOffers(newOffer())
		f.advanceTime(setupTimeout - time.Second)
		f.answers[0].isReachable.Store(true)
		f.advanceTime(carrier.MaxSetupTimeout - setupTimeout)
		f.expectStatus(StateWaiting, 1)
		f.advanceTime(time.Second)
		f.expectEndReason(endNoConnection)
	})
}

func TestRefusedRedialsAlternateBetweenRenewedAndOfferedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.refusesToken = true
		_, bridge := f.connectRedialingClient()
		carrier.WriteRenewedToken(bridge, []byte("renewed"))
		carrier.WriteHopSignal(bridge, carrier.SignalRedial)
		f.advanceTime(redialInterval)
		for index, expected := range []string{"renewed", "token", "renewed"} {
			carriertest.ExpectDatagrams(t, f.dials[1+index].conn, []byte(expected))
		}
	})
}
