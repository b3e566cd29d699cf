package ws

import (
	"cmp"
	"crypto/tls"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

// batchConn turns the writes of one frame into one write. A WebSocket client masks
// 4 KiB at a time, and each piece would cost a system call and a TLS record.
type batchConn struct{ batch.Conn }

// writeBatch sends what write writes.
func (c *batchConn) writeBatch(write func() error) error {
	c.BeginBatch()
	return cmp.Or(write(), c.EndBatch())
}

// Close skips TLS's close_notify, which blocks for seconds if the peer has gone.
func (c *batchConn) Close() error {
	if tlsConn, isTLS := c.Conn.Conn.(*tls.Conn); isTLS {
		return tlsConn.NetConn().Close()
	}
	return c.Conn.Close()
}
