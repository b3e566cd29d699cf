package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const filteredRoundTrip = 300 * time.Millisecond

// frontFault is what happens to the connections to one front.
type frontFault int32

const (
	passes frontFault = iota
	dropsSYN
	dropsHello
	resetsHello
	stallsAfterTLS
)

type filteredFront struct {
	*testFront
	fault atomic.Int32
}

// filteredConn models a censor's filter, and the kernel's counters of a connection behind it.
type filteredConn struct {
	net.Conn
	front *filteredFront

	// mutex guards the fields below.
	mutex                           sync.Mutex
	writeCount                      int
	isCut                           bool
	writtenBytes, acknowledgedBytes uint64
	ackTime                         time.Time
}

func (c *filteredConn) Write(data []byte) (int, error) {
	const handshakeWriteCount = 2
	fault := frontFault(c.front.fault.Load())
	if fault == resetsHello && c.isNew() {
		time.Sleep(filteredRoundTrip)
		return 0, syscall.ECONNRESET
	}
	c.mutex.Lock()
	c.writeCount, c.writtenBytes = c.writeCount+1, c.writtenBytes+uint64(len(data))
	c.isCut = c.isCut || fault != passes && (fault != stallsAfterTLS || c.writeCount > handshakeWriteCount)
	isCut := c.isCut
	c.mutex.Unlock()
	if isCut {
		return len(data), nil
	}
	time.AfterFunc(filteredRoundTrip, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.acknowledgedBytes, c.ackTime = c.acknowledgedBytes+uint64(len(data)), time.Now()
	})
	return c.Conn.Write(data)
}

func (c *filteredConn) isNew() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeCount == 0
}

func readFilteredCounters(conn net.Conn) (tcpinfo.Counters, bool) {
	c := conn.(*filteredConn)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return tcpinfo.Counters{
		RoundTrip: filteredRoundTrip, Silence: time.Since(c.ackTime), AckSilence: time.Since(c.ackTime), AcknowledgedBytes: 1 + c.acknowledgedBytes,
		IsAcknowledged: c.acknowledgedBytes == c.writtenBytes, DeliveredCount: 1 + uint32(min(c.acknowledgedBytes, 1)),
	}, true
}

// newFilteredTransport returns a client with one front for each fault. Each serves signaling and the standby.
func newFilteredTransport(t *testing.T, faults ...frontFault) (*Transport, []*filteredFront) {
	network := newTestNetwork(t, time.Now())
	network.roundTrip = filteredRoundTrip
	var fronts []*filteredFront
	for index, fault := range faults {
		front := &filteredFront{testFront: network.addFront(fmt.Sprintf("%d.front.example", index), "h2")}
		front.fault.Store(int32(fault))
		front.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == signaling.ClientPath {
				echoBody(writer, request)
			} else {
				serveStandby(standby.StatusOpen)(writer, request)
			}
		})
		fronts = append(fronts, front)
	}
	options := network.getOptions("")
	options.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		index := slices.IndexFunc(fronts, func(f *filteredFront) bool { return f.testFront == network.fronts[address] })
		if index < 0 {
			return nil, syscall.ECONNREFUSED // It is a public resolver.
		}
		front := fronts[index]
		if frontFault(front.fault.Load()) == dropsSYN {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		conn, err := network.dial(ctx, protocol, address)
		if err != nil {
			return nil, err
		}
		return &filteredConn{Conn: conn, front: front, ackTime: time.Now()}, nil
	}
	transport := NewClient(directory.NewStore(&directory.Link{RootKey: make([]byte, ed25519.PublicKeySize), Bootstrap: &network.directory}, nil, nil), options)
	transport.readCounters = readFilteredCounters
	t.Cleanup(func() { _ = transport.Close() })
	return transport, fronts
}

func countDials(fronts []*filteredFront) (counts []int64) {
	for _, front := range fronts {
		counts = append(counts, front.dialCount.Load())
	}
	return counts
}

func TestLaunchPassesThreeBlockedFrontsOfAnyKind(t *testing.T) {
	// The worst case is three fronts that each complete TLS before the working one.
	const maxDelay = 16 * filteredRoundTrip
	faults := []frontFault{dropsSYN, dropsHello, resetsHello, stallsAfterTLS}
	for index := range len(faults) * len(faults) * len(faults) {
		selected := []frontFault{faults[index%4], faults[index/4%4], faults[index/16], passes}
		for name, send := range map[string]func(*testing.T, *Transport) error{
			"offer": func(t *testing.T, transport *Transport) error { return postNonce(t.Context(), transport) },
			"standby": func(t *testing.T, transport *Transport) error {
				return echoDatagram(transport.OpenStandby(t.Context(), standby.Request{}))
			},
		} {
			synctest.Test(t, func(t *testing.T) {
				transport, fronts := newFilteredTransport(t, selected...)
				fronts[3].dialDelay.Store(int64(time.Millisecond))
				startTime, expectedDelay := time.Now(), maxDelay
				if !slices.Contains(selected, stallsAfterTLS) {
					expectedDelay = 7 * filteredRoundTrip
				}
				if err := send(t, transport); err != nil || time.Since(startTime) > expectedDelay {
					t.Errorf("%s with faults %v: error %v after %v, expected a reply within %v", name, selected, err, time.Since(startTime), expectedDelay)
				}
				if counts := countDials(fronts); slices.Max(counts) > 2 || counts[3] != 1 {
					t.Errorf("%s with faults %v: %v dials, expected at most 2 of a blocked front and 1 of the last", name, selected, counts)
				}
			})
		}
	}
}

