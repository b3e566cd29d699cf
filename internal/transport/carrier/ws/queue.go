package ws

import (
	"time"

	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

var _ carrier.QueueMonitor = (*Conn)(nil)

// GetQueueDelay implements carrier.QueueMonitor.
func (c *Conn) GetQueueDelay() (delay, deviation time.Duration) {
	counters, _ := tcpinfo.ReadCounters(c.socket)
	return counters.QueueDelay, counters.RoundTripDeviation
}

// CountRetransmits implements carrier.RetransmitCounter.
func (c *Conn) CountRetransmits() uint32 {
	counters, _ := tcpinfo.ReadCounters(c.socket)
	return counters.RetransmitCount
}
