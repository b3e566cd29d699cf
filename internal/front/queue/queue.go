// Package queue holds the far end of the brokers' queue at a front. While the brokers list enough waiters for
// the slots that will be free soon, the front refuses later new sessions itself, with a ticket that proves
// their arrival time to every front and broker. journal/surge-at-the-front.md has the design.
package queue

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/queuestatus"
)

const (
	statusInterval = 500 * time.Millisecond
	// Without a status of the last statusLifetime, nothing is deferred.
	statusLifetime = 5 * time.Second
	// With under 1/minWaiterDivisor of the waiters that they need, the brokers get every offer, so that no slot stays idle.
	minWaiterDivisor = 2
	// A hint is hintShare of the estimated wait, so a client returns before its turn even if a third of
	// those ahead have left. It loses up to hintJitter of that, or up to half if it is the longest hint.
	hintShare, hintJitter = 2.0 / 3, 0.1
	// scaleOffset keeps the ratio of two small counts from lengthening hints.
	scaleOffset = 32
	// maxExpectedWait is that of a broker's refusals.
	maxExpectedWait = 24 * time.Hour
	// In each prefixPeriod, up to maxPrefixCount deferrals of a public prefix lengthen the others' hints.
	prefixPeriod    = 10 * time.Second
	maxPrefixCount  = 1000
	prefixTableSize = 1 << 16
)

// Sender is upstream.Balancer.
type Sender interface {
	Send(ctx context.Context, request upstream.Request) (*upstream.Response, error)
}

// Queue is safe for concurrent use.
type Queue struct {
	frontID uint64
	seed    maphash.Seed

	// mutex guards the fields below.
	mutex sync.Mutex
	// status is nil until a broker has answered, and is never modified.
	status     *queuestatus.Status
	statusTime time.Time
	// unheardCells is the last value of that field which was not empty, from unheardTime.
	unheardCells cell.Set
	unheardTime  time.Time
	// clusterScale is the deferred clients of all fronts for each one of this front.
	clusterScale    float64
	arrivals        arrivalCounts
	countedTickets  ticketTable
	prefixCounts    [prefixTableSize]uint16
	prefixResetTime time.Time
	random          *rand.Rand
}

// New returns a Queue that defers nothing until Run has got a status.
func New() *Queue {
	return &Queue{frontID: rand.Uint64(), seed: maphash.MakeSeed(), random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// Run follows the brokers' status until ctx ends.
func (q *Queue) Run(ctx context.Context, brokers Sender) {
	for ctx.Err() == nil {
		q.fetchStatus(ctx, brokers)
		_ = backoff.Sleep(ctx, statusInterval) // The loop's condition sees the error.
	}
}

func (q *Queue) fetchStatus(ctx context.Context, brokers Sender) {
	ctx, cancel := context.WithTimeout(ctx, statusLifetime/2)
	defer cancel()
	report := queuestatus.Report{FrontID: q.frontID, DeferredCount: uint32(q.CountDeferred())}
	response, err := brokers.Send(ctx, upstream.Request{Path: signaling.ClientPath, Body: report.Marshal()})
	if err != nil || response.StatusCode != http.StatusOK {
		return
	}
	if status, err := queuestatus.ParseStatus(response.Body); err == nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.status, q.statusTime, q.clusterScale = &status, time.Now(), (float64(status.DeferredCount)+scaleOffset)/(float64(report.DeferredCount)+scaleOffset)
		if status.UnheardCells != 0 {
			q.unheardCells, q.unheardTime = status.UnheardCells, q.statusTime
		}
	}
}

// GetUnheardCells returns cells that a broker has failed to reach within statusLifetime.
func (q *Queue) GetUnheardCells() cell.Set {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.unheardTime) > statusLifetime {
		return 0
	}
	return q.unheardCells
}

// CountDeferred returns how many clients are following a hint of this front.
func (q *Queue) CountDeferred() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.arrivals.expireClients(time.Now().Unix())
	return q.arrivals.totalCount
}

