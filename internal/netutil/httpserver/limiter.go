package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

// A public prefix is large while it holds over 1/prefixShareDivisor of the limit.
const prefixShareDivisor = 64

// minEvictedIdleTime without a request lets a new connection replace one. It covers a handshake
// and the first request, so that a surge does not replace connections before they are used.
const minEvictedIdleTime = 5 * time.Second

// connectionLimiter counts the open connections of several listeners. It closes
// a connection beyond maxCount, where netutil.LimitListener would leave it to
// hang in the accept queue, so that the peer moves to another node at once. But first it
// replaces the connection that has been idle the longest, then one of another large prefix, so that
// a few hosts cannot lock everyone out, and last an idle one of a proxy.
type connectionLimiter struct {
	maxCount int
	// isShortOfMemory also makes large prefixes give way, before maxCount is reached.
	isShortOfMemory func() bool

	// mutex guards the fields below, and the mutable fields of each connection.
	mutex     sync.Mutex
	openCount int
	// byPrefix lists the *limitedConn values of each public prefix that are not protected, oldest first.
	byPrefix      map[netip.Prefix]*list.List
	largePrefixes map[netip.Prefix]struct{}
	// idle and protectedIdle list the *limitedConn values that have no request, in order of idleTime.
	idle, protectedIdle list.List
}

func newConnectionLimiter(maxCount int, isShortOfMemory func() bool) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, isShortOfMemory: isShortOfMemory, byPrefix: map[netip.Prefix]*list.List{}, largePrefixes: map[netip.Prefix]struct{}{}}
}

func (l *connectionLimiter) wrapListener(listener net.Listener) net.Listener {
	if l.maxCount == 0 {
		return listener
	}
	return limitedListener{listener, l}
}

// admit returns nil if there is no room for conn.
func (l *connectionLimiter) admit(conn net.Conn) net.Conn {
	address := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	added := &limitedConn{Conn: conn, limiter: l, prefix: netpolicy.GetPrefix(address)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.makeRoom(added.prefix) {
		return nil
	}
	l.openCount++
	if netpolicy.IsPublic(address) {
		if l.byPrefix[added.prefix] == nil {
			l.byPrefix[added.prefix] = list.New()
		}
		added.element = l.byPrefix[added.prefix].PushBack(added)
		l.updatePrefix(added.prefix)
	}
	return added
}

// makeRoom reports whether a connection from prefix may be added. It needs mutex.
func (l *connectionLimiter) makeRoom(prefix netip.Prefix) bool {
	isFull := l.openCount >= l.maxCount
	if !isFull && !l.isShortOfMemory() || l.evictIdle(&l.idle) {
		return true
	}
	_, isLarge := l.largePrefixes[prefix]
	return !isLarge && (l.evictFromLargePrefix() || !isFull || l.evictIdle(&l.protectedIdle))
}

func (l *connectionLimiter) evictFromLargePrefix() (hasEvicted bool) {
	for prefix := range l.largePrefixes {
		newest := l.byPrefix[prefix].Back().Value.(*limitedConn)
		l.release(newest)
		return newest.Conn.Close() == nil
	}
	return false
}

func (l *connectionLimiter) evictIdle(candidates *list.List) (hasEvicted bool) {
	if candidates.Len() == 0 {
		return false
	}
	oldest := candidates.Front().Value.(*limitedConn)
	if time.Since(oldest.idleTime) < minEvictedIdleTime {
		return false
	}
	l.release(oldest)
	return oldest.Conn.Close() == nil
}

// trackIdleConnections returns an http.Server.ConnState that also calls next, unless it is nil.
func (l *connectionLimiter) trackIdleConnections(next func(net.Conn, http.ConnState)) func(net.Conn, http.ConnState) {
	return func(conn net.Conn, state http.ConnState) {
		l.markIdle(conn, state == http.StateNew || state == http.StateIdle)
		if next != nil {
			next(conn, state)
		}
	}
}

// markIdle tells whether conn has no request.
func (l *connectionLimiter) markIdle(conn net.Conn, isIdle bool) {
	if limited, isLimited := findBudgetConn(conn).Conn.(*limitedConn); isLimited {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.setIdle(limited, isIdle)
	}
}

// setIdle needs mutex.
func (l *connectionLimiter) setIdle(conn *limitedConn, isIdle bool) {
	candidates := &l.idle
	if conn.isProtected {
		candidates = &l.protectedIdle
	}
	if conn.idleElement != nil {
		candidates.Remove(conn.idleElement)
		conn.idleElement = nil
	}
	if isIdle && !conn.isReleased {
		conn.idleElement, conn.idleTime = candidates.PushBack(conn), time.Now()
	}
}

// release is idempotent, and needs mutex.
func (l *connectionLimiter) release(conn *limitedConn) {
	if conn.isReleased {
		return
	}
	conn.isReleased = true
	l.openCount--
	l.setIdle(conn, false)
	l.removeFromPrefix(conn)
}

// removeFromPrefix is idempotent, and needs mutex.
func (l *connectionLimiter) removeFromPrefix(conn *limitedConn) {
	if conn.element != nil {
		l.byPrefix[conn.prefix].Remove(conn.element)
		l.updatePrefix(conn.prefix)
		conn.element = nil
	}
}

func (l *connectionLimiter) updatePrefix(prefix netip.Prefix) {
	delete(l.largePrefixes, prefix)
	switch count := l.byPrefix[prefix].Len(); {
	case count == 0:
		delete(l.byPrefix, prefix)
	case count > l.maxCount/prefixShareDivisor+1:
		l.largePrefixes[prefix] = struct{}{}
	}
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
		if admitted := l.limiter.admit(conn); admitted != nil {
			return admitted, nil
		}
		_ = conn.Close()
	}
}

type limitedConn struct {
	net.Conn
	limiter *connectionLimiter
	prefix  netip.Prefix
	// element is nil for a source that is not public, and for a protected connection.
	element                 *list.Element
	isReleased, isProtected bool
	// idleElement is nil unless the connection has had no request since idleTime.
	idleElement *list.Element
	idleTime    time.Time
}

// protect is called during a request.
func (c *limitedConn) protect() {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	c.limiter.setIdle(c, false)
	c.limiter.removeFromPrefix(c)
	c.isProtected = true
}

func (c *limitedConn) Close() error {
	c.limiter.mutex.Lock()
	c.limiter.release(c)
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}

// NetConn returns the next lower layer, as that of tls.Conn does.
func (c *limitedConn) NetConn() net.Conn { return c.Conn }
