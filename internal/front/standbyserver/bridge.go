package standbyserver

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/transport/forward"
)

const (
	// reconnectInterval is how often a bridge without a link is dialed.
	reconnectInterval = 500 * time.Millisecond
	// A bridge is down once a dial has taken downTimeout. The dial goes on, since the bridge may only be slow.
	downTimeout = 5 * time.Second
	// maxRoundTrip keeps one slow handshake from hiding a bridge's silence.
	maxRoundTrip = 500 * time.Millisecond
)

// bridgeLink is the front's link to one bridge, which it keeps open.
type bridgeLink struct {
	server    *Server
	node      cluster.Node
	forwarder *forward.Forwarder
	stop      context.CancelFunc
	// hasInput is set by each read, and cleared by each tick.
	hasInput atomic.Bool
	// isDown is set from a dial that nothing answered until the next input. A bridge that refuses the front is not down.
	isDown    atomic.Bool
	roundTrip atomic.Int64

	// Server.mutex guards the fields below. isSilent is what clients are told.
	detector           silenceDetector
	wasHeard, isSilent bool
	carriers           map[*clientCarrier]struct{}
	region             string
}

func (s *Server) startBridgeLink(ctx context.Context, node cluster.Node) *bridgeLink {
	link := &bridgeLink{server: s, node: node, carriers: map[*clientCarrier]struct{}{}}
	link.forwarder = forward.New(forward.Options{
		Loop: s.options.Loop, Dial: link.dialBridge, LinkCount: 1, TakesSessions: func() bool { return false }, CountDrop: s.metrics.drops.Inc,
		GetRoundTrip: s.options.GetLinkRoundTrip, LinkLifetime: cluster.FrontLinkLifetime,
	})
	ctx, link.stop = context.WithCancel(ctx)
	s.workers.Go(func() {
		defer link.forwarder.Close()
		context.AfterFunc(ctx, link.forwarder.Close) // This ends a dial in progress.
		for ctx.Err() == nil {
			link.forwarder.Connect(node.Name)
			_ = backoff.Sleep(ctx, reconnectInterval) // The loop's condition sees the error.
		}
	})
	return link
}

func (l *bridgeLink) dialBridge(ctx context.Context, _ string) (net.Conn, error) {
	startTime := time.Now()
	unanswered := time.AfterFunc(downTimeout, func() { l.isDown.Store(true) })
	conn, err := l.server.options.DialBridge(ctx, l.server.certificate, l.node, cluster.FrontProtocol)
	if unanswered.Stop(); errors.Is(ctx.Err(), context.Canceled) && err != nil {
		return nil, err // Another dial has succeeded.
	}
	if l.isDown.Store(isUnanswered(err)); err != nil {
		return nil, err
	}
	l.roundTrip.Store(int64(min(time.Since(startTime)/2, maxRoundTrip))) // TCP and TLS take one each.
	if _, err := conn.Write(l.server.grant.Load().Credential[:]); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return &observedConn{Conn: conn, link: l}, nil
}

// isUnanswered is false for a bridge that answers and then refuses, as one does whose release has no standby.
func isUnanswered(err error) bool {
	cause, isSocketError := errors.AsType[*net.OpError](err)
	return isSocketError && cause.Op == "dial" || errors.Is(err, context.DeadlineExceeded)
}

// observedConn reports its input to its bridgeLink.
type observedConn struct {
	net.Conn
	link *bridgeLink
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.link.hasInput.Store(true)
		c.link.isDown.Store(false)
	} else if !errors.Is(err, eventloop.ErrWouldBlock) {
		c.link.server.requestGrant() // A revocation replaces the credential, and ends the link.
	}
	return size, err
}

// NetConn returns the socket under TLS, which can be closed without waiting for the peer.
func (c *observedConn) NetConn() net.Conn {
	if layer, hasLayer := c.Conn.(interface{ NetConn() net.Conn }); hasLayer {
		return layer.NetConn()
	}
	return c.Conn
}

// isLost needs Server.mutex.
func (l *bridgeLink) isLost() bool { return l.isSilent || l.isDown.Load() }

// isResponsive needs Server.mutex.
func (l *bridgeLink) isResponsive() bool {
	return l.wasHeard && !l.detector.isSilent(time.Duration(l.roundTrip.Load()))
}
