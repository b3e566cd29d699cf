package broker

import (
	"encoding/binary"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// maxWaivedRefusals covers a client's retries of one offer and a front's repeat.
	maxWaivedRefusals = 4
	// A lost node's last announcements may be lost with it. So for failoverPeriod, in
	// which the fronts repeat its requests, a queue takes failoverQueueLength jobs.
	failoverPeriod      = time.Second
	failoverQueueLength = 8192
)

// handedOutOffer lets admission recognize, before it opens a request, the repeat
// of an offer that a relay has. Refusing that would lose a match.
type handedOutOffer struct {
	id          signaling.OfferID
	waivedCount uint8
}

// getClaimTag returns random bytes that every request for one offer has in the clear.
func (j *job) getClaimTag() uint64 {
	claim := j.envelope.Claim
	if j.envelope.Type != signaling.TypeOffer || len(claim) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(claim)
}

func (a *admission) recordHandOut(claimTag uint64, id signaling.OfferID, now instant) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if known, _ := a.handedOutOffers.get(claimTag, now); known.id != id && claimTag != 0 {
		a.handedOutOffers.put(claimTag, handedOutOffer{id: id}, now)
	}
}

func (a *admission) startFailover(now instant) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.failoverEndsAt = now + failoverPeriod
}

func (a *admission) wasHandedOut(claimTag uint64, id signaling.OfferID, now instant) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	known, found := a.handedOutOffers.get(claimTag, now)
	return found && known.id == id
}

// takeRepeat reports whether j may be a repeat, and counts it. The caller holds a.mutex.
func (a *admission) takeRepeat(j *job) bool {
	known, found := a.handedOutOffers.get(j.getClaimTag(), j.arrivedAt)
	if !found || known.waivedCount >= maxWaivedRefusals {
		return false
	}
	known.waivedCount++
	a.handedOutOffers.put(j.getClaimTag(), known, j.arrivedAt)
	return true
}
