package transport

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// maxBudgetHint is the longest hint for a new session that a front's own budget causes. A longer
// one comes from the brokers' queue, and the other fronts would give it too.
const maxBudgetHint = time.Minute

func (h *standbyHistory) getNewSessionRefusal() standbyRefusal {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.newSessionRefusal
}

func (r standbyRefusal) isForSurge() bool {
	return !r.isUnavailable && r.endTime.Sub(r.startTime) > maxBudgetHint
}

// getSurgeDelay returns how long a newcomer asks no front for a standby. A front can forge a refusal,
// so the delay is limited like that of a deferred offer, and grows only when other fronts confirm it.
func getSurgeDelay(fronts []*front) time.Duration {
	var refusals []standbyRefusal
	for _, target := range fronts {
		if refusal := target.standby.getNewSessionRefusal(); refusal.isForSurge() {
			refusals = append(refusals, refusal)
		}
	}
	if len(refusals) == 0 {
		return 0
	}
	slices.SortFunc(refusals, func(a, b standbyRefusal) int { return a.startTime.Compare(b.startTime) })
	last := refusals[len(refusals)-1]
	limit := signaling.GetMaxDeferral(last.startTime.Sub(refusals[0].startTime))
	return min(time.Until(last.endTime), time.Until(last.startTime.Add(limit)))
}

// sortBySurgeRefusal puts last the fronts that have most recently refused a newcomer for a surge.
func sortBySurgeRefusal(fronts []*front) {
	getTime := func(target *front) (startTime time.Time) {
		if refusal := target.standby.getNewSessionRefusal(); refusal.isForSurge() {
			startTime = refusal.startTime
		}
		return startTime
	}
	slices.SortStableFunc(fronts, func(a, b *front) int { return getTime(a).Compare(getTime(b)) })
}
