package standbyserver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const clientRoundTrip = 300 * time.Millisecond

// testBridge echoes each datagram, and passes each channel to the test.
type testBridge struct {
	channels chan *forward.Channel
	// newReceiver, if set, replaces the echo.
	newReceiver func(*forward.Channel) forward.Receiver
	// writeDelay precedes each write, and handshakeDuration each link.
	writeDelay, handshakeDuration                  atomic.Int64
	isFrozen, isKilled, lacksStandby, isOverloaded atomic.Bool

	mutex sync.Mutex
	conns []net.Conn
}

type bridgeConn struct {
	net.Conn
	bridge *testBridge
	ctx    context.Context
}

func (c bridgeConn) Write(data []byte) (int, error) {
	_ = backoff.Sleep(c.ctx, time.Duration(c.bridge.writeDelay.Load()))
	for c.bridge.isFrozen.Load() && backoff.Sleep(c.ctx, 10*time.Millisecond) == nil {
	}
	return c.Conn.Write(data)
}

type echoReceiver struct{ *forward.Channel }

func (r echoReceiver) ReceiveDatagrams(datagrams [][]byte) { _ = r.WriteDatagrams(datagrams) }

func (echoReceiver) HandleClose([]byte) {}

func (b *testBridge) acceptLink(ctx context.Context) (net.Conn, error) {
	if backoff.Sleep(ctx, time.Duration(b.handshakeDuration.Load())) != nil || b.isKilled.Load() || b.isFrozen.Load() {
		return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
	} else if b.lacksStandby.Load() {
		return nil, errors.New("the node does not serve the protocol to this key")
	}
	frontEnd, bridgeEnd := net.Pipe()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.conns = append(b.conns, bridgeEnd)
	go func() {
		_, _ = io.ReadFull(bridgeEnd, new(cluster.FrontCredential)[:])
		forward.New(forward.Options{
			TakesSessions: func() bool { return !b.isOverloaded.Load() }, CountDrop: func() {}, StatusInterval: standby.HeartbeatInterval,
			AcceptChannel: func(channel *forward.Channel, _ []byte) forward.Receiver {
				b.channels <- channel
				if b.newReceiver != nil {
					return b.newReceiver(channel)
				}
				return echoReceiver{channel}
			},
		}).ServeLink(bridgeConn{bridgeEnd, b, ctx})
	}()
	return frontEnd, nil
}

func (b *testBridge) closeLinks() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, conn := range b.conns {
		_ = conn.Close()
	}
}

// testFront is a Server with the bridges a and b, on a virtual clock.
type testFront struct {
	*Server
	t              *testing.T
	ctx            context.Context
	bridgeA        *testBridge
	bridgeB        *testBridge
	stop           func()
	clientCount    int
	tailProbeCount atomic.Int64
}

func newTestFront(t *testing.T, adjustments ...func(*Options, *testFront)) *testFront {
	f := &testFront{t: t, bridgeA: &testBridge{channels: make(chan *forward.Channel, 1000)}, bridgeB: &testBridge{channels: make(chan *forward.Channel, 1000)}}
	key := make(ed25519.PublicKey, ed25519.PublicKeySize)
	grant := frontgrant.Grant{DirectoryVersion: 2, IsEnabled: true, SealedDirectory: []byte("directory"), Bridges: []cluster.Node{{Name: "a", PublicKey: key}, {Name: "b", PublicKey: key, Placement: cluster.Placement{Region: "east"}}}}
	ctx, cancel := context.WithCancel(t.Context())
	options := Options{
		Config: DefaultConfig().ResolveVolume(false), Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		FetchGrant: func(context.Context, []byte) ([]byte, error) { return grant.Marshal(), nil },
		DialBridge: func(_ context.Context, _ tls.Certificate, node cluster.Node, _ string) (net.Conn, error) {
			return map[string]*testBridge{"a": f.bridgeA, "b": f.bridgeB}[node.Name].acceptLink(ctx)
		},
		GetClientRegion: func(netip.Addr) string { return "" },
		HasCapacity:     func(bool) bool { return true }, GetSchedulingDelay: func() time.Duration { return 0 }, GetNewcomerDelay: func() time.Duration { return 0 },
		GetWorkTime: func() time.Duration { return time.Hour },
	}
	for _, adjust := range adjustments {
		adjust(&options, f)
	}
	var err error
	f.Server, err = New(options)
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx) })
	f.ctx, f.stop = ctx, func() { cancel(); running.Wait() }
	t.Cleanup(func() {
		f.stop()
		time.Sleep(time.Minute) // The clients' last requests end.
	})
	time.Sleep(2 * time.Second)
	return f
}

func runWithFront(t *testing.T, test func(*testing.T, *testFront), adjustments ...func(*Options, *testFront)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newTestFront(t, adjustments...)) })
}

type postFunc func(ctx context.Context, body []byte) ([]byte, error)

