package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// minTrainDivisor is the least share of the RTT over which arrivals give a rate.
const minTrainDivisor = 4

// rateEstimator measures the rate at which a path delivers.
type rateEstimator struct {
	deliveredBytes uint64
	// roundRate is measured from a packet to its acknowledgement. It is too low if the
	// sender was idle for part of that time.
	roundRate float64
	// trainRate is measured on the receiver's clock, over packets that all waited in a
	// queue, so it needs no full round. It is zero while there is no queue.
	trainRate float64
	// lastTrainRate is the last value above zero, measured at lastTrainAt.
	lastTrainRate         float64
	lastTrainAt, latestAt monotime.Time
	// Index 0 is the start of the current round of the train and index 1 of the previous.
	trainStarts [2]arrival
}

type arrival struct {
	at             monotime.Time
	deliveredBytes uint64
}

func (r *rateEstimator) addDelivery(packet Delivery, elapsed time.Duration) {
	r.deliveredBytes += uint64(packet.Size)
	r.roundRate += (float64(r.deliveredBytes-packet.DeliveredBefore)/elapsed.Seconds() - r.roundRate) / 4
}

func (r *rateEstimator) addArrival(at monotime.Time, wasQueued bool, rtt time.Duration) {
	r.latestAt = at
	latest := arrival{at, r.deliveredBytes}
	if !wasQueued {
		r.trainStarts, r.trainRate = [2]arrival{latest, latest}, 0
		return
	}
	if at.Sub(r.trainStarts[0].at) > rtt {
		r.trainStarts = [2]arrival{latest, r.trainStarts[0]}
	}
	if start := r.trainStarts[1]; at.Sub(start.at) > max(rtt/minTrainDivisor, time.Millisecond) {
		r.trainRate = float64(r.deliveredBytes-start.deliveredBytes) / at.Sub(start.at).Seconds()
		r.lastTrainRate, r.lastTrainAt = r.trainRate, at
	}
}

// exceedsTrain reports whether rate is above that of a train within the last rtt.
func (r *rateEstimator) exceedsTrain(rate float64, rtt time.Duration) bool {
	return r.lastTrainRate > 0 && r.latestAt.Sub(r.lastTrainAt) < rtt && rate > r.lastTrainRate
}

func (r *rateEstimator) getRate() float64 { return max(r.roundRate, r.trainRate) }
