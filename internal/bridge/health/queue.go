package health

import (
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// A reference with a round trip below minRemoteRoundTrip is on this host or its local network, and need not cross the link that relays do.
	minRemoteRoundTrip = time.Millisecond
	// maxProbeSilence exceeds the interval between two probes of a reference.
	maxProbeSilence = tickInterval
)

// queueSample is a reference's last result for SampleQueueDelays.
type queueSample struct {
	counters tcpinfo.Counters
	delay    time.Duration
}

// SampleQueueDelays returns the recent queue delay of each remote reference that answers. It is called several times a second.
func (m *Monitor) SampleQueueDelays() (delays []time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, r := range m.references {
		if r.conn == nil {
			continue
		}
		counters, isKnown := m.options.ReadCounters(r.conn)
		if !isKnown || counters.RoundTrip-counters.QueueDelay < minRemoteRoundTrip {
			continue
		}
		if deliveredCount := counters.DeliveredCount - r.queue.counters.DeliveredCount; deliveredCount > 0 {
			r.queue = queueSample{counters, overload.EstimateRecentDelay(r.queue.counters.QueueDelay, counters.QueueDelay, int(deliveredCount))}
		}
		if counters.AckSilence < maxProbeSilence {
			delays = append(delays, r.queue.delay)
		}
	}
	return delays
}
