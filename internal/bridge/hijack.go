package bridge

import (
	"bufio"
	"net"
	"net/http"
)

// A WebSocket keeps its two buffers for life, and net/http's are 4 KiB each. Large
// messages bypass both.
const (
	// hijackedReadSize holds an acknowledgement or a credit with its frame header.
	hijackedReadSize = 256
	// hijackedWriteSize keeps a one-packet session frame in one TLS record.
	hijackedWriteSize = 1536
)

// smallBufferHijacker gives the WebSocket library smaller buffers.
type smallBufferHijacker struct{ http.ResponseWriter }

// Hijack implements http.Hijacker.
func (h smallBufferHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil || buffers.Reader.Buffered() > 0 {
		return conn, buffers, err
	}
	return conn, bufio.NewReadWriter(bufio.NewReaderSize(conn, hijackedReadSize), bufio.NewWriterSize(conn, hijackedWriteSize)), nil
}
