package upstream

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/rawconn"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// healthInterval is the pause between PINGs, and between dials of a node
	// that is down.
	healthInterval = 100 * time.Millisecond
	// stallTimeout beyond the last round trip without a PING reply makes a node
	// stalled: it gets no new requests while another node is responsive.
	stallTimeout = 400 * time.Millisecond
	// clientTimeout beyond the last round trip without a PING reply fails the clients' requests to a node,
	// even if no other is responsive. They then have their result within P6's 3.5 s, and form no backlog.
	clientTimeout = 2 * time.Second
	// downTimeout without a PING reply makes a node down, and closes its
	// connections, if another node is responsive.
	downTimeout = 3 * time.Second
	// silenceTimeout applies when no node is responsive, and to dials. The fault
	// is then likely the network's or the front's own, and requests have nowhere
	// better to go.
	silenceTimeout = 10 * time.Second
	// minConnections per node spread the reading of frames over several cores.
	minConnections = 4
	// maxConnections per node allows 256,000 requests at 250 streams each.
	maxConnections = 1024
	// connectionPingInterval finds a single dead connection to a live node.
	connectionPingInterval = 5 * time.Second
)

var errNodeFull = errors.New("every connection to the broker node is full")

// responsivePeriod is a context that ends when a PING reply is late.
type responsivePeriod struct {
	context.Context
	end context.CancelFunc
}

func newResponsivePeriod() *responsivePeriod {
	ctx, end := context.WithCancel(context.Background())
	return &responsivePeriod{ctx, end}
}

// node is one broker node. A connection of its own carries the health checks, so
// that they do not queue behind requests.
type node struct {
	address string
	logger  *slog.Logger
	// period ends after stallTimeout or when the node goes down, and clientPeriod after clientTimeout.
	period, clientPeriod atomic.Pointer[responsivePeriod]
	isDown               atomic.Bool
	nextIndex            atomic.Uint64
	// hasPassedCheck is false from the start or a downtime until the first health check is answered.
	// The node is then neither responsive nor stalled.
	hasPassedCheck atomic.Bool
	// isRefusing is set while the node's last response had status 503, as after its revocation. It still answers PINGs.
	isRefusing atomic.Bool
	// hasResponsivePeer is called only while this node is stalled.
	hasResponsivePeer func() bool

	// dialMutex guards dial, which is nil unless one is in progress. connections is replaced, never
	// modified, while it is held.
	dialMutex   sync.Mutex
	dial        *sharedDial
	connections atomic.Pointer[[]*connection]
}

func newNode(address string, logger *slog.Logger, hasResponsivePeer func() bool) *node {
	n := &node{address: address, logger: logger, hasResponsivePeer: hasResponsivePeer}
	n.connections.Store(new([]*connection))
	n.period.Store(newResponsivePeriod())
	n.clientPeriod.Store(newResponsivePeriod())
	n.period.Load().end()
	return n
}

func (n *node) isResponsive() bool { return n.period.Load().Err() == nil }

func (n *node) isStalled() bool { return n.hasPassedCheck.Load() && !n.isResponsive() }

func (n *node) isUsable() bool { return !n.isDown.Load() }

func (n *node) getResponsivePeriod() context.Context { return n.period.Load().Context }

// monitorHealth keeps the node's state current until ctx ends.
func (n *node) monitorHealth(ctx context.Context) {
	for {
		if conn, err := n.dialConnection(ctx); err == nil {
			n.isDown.Store(false)
			n.logger.Info("broker node is up")
			n.pingUntilDown(ctx, conn)
		}
		if !n.isDown.Swap(true) && ctx.Err() == nil {
			n.logger.Warn("broker node is down")
		}
		n.period.Load().end()
		n.closeConnections()
		n.hasPassedCheck.Store(false)
		if backoff.Sleep(ctx, healthInterval) != nil {
			return
		}
	}
}

func (n *node) pingUntilDown(ctx context.Context, conn *connection) {
	defer func() { conn.close() }()
	var roundTrip time.Duration
	for {
		startTime := time.Now()
		stopStallTimeout := backoff.StartTimeout(stallTimeout+roundTrip, n.period.Load().end)
		stopClientTimeout := backoff.StartTimeout(clientTimeout+roundTrip, n.clientPeriod.Load().end)
		err := n.sendPing(ctx, conn)
		if err != nil && !errors.Is(err, context.Canceled) {
			// A server closes a connection that carries no request at its idle
			// timeout, so only a failed dial shows that the node is down.
			var replacement *connection
			if replacement, err = n.dialConnection(ctx); err == nil {
				conn.close()
				conn = replacement
			}
		}
		stopStallTimeout()
		stopClientTimeout()
		if err != nil {
			return
		}
		roundTrip = time.Since(startTime)
		if n.clientPeriod.Load().Err() != nil {
			n.clientPeriod.Store(newResponsivePeriod())
		}
		if !n.isResponsive() {
			n.period.Store(newResponsivePeriod())
			n.hasPassedCheck.Store(true)
		}
		if backoff.Sleep(ctx, healthInterval) != nil {
			return
		}
	}
}

