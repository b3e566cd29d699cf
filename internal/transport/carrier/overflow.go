package carrier

import (
	"slices"
	"time"
)

// journal/bugs/tcp-path-ignores-a-short-queue.md has the measurements.
const (
	// overflowCheckInterval is below a session's round trip, in which it reacts to one loss. A check costs a system call.
	overflowCheckInterval = 50 * time.Millisecond
	// A queue exceeds its deviation by minOverflowQueue. Jitter and delayed acknowledgements raise both alike.
	minOverflowQueue = 5 * time.Millisecond
	// A session sees a queue of minDeepQueue by itself, and keeps it from overflowing.
	minDeepQueue = 40 * time.Millisecond
	// overflowTTL spans the losses of the hop to the bridge, which sends few and small segments.
	overflowTTL = 30 * time.Second
)

// RetransmitCounter is a Conn that may run over TCP.
type RetransmitCounter interface {
	// CountRetransmits returns the segments that the kernel has sent again, or zero if that is unknown.
	CountRetransmits() uint32
}

// QueueMonitor is a Conn over TCP that measures its round trip.
type QueueMonitor interface {
	RetransmitCounter
	// GetQueueDelay returns the smoothed round trip's excess over the least one, and the mean deviation
	// of its samples. Both are zero if they are unknown.
	GetQueueDelay() (delay, deviation time.Duration)
}

// OverflowFilter shows a session the overflow of a relay's uplink, which TCP to the client repairs and BBR ignores.
//
// A retransmission alone may be the loss of the client's radio. The hop to the bridge crosses the uplink
// and not that radio, so the filter drops a datagram only while that hop has a queue, and has lately
// lost a segment without ever showing a deep one.
// It is not safe for concurrent use.
type OverflowFilter struct {
	client RetransmitCounter
	bridge QueueMonitor
	// The counts are the retransmissions at the last check. bridgeCount last rose at overflowTime.
	clientCount, bridgeCount               uint32
	checkTime, overflowTime, deepQueueTime time.Time
}

// NewOverflowFilter returns a filter for the datagrams from bridge to client.
func NewOverflowFilter(client RetransmitCounter, bridge QueueMonitor) *OverflowFilter {
	return &OverflowFilter{client: client, bridge: bridge, clientCount: client.CountRetransmits()}
}

// FilterDatagrams removes one datagram, in place, if the uplink has overflowed since the last check.
// It spares those below MinDatagramSize, which belong to no transfer.
func (f *OverflowFilter) FilterDatagrams(now time.Time, datagrams [][]byte) [][]byte {
	if now.Sub(f.checkTime) < overflowCheckInterval {
		return datagrams
	}
	index := slices.IndexFunc(datagrams, func(datagram []byte) bool { return len(datagram) >= MinDatagramSize })
	if index < 0 || !f.detectOverflow(now) {
		return datagrams
	}
	return slices.Delete(datagrams, index, index+1)
}

func (f *OverflowFilter) detectOverflow(now time.Time) bool {
	previousCount := f.clientCount
	if f.checkTime, f.clientCount = now, f.client.CountRetransmits(); f.clientCount == 0 {
		return false
	}
	delay, deviation := f.bridge.GetQueueDelay()
	if delay >= minDeepQueue {
		f.deepQueueTime = now
	}
	if count := f.bridge.CountRetransmits(); count != f.bridgeCount {
		f.bridgeCount, f.overflowTime = count, now
	}
	isQueueShort := now.Sub(f.overflowTime) < overflowTTL && now.Sub(f.deepQueueTime) >= overflowTTL
	return isQueueShort && delay-deviation >= minOverflowQueue && f.clientCount != previousCount
}
