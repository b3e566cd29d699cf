package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/forward"
	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// tokenTimeout bounds how long a WebSocket without a match holds a descriptor.
	tokenTimeout = 10 * time.Second
	// preambleTimeout covers ICE and DTLS, which the relay runs beside its dial.
	preambleTimeout = 30 * time.Second
	// lingerTimeout lets a last message reach the client, since closing a carrier
	// discards what the relay has not yet sent.
	lingerTimeout = 3 * time.Second
	// maxOwnerCandidates bounds the peers tried for a session that this node declines.
	maxOwnerCandidates = 4
)

// countConnection counts HTTP connections until they become carriers, and closes
// those for which no descriptor is left.
func (n *node) countConnection(conn net.Conn, state http.ConnState) {
	socket := batch.FindConn(conn)
	switch state {
	case http.StateNew:
		if !n.capacity.acquireDescriptor(carrierThreshold) {
			n.metrics.countRefusal(refusalOverloaded)
			_ = socket.Close()
		} else if n.pending.Add(socket) {
			n.metrics.countRefusal(refusalEvicted)
		}
	case http.StateClosed:
		n.pending.Remove(socket)
		n.capacity.releaseDescriptor()
	case http.StateHijacked:
		n.capacity.releaseDescriptor()
	default:
	}
}

// socketKey is the context key for the socket under a request.
type socketKey struct{}

func addSocketToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, batch.FindConn(conn))
}

// acceptWebSocket returns at once, which frees the HTTP server's stack and request.
func (n *node) acceptWebSocket(writer http.ResponseWriter, request *http.Request) {
	if hop, err := ws.Accept(smallBufferHijacker{writer}, request); err == nil {
		n.acceptHop(hop, request.Context().Value(socketKey{}).(*batch.Conn))
	}
}

func (n *node) acceptHop(conn carrier.MessageConn, socket *batch.Conn) {
	hop := &ingressHop{MessageConn: conn, socket: socket, node: n}
	n.capacity.acquireDescriptor(carrierThreshold) // countConnection has admitted it.
	n.metrics.carriers.Inc()
	hop.stopWatching = context.AfterFunc(n.ctx, func() { _ = socket.Close() })
	go func() {
		if reason := n.routeCarrier(hop); reason != refusalNone {
			n.metrics.countRefusal(reason)
			_ = hop.Close()
		}
	}()
}

// routeCarrier gives hop to its session's owner, or returns why it did not.
func (n *node) routeCarrier(hop *ingressHop) refusal {
	timer := time.AfterFunc(tokenTimeout, func() { _ = hop.socket.Close() })
	defer timer.Stop()
	encodedToken, err := carrier.ReadToken(hop)
	n.pending.Remove(hop.socket)
	if err != nil {
		return refusalNoToken
	}
	var reason refusal
	if hop.match, reason = n.admitToken(encodedToken); reason != refusalNone {
		return reason
	}
	timer.Reset(preambleTimeout)
	preview := &previewReader{hop: hop}
	preamble, err := path.ReadPreamble(preview)
	switch {
	case errors.Is(err, path.ErrUnsupportedVersion):
		return refuseCarrier(hop, path.StatusUnsupportedVersion)
	case errors.Is(err, path.ErrMalformed), errors.Is(err, carrier.ErrProtocol):
		return refusalMalformed
	case err != nil:
		return refusalNoPreamble
	}
	timer.Stop()
	hop.replayed = preview.messages

	matchID := hop.match.id
	channel, owner, status := n.openOwner(preamble, matchID)
	switch {
	case status != path.StatusAccepted:
		return refuseCarrier(hop, status)
	case channel == nil:
		n.metrics.routes.WithLabelValues("direct").Inc()
		return n.serveCarrier(hop, matchID)
	}
	n.metrics.routes.WithLabelValues("forwarded").Inc()
	n.logger.Debug("carrier_forwarded", "owner", owner)
	// New goroutines have small stacks; this one may have grown.
	go n.copyToRelay(hop, channel)
	go copyToOwner(channel, hop)
	return refusalNone
}

// openOwner returns a nil channel if this node is the owner.
func (n *node) openOwner(preamble path.Preamble, match signaling.MatchID) (channel *forward.Channel, owner string, status path.Status) {
	self, bridges := n.member.Name(), n.member.View().Directory
	if owner = preamble.Owner; owner == self {
		return nil, self, path.StatusAccepted
	}
	if owner != "" {
		if _, isListed := bridges.FindBridge(owner); isListed {
			if channel, err := n.forwarder.Open(owner, match[:], false); err == nil {
				return channel, owner, path.StatusAccepted
			}
		}
		return nil, owner, path.StatusOwnerUnreachable
	}
	status = n.getAdmissionStatus()
	if status == path.StatusAccepted && !slices.Contains(preamble.Avoid, self) {
		return nil, self, status
	}
	attemptCount := 0
	for _, index := range rand.Perm(len(bridges.Bridges)) {
		if owner = bridges.Bridges[index].Name; owner == self || slices.Contains(preamble.Avoid, owner) {
			continue
		}
		if channel, err := n.forwarder.Open(owner, match[:], true); err == nil {
			return channel, owner, path.StatusAccepted
		}
		if attemptCount++; attemptCount == maxOwnerCandidates {
			break
		}
	}
	return nil, self, status
}

// refuseCarrier sends status in place of a handshake, and waits for the client to close.
func refuseCarrier(hop carrier.MessageConn, status path.Status) refusal {
	defer time.AfterFunc(lingerTimeout, func() { _ = hop.Close() }).Stop()
	err := writeRefusal(hop, status)
	for err == nil {
		_, err = hop.ReadMessage()
	}
	return getRefusal(status)
}

func writeRefusal(hop carrier.MessageConn, status path.Status) error {
	return hop.WriteMessage(carrier.Message{Type: carrier.TypeData, Payload: path.MarshalReply(status)}.Marshal())
}

// copyToRelay tells the client if the owner ends the channel without any reply.
func (n *node) copyToRelay(hop *ingressHop, channel *forward.Channel) {
	defer channel.Close()
	// The timer also ends a write to a frozen relay.
	channel.SetEndHandler(func() { time.AfterFunc(lingerTimeout, func() { _ = hop.Close() }) })
	for hasReply := false; ; hasReply = true {
		message, err := channel.ReadMessage()
		if err != nil && !hasReply && !errors.Is(err, net.ErrClosed) {
			n.metrics.countRefusal(refusalOwnerUnreachable)
			_ = writeRefusal(hop, path.StatusOwnerUnreachable)
			return
		}
		if err != nil || writeQueuedMessages(hop, message, channel) != nil {
			_ = hop.Close()
			return
		}
	}
}

// writeQueuedMessages writes first, and what channel has queued behind it, as one batch.
func writeQueuedMessages(hop *ingressHop, first []byte, channel *forward.Channel) error {
	hop.BeginBatch()
	err := hop.WriteMessage(first)
	for err == nil && channel.HasMessage() {
		var message []byte
		if message, err = channel.ReadMessage(); err == nil {
			err = hop.WriteMessage(message)
		}
	}
	return errors.Join(err, hop.EndBatch())
}

// copyToOwner ignores write errors: copyToRelay sees the same end of the channel
// and closes hop after the owner's last messages.
func copyToOwner(channel *forward.Channel, hop carrier.MessageConn) {
	for {
		message, err := hop.ReadMessage()
		if err != nil {
			_ = channel.Close()
			_ = hop.Close()
			return
		}
		_ = channel.WriteMessage(message)
	}
}
