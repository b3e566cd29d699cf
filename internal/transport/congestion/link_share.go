package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// journal/lossy-and-shared-links.md has the measurements.
const (
	// Below fairShare the whole queue counts as another flow's, and above ownQueueShare none of it.
	// A relay spreads packet pairs, so the estimate is up to a half too high.
	fairShare, ownQueueShare = 0.5, 0.7
	// The estimate spans linkShareRoundCount round trips.
	linkShareRoundCount, maxShareSample = 4, 4
	// Where many sessions share a link, each is below fairShare. They then keep a queue of at most
	// maxForeignRTTCount round trips, and a window of contendedHeadroom above their rate.
	maxForeignRTTCount, contendedHeadroom = 3, 0.5
)

// linkShare is the session's part of what the access link delivers while that has a queue, and otherwise 1.
//
// Behind a standing queue, two packets that were sent together arrive closer than the others only
// if another flow's packets separate those. The rate over the capacity is then the share.
// A pause of the link serves no other flow, and so counts as the session's.
type linkShare float64

func (s *linkShare) addDelivery(now monotime.Time, delivery *Delivery, rate float64, capacity *capacityEstimator, isLinkQueued bool) {
	share := 1.0
	if capacity.pairCount >= precisePairCount && isLinkQueued && delivery.State.isBacklogged {
		// The longer mean would lag behind a link that fades.
		share = min(rate*capacity.recentSecondsPerByte+capacity.getPauseShare(now), maxShareSample)
	}
	weight := min(float64(delivery.Size)/float64(delivery.State.session.bytesInFlight), 1) / linkShareRoundCount
	*s += linkShare(weight * (share - float64(*s)))
}

func (s linkShare) isContended() bool { return s < ownQueueShare }

// getForeignQueue returns the part of queue that is no reason to send less.
func (s linkShare) getForeignQueue(queue, baseRTT time.Duration) time.Duration {
	weight := min(max(float64(ownQueueShare-s)/(ownQueueShare-fairShare), 0), 1)
	return time.Duration(weight * float64(min(queue, maxForeignRTTCount*baseRTT)))
}
