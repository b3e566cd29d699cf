package front

import (
	"encoding/binary"
	"net"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// maxHelloAge is how long a new client's ClientHello may wait to be accepted.
	maxHelloAge = 50 * time.Millisecond
	// acceptBatchSize handshakes take a core about 1 ms. All other runnable work has a turn between two batches.
	acceptBatchSize = 2
	// Beyond maxYieldAge the queue is emptied without such turns, since connections with priority wait in it too.
	maxYieldAge = 3 * maxHelloAge
	// maxPeekSize holds a browser's ClientHello with a post-quantum key share and a session ticket.
	maxPeekSize = 4096
	// A TLS record's header has its type, its version and the size of its body.
	recordHeaderSize, recordTypeHandshake, messageTypeClientHello = 5, 22, 1
	// refusalAlert is the record with a fatal internal_error that crypto/tls sends when admitHandshake fails.
	refusalAlert = "\x15\x03\x01\x00\x02\x02\x50"
)

// sheddingListener starts handshakes only as fast as the front completes them, so the excess waits in the kernel's
// accept queue. It refuses a new client that has waited too long there, before the connection has a goroutine, a
// buffer or a parsed ClientHello, which cost a quarter of serving it. admitHandshake judges the connections that it returns.
// Only one goroutine may call Accept.
type sheddingListener struct {
	net.Listener
	handler *handler
	// getTolerance returns the part of a delay that is due to the host.
	getTolerance func() time.Duration
	// allowance is like those of admission.
	allowance *rate.Limiter
	// batchCount counts the connections without priority since other work had a turn.
	batchCount int
	buffer     [maxPeekSize]byte
}

func (l *sheddingListener) Accept() (net.Conn, error) {
	for {
		if l.batchCount >= acceptBatchSize*runtime.GOMAXPROCS(0) {
			l.batchCount = 0
			runtime.Gosched()
		}
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		counters, _ := tcpinfo.ReadCounters(conn) // Without them, admitHandshake alone sheds.
		if counters.Silence-l.getTolerance() <= maxHelloAge && l.handler.admission.getDelay() <= classHandshake.getMaxDelay() {
			l.batchCount++
			return conn, nil
		}
		// Closing a socket with unread input would reset it, and a reset is no refusal.
		hello := peekInput(conn, l.buffer[:])
		if !isWholeClientHello(hello) || l.handler.mayHavePriority(hello, getSourceAddress(conn)) {
			return conn, nil
		}
		if l.allowance.Allow() {
			if counters.Silence <= maxYieldAge {
				l.batchCount++
			}
			return conn, nil
		}
		l.handler.admission.recordRefusal(classHandshake)
		closeWithReply(conn, hello, refusalAlert)
	}
}

// isWholeClientHello reports whether input is exactly one record, which starts a ClientHello and is long enough for a pass.
func isWholeClientHello(input []byte) bool {
	return len(input) >= sessionIDOffset+signaling.PassSize && input[0] == recordTypeHandshake && input[recordHeaderSize] == messageTypeClientHello &&
		len(input) == recordHeaderSize+int(binary.BigEndian.Uint16(input[recordHeaderSize-2:]))
}

// mayHavePriority counts no use of a pass or an address: admitHandshake does.
func (h *handler) mayHavePriority(hello []byte, source netip.Addr) bool {
	return h.trustedProxies.Contains(source) || h.priorities.isKnownAddress(source) || h.priorities.isValidPass(signaling.Pass(hello[sessionIDOffset:]))
}

func getSourceAddress(conn net.Conn) netip.Addr {
	return conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}
