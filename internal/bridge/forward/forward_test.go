package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// testPair is an ingress and an owner, joined by unbuffered pipes.
type testPair struct {
	ingress         *Forwarder
	accepted        chan *Channel
	budget          Budget
	dialCount       atomic.Int32
	isFrozen        atomic.Bool
	refusesSessions atomic.Bool
}

// freezingConn discards writes while its pair is frozen.
type freezingConn struct {
	net.Conn
	pair *testPair
}

func (c freezingConn) Write(data []byte) (int, error) {
	if c.pair.isFrozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func newPair(t *testing.T, budgetBytes int64) *testPair {
	pair := &testPair{accepted: make(chan *Channel, 1000), budget: Budget{LimitBytes: budgetBytes}}
	options := Options{
		HandleChannel: func(channel *Channel, _ []byte) { pair.accepted <- channel },
		TakesSessions: func() bool { return !pair.refusesSessions.Load() },
		Budget:        &pair.budget,
	}
	owner := New(options)
	options.Dial = func(context.Context, string) (net.Conn, error) {
		pair.dialCount.Add(1)
		ingressEnd, ownerEnd := net.Pipe()
		go owner.ServeLink(freezingConn{ownerEnd, pair})
		return ingressEnd, nil
	}
	pair.ingress = New(options)
	t.Cleanup(pair.ingress.Close)
	return pair
}

func (p *testPair) openChannel(t *testing.T) (ingressEnd, ownerEnd *Channel) {
	ingressEnd, err := p.ingress.Open("owner", nil, false)
	if err != nil {
		t.Fatal(err)
	}
	return ingressEnd, <-p.accepted
}

func TestChannelsShareLinksAndKeepOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t, 1<<30)
		var workers sync.WaitGroup
		for seed := range uint64(100) {
			ingressEnd, ownerEnd := pair.openChannel(t)
			random := rand.New(rand.NewPCG(seed, 0))
			messages := make([][]byte, 20)
			for index := range messages {
				messages[index] = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(carrier.MaxMessageSize))
			}
			workers.Go(func() {
				for _, message := range messages {
					_ = ownerEnd.WriteMessage(message)
				}
				_ = ownerEnd.Close()
			})
			workers.Go(func() {
				for index, expected := range messages {
					if actual, err := ingressEnd.ReadMessage(); !bytes.Equal(actual, expected) {
						t.Errorf("channel %d, message %d differs; error %v", seed, index, err)
					}
				}
				if _, err := ingressEnd.ReadMessage(); !errors.Is(err, io.EOF) {
					t.Errorf("error after the last message is %v", err)
				}
			})
		}
		workers.Wait()
		if pair.dialCount.Load() > LinksPerPeer || pair.budget.GetUsedBytes() != 0 {
			t.Errorf("%d dials, %d bytes still charged", pair.dialCount.Load(), pair.budget.GetUsedBytes())
		}
	})
}

func TestBlockedChannelDelaysNoOtherAndIsBounded(t *testing.T) {
	for _, budgetBytes := range []int64{1 << 30, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			pair := newPair(t, budgetBytes)
			blocked, blockedSender := pair.openChannel(t)
			neighbor, neighborSender := pair.openChannel(t)
			for neighbor.link != blocked.link {
				neighbor, neighborSender = pair.openChannel(t)
			}
			message, sentBytes := make([]byte, 9000), 0
			for ; blockedSender.WriteMessage(message) == nil; sentBytes += len(message) {
				_ = neighborSender.WriteMessage([]byte("ping"))
				if actual, err := neighbor.ReadMessage(); string(actual) != "ping" {
					t.Fatalf("after %d blocked bytes the neighbor read %q, %v", sentBytes, actual, err)
				}
				if used := pair.budget.GetUsedBytes(); used > min(budgetBytes, maxQueuedBytes) {
					t.Fatalf("%d bytes are queued", used)
				}
			}
			if _, err := blocked.ReadMessage(); !errors.Is(err, errOverrun) || pair.budget.GetUsedBytes() != 0 {
				t.Errorf("error %v, %d bytes still charged", err, pair.budget.GetUsedBytes())
			}
			if budgetBytes > maxQueuedBytes && sentBytes < carrier.WindowSize {
				t.Errorf("closed after %d bytes, within the hop's window", sentBytes)
			}
		})
	}
}

