// Package flowtable gives each UDP socket of an application its own flow through the tunnel, as a NAT gives it a port.
package flowtable

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// MaxFlows leaves most of a session's streams to connections. The flow that has been
	// idle for longest makes room for a new one.
	MaxFlows = 256
	// IdleTimeout is the least that RFC 4787 allows a NAT.
	IdleTimeout = 2 * time.Minute
	// maxQueuedDatagrams holds what an application sends while its flow opens.
	maxQueuedDatagrams = 32
	// reopenDelay limits the attempts for a socket whose flow the exit refuses.
	reopenDelay = time.Second
)

// ListenFunc opens a flow, which takes udp.Address values. It may first pass sendEarly
// a flow that is still opening, and takes only writes.
type ListenFunc func(ctx context.Context, sendEarly func(pending net.PacketConn)) (net.PacketConn, error)

// IgnoreEarly adapts a function that never calls sendEarly.
func IgnoreEarly(listenPacket func(context.Context) (net.PacketConn, error)) ListenFunc {
	return func(ctx context.Context, _ func(net.PacketConn)) (net.PacketConn, error) { return listenPacket(ctx) }
}

// Options configures a Table. All fields are required.
type Options struct {
	ListenPacket ListenFunc
	// StartHandler runs handle on a goroutine of its own.
	StartHandler func(handle func())
	// Deliver passes a datagram from source to application. It must not retain payload.
	Deliver func(source net.Addr, application netip.AddrPort, payload []byte)
}

// Table holds the flows by the application's socket.
type Table struct {
	ctx     context.Context
	options Options
	flows   *lru.Cache[netip.AddrPort, *flow]
}

// flow carries the datagrams of one application socket, to all of its destinations.
// They therefore see one source port, which WebRTC's hole punching needs.
type flow struct {
	stop      context.CancelFunc
	idleTimer *time.Timer

	// mutex guards the fields below. conn is nil, and datagrams are queued, until the flow takes writes.
	mutex  sync.Mutex
	conn   net.PacketConn
	queued []datagram
}

type datagram struct {
	destination udp.Address
	payload     []byte
}

// New returns a Table whose flows end with ctx.
func New(ctx context.Context, options Options) *Table {
	flows, _ := lru.NewWithEvict(MaxFlows, func(_ netip.AddrPort, evicted *flow) { evicted.stop() }) // It fails only for a size below 1.
	return &Table{ctx: ctx, options: options, flows: flows}
}

// SendDatagram does not block, and may retain payload. Calls must not be concurrent.
func (t *Table) SendDatagram(application netip.AddrPort, destination udp.Address, payload []byte) {
	f, found := t.flows.Get(application)
	if !found {
		ctx, stop := context.WithCancel(t.ctx)
		f = &flow{stop: stop, idleTimer: time.AfterFunc(IdleTimeout, stop)}
		t.flows.Add(application, f)
		t.options.StartHandler(func() {
			t.serveFlow(ctx, f, application)
			f.idleTimer.Stop()
			if current, _ := t.flows.Peek(application); current == f {
				t.flows.Remove(application)
			}
		})
	}
	f.idleTimer.Reset(IdleTimeout)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.conn != nil {
		_, _ = f.conn.WriteTo(payload, destination) // If the flow has failed, so does its read.
	} else if len(f.queued) < maxQueuedDatagrams {
		f.queued = append(f.queued, datagram{destination, payload})
	}
}

// attachConn sends the queued datagrams, and all further ones, to conn.
func (f *flow) attachConn(conn net.PacketConn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, waiting := range f.queued {
		_, _ = conn.WriteTo(waiting.payload, waiting.destination)
	}
	f.conn, f.queued = conn, nil
}

// serveFlow returns when the flow is idle, evicted or broken. The application's next
// datagram then opens a new one.
func (t *Table) serveFlow(ctx context.Context, f *flow, application netip.AddrPort) {
	conn, err := t.options.ListenPacket(ctx, f.attachConn)
	if err != nil {
		_ = backoff.Sleep(ctx, reopenDelay)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	f.attachConn(conn)

	buffer := make([]byte, udp.MaxDatagramSize)
	for {
		size, source, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		f.idleTimer.Reset(IdleTimeout)
		t.flows.Get(application) // This makes it the most recently used.
		t.options.Deliver(source, application, buffer[:size])
	}
}
