package rtc

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

type countingConn struct {
	net.PacketConn
	writeCount int
}

func (c *countingConn) WriteTo(packet []byte, _ net.Addr) (int, error) {
	c.writeCount++
	return len(packet), nil
}

func TestOnlyAQueueLimitsRepeatedServerFlights(t *testing.T) {
	for _, test := range []struct {
		contentType   protocol.ContentType
		queueDelay    time.Duration
		expectedCount int
	}{{protocol.ContentTypeHandshake, 0, 20}, {protocol.ContentTypeHandshake, time.Second, 2}, {protocol.ContentTypeApplicationData, time.Second, 20}} {
		synctest.Test(t, func(t *testing.T) {
			conn, packet := &countingConn{}, make([]byte, 600)
			packet[0], packet[handshakeTypeOffset] = byte(test.contentType), byte(handshake.TypeServerHello)
			limiter := &flightLimiter{PacketConn: conn, getMinInterval: func() time.Duration { return test.queueDelay }}
			for range 20 {
				_, _ = limiter.WriteTo(packet, nil)
				time.Sleep(100 * time.Millisecond)
			}
			if conn.writeCount != test.expectedCount {
				t.Errorf("%+v: %d packets were sent", test, conn.writeCount)
			}
		})
	}
}
