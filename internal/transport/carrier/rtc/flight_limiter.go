package rtc

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// flightLimiter drops a repetition of the server's first flight, which is one packet, if it follows
// the last one within getMinInterval. Pion's timeout is fixed before a throttled uplink shows.
type flightLimiter struct {
	net.PacketConn
	getMinInterval func() time.Duration
	lastSendTime   atomic.Pointer[time.Time]
}

func (l *flightLimiter) WriteTo(packet []byte, address net.Addr) (int, error) {
	if isHello(packet, handshake.TypeServerHello) {
		now := time.Now()
		if last := l.lastSendTime.Load(); last != nil && now.Sub(*last) < l.getMinInterval() {
			return len(packet), nil
		}
		l.lastSendTime.Store(&now)
	}
	return l.PacketConn.WriteTo(packet, address)
}
