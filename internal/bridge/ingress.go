package bridge

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
)

// tokenTimeout bounds how long a WebSocket without a match holds a descriptor.
const tokenTimeout = 10 * time.Second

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
	conn, err := ws.Accept(writer, request)
	if err != nil {
		return
	}
	accepted := &ingressCarrier{node: n, conn: conn, socket: request.Context().Value(socketKey{}).(*batch.Conn)}
	accepted.closeTimer = time.AfterFunc(tokenTimeout, func() { _ = conn.Close() })
	n.capacity.acquireDescriptor(carrierThreshold) // countConnection has admitted it.
	n.metrics.carriers.Inc()
	n.carriers.addCarrier(accepted)
	go func() {
		if reason := n.serveCarrier(conn, accepted); reason != refusalNone {
			n.metrics.countRefusal(reason)
		}
		accepted.closeTimer.Stop()
		_ = conn.Close()
		n.carriers.removeCarrier(accepted)
		n.metrics.carriers.Dec()
		n.capacity.releaseDescriptor()
	}()
}

// serveCarrier returns when the carrier has ended, with the reason if it had no channel.
func (n *node) serveCarrier(conn *ws.Conn, accepted *ingressCarrier) (reason refusal) {
	encodedToken, err := conn.ReadToken()
	n.pending.Remove(accepted.socket)
	if err != nil {
		return refusalNoToken
	}
	if accepted.match, reason = n.admitToken(encodedToken); reason != refusalNone {
		return reason
	}
	defer n.matches.releaseCarrier(accepted.match)
	return accepted.routeDatagrams()
}

// carrierSet holds a node's open carriers. The zero value is empty.
type carrierSet struct {
	// mutex guards the fields below.
	mutex    sync.Mutex
	carriers map[*ingressCarrier]struct{}
	isClosed bool
}

func (s *carrierSet) addCarrier(added *ingressCarrier) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.carriers == nil {
		s.carriers = map[*ingressCarrier]struct{}{}
	}
	if s.carriers[added] = struct{}{}; s.isClosed {
		_ = added.conn.Close()
	}
}

func (s *carrierSet) removeCarrier(removed *ingressCarrier) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.carriers, removed)
}

// listCarriers returns the carriers in random order.
func (s *carrierSet) listCarriers() []*ingressCarrier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*ingressCarrier, 0, len(s.carriers)), maps.Keys(s.carriers))
}

// closeAll also closes every carrier that is added later.
func (s *carrierSet) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for open := range s.carriers {
		_ = open.conn.Close()
	}
}