// sendPing returns context.Canceled if the node is to be declared down.
func (n *node) sendPing(ctx context.Context, conn *connection) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer backoff.StartTimeout(silenceTimeout, cancel)()
	defer backoff.StartTimeout(downTimeout, func() {
		if n.hasResponsivePeer() {
			cancel()
		}
	})()
	return conn.ping(ctx)
}

// dialConnection returns once the node has answered a PING. The kernel of a
// paused process still accepts connections, and until the node's SETTINGS arrive
// its stream limit is unknown.
func (n *node) dialConnection(ctx context.Context) (*connection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer backoff.StartTimeout(silenceTimeout, cancel)()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", n.address)
	if err != nil {
		return nil, err
	}
	conn := newConnection(rawconn.Wrap(socket), n.address)
	if err := conn.ping(ctx); err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

// watchConnection closes conn if a PING has no reply within silenceTimeout.
func watchConnection(conn *connection) {
	for err := error(nil); err == nil; {
		select {
		case <-conn.closed:
			return
		case <-time.After(connectionPingInterval):
		}
		stopTimeout := backoff.StartTimeout(silenceTimeout, conn.close)
		err = conn.ping(context.Background())
		stopTimeout()
	}
}

func (n *node) closeConnections() {
	n.dialMutex.Lock()
	defer n.dialMutex.Unlock()
	if n.dial != nil {
		n.dial.cancel()
	}
	for _, conn := range *n.connections.Load() {
		conn.close()
	}
}

// startStream takes the connections in rotation. It returns nil if another
// connection is needed.
func (n *node) startStream(request Request) *stream {
	connections, startIndex := *n.connections.Load(), n.nextIndex.Add(1)
	for offset := range connections {
		if started := connections[(startIndex+uint64(offset))%uint64(len(connections))].startStream(request); started != nil {
			if len(connections) < minConnections {
				n.startDial()
			}
			return started
		}
	}
	return nil
}

// sharedDial adds one connection to a node, for all the requests that wait for one.
type sharedDial struct {
	cancel context.CancelFunc
	// overdue is closed after stallTimeout. done is closed once err is set.
	overdue, done chan struct{}
	err           error
}

// startDial returns the dial in progress, or else starts one.
func (n *node) startDial() *sharedDial {
	n.dialMutex.Lock()
	defer n.dialMutex.Unlock()
	if n.dial == nil {
		ctx, cancel := context.WithCancel(context.Background())
		dial := &sharedDial{cancel: cancel, overdue: make(chan struct{}), done: make(chan struct{})}
		n.dial = dial
		go func() {
			defer close(dial.done)
			defer cancel()
			defer backoff.StartTimeout(stallTimeout, func() { close(dial.overdue) })()
			dial.err = n.addConnection(ctx)
		}()
	}
	return n.dial
}

// addConnection does the work of n.dial, and clears it.
func (n *node) addConnection(ctx context.Context) (err error) {
	var conn *connection
	connections := slices.DeleteFunc(slices.Clone(*n.connections.Load()), (*connection).isClosed)
	switch {
	case n.isDown.Load():
		err = ErrUnavailable
	case len(connections) >= maxConnections:
		err = errNodeFull
	default:
		conn, err = n.dialConnection(ctx)
	}
	n.dialMutex.Lock()
	defer n.dialMutex.Unlock()
	n.dial = nil
	if err != nil {
		return err
	}
	// The monitor may have closed the others during the dial.
	if ctx.Err() != nil || !conn.hasRoom(signaling.MaxRequestSize) {
		conn.close()
		return ErrUnavailable
	}
	go watchConnection(conn)
	n.connections.Store(new(append(connections, conn)))
	return nil
}

// awaitStream is startStream, and waits for a further connection if that is needed. It gives up an
// overdue dial if shouldLeave. After an error, request has not been written.
func (n *node) awaitStream(ctx context.Context, request Request, shouldLeave func() bool) (*stream, error) {
	for {
		if started := n.startStream(request); started != nil {
			return started, nil
		}
		if err := n.startDial().wait(ctx, shouldLeave); err != nil {
			return nil, err
		}
	}
}

func (d *sharedDial) wait(ctx context.Context, shouldLeave func() bool) error {
	for overdue := d.overdue; ; overdue = nil {
		select {
		case <-d.done:
			return d.err
		case <-ctx.Done():
			return ctx.Err()
		case <-overdue:
			if shouldLeave() {
				return ErrUnavailable
			}
		}
	}
}