func TestBusyFrontThatAcknowledgesCausesNoParallelDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, fronts := newFilteredTransport(t, passes, passes, passes, passes)
		fronts[0].resumeTime.Store(time.Now().Add(connectStagger * 3 / 2).UnixNano())
		require.NoError(t, postNonceWith(t.Context(), transport, signaling.Request{IsUrgent: true}))
		if counts := countDials(fronts); !slices.Equal(counts, []int64{1, 1, 0, 0}) {
			t.Errorf("the fronts got %v dials, expected only the second's after one stagger", counts)
		}
	})
}

func TestFrontsThatAllStallGetFewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, maxDialCount = time.Minute, 5
		transport, fronts := newFilteredTransport(t, stallsAfterTLS, stallsAfterTLS, stallsAfterTLS, stallsAfterTLS)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		for ctx.Err() == nil {
			_ = postNonceWith(ctx, transport, signaling.Request{IsUrgent: true})
			time.Sleep(time.Second)
		}
		if counts := countDials(fronts); slices.Max(counts) > maxDialCount {
			t.Errorf("the fronts got %v dials in %v, expected at most %d each", counts, duration, maxDialCount)
		}
	})
}

func TestFrontsCountAsStalledOnlyIfNoneAcknowledges(t *testing.T) {
	for lastFault, expected := range map[frontFault]bool{stallsAfterTLS: true, passes: false} {
		synctest.Test(t, func(t *testing.T) {
			transport, fronts := newFilteredTransport(t, stallsAfterTLS, lastFault)
			fronts[1].setHandler(delayEcho(time.Hour))
			startTime := time.Now()
			go func() { _ = postNonceWith(t.Context(), transport, signaling.Request{IsUrgent: true}) }()
			if time.Sleep(signaling.ClientHedgeDelay + 4*filteredRoundTrip); transport.HasStalledSince(startTime) != expected {
				t.Errorf("HasStalledSince is %t with fault %d at the last front", !expected, lastFault)
			}
		})
	}
}

func TestStandbyLeavesAFrontThatStallsAfterTheOffersReply(t *testing.T) {
	for name, request := range map[string]standby.Request{
		"only path": {}, "precaution": {HasRelay: func() bool { return true }},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport, fronts := newFilteredTransport(t, passes, passes)
			require.NoError(t, transport.Preconnect(t.Context(), time.Time{}))
			request.Owner = "bridge-1"
			conn := transport.OpenStandby(t.Context(), request)
			require.NoError(t, echoDatagram(conn))
			time.Sleep(2 * standbyWatchDuration)
			require.NoError(t, postNonceWith(t.Context(), transport, signaling.Request{IsUrgent: true}))
			fronts[0].fault.Store(int32(stallsAfterTLS))
			require.NoError(t, conn.WriteDatagrams([][]byte{{1}}))
			time.Sleep(5 * filteredRoundTrip)
			if hasMoved := conn.Err() != nil && transport.getFronts()[0].hasConnection(); hasMoved != (name == "only path") || hasMoved != (countDials(fronts)[1] == 1) {
				t.Errorf("%s: the standby has error %v, and the fronts got %v dials", name, conn.Err(), countDials(fronts))
			}
		})
	}
}

func TestStandbyPassesOverAConnectionThatIsKnownToBeSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, fronts := newFilteredTransport(t, passes, passes)
		ordered := transport.getFronts()
		for _, target := range slices.Backward(ordered) {
			require.NoError(t, transport.runExchange(t.Context(), []*front{target}, &message{isPreconnect: true}))
		}
		time.Sleep(2 * maxUncheckedIdleDuration)
		fronts[0].fault.Store(int32(dropsSYN))
		go func() {
			_ = transport.runExchange(t.Context(), ordered[:1], &message{Request: signaling.Request{IsUrgent: true}, isPreconnect: true})
		}()
		time.Sleep(3 * filteredRoundTrip)
		requireStandbyResult(t, transport, "bridge-1", filteredRoundTrip+10*time.Millisecond, nil)
	})
}

func TestStandbyLeavesAFrontThatResetsItsRedial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, fronts := newFilteredTransport(t, passes, passes)
		conn := requireStandbyResult(t, transport, "bridge-1", time.Second, nil)
		time.Sleep(2 * standbyWatchDuration)
		fronts[0].fault.Store(int32(resetsHello))
		transport.ResetConnections()
		if time.Sleep(3 * filteredRoundTrip); conn.Err() == nil || countDials(fronts)[0] != 2 {
			t.Errorf("the standby has error %v after %v dials, expected an error after one redial", conn.Err(), countDials(fronts))
		}
	})
}
