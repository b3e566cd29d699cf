// Package tcpinfo reads the kernel's measurements of a TCP connection. Only Linux provides them.
package tcpinfo

import (
	"net"
	"time"
)

// maxTimeoutFactor bounds how far a peer can extend a timeout by delaying its packets.
const maxTimeoutFactor = 4

// Counters is the kernel's view of a connection.
type Counters struct {
	// RoundTrip is smoothed, and QueueDelay is its excess over the least round trip.
	RoundTrip, QueueDelay time.Duration
	// RoundTripDeviation is the mean deviation of its samples.
	RoundTripDeviation time.Duration
	// SegmentCount counts the sent data segments, those of RetransmitCount included.
	SegmentCount, RetransmitCount, DeliveredCount uint32
	// Silence is the time since the peer last sent data, and AckSilence since its last acknowledgement.
	Silence, AckSilence time.Duration
	SentBytes           uint64
	// OutOfOrderCount counts the received segments that came after a gap.
	OutOfOrderCount uint32
	// AcknowledgedBytes is cumulative, and counts the SYN.
	AcknowledgedBytes uint64
	// IsAcknowledged is true while no segment is in flight.
	IsAcknowledged bool
	// IsClosedByPeer is true after a FIN or a reset, also while input is unread.
	IsClosedByPeer bool
}

// ScaleTimeout returns roundTripCount round trips of conn, within minimum and four times that.
func ScaleTimeout(conn net.Conn, minimum time.Duration, roundTripCount int) time.Duration {
	counters, _ := ReadCounters(conn)
	return min(max(time.Duration(roundTripCount)*counters.RoundTrip, minimum), maxTimeoutFactor*minimum)
}
