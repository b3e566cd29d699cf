package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

func newTestController() *Controller {
	return New(Config{PrefixRequestRate: 100, DisclosureBurst: 256})
}

// newJob returns a job whose clear header claims priority.
func newJob(priority Priority, arrivedAt time.Duration) *Job {
	keys, id := token.NewKeys([32]byte{}), signaling.NewOfferID()
	ticket := [signaling.TicketSize]byte(keys.IssueTicket(token.Ticket{Session: rand.Uint64(), IssuedAt: time.Now()}))
	job := &Job{Type: signaling.TypeOffer, Tag: id.GetTag(), ArrivedAt: timing.Instant(arrivedAt)}
	switch priority {
	case PriorityRegistration:
		job.Type = signaling.TypeRegistration
	case PrioritySpare:
		ticket = signaling.ToggleSpareClaim(ticket)
	case PriorityNew:
		ticket[0]++
	default:
	}
	job.ReadClaim(&signaling.Envelope{Claim: signaling.MakeOfferClaim(ticket, id)}, keys, time.Now())
	return job
}

func TestServesByPriorityAndRefusesTheLowestFirst(t *testing.T) {
	c := newTestController()
	var acceptedCounts [PriorityCount]int
	for _, priority := range []Priority{PrioritySpare, PriorityNew, PriorityRegistration, PriorityResume} {
		refusal := c.Enqueue(newJob(priority, 0), false)
		for ; refusal.Reason == signaling.ReasonNone; refusal = c.Enqueue(newJob(priority, 0), false) {
			acceptedCounts[priority]++
		}
		if expected := maxJobsAhead; acceptedCounts[priority] != expected || refusal.Reason != signaling.ReasonOverloaded || refusal.RetryAfter <= 0 {
			t.Fatalf("priority %s: %d jobs were accepted before %+v, expected %d", priority, acceptedCounts[priority], refusal, expected)
		}
	}
	for priority, count := range acceptedCounts {
		for range count {
			if job := c.Dequeue(t.Context()); job.Priority != Priority(priority) {
				t.Fatalf("dequeued priority %s, expected %s", job.Priority, Priority(priority))
			}
		}
	}
}

func TestQueuedSpareIsNotStarved(t *testing.T) {
	c, spare := newTestController(), newJob(PrioritySpare, 0)
	c.Enqueue(spare, false)
	for _, arrivedAt := range []time.Duration{starvationDelay, starvationDelay + 1} {
		c.Enqueue(newJob(PriorityNew, arrivedAt), false)
		if isSpare := c.Dequeue(t.Context()) == spare; isSpare != (arrivedAt > starvationDelay) {
			t.Errorf("after %s, whether the spare came first is %t", arrivedAt, isSpare)
		}
	}
}

// The second burst follows the end of the shedding.
func TestQueueShedsOnlyOnceItHasStood(t *testing.T) {
	c := newTestController()
	for _, burstAt := range []time.Duration{0, 2 * minCongestedDuration} {
		for range minCongestedLength {
			c.Enqueue(newJob(PriorityNew, burstAt), false)
		}
		for _, delay := range []time.Duration{minCongestedDuration, minCongestedDuration + 1} {
			if reason := c.Enqueue(newJob(PriorityNew, burstAt+delay), false).Reason; (reason == signaling.ReasonOverloaded) != (delay > minCongestedDuration) {
				t.Fatalf("a job that arrives %s after the burst at %s has reason %s", delay, burstAt, reason)
			}
		}
		for range minCongestedLength + 1 {
			c.Dequeue(t.Context())
		}
	}
}

func TestOnlyAJobThatWaitedTooLongExpires(t *testing.T) {
	c := newTestController()
	for delay, expected := range map[time.Duration]signaling.Reason{maxQueueDelay: signaling.ReasonNone, maxQueueDelay + 1: signaling.ReasonOverloaded} {
		if refusal := c.RefuseIfExpired(newJob(PriorityNew, 0), timing.Instant(delay)); refusal.Reason != expected {
			t.Errorf("after %s the refusal is %+v, expected reason %s", delay, refusal, expected)
		}
	}
	if refusal := c.RefuseIfExpired(&Job{Type: signaling.TypeQuery}, timing.Instant(time.Minute)); refusal.Reason != signaling.ReasonNone {
		t.Errorf("a query whose answer is cached got %+v", refusal)
	}
}

