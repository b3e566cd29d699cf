package transport

import (
	"context"
	"errors"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// A path may drop large packets and send no ICMP error. The front's kernel then acknowledges the client's bytes, and
// nothing arrives behind its first full segment. A lower MSS is visible in the SYN, so it needs that evidence.

const (
	// smallSegmentSize fits IPv6's minimum MTU.
	smallSegmentSize = 1220
	// smallSegmentDuration bounds the effect of a stopped front, which gives the same evidence.
	smallSegmentDuration = 10 * time.Minute
)

func (t *Transport) recordBlackHole() {
	t.smallSegmentEndTime.Store(new(time.Now().Add(smallSegmentDuration)))
}

// checkHandshakeForBlackHole takes the error of a handshake on socket. A filter of ClientHellos lets no segment be acknowledged.
func (t *Transport) checkHandshakeForBlackHole(socket *monitoredSocket, err error) {
	if errors.Is(err, context.DeadlineExceeded) && !socket.hasDeliveredNothing.Load() {
		t.recordBlackHole()
	}
}

// hasReceiveGap reports whether the answer to a late PING may be waiting behind a lost segment.
func (c *connection) hasReceiveGap() bool {
	counters, _ := c.monitor.readCounters(c.monitor.Conn)
	return c.isPingLate.Load() && counters.IsAcknowledged && counters.OutOfOrderCount > 0 && counters.Silence > 2*counters.RoundTrip
}

// limitSegmentSize returns the context for a dial.
func (t *Transport) limitSegmentSize(ctx context.Context) context.Context {
	for _, target := range t.getFronts() {
		if target.hasConnectionThat((*connection).hasReceiveGap) {
			t.recordBlackHole()
		}
	}
	if endTime := t.smallSegmentEndTime.Load(); endTime != nil && time.Now().Before(*endTime) {
		return sockopt.WithMaxSegmentSize(ctx, smallSegmentSize)
	}
	return ctx
}
