package path

import (
	"crypto/tls"
	"net"
)

// handshakeConn joins each flight of the handshake with the message before or
// after it, so that every flight is one write and no message has a fixed size.
type handshakeConn struct {
	net.Conn
	// isBuffering holds writes in pending until the next Read or stopBuffering.
	isBuffering bool
	pending     []byte
	// expectsReply makes the next Read consume the clear reply first.
	expectsReply bool
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	if !c.isBuffering {
		return c.Conn.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if c.isBuffering {
		if err := c.flushPending(); err != nil {
			return 0, err
		}
		if c.expectsReply {
			c.expectsReply = false
			if err := readReply(c.Conn); err != nil {
				return 0, err
			}
		}
	}
	return c.Conn.Read(buffer)
}

func (c *handshakeConn) flushPending() error {
	if len(c.pending) == 0 {
		return nil
	}
	_, err := c.Conn.Write(c.pending)
	c.pending = nil
	return err
}

func (c *handshakeConn) stopBuffering() error {
	c.isBuffering = false
	return c.flushPending()
}

// tlsConn closes without a close_notify alert, which could block on a dead
// carrier. The session layer never takes the end of a path for the end of data.
type tlsConn struct{ *tls.Conn }

// Close closes the carrier.
func (c tlsConn) Close() error { return c.NetConn().Close() }

func newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		NextProtos:             []string{applicationProtocol},
		SessionTicketsDisabled: true,
		// The session layer chooses the size of each write.
		DynamicRecordSizingDisabled: true,
	}
}