func TestHintsGrowWithTheRefusedBacklog(t *testing.T) {
	c := newTestController()
	getHint := func(at time.Duration) time.Duration {
		return c.Enqueue(&Job{Type: signaling.TypeOffer, Tag: signaling.OfferTag(rand.Uint64()), Priority: PriorityNew, ArrivedAt: timing.Instant(at)}, true).RetryAfter
	}
	first := getHint(0)
	for range 100_000 {
		getHint(0)
	}
	if surge, recovered := getHint(0), getHint(time.Minute); first > 3*time.Second || surge < 20*time.Second || recovered > 3*time.Second {
		t.Errorf("hints are %s at first, %s in a surge and %s after it", first, surge, recovered)
	}
}

// simulateOverload sends a minute of a surge's offers at loadFactor times the rate that one worker
// serves. It returns the sorted time of each in the queue, and the worker's utilization.
func simulateOverload(t *testing.T, c *Controller, loadFactor float64) (delays []time.Duration, utilization float64) {
	const serviceTime, duration = 250 * time.Microsecond, time.Minute
	random, queuedCount := rand.New(rand.NewPCG(1, 1)), 0
	for now, idleAt := timing.Instant(0), timing.Instant(0); now.Sub(0) < duration; now += timing.Instant(random.ExpFloat64() * float64(serviceTime) / loadFactor) {
		for ; queuedCount > 0 && idleAt <= now; queuedCount-- {
			job := c.Dequeue(t.Context())
			idleAt = max(idleAt, job.ArrivedAt)
			delays = append(delays, idleAt.Sub(job.ArrivedAt))
			if c.RefuseIfExpired(job, idleAt).Reason == signaling.ReasonNone {
				idleAt, utilization = idleAt.Add(serviceTime), utilization+float64(serviceTime)/float64(duration)
			}
		}
		job := &Job{Type: signaling.TypeOffer, Priority: PriorityNew, ArrivedAt: now}
		if random.IntN(10) == 0 {
			job.Priority = PrioritySpare
		}
		if c.Enqueue(job, false).Reason == signaling.ReasonNone {
			queuedCount++
		} else {
			delays = append(delays, 0)
		}
	}
	slices.Sort(delays)
	return delays, utilization
}

func TestSustainedOverloadKeepsTheQueuesShortAndTheWorkersBusy(t *testing.T) {
	for _, loadFactor := range []float64{1.05, 1.2, 1.5, 3, 10} {
		delays, utilization := simulateOverload(t, newTestController(), loadFactor)
		p99 := delays[len(delays)*99/100]
		t.Logf("load factor %g: p99 delay %s, utilization %.3f", loadFactor, p99, utilization)
		if p99 > minCongestedDuration/2 || utilization < 0.97 {
			t.Errorf("load factor %g: expected a p99 delay of at most %s and a utilization of at least 0.97", loadFactor, minCongestedDuration/2)
		}
	}
}

func TestSessionIsChargedTogetherWithItsPrefix(t *testing.T) {
	const prefixBurst = 100 * PrefixBurstSeconds
	for _, prefixKey := range []uint64{1, UnknownPrefixKey} {
		c := newTestController()
		countAdmitted := func(requester Requester) (count int) {
			for range 2 * prefixBurst {
				job := newJob(PriorityNew, 0)
				if job.Requester = requester; c.Enqueue(job, false).Reason == signaling.ReasonNone {
					count++
				}
			}
			return count
		}
		if count := countAdmitted(Requester{prefixKey, 1}); count != signaling.SessionRequestBurst {
			t.Fatalf("one session had %d requests admitted, expected %d", count, signaling.SessionRequestBurst)
		}
		// The session's refused requests have cost its prefix nothing.
		if count, expected := countAdmitted(Requester{PrefixKey: prefixKey}), prefixBurst-signaling.SessionRequestBurst; count != expected {
			t.Fatalf("the prefix had %d requests admitted, expected %d", count, expected)
		}
		if count := countAdmitted(Requester{prefixKey, 2}); count != 0 {
			t.Fatalf("a further session of the prefix had %d requests admitted, expected 0", count)
		}
		if count := countAdmitted(Requester{PrefixKey: 3}); count != prefixBurst {
			t.Fatalf("another prefix had %d requests admitted, expected %d", count, prefixBurst)
		}
	}
}

func TestSheddingIsRememberedForAWhile(t *testing.T) {
	c := newTestController()
	for range minCongestedLength {
		c.Enqueue(newJob(PriorityNew, 0), false)
	}
	if c.HasShedRecently(1) {
		t.Error("a burst that was queued counts as shed")
	}
	shedAt := 2 * minCongestedDuration
	c.Enqueue(newJob(PriorityNew, shedAt), false)
	if !c.HasShedRecently(timing.Instant(shedAt+sheddingMemory-1)) || c.HasShedRecently(timing.Instant(shedAt+sheddingMemory)) {
		t.Errorf("expected the shedding at %v to be remembered for %v", shedAt, sheddingMemory)
	}
}
