package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/client/tunnel/policy"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/control"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func (n *testNetwork) getStatus() policy.Status {
	synctest.Wait()
	status, _ := n.manager.GetStatus()
	return status
}

// openStream returns a stream that the bridge named owner has accepted within timeout.
func (n *testNetwork) openStream(owner string, timeout time.Duration) *session.Stream {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), timeout)
	defer cancel()
	stream, err := n.manager.OpenStream(ctx, "origin.test:7")
	require.NoError(n.t, err)
	n.expectText(stream, owner, time.Second)
	return stream
}

func (n *testNetwork) expectText(stream *session.Stream, expected string, timeout time.Duration) {
	n.t.Helper()
	received := make([]byte, len(expected))
	require.NoError(n.t, stream.SetReadDeadline(time.Now().Add(timeout)))
	if _, err := io.ReadFull(stream, received); err != nil || string(received) != expected {
		n.t.Fatalf("read %q with error %v, expected %q within %v; the status is %+v", received, err, expected, timeout, n.getStatus())
	}
}

func (n *testNetwork) expectEcho(stream *session.Stream, timeout time.Duration) {
	n.t.Helper()
	text := time.Now().String()
	_, err := io.WriteString(stream, text)
	require.NoError(n.t, err)
	n.expectText(stream, text, timeout)
}

func (n *testNetwork) runChat(stream *session.Stream, duration time.Duration) {
	n.t.Helper()
	for range duration / time.Second {
		n.expectEcho(stream, time.Second)
		time.Sleep(time.Second - roundTrip)
	}
}

func (n *testNetwork) expectCarriers(relayCount, standbyCount int) {
	n.t.Helper()
	status := n.getStatus()
	if relays, standbys := n.listOpen(&n.relays), n.listOpen(&n.standbys); len(relays) != relayCount || len(standbys) != standbyCount {
		n.t.Fatalf("%d relays and %d standbys are open, expected %d and %d; the status is %+v", len(relays), len(standbys), relayCount, standbyCount, status)
	}
}

func (n *testNetwork) silenceRelays() {
	for _, relay := range n.listOpen(&n.relays) {
		relay.isSilent.Store(true)
	}
}

func TestStreamPassesToTheSpareWhichIsThenReplaced(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 10*roundTrip)
		n.runChat(stream, 3*time.Second)
		n.expectCarriers(2, 0)
		n.listOpen(&n.relays)[0].isSilent.Store(true)
		n.runChat(stream, 15*time.Second)
		n.expectCarriers(2, 0)
		if requests := n.listRequests(); len(requests) != 3 || requests[2].Kind != signaling.KindSpare {
			n.t.Fatalf("the requests are %+v, expected a new session and two spares", requests)
		}
	})
}

func TestStreamBreaksAfterTheResumeWindowAndTheNextOneOpens(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 10*roundTrip)
		n.isFull.Store(true)
		n.silenceRelays()
		lossTime := time.Now()
		require.NoError(n.t, stream.SetReadDeadline(time.Time{}))
		_, err := stream.Read(make([]byte, 1))
		if duration := time.Since(lossTime); !errors.Is(err, session.ErrBroken) || duration < session.ResumeWindow || duration > 75*time.Second {
			n.t.Fatalf("the read ended with %v after %v, expected %v after 60 to 75 s", err, duration, session.ErrBroken)
		}
		n.isFull.Store(false)
		n.expectEcho(n.openStream("bridge-1", retryHint+10*roundTrip), time.Second)
	})
}

func TestCarriersOutlastAnOutageInAFullPool(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 10*roundTrip)
		n.runChat(stream, 3*time.Second)
		n.isFull.Store(true)
		n.isLinkDown.Store(true)
		time.Sleep(57 * time.Second)
		n.isLinkDown.Store(false)
		n.expectEcho(stream, 3*time.Second)
		n.runChat(stream, 15*time.Second)
		n.expectCarriers(2, 0)
	})
}

func TestStandbyCarriesTheFirstStreamUntilARelayWorks(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 3*roundTrip)
		if status := n.getStatus(); !status.IsOnStandby {
			n.t.Fatalf("the status is %+v, expected the standby", status)
		}
		n.runChat(stream, time.Minute)
		n.expectCarriers(1, 1)
		if status := n.getStatus(); !status.IsOnRelay() || len(n.listRequests()) != 1 {
			n.t.Fatalf("the status is %+v after %d requests, expected a relay after one", status, len(n.listRequests()))
		}
	})
}

