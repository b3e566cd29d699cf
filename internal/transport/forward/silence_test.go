package forward

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// TCP delivers nothing for one to four round trips after a lost packet.
func TestLinkWithALongRoundTripOutlastsTheRepairOfALoss(t *testing.T) {
	const roundTrip = 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		pair.ingress.options.GetRoundTrip = func(net.Conn) time.Duration { return roundTrip }
		unanswered, ownerEnd := pair.openChannel(t)
		pair.isFrozen.Store(true)
		time.Sleep(3*roundTrip + time.Second)
		pair.openChannel(t)
		if _, err := pair.tryOpen(true); !errors.Is(err, ErrNoSessions) {
			t.Errorf("a new session got error %v, expected ErrNoSessions", err)
		}
		pair.isFrozen.Store(false)
		require.NoError(t, ownerEnd.WriteDatagrams([][]byte{{1}}))
		synctest.Wait()
		if len(unanswered.closeReason) > 0 || len(unanswered.datagrams) != 1 {
			t.Fatalf("the channel was closed %d times and has %d datagrams, expected 0 and 1", len(unanswered.closeReason), len(unanswered.datagrams))
		}
		pair.isFrozen.Store(true)
		startTime := time.Now()
		<-unanswered.closeReason
		if silence := time.Since(startTime); silence < silenceRoundTrips*roundTrip || silence > silenceRoundTrips*roundTrip+time.Second {
			t.Errorf("the link ended after %v of silence, expected %d round trips", silence, silenceRoundTrips)
		}
	})
}

func TestFirstLinkEndsTheOverlappingDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		dial := pair.ingress.options.Dial
		var startedCount atomic.Int32
		pair.ingress.options.LinkCount = 1
		pair.ingress.options.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			startedCount.Add(1)
			select {
			case <-time.After(17 * time.Second):
				return dial(ctx, name)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		for !pair.ingress.Connect("owner") {
			time.Sleep(redialDelay)
		}
		time.Sleep(DialTimeout)
		if startedCount.Load() < 2 || pair.dialCount.Load() != 1 {
			t.Errorf("%d dials made %d links, expected several dials and one link", startedCount.Load(), pair.dialCount.Load())
		}
	})
}

// mutedConn discards its input while isMuted is set, as a firewall does that has lost the connection's state.
type mutedConn struct {
	net.Conn
	isMuted *atomic.Bool
}

func (c mutedConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isMuted.Load() {
			return size, err
		}
	}
}

func TestStalledLinkEndsOnlyIfItStaysSilentBesideItsReplacement(t *testing.T) {
	for _, isLinkDead := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			pair := newPair(t)
			dial, isMuted := pair.ingress.options.Dial, new(atomic.Bool)
			pair.ingress.options.LinkCount = 1
			pair.ingress.options.Dial = func(ctx context.Context, name string) (net.Conn, error) {
				conn, err := dial(ctx, name)
				if pair.dialCount.Load() == 1 {
					conn = mutedConn{conn, isMuted}
				}
				return conn, err
			}
			ingressEnd, ownerEnd := pair.openChannel(t)
			require.NoError(t, ownerEnd.WriteDatagrams([][]byte{{1}}))
			<-ingressEnd.datagrams
			isMuted.Store(true)
			time.Sleep(stallTimeout + time.Second)
			pair.openChannel(t)
			isMuted.Store(isLinkDead)
			time.Sleep(replacementGrace + time.Second)
			if isClosed := len(ingressEnd.closeReason) > 0; isClosed != isLinkDead {
				t.Errorf("with isLinkDead %v, the end of the first link's channel is %v", isLinkDead, isClosed)
			}
		})
	}
}

func TestRetiredLinkKeepsItsChannelsAndEndsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		pair.ingress.options.LinkCount, pair.ingress.options.LinkLifetime = 1, time.Minute
		early, _ := pair.openChannel(t)
		time.Sleep(time.Minute + time.Second)
		if late, _ := pair.openChannel(t); late.link == early.link || early.link.hasEnded() {
			t.Fatal("the retired link has taken a channel, or has ended before its channel")
		}
		early.Close(nil)
		if time.Sleep(time.Second); !early.link.hasEnded() {
			t.Error("the retired link stays open without a channel")
		}
	})
}
