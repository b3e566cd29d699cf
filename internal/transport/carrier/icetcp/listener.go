package icetcp

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
)

const (
	// maxPendingCount bounds the connections that have sent no authentic check. A further one
	// closes the oldest of the prefix that has the most, so that one prefix cannot lock others out.
	maxPendingCount = 128
	// pendingTimeout is how long such a connection stays open, whatever it sends.
	pendingTimeout = 30 * time.Second
	// maxCheckSize is above the size of a check with the longest credentials.
	maxCheckSize = 512
	// maxDiscardedSize is how much more is read from it. Closing with unread bytes sends a
	// reset, which would show where the parser stopped.
	maxDiscardedSize = 64 << 10
	// acceptRetryDelay follows a failed accept, as when no descriptor is free.
	acceptRetryDelay = 100 * time.Millisecond
)

// Listener is a relay's passive candidate. It sends no byte to a connection whose first packet is
// not a check with the password of a match that still lacks its connection.
type Listener struct {
	listener     net.Listener
	externalPort atomic.Uint32
	group        sync.WaitGroup

	// mutex guards the fields below.
	mutex    sync.Mutex
	expected map[*Conn]ice.Credentials
	// pending has the oldest first.
	pending  []*pendingConn
	isClosed bool
}

// pendingConn is a connection that has sent no authentic check.
type pendingConn struct {
	net.Conn
	source netip.AddrPort
	// removed is closed when the connection leaves Listener.pending.
	removed chan struct{}
}

// NewListener takes ownership of listener, whose addresses must be *net.TCPAddr.
func NewListener(listener net.Listener) *Listener {
	l := &Listener{listener: listener, expected: map[*Conn]ice.Credentials{}}
	l.group.Go(l.acceptConnections)
	return l
}

func toAddrPort(address net.Addr) netip.AddrPort {
	converted := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(netpolicy.Normalize(converted.Addr()), converted.Port())
}

// GetLocalPort returns the bound port.
func (l *Listener) GetLocalPort() uint16 { return toAddrPort(l.listener.Addr()).Port() }

// SetExternalPort sets the port that a router forwards to the listener. 0 means GetLocalPort.
func (l *Listener) SetExternalPort(port uint16) { l.externalPort.Store(uint32(port)) }

// GetExternalPort returns the listener's port at the host's public IPv4 address.
func (l *Listener) GetExternalPort() uint16 {
	return cmp.Or(uint16(l.externalPort.Load()), l.GetLocalPort())
}

// ExpectConn returns a Conn that gets the first connection with a check for credentials. A replay
// of that check is treated like any other invalid packet.
func (l *Listener) ExpectConn(credentials ice.Credentials) *Conn {
	conn := NewConn()
	conn.onClose = func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.expected, conn)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expected[conn] = credentials
	return conn
}

// Close closes the port and the pending connections, and leaves the attached ones open.
func (l *Listener) Close() {
	_ = l.listener.Close() // It fails only if already closed.
	l.mutex.Lock()
	l.isClosed = true
	for len(l.pending) > 0 {
		l.closePending(l.pending[0])
	}
	l.mutex.Unlock()
	l.group.Wait()
}

func (l *Listener) acceptConnections() {
	for {
		conn, err := l.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		l.addPending(&pendingConn{conn, toAddrPort(conn.RemoteAddr()), make(chan struct{})})
	}
}

func (l *Listener) addPending(conn *pendingConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending = append(l.pending, conn)
	if l.isClosed {
		l.closePending(conn)
	} else if len(l.pending) > maxPendingCount {
		l.closePending(l.findEvictable())
	}
	l.group.Go(func() { l.serveConnection(conn) })
}

// findEvictable returns the oldest pending connection of the prefix that has the most. It needs mutex.
func (l *Listener) findEvictable() *pendingConn {
	counts := map[netip.Prefix]int{}
	for _, conn := range l.pending {
		counts[netpolicy.GetPrefix(conn.source.Addr())]++
	}
	return slices.MaxFunc(l.pending, func(a, b *pendingConn) int {
		return counts[netpolicy.GetPrefix(a.source.Addr())] - counts[netpolicy.GetPrefix(b.source.Addr())]
	})
}

// removePending reports whether conn was pending. It needs mutex.
func (l *Listener) removePending(conn *pendingConn) bool {
	index := slices.Index(l.pending, conn)
	if index >= 0 {
		l.pending = slices.Delete(l.pending, index, index+1)
		close(conn.removed)
	}
	return index >= 0
}

// closePending does nothing unless conn is pending. It needs mutex.
func (l *Listener) closePending(conn *pendingConn) {
	if l.removePending(conn) {
		_ = conn.Close() // Nothing was written.
	}
}

func (l *Listener) serveConnection(conn *pendingConn) {
	closeConn := func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.closePending(conn)
	}
	defer time.AfterFunc(pendingTimeout, closeConn).Stop()
	buffer := make([]byte, maxCheckSize)
	if size, err := readFrame(conn, buffer); err == nil && l.attachConnection(conn, buffer[:size]) {
		return
	}
	if _, err := io.CopyN(io.Discard, conn, maxDiscardedSize); err != nil {
		closeConn()
	}
	<-conn.removed
}

// attachConnection gives conn to the match whose check packet is, and reports whether there is one.
func (l *Listener) attachConnection(conn *pendingConn, packet []byte) bool {
	message, isValid := stunsocket.Decode(packet)
	if !isValid {
		return false
	}
	ufrag, _, isCheck := ice.ParseUsername(message)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for match, credentials := range l.expected {
		if !isCheck || ufrag != credentials.Ufrag || !ice.IsAuthentic(message, credentials.Password) || !slices.Contains(l.pending, conn) {
			continue
		}
		delete(l.expected, match)
		input := io.MultiReader(bytes.NewReader(carrier.AppendToBatch(nil, packet)), conn.Conn)
		return match.attach(conn.Conn, input, conn.source) && l.removePending(conn)
	}
	return false
}
