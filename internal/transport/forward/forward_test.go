package forward

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// testEnd is one end of a channel, with what it has received.
type testEnd struct {
	*Channel
	datagrams, closeReason chan []byte
}

func newTestEnd(channel *Channel) *testEnd {
	return &testEnd{channel, make(chan []byte, 10_000), make(chan []byte, 1)}
}

func (e *testEnd) ReceiveDatagrams(datagrams [][]byte) {
	for _, datagram := range datagrams {
		e.datagrams <- bytes.Clone(datagram)
	}
}

func (e *testEnd) HandleClose(reason []byte) { e.closeReason <- bytes.Clone(reason) }

func TestStandingLinkReachesANodeThatHasBecomeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		options := Options{TakesSessions: func() bool { return true }, CountDrop: func() {}}
		options.AcceptChannel = func(channel *Channel, _ []byte) Receiver { return newTestEnd(channel) }
		owner := New(options)
		defer owner.Close()
		options.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			if dialCount.Add(1) > 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			dialed, accepted := net.Pipe()
			go owner.ServeLink(accepted)
			return dialed, nil
		}
		ingress := New(options)
		defer ingress.Close()
		for range 60 {
			ingress.KeepLink("owner")
			time.Sleep(time.Second)
		}
		if count := dialCount.Load(); count != 1 {
			t.Fatalf("KeepLink made %d dials, expected 1", count)
		}
		_, err := ingress.Open("owner", []byte{0}, false, newTestEnd(nil))
		require.NoError(t, err)
	})
}

func TestChannelWaitsForASlowDialOnlyOnOneHost(t *testing.T) {
	for isLocal, expected := range map[bool]error{true: nil, false: ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{TakesSessions: func() bool { return true }, CountDrop: func() {}, IsLocal: isLocal}
			options.AcceptChannel = func(channel *Channel, _ []byte) Receiver { return newTestEnd(channel) }
			owner := New(options)
			defer owner.Close()
			options.Dial = func(context.Context, string) (net.Conn, error) {
				time.Sleep(dialWait + time.Second)
				dialed, accepted := net.Pipe()
				go owner.ServeLink(accepted)
				return dialed, nil
			}
			ingress := New(options)
			defer ingress.Close()
			if _, err := ingress.Open("owner", []byte{0}, false, newTestEnd(nil)); !errors.Is(err, expected) {
				t.Errorf("IsLocal %t: error is %v, expected %v", isLocal, err, expected)
			}
		})
	}
}

// testPair is an ingress and an owner, joined by unbuffered pipes.
type testPair struct {
	ingress                   *Forwarder
	accepted                  chan *testEnd
	dialCount, dropCount      atomic.Int32
	isFrozen, refusesSessions atomic.Bool
	// byteDuration is how long the owner takes to send one byte.
	byteDuration atomic.Int64
}

// ownerConn is slow as its pair says, and discards writes while that is frozen.
type ownerConn struct {
	net.Conn
	pair *testPair
}

func (c ownerConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(int64(len(data)) * c.pair.byteDuration.Load()))
	if c.pair.isFrozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func newPair(t *testing.T) *testPair {
	pair := &testPair{accepted: make(chan *testEnd, 1000)}
	options := Options{
		AcceptChannel: func(channel *Channel, _ []byte) Receiver {
			end := newTestEnd(channel)
			pair.accepted <- end
			return end
		},
		TakesSessions: func() bool { return !pair.refusesSessions.Load() },
		CountDrop:     func() { pair.dropCount.Add(1) },
	}
	owner := New(options)
	options.Dial = func(context.Context, string) (net.Conn, error) {
		pair.dialCount.Add(1)
		ingressEnd, ownerEnd := net.Pipe()
		go owner.ServeLink(ownerConn{ownerEnd, pair})
		return ingressEnd, nil
	}
	pair.ingress = New(options)
	t.Cleanup(func() {
		pair.ingress.Close()
		time.Sleep(time.Minute)
	})
	return pair
}

func (p *testPair) tryOpen(isNewSession bool) (_ *testEnd, err error) {
	end := newTestEnd(nil)
	end.Channel, err = p.ingress.Open("owner", nil, isNewSession, end)
	return end, err
}