// DeferOffer returns the reply to a request from source, or nil if a broker must get it.
func (q *Queue) DeferOffer(envelope *signaling.Envelope, source netip.Addr) []byte {
	now, status := time.Now(), q.getStatus()
	if status == nil || !envelope.IsDeferrable() || status.WaiterCount <= status.HorizonCount/minWaiterDivisor {
		return nil
	}
	// The queue is that of the largest group. A client that can use an idle one takes no waiter's slot.
	if envelope.GetClaimedGroups()&status.IdleGroups != 0 {
		return nil
	}
	ticket, newTicket := findOrIssueTicket(&status.Key, envelope, now)
	arrivalTime := ticket.ArrivalTime
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refusal := q.getRefusal(arrivalTime, now, signaling.GetMaxDeferral(now.Sub(arrivalTime)))
	if refusal.Reason == signaling.ReasonNone {
		return nil
	}
	if dueSecond := now.Add(refusal.RetryAfter).Unix(); q.countedTickets.addTicket(ticket.ID, now.Unix(), dueSecond) && q.allowPrefix(source, now) {
		q.arrivals.addClient(arrivalTime.Unix(), dueSecond)
	}
	return envelope.MakeDeferral(refusal, newTicket)
}

// MakeRefusal is envelope.MakeRefusal, and lets a new session keep its position.
func (q *Queue) MakeRefusal(envelope *signaling.Envelope, refusal signaling.Refusal) []byte {
	status := q.getStatus()
	if status == nil || !envelope.IsDeferrable() {
		return envelope.MakeRefusal(refusal)
	}
	_, newTicket := findOrIssueTicket(&status.Key, envelope, time.Now())
	return envelope.MakeDeferral(refusal, newTicket)
}

// GetNewcomerDelay returns how long a new session that arrives now need not ask again, which is 0 unless it would be deferred.
func (q *Queue) GetNewcomerDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	return q.getRefusal(now, now, signaling.MaxDeferral).RetryAfter
}

func (q *Queue) getStatus() *queuestatus.Status {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.status
}

// findOrIssueTicket returns a nil newTicket if envelope has a valid one.
func findOrIssueTicket(key *signaling.QueueKey, envelope *signaling.Envelope, now time.Time) (_ signaling.QueueTicket, newTicket []byte) {
	if ticket, found := key.FindTicket(envelope, now); found {
		return ticket, nil
	}
	newTicket = key.IssueTicket(now)
	return signaling.QueueTicket{ID: signaling.GetQueueTicketID(newTicket), ArrivalTime: now}, newTicket
}

// getRefusal needs the mutex. It returns the zero value for a client that is near its turn.
func (q *Queue) getRefusal(arrivalTime, now time.Time, maxHint time.Duration) signaling.Refusal {
	status := q.status
	if now.Sub(q.statusTime) > statusLifetime || status.WaiterCount <= status.HorizonCount/minWaiterDivisor {
		return signaling.Refusal{}
	}
	aheadCount, horizonCount := float64(status.WaiterCount), float64(status.HorizonCount)
	if status.WaiterCount > status.HorizonCount {
		age := max(q.statusTime.Sub(arrivalTime), 0)
		if age >= status.HorizonAge {
			return signaling.Refusal{}
		}
		// Those beyond the horizon are assumed to have arrived at a constant rate.
		aheadCount -= (aheadCount - horizonCount) * float64(age) / float64(status.HorizonAge)
	}
	// Up to horizonCount of the brokers' waiters may have arrived later, so the hint leaves them out.
	if aheadCount += float64(q.arrivals.countAhead(arrivalTime.Unix())) * q.clusterScale; aheadCount < 2*horizonCount {
		return signaling.Refusal{}
	}
	getDuration := func(count, rate float64) time.Duration {
		return time.Duration(min(count/rate, maxExpectedWait.Seconds()) * float64(time.Second))
	}
	jitter := q.random.Float64()
	hint := min(float64(getDuration(aheadCount-horizonCount, status.HintRate))*hintShare*(1-jitter*hintJitter), float64(maxHint)*(1-jitter/2))
	return signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: time.Duration(hint), ExpectedWait: getDuration(aheadCount, status.AdmissionRate)}
}

// allowPrefix needs the mutex. It reports whether a deferral of source is within its prefix's limit, and counts it.
func (q *Queue) allowPrefix(source netip.Addr, now time.Time) bool {
	if !netpolicy.IsPublic(source) {
		return true
	}
	if now.Sub(q.prefixResetTime) > prefixPeriod {
		clear(q.prefixCounts[:])
		q.prefixResetTime = now
	}
	count := &q.prefixCounts[maphash.Comparable(q.seed, netpolicy.GetPrefix(source))%prefixTableSize]
	*count = min(*count, maxPrefixCount) + 1
	return *count <= maxPrefixCount
}
