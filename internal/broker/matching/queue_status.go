package matching

import (
	"maps"
	"math"
	"sort"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
)

const (
	// queueHorizon is how many seconds of hints the waitlist needs. Fronts defer the clients beyond twice that.
	queueHorizon = 8 * time.Second
	// maxHorizonAge bounds the search for the arrival time at the horizon.
	maxHorizonAge = 24 * time.Hour
	// turnoverPeriod is the time constant of the rate at which a full pool frees slots.
	turnoverPeriod = 15 * time.Second
	// maxSlotLifetime gives the lowest such rate that is believed.
	maxSlotLifetime = time.Hour
	// minSurgeHint is how long a slot may wait for its client in a surge.
	minSurgeHint = 3 * time.Second
	// A front's report counts for frontReportLifetime, in which it asks every node.
	frontReportLifetime = time.Minute
	maxFrontReports     = 4096
)

type frontReport struct {
	deferredCount uint32
	receivedAt    timing.Instant
}

// frontQueues is what a node knows of the clients that wait at the fronts. The zero value is ready.
type frontQueues struct {
	reports map[uint64]frontReport
	// deferredCount is the sum of reports, and admissionRate that of the last status, both at updatedAt.
	deferredCount uint32
	admissionRate float64
	updatedAt     timing.Instant
	groups        [signaling.RelayGroupCount]turnover
}

// turnover estimates the admissions that a group can sustain. Free slots and spares can be
// given only once, so the admissions of a surge's first seconds do not predict the later ones.
type turnover struct {
	// admissionCount is the waitlist's decaying count. availableCount is the free slots and spares, less the reserve for resumes.
	admissionCount float64
	availableCount int
	// rate is per second.
	rate float64
}

func (t *turnover) addSample(admissionCount float64, availableCount int, elapsed time.Duration) {
	if elapsed <= 0 {
		return
	}
	addedCount := admissionCount - t.admissionCount*math.Exp(-elapsed.Seconds()/timing.DecayPeriod.Seconds())
	sample := (addedCount + float64(availableCount-t.availableCount)) / elapsed.Seconds()
	// A growing pool counts only as far as waiters have taken its slots.
	sample = min(sample, addedCount/elapsed.Seconds())
	t.rate = max(t.rate+(1-math.Exp(-elapsed.Seconds()/turnoverPeriod.Seconds()))*(sample-t.rate), 0)
	t.admissionCount, t.availableCount = admissionCount, availableCount
}

func (q *frontQueues) addReport(report queuestatus.Report, now timing.Instant) {
	if q.reports == nil {
		q.reports = map[uint64]frontReport{}
	}
	delete(q.reports, report.FrontID)
	maps.DeleteFunc(q.reports, func(_ uint64, old frontReport) bool { return now.Sub(old.receivedAt) > frontReportLifetime })
	if report.DeferredCount > 0 && len(q.reports) < maxFrontReports {
		q.reports[report.FrontID] = frontReport{report.DeferredCount, now}
	}
	var sum uint64
	for _, current := range q.reports {
		sum += uint64(current.deferredCount)
	}
	q.deferredCount = uint32(min(sum, math.MaxUint32))
}

// GetQueueStatus takes a front's report, and returns the status without its key. wallTime is in the unit of WaitTicket.ArrivalTime.
func (e *Engine) GetQueueStatus(report queuestatus.Report, wallTime int64) queuestatus.Status {
	q, total := &e.frontQueues, e.getTotalSupply()
	q.addReport(report, e.now)
	var group signaling.RelayGroup
	for other := range allGroups.All() {
		availableCount := max(total[other].countUsableSlots(signaling.RankNew)+e.bridges.countSpares(other)-total[other].countReservedSlots(signaling.RankNew, 0), 0)
		q.groups[other].addSample(e.waitlist.countAdmissions(signaling.RankNew, other, e.now), availableCount, e.now.Sub(q.updatedAt))
		if total[other].capacity > total[group].capacity {
			group = other
		}
	}
	q.admissionRate, q.updatedAt = max(q.groups[group].rate, float64(total[group].capacity)/maxSlotLifetime.Seconds()), e.now
	hintRate := q.admissionRate + hintDrainRate
	status := queuestatus.Status{
		HorizonCount: uint32(hintRate * queueHorizon.Seconds()), AdmissionRate: q.admissionRate, HintRate: hintRate, DeferredCount: q.deferredCount,
		UnheardCells: e.cells.listUnheardCells(),
	}
	last := e.waitlist.countAhead(signaling.RankNew, WaitTicket{})
	for other := range allGroups.All() {
		if q.groups[other].availableCount > last.getCount(other, true) {
			status.IdleGroups.Add(other)
		}
	}
	// An outage can end at any moment, so its clients must not stay away for long.
	if total[group].capacity == 0 || e.bridges.outage.isActive {
		return status
	}
	countOlder := func(ageMilliseconds int) uint32 {
		ahead := e.waitlist.countAhead(signaling.RankNew, WaitTicket{ID: math.MaxUint64, ArrivalTime: wallTime - int64(ageMilliseconds)})
		return uint32(max(ahead.getCount(group, false)-q.groups[group].availableCount, 0))
	}
	if status.WaiterCount = countOlder(0); status.WaiterCount > status.HorizonCount {
		status.HorizonAge = time.Duration(sort.Search(int(maxHorizonAge.Milliseconds()), func(age int) bool { return countOlder(age) <= status.HorizonCount })) * time.Millisecond
	}
	return status
}

// getDeferredDuration returns how long the clients that wait at the fronts need to be served, as hints estimate it.
func (e *Engine) getDeferredDuration() time.Duration {
	if q := &e.frontQueues; q.deferredCount > 0 && e.now.Sub(q.updatedAt) <= frontReportLifetime {
		return convertSeconds(float64(q.deferredCount) / (q.admissionRate + hintDrainRate))
	}
	return 0
}

// adaptToSurge changes the refusal of an offer of rank while fronts defer new sessions. The mean rate of the
// last minute, from which refusal was computed, still counts the slots that were free at the surge's start.
// It reports whether the client keeps its claim.
func (e *Engine) adaptToSurge(refusal *signaling.Refusal, rank signaling.Rank, aheadCount float64) (isListed bool) {
	hints, deferredDuration := getHintRange(rank), e.getDeferredDuration()
	switch {
	case rank == signaling.RankNew && deferredDuration > 0 && refusal.ExpectedWait > 0:
		refusal.ExpectedWait = max(refusal.ExpectedWait, convertSeconds((aheadCount+1)/e.frontQueues.admissionRate))
		hints.Min = minSurgeHint
		refusal.RetryAfter = hints.GetRetryHint(refusal.ExpectedWait*2/3, e.random.Float64())
	case rank.Compare(signaling.RankNew) > 0 && deferredDuration > hints.Max:
		hints.Max = signaling.MaxSpareRetryAfter
		refusal.RetryAfter = hints.GetRetryHint(deferredDuration, e.random.Float64())
		return false
	}
	return true
}