func (p *testPair) openChannel(t *testing.T) (ingressEnd, ownerEnd *testEnd) {
	ingressEnd, err := p.tryOpen(false)
	require.NoError(t, err)
	return ingressEnd, <-p.accepted
}

func TestChannelsShareLinksAndCloseAfterTheirDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		sent := map[*testEnd][][]byte{}
		for seed := range uint64(100) {
			ingressEnd, ownerEnd := pair.openChannel(t)
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				sent[ingressEnd] = append(sent[ingressEnd], bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(carrier.MaxDatagramSize)))
			}
			require.NoError(t, ownerEnd.WriteDatagrams(sent[ingressEnd]))
			ownerEnd.Close([]byte("reason"))
			if ownerEnd.WriteDatagrams(sent[ingressEnd]) == nil {
				t.Fatal("a closed channel accepted datagrams")
			}
		}
		for end, datagrams := range sent {
			if reason := <-end.closeReason; string(reason) != "reason" || len(end.datagrams) != len(datagrams) {
				t.Fatalf("the channel closed with %q after %d datagrams", reason, len(end.datagrams))
			}
			if slices.ContainsFunc(datagrams, func(expected []byte) bool { return !bytes.Equal(<-end.datagrams, expected) }) {
				t.Fatal("a datagram differs")
			}
		}
		if pair.dialCount.Load() > LinksPerPeer {
			t.Errorf("%d dials", pair.dialCount.Load())
		}
	})
}

func TestCongestedLinkIsSharedFairlyWithShortQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		var receivers, senders []*testEnd
		for len(senders) < 4 {
			if receiver, sender := pair.openChannel(t); len(receivers) == 0 || receiver.link == receivers[0].link {
				receivers, senders = append(receivers, receiver), append(senders, sender)
			}
		}
		pair.byteDuration.Store(int64(2 * time.Microsecond)) // 500 kB/s
		datagram, maxDelay := make([]byte, 1000), time.Duration(0)
		for start, index := time.Now(), 0; time.Since(start) < 10*time.Second; index++ {
			for offset, count := range []int{3, 6, 12} { // 300 to 1,200 kB/s
				require.NoError(t, senders[offset].WriteDatagrams(slices.Repeat([][]byte{datagram}, count)))
			}
			if index%50 == 49 {
				sendTime := time.Now()
				require.NoError(t, senders[3].WriteDatagrams([][]byte{{1}}))
				<-receivers[3].datagrams
				maxDelay = max(maxDelay, time.Since(sendTime))
			}
			time.Sleep(10 * time.Millisecond)
		}
		counts := []int{len(receivers[0].datagrams), len(receivers[1].datagrams), len(receivers[2].datagrams)}
		if slices.Min(counts) < 1400 || maxDelay > 4*slowWriteDuration || pair.dropCount.Load() == 0 {
			t.Errorf("busy channels got %v datagrams, a sparse one waited %v, and %d were dropped", counts, maxDelay, pair.dropCount.Load())
		}
		stopTime := time.Now()
		senders[2].Close(nil)
		<-receivers[2].closeReason
		if time.Since(stopTime) > time.Second {
			t.Errorf("the longest queue took %v to drain", time.Since(stopTime))
		}
	})
}

func TestFrozenPeerIsDetectedAndRedialed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		idle, _ := pair.openChannel(t)
		time.Sleep(time.Minute)
		if len(idle.closeReason) > 0 {
			t.Fatal("an idle link failed")
		}
		pair.isFrozen.Store(true)
		start := time.Now()
		unanswered, _ := pair.openChannel(t)
		if reason := <-unanswered.closeReason; len(reason) > 0 || time.Since(start) > 5*time.Second {
			t.Errorf("reason %q after %v", reason, time.Since(start))
		}
		time.Sleep(5*time.Second - time.Since(start)) // The other link has stalled by then too.
		if _, err := pair.tryOpen(false); !errors.Is(err, ErrUnreachable) {
			t.Errorf("error is %v, expected ErrUnreachable", err)
		}
		pair.isFrozen.Store(false)
		pair.refusesSessions.Store(true)
		time.Sleep(time.Second)
		synctest.Wait() // A status is due at this instant.
		if _, err := pair.tryOpen(true); !errors.Is(err, ErrNoSessions) {
			t.Errorf("error is %v, expected ErrNoSessions", err)
		}
		pair.openChannel(t)
	})
}

