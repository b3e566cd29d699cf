package httpserver

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// fakeConn has no descriptor.
type fakeConn struct {
	net.Conn
	source   string
	isClosed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.source)} }

func (c *fakeConn) Close() error {
	c.isClosed = true
	return nil
}

func TestLargePrefixGivesWayWhenMemoryIsShort(t *testing.T) {
	isShort := false
	limiter, newest := newConnectionLimiter(640, func() bool { return isShort }), &fakeConn{}
	for range 100 {
		newest = &fakeConn{source: "198.18.1.1"}
		limiter.admit(newest)
	}
	isShort = true
	same, other := limiter.admit(&fakeConn{source: "198.18.1.2"}), limiter.admit(&fakeConn{source: "198.18.2.1"})
	if same != nil || other == nil || !newest.isClosed {
		t.Errorf("large prefix admitted: %t, other prefix admitted: %t, replacing a connection: %t; expected false, true, true", same != nil, other != nil, newest.isClosed)
	}
}

func TestOnePublicPrefixCannotHoldEveryConnection(t *testing.T) {
	const maxCount = 640
	// A private source is a reverse proxy, whose connections are all genuine.
	for source, isDisplaced := range map[string]bool{"198.18.1.1": true, "10.0.0.1": false} {
		limiter := newConnectionLimiter(maxCount, func() bool { return false })
		var admitted []net.Conn
		for range maxCount + 10 {
			if conn := limiter.admit(&fakeConn{source: source}); conn != nil {
				admitted = append(admitted, conn)
			}
		}
		other := limiter.admit(&fakeConn{source: "198.18.2.1"})
		if len(admitted) != maxCount || (other != nil) != isDisplaced || limiter.openCount != maxCount {
			t.Fatalf("source %s: %d admitted, %d open, other prefix admitted: %t", source, len(admitted), limiter.openCount, other != nil)
		}
		if other != nil {
			admitted = append(admitted, other)
		}
		for _, conn := range admitted {
			_ = conn.Close()
		}
		if count := limiter.openCount + len(limiter.byPrefix) + len(limiter.largePrefixes); count != 0 {
			t.Errorf("source %s: %d entries remain after Close", source, count)
		}
	}
}

func TestFullServerEvictsIdleVisitorsThenLargePrefixesThenIdleProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newConnectionLimiter(64, func() bool { return false })
		addConns := func(count int, source string, isProtected, isIdle bool) (added []*fakeConn) {
			for range count {
				added = append(added, &fakeConn{source: source})
				limited := limiter.admit(added[len(added)-1]).(*limitedConn)
				if isProtected {
					limited.protect()
				}
				limiter.setIdle(limited, isIdle)
			}
			return added
		}
		idleProxies, busyProxies := addConns(10, "198.18.1.1", true, true), addConns(48, "198.18.1.1", true, false)
		crowd, visitors := addConns(4, "198.18.2.1", false, false), addConns(2, "198.18.3.1", false, true)
		time.Sleep(minEvictedIdleTime)
		for index, expected := range slices.Concat(visitors, []*fakeConn{crowd[3], crowd[2]}, idleProxies) {
			if addConns(1, fmt.Sprintf("198.19.%d.1", index), false, false); !expected.isClosed {
				t.Fatalf("connection %d has not replaced the expected one of %s", index, expected.source)
			}
		}
		if limiter.admit(&fakeConn{source: "198.18.4.1"}) != nil || slices.ContainsFunc(busyProxies, func(conn *fakeConn) bool { return conn.isClosed }) {
			t.Error("a busy connection was replaced")
		}
	})
}
