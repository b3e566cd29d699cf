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
	// maxCapacity, in bytes per second, is beyond what arrival times resolve.
	maxCapacity = 1e9
)

// capacityEstimator measures a path's narrowest link by how far apart it delivers two packets
// that were sent together. Other traffic on that link hardly changes the result.
type capacityEstimator struct {
	// recentSecondsPerByte is the mean of about the last precisePairCount pairs.
	secondsPerByte, recentSecondsPerByte float64
	pairCount                            int
	lastSentAt, lastReceivedAt           monotime.Time
}

func (e *capacityEstimator) addArrival(packet Arrival, window float64) {
	if packet.State.isConsecutive && packet.SentAt == e.lastSentAt && packet.Size > PacketSize/2 {
		gap := min(max(packet.ReceivedAt.Sub(e.lastReceivedAt), 0), time.Second)
		e.pairCount = min(e.pairCount+1, pairSpan+int(window)/PacketSize)
		sample := gap.Seconds() / float64(packet.Size)
		e.secondsPerByte += (sample - e.secondsPerByte) / float64(e.pairCount)
		e.recentSecondsPerByte += (sample - e.recentSecondsPerByte) / float64(min(e.pairCount, precisePairCount))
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