func TestWorkingChannelOutlastsAStallButNotALongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		ingressEnd, ownerEnd := pair.openChannel(t)
		for _, stall := range []time.Duration{0, 20 * time.Second, 20 * time.Second} {
			pair.isFrozen.Store(true)
			time.Sleep(stall)
			pair.isFrozen.Store(false)
			require.NoError(t, ownerEnd.WriteDatagrams([][]byte{{1}}))
			<-ingressEnd.datagrams
		}
		pair.openChannel(t)
		pair.isFrozen.Store(true)
		start := time.Now()
		<-ingressEnd.closeReason
		if time.Since(start) < 20*time.Second || time.Since(start) > 26*time.Second {
			t.Errorf("the channel closed after %v", time.Since(start))
		}
	})
}

func TestSlowDialServesLaterChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		dial := pair.ingress.options.Dial
		pair.ingress.options.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			select {
			case <-time.After(2 * dialWait):
				return dial(ctx, name)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		start := time.Now()
		if _, err := pair.tryOpen(false); !errors.Is(err, ErrUnreachable) || time.Since(start) > dialWait {
			t.Errorf("error %v after %v", err, time.Since(start))
		}
		time.Sleep(dialWait + time.Second)
		pair.openChannel(t)
	})
}

// FuzzServeLink checks that every accepted channel is closed once, whatever the peer sends.
func FuzzServeLink(f *testing.F) {
	seed := appendFrame(nil, frameOpen, 1, []byte("header"))
	seed = appendFrame(seed, frameDatagrams, 1, carrier.AppendToBatch(nil, []byte("datagram")))
	f.Add(appendFrame(appendFrame(seed, frameStatus, 0, []byte{1}), frameClose, 1, nil))
	f.Fuzz(func(t *testing.T, frames []byte) {
		var ends []*testEnd
		owner := New(Options{TakesSessions: func() bool { return true }, AcceptChannel: func(channel *Channel, _ []byte) Receiver {
			ends = append(ends, &testEnd{channel, make(chan []byte, len(frames)), make(chan []byte, 2)})
			return ends[len(ends)-1]
		}})
		peerEnd, ownerEnd := net.Pipe()
		go func() {
			_, _ = peerEnd.Write(frames)
			_ = peerEnd.Close()
		}()
		owner.ServeLink(ownerEnd)
		for _, end := range ends {
			if len(end.closeReason) != 1 {
				t.Fatalf("a channel was closed %d times", len(end.closeReason))
			}
		}
	})
}

func TestFramesOfLaterReleaseAreIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ingressEnd, ownerEnd := newPair(t).openChannel(t)
		ownerEnd.link.writer.enqueueFrame(frameStatus+1, ownerEnd.id, []byte("later"))
		ownerEnd.link.writer.enqueueFrame(frameStatus, 0, []byte{1, 0, 7})
		ownerEnd.Close([]byte("reason"))
		if reason := <-ingressEnd.closeReason; string(reason) != "reason" {
			t.Errorf("the close reason is %q, expected the owner's", reason)
		}
	})
}

func TestReplacedPeerKeepsItsChannelsAndGetsNoNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t)
		ingressEnd, ownerEnd := pair.openChannel(t)
		synctest.Wait()
		ownerEnd.link.writer.enqueueFrame(frameStatus, 0, []byte{1, 1})
		synctest.Wait()
		for range 2 * LinksPerPeer {
			if opened, _ := pair.openChannel(t); opened.link == ingressEnd.link {
				t.Fatal("a new channel uses the link to the replaced process")
			}
		}
		require.NoError(t, ownerEnd.WriteDatagrams([][]byte{{1}}))
		<-ingressEnd.datagrams
	})
}