func TestStreamOutlastsTheResumeWindowOnTheStandby(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 3*roundTrip)
		n.runChat(stream, 5*time.Second)
		endedWaitCount := n.endedWaitCount.Load()
		n.isFull.Store(true)
		n.silenceRelays()
		n.runChat(stream, 3*session.ResumeWindow)
		requests := n.listRequests()
		if status := n.getStatus(); !status.IsOnStandby || requests[len(requests)-1].Kind != signaling.KindResume || n.endedWaitCount.Load() != endedWaitCount {
			n.t.Fatalf("the status is %+v, expected the standby and a resume that keeps its position; the last request is %+v", status, requests[len(requests)-1])
		}
		n.isFull.Store(false)
		n.runChat(stream, 10*time.Second)
		n.expectCarriers(1, 1)
		if n.endedWaitCount.Load() != endedWaitCount+1 {
			n.t.Fatal("the client has a relay, and has not given up its position at the brokers")
		}
	})
}

func TestLostStandbyIsReplacedByASpare(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 3*roundTrip)
		n.runChat(stream, 5*time.Second)
		n.hasStandby.Store(false)
		require.NoError(n.t, n.listOpen(&n.standbys)[0].Close())
		n.runChat(stream, 2*time.Second)
		n.expectCarriers(2, 0)
		n.hasStandby.Store(true)
		n.runChat(stream, unavailableStandbyDelay+5*time.Second)
		n.expectCarriers(1, 1)
	})
}

func TestSilenceReportSendsNewStreamsToAnotherOwner(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		first := n.openStream("bridge-1", 3*roundTrip)
		n.runChat(first, 5*time.Second)
		n.bridges[0].isFrozen.Store(true)
		n.runChat(n.openStream("bridge-2", 3*roundTrip), 30*time.Second)
		n.bridges[0].isFrozen.Store(false)
		n.expectEcho(first, 5*time.Second)
	})
}

func TestHelloReachesTheOwnerOnceAfterItsOpenHasMoved(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		n.runChat(n.openStream("bridge-1", 3*roundTrip), 5*time.Second)
		n.bridges[0].isFrozen.Store(true)
		stream, err := n.manager.OpenStreamEarly(n.t.Context(), "origin.test:7", func(pending *session.Stream) { _, _ = pending.TryWrite([]byte("hello")) })
		require.NoError(n.t, err)
		// The echo does not wait for a further round trip.
		n.expectText(stream, "bridge-2hello", roundTrip/2)
		n.expectEcho(stream, time.Second)
		n.bridges[0].isFrozen.Store(false)
	})
}

func TestOpenThatReturnsToASessionIsNotDialedThereAgain(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		first, second := n.bridges[0], n.bridges[1]
		n.runChat(n.openStream(first.name, 5*time.Second), 2*time.Second)
		for _, bridge := range n.bridges {
			bridge.dialDuration.Store(int64(30 * time.Second))
		}
		go func() {
			for _, frozen := range []*testBridge{nil, first, nil, second, nil} {
				first.isFrozen.Store(frozen == first)
				second.isFrozen.Store(frozen == second)
				time.Sleep(8 * time.Second)
			}
		}()
		n.openStream(first.name, time.Minute) // Its dial ends while the second owner is silent.
		if firstCount, secondCount := first.dialCount.Load()-1, second.dialCount.Load(); firstCount != 1 || secondCount != 1 {
			t.Errorf("the owners dialed %d and %d times, expected once each", firstCount, secondCount)
		}
	})
}

func TestIdleClientReleasesEverythingAndWakesOnTheStandby(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		n.openStream("bridge-1", 3*roundTrip).Reset(session.CodeAborted)
		time.Sleep(DefaultIdleTimeout - 10*time.Second)
		n.expectCarriers(1, 0)
		time.Sleep(20 * time.Second)
		n.expectCarriers(0, 0)
		n.expectEcho(n.openStream("bridge-1", 3*roundTrip), time.Second)
	})
}

func TestCloseEndsTheSessionOverTheStandby(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		n.isFull.Store(true)
		n.runChat(n.openStream("bridge-1", 3*roundTrip), 2*time.Second)
		n.manager.Close()
		n.expectCarriers(0, 0)
		if _, err := n.manager.OpenStream(n.t.Context(), "origin.test:7"); !errors.Is(err, net.ErrClosed) || n.bridges[0].sessionCount.Load() != 0 {
			n.t.Fatalf("an open returned %v, and the owner has %d sessions; expected %v and none", err, n.bridges[0].sessionCount.Load(), net.ErrClosed)
		}
	})
}

func TestSessionAfterAnIdlePeriodGetsTheLastOwner(t *testing.T) {
	for _, hasStandby := range []bool{true, false} {
		runWithNetwork(t, hasStandby, func(n *testNetwork) {
			n.openStream("bridge-1", 2*time.Second).Reset(session.CodeAborted)
			time.Sleep(DefaultIdleTimeout + time.Minute)
			if name := n.recorder.GetBridge(); name != "bridge-1" {
				t.Fatalf("the recorded bridge is %q, expected bridge-1", name)
			}
			n.recorder.RecordBridge("bridge-2") // The network would choose bridge-1.
			n.openStream("bridge-2", 2*time.Second)
		})
	}
}

