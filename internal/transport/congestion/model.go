package congestion

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// The peak rate is the maximum over peakRoundCount rounds. More rounds raise both the
// throughput and the queue on a link whose rate varies. shortPeakRoundCount applies where
// that queue would delay a conversation, or overflow.
const peakRoundCount, shortPeakRoundCount = 14, 4

// counts is a model's state when a packet was sent.
type counts struct {
	// deliveredBytes wraps around. bytesInFlight includes the packet.
	deliveredBytes, bytesInFlight uint32
}

// model estimates the bandwidth-delay product of one path, or of all paths together.
type model struct {
	// rtt is the mean time from a packet to its acknowledgement, and emptyRTT that without
	// the session's standing queue. Both include pauses and delayed acknowledgements.
	rtt, emptyRTT  time.Duration
	deliveredBytes uint32
	// rate is the mean delivery rate over half a round, and peakRate the maximum of roundRates.
	rate, peakRate float64
	// roundRates holds the highest rate of each recent round with a backlog, newest first.
	roundRates [peakRoundCount]float32
	roundAt    monotime.Time
	// randomLossShare of the packets are in flight without being delivered, at any rate.
	randomLossShare float64
}

// getSendRate returns the bytes per second that must be sent for peakRate to arrive.
func (m *model) getSendRate() float64 { return m.peakRate / (1 - m.randomLossShare) }

func (m *model) getBDP() float64 { return min(m.getSendRate()*m.emptyRTT.Seconds(), maxWindow) }

// isStanding reports whether queue shows a full link. It is half of what the least headroom causes.
func (m *model) isStanding(queue time.Duration) bool {
	return float64(queue) > minHeadroom/2*float64(m.emptyRTT)
}

// addDelivery records an acknowledgement, and reports whether it ends a round with a backlog.
// emptyRTT is its round trip without the queue. The peak spans roundCount rounds.
func (m *model) addDelivery(now monotime.Time, delivery *Delivery, sent counts, emptyRTT time.Duration, roundCount int) (isRoundEnd bool) {
	// This weight makes the averages span half a round.
	weight := min(2*float64(delivery.Size)/float64(sent.bytesInFlight), 0.5)
	if m.peakRate == 0 {
		weight = 1
	}
	m.rtt += time.Duration(weight * float64(delivery.MeanRTT-m.rtt))
	change := time.Duration(weight * float64(emptyRTT-m.emptyRTT))
	if change > 0 && m.peakRate > 0 {
		// A window that followed one pause would overflow the queue after it.
		change /= 2
	}
	m.emptyRTT += change
	m.deliveredBytes += uint32(delivery.Size)
	isRoundEnd = delivery.State.isBacklogged && now.Sub(m.roundAt) > m.emptyRTT
	if isRoundEnd {
		copy(m.roundRates[1:], m.roundRates[:])
		m.roundRates[0], m.roundAt = 0, now
	}
	// The mean RTT as a lower bound keeps aggregated acknowledgements from inflating the rate.
	rate := float64(m.deliveredBytes-sent.deliveredBytes) / max(now.Sub(delivery.SentAt), m.rtt).Seconds()
	m.rate += weight * (rate - m.rate)
	m.roundRates[0] = max(m.roundRates[0], float32(rate))
	m.peakRate = float64(slices.Max(m.roundRates[:roundCount]))
	return isRoundEnd
}
