package ws

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"net"
	"net/http"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

const (
	// A WebSocket keeps its two buffers for life, and net/http's are 4 KiB each. Large
	// messages bypass both. hijackedReadSize holds an acknowledgement with its frame
	// header, and hijackedWriteSize keeps a batch of one datagram in one TLS record.
	hijackedReadSize, hijackedWriteSize = 256, 1536
)

// socket is the TCP connection under a WebSocket.
type socket struct {
	net.Conn
	// batcher joins the writes of one message, and is nil if nothing does.
	batcher *batch.Conn
}

// newSocket unwraps conn, which may be a TLS connection over a batch.Conn.
func newSocket(conn net.Conn) socket {
	s := socket{Conn: conn, batcher: batch.FindConn(conn)}
	if s.batcher != nil {
		s.Conn = s.batcher.Conn
	}
	if tlsConn, isTLS := s.Conn.(*tls.Conn); isTLS {
		s.Conn = tlsConn.NetConn()
	}
	batch.LimitUnsentBytes(s.Conn)
	return s
}

// joinWrites turns the writes that write makes into one.
func (s socket) joinWrites(write func() error) error {
	if s.batcher == nil {
		return write()
	}
	s.batcher.BeginBatch()
	return cmp.Or(write(), s.batcher.EndBatch())
}

// hijacker gives the WebSocket library smaller buffers, and keeps the connection.
type hijacker struct {
	http.ResponseWriter
	conn net.Conn
}

// Hijack implements http.Hijacker.
func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if h.conn = conn; err != nil || buffers.Reader.Buffered() > 0 {
		return conn, buffers, err
	}
	return conn, bufio.NewReadWriter(bufio.NewReaderSize(conn, hijackedReadSize), bufio.NewWriterSize(conn, hijackedWriteSize)), nil
}
