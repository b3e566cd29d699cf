package httpserver

import (
	"net"
	"sync/atomic"
)

// connectionLimiter counts the open connections of several listeners. It closes
// a connection beyond maxCount, where netutil.LimitListener would leave it to
// hang in the accept queue, so that the peer moves to another node at once.
type connectionLimiter struct {
	maxCount  int64
	openCount atomic.Int64
}

func (l *connectionLimiter) wrapListener(listener net.Listener) net.Listener {
	if l.maxCount == 0 {
		return listener
	}
	return limitedListener{listener, l}
}

type limitedListener struct {
	net.Listener
	limiter *connectionLimiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.limiter.openCount.Add(1) <= l.limiter.maxCount {
			return &limitedConn{TCPConn: conn.(*net.TCPConn), limiter: l.limiter}, nil
		}
		l.limiter.openCount.Add(-1)
		_ = conn.Close()
	}
}

type limitedConn struct {
	*net.TCPConn
	limiter  *connectionLimiter
	isClosed atomic.Bool
}

func (c *limitedConn) Close() error {
	if !c.isClosed.Swap(true) {
		c.limiter.openCount.Add(-1)
	}
	return c.TCPConn.Close()
}
