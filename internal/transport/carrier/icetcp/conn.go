// Package icetcp carries a data channel's packets over TCP, as a browser does when UDP is blocked:
// ICE-TCP (RFC 6544) with the framing of RFC 4571. The client is active and the relay passive, and
// a match has one connection. docs/protocol/carrier.md specifies it.
package icetcp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// lengthSize is the big-endian length before each packet.
	lengthSize = carrier.BatchOverhead
	// readBufferSize holds about a dozen packets.
	readBufferSize = 16 << 10
	// flushTimeout is how long Close leaves a peer to take the queued packets.
	flushTimeout = time.Second
)

// Conn is a net.PacketConn with one peer. It drops the packets that are written before a
// TCP connection is attached, by Dial or by a Listener.
type Conn struct {
	// ready is closed once stream is set, or the Conn is closed.
	ready     chan struct{}
	readyOnce sync.Once
	stream    *stream
	closeOnce sync.Once
	// onClose may be nil.
	onClose func()
}

// stream is an attached TCP connection.
type stream struct {
	conn   net.Conn
	remote *net.UDPAddr
	reader *bufio.Reader
	// queue writes each packet after its length, which is the framing of RFC 4571.
	queue *carrier.SendQueue
}

// NewConn returns a Conn for Dial.
func NewConn() *Conn { return &Conn{ready: make(chan struct{})} }

// attach reports false if c is closed or has a connection. Otherwise it owns conn, and reads from input.
func (c *Conn) attach(conn net.Conn, input io.Reader, remote netip.AddrPort) (isAttached bool) {
	c.readyOnce.Do(func() {
		batch.LimitUnsentBytes(conn)
		batch.ControlSocket(conn, tuneSocket)
		c.stream = &stream{conn, net.UDPAddrFromAddrPort(remote), bufio.NewReaderSize(input, readBufferSize), carrier.NewSendQueue(func(frames []byte) error {
			_, err := conn.Write(frames)
			return err
		})}
		isAttached = true
		close(c.ready)
	})
	return isAttached
}

// getStream returns nil unless a connection is attached.
func (c *Conn) getStream() *stream {
	select {
	case <-c.ready:
		return c.stream
	default:
		return nil
	}
}

// readFrame reads one packet of 1 to len(buffer) bytes.
func readFrame(input io.Reader, buffer []byte) (size int, err error) {
	if _, err := io.ReadFull(input, buffer[:lengthSize]); err != nil {
		return 0, err
	}
	if size = int(binary.BigEndian.Uint16(buffer)); size == 0 || size > len(buffer) {
		return 0, fmt.Errorf("%w: TCP frame has length %d, expected 1 to %d", carrier.ErrProtocol, size, len(buffer))
	}
	if _, err := io.ReadFull(input, buffer[:size]); err != nil {
		return 0, err
	}
	return size, nil
}

// ReadFrom implements net.PacketConn. Any error is final, and buffer must hold stunsocket.MaxPacketSize bytes.
func (c *Conn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if <-c.ready; c.stream == nil {
		return 0, nil, net.ErrClosed
	}
	size, err := readFrame(c.stream.reader, buffer[:stunsocket.MaxPacketSize])
	return size, c.stream.remote, err
}

// WriteTo implements net.PacketConn. It sends to the peer whatever the address, and never blocks.
func (c *Conn) WriteTo(packet []byte, _ net.Addr) (int, error) {
	if attached := c.getStream(); attached != nil {
		return len(packet), attached.queue.WriteDatagrams([][]byte{packet})
	}
	return len(packet), nil
}

// CountRetransmits implements carrier.RetransmitCounter.
func (c *Conn) CountRetransmits() uint32 {
	attached := c.getStream()
	if attached == nil {
		return 0
	}
	counters, _ := tcpinfo.ReadCounters(attached.conn)
	return counters.RetransmitCount
}

// Close implements net.PacketConn. The queued packets are sent in the background, for up to flushTimeout.
func (c *Conn) Close() error {
	c.closeOnce.Do(func() {
		c.readyOnce.Do(func() { close(c.ready) })
		if c.onClose != nil {
			c.onClose()
		}
		if s := c.stream; s != nil {
			// The errors say only that the connection has already ended.
			_, _ = s.conn.SetReadDeadline(time.Now()), s.conn.SetWriteDeadline(time.Now().Add(flushTimeout))
			s.queue.Shutdown(net.ErrClosed, func() { _ = s.conn.Close() })
		}
	})
	return nil
}

// LocalAddr implements net.PacketConn with the zero address.
func (c *Conn) LocalAddr() net.Addr { return &net.UDPAddr{} }

// SetDeadline implements net.PacketConn. Only Close ends a read.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetReadDeadline implements net.PacketConn. Only Close ends a read.
func (c *Conn) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline implements net.PacketConn. Writes do not wait for the peer.
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }
