package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

// dns.Server is not used, because it answers a connection's queries one at a time. Resolvers send
// many users' queries on one connection, and a held fetch would delay them all.

const (
	// A resolver that opens a connection for each query has about three for each request of the last second.
	maxConnections       = 4096
	maxPrefixConnections = 512
	// idleTimeout closes a connection without a query, or whose peer does not read (RFC 7766, section 6.2.3).
	idleTimeout = 10 * time.Second
	// socketErrorDelay follows an error such as a lack of descriptors.
	socketErrorDelay = 50 * time.Millisecond
)

// connectionCounts is safe for concurrent use. The zero value has no connection.
type connectionCounts struct {
	// mutex guards the fields below.
	mutex      sync.Mutex
	totalCount int
	byPrefix   map[netip.Prefix]int
}

func (c *connectionCounts) tryAdd(prefix netip.Prefix) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.totalCount >= maxConnections || c.byPrefix[prefix] >= maxPrefixConnections {
		return false
	}
	if c.byPrefix == nil {
		c.byPrefix = map[netip.Prefix]int{}
	}
	c.totalCount++
	c.byPrefix[prefix]++
	return true
}

func (c *connectionCounts) remove(prefix netip.Prefix) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totalCount--
	if c.byPrefix[prefix]--; c.byPrefix[prefix] == 0 {
		delete(c.byPrefix, prefix)
	}
}

// serveUDP closes socket and returns nil when ctx ends.
func (s *nameServer) serveUDP(ctx context.Context, socket *net.UDPConn) error {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	for query := make([]byte, maxQuerySize); ; {
		size, source, err := socket.ReadFromUDPAddrPort(query)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		// After any other error the size is 0, which gets no response.
		if response := s.handleDatagram(query[:max(size, 0)]); response != nil {
			_, _ = socket.WriteToUDPAddrPort(response, source) // The resolver repeats its query.
		}
	}
}

// serveTCP closes listener and its connections, and returns nil, when ctx ends.
func (s *nameServer) serveTCP(ctx context.Context, listener net.Listener) error {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			_ = backoff.Sleep(ctx, socketErrorDelay)
			continue
		}
		prefix := netpolicy.GetPrefix(netpolicy.Normalize(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()))
		if !s.connections.tryAdd(prefix) {
			_ = conn.Close()
			continue
		}
		go func() {
			defer s.connections.remove(prefix)
			s.serveConnection(ctx, &dns.Conn{Conn: conn}, prefix)
		}()
	}
	return nil
}

func (s *nameServer) serveConnection(ctx context.Context, conn *dns.Conn, prefix netip.Prefix) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	respond := func(response *dns.Msg) {
		// WriteMsg makes one write, so concurrent responses do not interleave.
		if _ = conn.SetWriteDeadline(time.Now().Add(idleTimeout)); conn.WriteMsg(response) != nil {
			_ = conn.Close()
		}
	}
	for query := make([]byte, maxQuerySize); ; {
		_ = conn.SetReadDeadline(time.Now().Add(idleTimeout)) // The read fails too.
		size, err := conn.Read(query)
		if err != nil || !s.handleStreamQuery(query[:size], prefix, respond) {
			return
		}
	}
}