// startOnCutOffStandby returns a stream whose only path is a standby, at a front that reports a silent owner.
func (n *testNetwork) startOnCutOffStandby() (*session.Stream, *testCarrier) {
	n.isFull.Store(true)
	stream := n.openStream("bridge-1", 3*roundTrip)
	n.runChat(stream, 2*time.Second)
	first := n.listOpen(&n.standbys)[0]
	first.isCutOff.Store(true)
	return stream, first
}

func TestStandbyOfAVerySlowOwnerKeepsItsStream(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		stream, first := n.startOnCutOffStandby()
		n.hasStandby.Store(false) // No other could attach in time.
		n.bridges[0].burstInterval.Store(int64(28 * time.Second))
		for range 5 {
			n.expectEcho(stream, session.ResumeWindow)
		}
		if first.hasEnded.Load() {
			n.t.Fatal("the first standby has ended")
		}
	})
}

// leaveOwner makes the relays report a redial to the second bridge, once the first has been silent for a second.
func (n *testNetwork) leaveOwner(stream *session.Stream, startSilence func()) {
	report := func(state carrier.HopState) {
		for _, relay := range n.listOpen(&n.relays) {
			relay.bridgeEnd.ReportHop(state)
		}
	}
	n.runChat(stream, 3*time.Second)
	report(carrier.HopState{Bridge: n.bridges[0].name})
	startSilence()
	_, err := io.WriteString(stream, "late")
	require.NoError(n.t, err)
	time.Sleep(time.Second)
	report(carrier.HopState{Generation: 1, Bridge: n.bridges[1].name})
}

func TestPathToAVerySlowOwnerOutlastsTheRedialOfItsRelay(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		stream := n.openStream(n.bridges[0].name, 5*time.Second)
		n.leaveOwner(stream, func() {
			n.isFull.Store(true)
			n.bridges[0].burstInterval.Store(int64(20 * time.Second))
			for _, relay := range n.listOpen(&n.relays) {
				relay.refusesChannels.Store(true)
			}
		})
		n.expectText(stream, "late", session.ResumeWindow)
		for range 6 {
			n.expectEcho(stream, session.ResumeWindow)
		}
	})
}

func TestRetainedPathClosesOnceItsReplacementIsPrompt(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		stream := n.openStream(n.bridges[0].name, 5*time.Second)
		n.leaveOwner(stream, func() { n.bridges[0].isFrozen.Store(true) })
		time.Sleep(time.Second)
		n.bridges[0].isFrozen.Store(false)
		n.expectText(stream, "late", 2*time.Second)
		n.runChat(stream, 3*time.Second)
		n.manager.update(func() {
			if count := len(n.manager.current.Stats().Paths); count != 2 {
				t.Errorf("the session has %d paths, expected one for each of its 2 relays", count)
			}
		})
	})
}

func TestSecondStandbyReplacesTheFirstOnceItDelivers(t *testing.T) {
	runWithNetwork(t, true, func(n *testNetwork) {
		stream, first := n.startOnCutOffStandby()
		first.isSilent.Store(true)
		n.expectEcho(stream, 2*time.Second)
		n.runChat(stream, 2*time.Second)
		if open := n.listOpen(&n.standbys); len(open) != 1 || open[0] == first {
			n.t.Fatalf("%d standbys are open, expected only the second", len(open))
		}
	})
}

func TestLongSessionRenewsThePreferenceForItsOwner(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		n.runChat(n.openStream("bridge-1", 2*time.Second), 10*time.Second)
		n.recorder.RecordBridge("bridge-2")
		time.Sleep(ownerRecordInterval + time.Minute)
		if name := n.recorder.GetBridge(); name != "bridge-1" {
			t.Errorf("the recorded bridge is %q, expected bridge-1", name)
		}
	})
}

func TestRelayIsKeptWhileItsCarrierHasNoFreeChannel(t *testing.T) {
	runWithNetwork(t, false, func(n *testNetwork) {
		stream := n.openStream("bridge-1", 10*roundTrip)
		n.runChat(stream, 3*time.Second)
		n.isFull.Store(true)
		// These stand for the channels of other sessions, which are still closing after a redial.
		var closing []*path.Channel
		n.manager.update(func() {
			for _, held := range n.manager.matches {
				for channel, err := held.mux.Attach(n.manager.current.identity); err == nil; channel, err = held.mux.Attach(n.manager.current.identity) {
					closing = append(closing, channel)
				}
			}
		})
		require.NoError(t, n.bridges[0].lastSession.Load().SendControl(control.Marshal(control.Draining{})))
		time.Sleep(roundTrip * 2)
		for _, channel := range closing {
			require.NoError(t, channel.Close())
		}
		n.runChat(stream, 10*time.Second)
		if status := n.getStatus(); status.MatchCount != 2 || status.SessionCount != 2 {
			t.Fatalf("the status is %+v, expected two sessions over the same two relays", status)
		}
	})
}
