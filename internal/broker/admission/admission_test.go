package admission

import (
	"math/rand/v2"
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
		refusal := c.Enqueue(newJob(priority, 0), false).Refusal
		for ; refusal.Reason == signaling.ReasonNone; refusal = c.Enqueue(newJob(priority, 0), false).Refusal {
			acceptedCounts[priority]++
		}
		if expected := priority.getLimits().maxLength; acceptedCounts[priority] != expected || refusal.Reason != signaling.ReasonOverloaded || refusal.RetryAfter <= 0 {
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

func TestQueueShedsOnlyOnceItHasStood(t *testing.T) {
	c := newTestController()
	for range minCongestedLength {
		c.Enqueue(newJob(PriorityNew, 0), false)
	}
	for _, arrivedAt := range []time.Duration{minCongestedDuration, minCongestedDuration + 1} {
		if reason := c.Enqueue(newJob(PriorityNew, arrivedAt), false).Refusal.Reason; (reason == signaling.ReasonOverloaded) != (arrivedAt > minCongestedDuration) {
			t.Errorf("a job that arrives after %s has reason %s", arrivedAt, reason)
		}
	}
}

func TestCopiesOfARequestNeverContradictAFinalRefusal(t *testing.T) {
	c, shed, admitted := newTestController(), newJob(PriorityNew, time.Second), newJob(PriorityNew, time.Second)
	if first, second := c.Enqueue(shed, true), c.Enqueue(shed, false); first.UnseenDuration != time.Second || second.Refusal.Reason != signaling.ReasonOverloaded {
		t.Errorf("a shed request got %+v and its copy %+v, expected two refusals", first, second)
	}
	if first, second := c.Enqueue(admitted, false), c.Enqueue(admitted, true); first != (Decision{}) || second.UnseenDuration != 0 {
		t.Errorf("an admitted request got %+v and its shed copy %+v, expected a refusal that is not final", first, second)
	}
}

func TestHintsGrowWithTheRefusedBacklog(t *testing.T) {
	c := newTestController()
	getHint := func(at time.Duration) time.Duration {
		return c.Enqueue(&Job{Type: signaling.TypeOffer, Tag: signaling.OfferTag(rand.Uint64()), Priority: PriorityNew, ArrivedAt: timing.Instant(at)}, true).Refusal.RetryAfter
	}
	first := getHint(0)
	for range 100_000 {
		getHint(0)
	}
	if surge, recovered := getHint(0), getHint(time.Minute); first > 3*time.Second || surge < 20*time.Second || recovered > 3*time.Second {
		t.Errorf("hints are %s at first, %s in a surge and %s after it", first, surge, recovered)
	}
}