// testClient is a standby.Conn with its route to the front. It implements standby.Front.
type testClient struct {
	*standby.Conn
	front  *testFront
	source netip.Addr
	// proxy, if set, stands between the client's link and the front.
	proxy        func(ctx context.Context, body []byte, pass postFunc) ([]byte, error)
	requestCount atomic.Int64
	// receiveDatagrams, if set, replaces the measurements.
	receiveDatagrams func([][]byte)

	mutex         sync.Mutex
	directory     string
	lastError     error
	delays        []time.Duration
	receivedBytes int
}

// openClient gives each client a prefix of its own.
func (f *testFront) openClient(request standby.Request, adjustments ...func(*testClient)) *testClient {
	f.clientCount++
	c := &testClient{front: f, source: netip.AddrFrom4([4]byte{198, 18, byte(f.clientCount), 1})}
	for _, adjust := range adjustments {
		adjust(c)
	}
	c.Conn = standby.Open(f.ctx, request, standby.Config{
		GetDirectoryVersion: func() uint64 { return 1 },
		SelectFront: func(context.Context) (standby.Front, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c, c.lastError
		},
		AdoptDirectory: func(sealed []byte) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.directory += string(sealed)
		},
	})
	go c.readDatagrams()
	return c
}

// openEstablished returns a carrier to bridge a, and the owner's end of it.
func (f *testFront) openEstablished(adjustments ...func(*testClient)) (*testClient, *forward.Channel) {
	client := f.openClient(standby.Request{Owner: "a"}, adjustments...)
	channel := <-f.bridgeA.channels
	carrier.WriteHopSignal(channel, carrier.SignalEstablished)
	return client, channel
}

// HandleRequest is Server.StartRequest that waits for the response.
func (f *testFront) HandleRequest(ctx context.Context, body []byte, source netip.Addr) ([]byte, error) {
	replies := make(chan []byte, 1)
	body = bytes.Clone(body)
	waiting, err := f.StartRequest(body, source, func(reply Reply) {
		if reply.NeedsTailProbe {
			f.tailProbeCount.Add(1)
		}
		replies <- reply.Body
	})
	if clear(body); err != nil { // The HTTP server reuses its buffer.
		return nil, err
	}
	defer context.AfterFunc(ctx, waiting.Cancel)()
	if reply := <-replies; reply != nil {
		return reply, nil
	}
	return nil, ctx.Err()
}

func (c *testClient) Post(ctx context.Context, body []byte) (reply []byte, err error) {
	c.requestCount.Add(1)
	pass := func(ctx context.Context, body []byte) ([]byte, error) {
		return c.front.HandleRequest(ctx, body, c.source)
	}
	time.Sleep(clientRoundTrip / 2)
	defer time.Sleep(clientRoundTrip / 2)
	if c.proxy != nil {
		return c.proxy(ctx, body, pass)
	}
	return pass(ctx, body)
}

func (c *testClient) GetRoundTrip() time.Duration { return clientRoundTrip }

func (c *testClient) ReportError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastError = err
}

// newPacket returns a path's packet of at least 9 bytes, with the current time.
func newPacket(size int) [][]byte {
	packet := make([]byte, size)
	binary.BigEndian.PutUint64(packet[1:], uint64(time.Now().UnixNano()))
	return [][]byte{packet}
}

func (c *testClient) readDatagrams() {
	for datagrams, err := c.ReadDatagrams(); err == nil; datagrams, err = c.ReadDatagrams() {
		if c.receiveDatagrams != nil {
			c.receiveDatagrams(datagrams)
			continue
		}
		c.mutex.Lock()
		for _, datagram := range datagrams {
			c.receivedBytes += len(datagram)
			c.delays = append(c.delays, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(datagram[1:])))))
		}
		c.mutex.Unlock()
	}
}

// getDelays returns how long each received packet has taken.
func (c *testClient) getDelays() []time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.delays
}

func (c *testClient) getReceivedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.receivedBytes
}

// requireError waits for duration. expected may be nil.
func (c *testClient) requireError(duration time.Duration, expected error) {
	c.front.t.Helper()
	time.Sleep(duration)
	if !errors.Is(c.Err(), expected) {
		c.front.t.Fatalf("after %v the carrier has error %v, expected %v", duration, c.Err(), expected)
	}
}

func (c *testClient) requireRefusal(duration time.Duration) {
	c.front.t.Helper()
	time.Sleep(duration)
	if refused, isRefused := errors.AsType[*standby.RefusedError](c.Err()); !isRefused || refused.RetryAfter < time.Second {
		c.front.t.Fatalf("after %v the carrier has error %v, expected a refusal with a hint", duration, c.Err())
	}
}

func sendPackets(output interface{ WriteDatagrams([][]byte) error }, count, size int, interval time.Duration) {
	for range count {
		_ = output.WriteDatagrams(newPacket(size)) // The test counts what arrives.
		time.Sleep(interval)
	}
}
