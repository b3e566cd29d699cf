package scale

import (
	"context"
	"net"
	"time"
)

// dialFront opens a signaling connection that a blackhole silences without
// closing it, so that the broker keeps holding the relay's poll.
func (n *peerNetwork) dialFront(ctx context.Context, network, address string) (net.Conn, error) {
	if n.isBlackholed.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return silenceableConn{conn, n}, nil
}

type silenceableConn struct {
	net.Conn
	network *peerNetwork
}

func (c silenceableConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.network.isBlackholed.Load() {
			return size, err
		}
	}
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.network.isBlackholed.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c silenceableConn) Close() error {
	if c.network.isBlackholed.Load() {
		time.AfterFunc(blackholeDuration, func() { _ = c.Conn.Close() })
		return nil
	}
	return c.Conn.Close()
}
