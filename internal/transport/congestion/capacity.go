package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const (
	// minPairCount pairs tell a narrow link from a wide one, and precisePairCount give its rate.
	minPairCount, precisePairCount = 2, 8
	// The mean spans one window of packets, and pairSpan more.
	pairSpan = 32
	// The recent mean spans 1/recentWindowDivisor of a window. A receiver gives a batch of packets
	// one arrival time, and on a fast link precisePairCount pairs can all be in it.
	recentWindowDivisor = 4
	// maxCapacity, in bytes per second, is beyond what arrival times resolve.
	maxCapacity = 1e9
	// A packet whose delay exceeds the previous one's by minPause has waited for a pause of the link.
	// Another flow's burst is shorter.
	minPause = 50 * time.Millisecond
)

// capacityEstimator measures a path's narrowest link by how far apart it delivers two packets
// that were sent together. Other traffic on that link hardly changes the result.
type capacityEstimator struct {
	// recentSecondsPerByte is the mean of the last pairs, and of at least precisePairCount.
	secondsPerByte, recentSecondsPerByte float64
	pairCount                            int
	lastSentAt, lastReceivedAt           monotime.Time
	// pauses sums the link's pauses, in microseconds. Pairs miss them, because an acknowledgement
	// has the times of only its last packets.
	pauses Meter
}

func (e *capacityEstimator) addArrival(now monotime.Time, packet Arrival, window float64) {
	gap := min(max(packet.ReceivedAt.Sub(e.lastReceivedAt), 0), time.Second)
	if gap-minPause > packet.SentAt.Sub(e.lastSentAt) {
		e.pauses.Add(now, int(gap.Microseconds()))
	}
	if packet.State.isConsecutive && packet.SentAt == e.lastSentAt && packet.Size > PacketSize/2 {
		e.pairCount = min(e.pairCount+1, pairSpan+int(window)/PacketSize)
		sample := gap.Seconds() / float64(packet.Size)
		e.secondsPerByte += (sample - e.secondsPerByte) / float64(e.pairCount)
		e.recentSecondsPerByte += (sample - e.recentSecondsPerByte) / float64(min(e.pairCount, max(precisePairCount, int(window)/PacketSize/recentWindowDivisor)))
	}
	e.lastSentAt, e.lastReceivedAt = packet.SentAt, packet.ReceivedAt
}

// getRate returns the capacity in bytes per second, or zero before pairCount pairs.
func (e *capacityEstimator) getRate(pairCount int) float64 {
	if e.pairCount < pairCount {
		return 0
	}
	return 1 / max(e.secondsPerByte, 1/maxCapacity)
}

// getPauseShare returns the share of the last second in which the link has paused.
func (e *capacityEstimator) getPauseShare(now monotime.Time) float64 {
	return e.pauses.GetRate(now) / float64(time.Second.Microseconds())
}
