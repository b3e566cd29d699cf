package bridge

import (
	"context"
	"io"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/forward"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// handshakeTimeout bounds the path handshake: one round trip through the relay,
// with room for retransmissions on a lossy link.
const handshakeTimeout = 15 * time.Second

// batchingHop is a relay's WebSocket or a forwarded channel.
type batchingHop interface {
	carrier.MessageConn
	session.BatchWriter
}

// batchingPath lets the session batch writes at the bottom of a path's layers.
type batchingPath struct {
	*path.ServerConn
	session.BatchWriter
}

func (n *node) serveForwardLink(_ context.Context, conn *cluster.Conn) {
	if conn.Peer.Role == cluster.RoleBridge {
		n.forwarder.ServeLink(conn)
	}
}

// acceptChannel serves a forwarded carrier, whose header is its match ID. It never
// forwards again, so routing cannot loop.
func (n *node) acceptChannel(channel *forward.Channel, header []byte) {
	if len(header) < len(signaling.MatchID{}) || n.capacity.getUsedPercent() >= carrierThreshold {
		n.metrics.countRefusal(refusalOverloaded)
		_ = channel.Close()
		return
	}
	n.metrics.routes.WithLabelValues("received").Inc()
	match := signaling.MatchID(header)
	go func() {
		if reason := n.serveCarrier(channel, match); reason != refusalNone {
			n.metrics.countRefusal(reason)
			_ = channel.Close()
		}
	}()
}

// serveCarrier makes hop a path of one of this node's sessions, or returns why it did not.
func (n *node) serveCarrier(hop batchingHop, match signaling.MatchID) refusal {
	conn := carrier.NewConn(hop, carrier.Options{})
	timer := time.AfterFunc(handshakeTimeout, func() { _ = conn.Close() })
	defer timer.Stop()
	refuseAfter := func(err error, status path.Status) refusal {
		if err == nil {
			timer.Reset(lingerTimeout)
			_, _ = io.Copy(io.Discard, conn)
		}
		return getRefusal(status)
	}

	preamble, err := path.ReadPreamble(conn)
	if err != nil {
		return refusalMalformed
	}
	// A refusal before the handshake costs no public-key work, and the client has
	// not yet tied any stream to this node.
	n.handshakeCount.Add(1)
	if status := n.getAdmissionStatus(); preamble.Owner == "" && status != path.StatusAccepted {
		n.handshakeCount.Add(-1)
		_, err := conn.Write(path.MarshalReply(status))
		return refuseAfter(err, status)
	}
	pathConn, request, err := n.pathServer.Accept(conn)
	if err != nil {
		n.handshakeCount.Add(-1)
		return refusalHandshake
	}
	owned, status := n.findOrCreateSession(request, match)
	n.handshakeCount.Add(-1)
	if err := pathConn.WriteVerdict(status); err != nil || status != path.StatusAccepted {
		return refuseAfter(err, status)
	}
	timer.Stop()
	if owned.addPath(batchingPath{pathConn, hop}, match) != nil {
		return refusalPathLimit
	}
	return refusalNone
}

// getAdmissionStatus says whether a new session may start its handshake. It stops
// 2% short of max_sessions, which leaves room for the handshakes in progress.
func (n *node) getAdmissionStatus() path.Status {
	switch {
	case n.drainDeadline.Load() != nil:
		return path.StatusDraining
	case n.sessions.countSessions() >= n.config.MaxSessions-n.config.MaxSessions/50, n.capacity.getUsedPercent() >= newSessionThreshold:
		return path.StatusOverloaded
	}
	return path.StatusAccepted
}

// findOrCreateSession creates a session even while draining, because its client
// may already have sent stream data.
func (n *node) findOrCreateSession(request path.Request, match signaling.MatchID) (*ownedSession, path.Status) {
	maxSessions := n.config.MaxSessions
	if n.capacity.getUsedPercent() >= newStreamThreshold {
		maxSessions = 0
	}
	return n.sessions.findOrCreate(request, match, maxSessions, n.newSession)
}