func TestFrozenPeerIsDetectedAndRedialed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t, 1<<30)
		channel, ownerEnd := pair.openChannel(t)
		time.Sleep(time.Minute)
		_ = ownerEnd.WriteMessage([]byte{1})
		if _, err := channel.ReadMessage(); err != nil {
			t.Fatalf("an idle link failed: %v", err)
		}
		pair.isFrozen.Store(true)
		start := time.Now()
		unanswered, _ := pair.openChannel(t)
		if _, err := unanswered.ReadMessage(); err == nil || time.Since(start) > 5*time.Second {
			t.Errorf("error %v after %v", err, time.Since(start))
		}
		time.Sleep(5*time.Second - time.Since(start)) // The other link has stalled by then too.
		if _, err := pair.ingress.Open("owner", nil, false); !errors.Is(err, ErrUnreachable) {
			t.Errorf("error is %v, expected ErrUnreachable", err)
		}
		pair.isFrozen.Store(false)
		pair.refusesSessions.Store(true)
		time.Sleep(time.Second)
		synctest.Wait() // A status is due at this instant.
		if _, err := pair.ingress.Open("owner", nil, true); !errors.Is(err, ErrNoSessions) {
			t.Errorf("error is %v, expected ErrNoSessions", err)
		}
		pair.openChannel(t)
	})
}

func TestWorkingChannelOutlastsAStallButNotALongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t, 1<<30)
		channel, ownerEnd := pair.openChannel(t)
		for _, stall := range []time.Duration{0, 20 * time.Second, 20 * time.Second} {
			pair.isFrozen.Store(true)
			time.Sleep(stall)
			pair.isFrozen.Store(false)
			_ = ownerEnd.WriteMessage([]byte{1})
			if _, err := channel.ReadMessage(); err != nil {
				t.Fatalf("after a stall of %v: %v", stall, err)
			}
		}
		pair.openChannel(t)
		pair.isFrozen.Store(true)
		start := time.Now()
		if _, err := channel.ReadMessage(); !errors.Is(err, ErrUnreachable) || time.Since(start) > 26*time.Second {
			t.Errorf("error %v after %v", err, time.Since(start))
		}
	})
}

func TestSlowDialServesLaterCarriers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newPair(t, 1<<30)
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
		if _, err := pair.ingress.Open("owner", nil, false); !errors.Is(err, ErrUnreachable) || time.Since(start) > dialWait {
			t.Errorf("error %v after %v", err, time.Since(start))
		}
		time.Sleep(dialWait + time.Second)
		pair.openChannel(t)
	})
}

func FuzzServeLink(f *testing.F) {
	var writer frameWriter
	writer.appendFrame(frameOpen, 1, []byte("header"))
	writer.appendFrame(frameMessage, 1, []byte("message"))
	writer.appendFrame(frameStatus, 0, []byte{1})
	writer.appendFrame(frameClose, 1, nil)
	f.Add(writer.pending)
	f.Fuzz(func(t *testing.T, frames []byte) {
		budget := &Budget{LimitBytes: 1 << 20}
		var channels []*Channel
		owner := New(Options{HandleChannel: func(channel *Channel, _ []byte) { channels = append(channels, channel) }, TakesSessions: func() bool { return true }, Budget: budget})
		peerEnd, ownerEnd := net.Pipe()
		go func() {
			_, _ = peerEnd.Write(frames)
			_ = peerEnd.Close()
		}()
		owner.ServeLink(ownerEnd)
		for _, channel := range channels {
			_ = channel.Close()
		}
		if budget.GetUsedBytes() != 0 {
			t.Fatalf("%d bytes are still charged", budget.GetUsedBytes())
		}
	})
}
