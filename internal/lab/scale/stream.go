package scale

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// A peer's TCP connection crosses its link as a model: segments share the link with the client's
// datagrams and arrive in order, and a lost one is sent again. There is no congestion control.
const (
	segmentSize = 1400
	// windowSegmentCount bounds the segments in flight.
	windowSegmentCount = 64
	// minRetransmissionDelay is Linux's least timeout. Two round trips of the link are added, as for a tail loss probe.
	minRetransmissionDelay = 200 * time.Millisecond
)

type segment struct {
	data    []byte
	arrived chan struct{}
}

// dialOverLink opens a TCP connection whose bytes cross the peer's link.
func (n *peerNetwork) dialOverLink(ctx context.Context, network, address string) (net.Conn, error) {
	remote, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	_ = backoff.Sleep(ctx, n.roundTrip) // The handshake. The caller notices the end of ctx.
	return n.connectOverLink(remote), nil
}

// connectOverLink returns the peer's end of remote.
func (n *peerNetwork) connectOverLink(remote net.Conn) net.Conn {
	local, near := net.Pipe()
	retransmissionDelay := minRetransmissionDelay + 2*n.roundTrip
	go n.up.copyStream(remote, near, retransmissionDelay)
	go n.down.copyStream(near, remote, retransmissionDelay)
	return linkConn{local, remote.RemoteAddr().(*net.TCPAddr), n}
}

// listenOverLink opens a relay's TCP port, whose connections cross its link and end silently in a blackhole.
func (n *peerNetwork) listenOverLink(network, address string) (net.Listener, error) {
	listener, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	n.markPortOpen(listener.Addr().(*net.TCPAddr).AddrPort().Port())
	return linkListener{listener, n}, nil
}

type linkListener struct {
	net.Listener
	network *peerNetwork
}

func (l linkListener) Accept() (net.Conn, error) {
	remote, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.network.connectOverLink(silenceableConn{remote, l.network}), nil
}

// linkConn is a pipe that reports the address of the connection behind it.
type linkConn struct {
	net.Conn
	remoteAddress *net.TCPAddr
	network       *peerNetwork
}

func (c linkConn) Read(buffer []byte) (int, error) { return c.countBytes(c.Conn.Read(buffer)) }

func (c linkConn) Write(data []byte) (int, error) { return c.countBytes(c.Conn.Write(data)) }

func (c linkConn) countBytes(size int, err error) (int, error) {
	if remote := c.remoteAddress.AddrPort(); c.network.onPacket != nil {
		c.network.onPacket(netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), size)
	}
	return size, err
}

func (c linkConn) RemoteAddr() net.Addr { return c.remoteAddress }

// copyStream closes destination after the last byte of source.
func (l *linkDirection) copyStream(destination, source net.Conn, retransmissionDelay time.Duration) {
	defer destination.Close()
	segments := make(chan segment, windowSegmentCount)
	go func() {
		defer close(segments)
		for buffer := make([]byte, segmentSize); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			next := segment{bytes.Clone(buffer[:size]), make(chan struct{})}
			segments <- next
			l.sendSegment(next, retransmissionDelay)
		}
	}()
	for next := range segments {
		<-next.arrived
		_, _ = destination.Write(next.data) // The other direction closes source after an error.
	}
}

func (l *linkDirection) sendSegment(s segment, retransmissionDelay time.Duration) {
	if !l.send(len(s.data), func() { close(s.arrived) }) {
		time.AfterFunc(retransmissionDelay, func() { l.sendSegment(s, 2*retransmissionDelay) })
	}
}
