package tunnel

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
)

// countRequests tries a request every 100 ms for duration, and returns how many may start.
func countRequests(t *tunnel, now *time.Time, duration time.Duration, isAllowed func(time.Time) bool) (count int) {
	for end := now.Add(duration); now.Before(end); *now = now.Add(100 * time.Millisecond) {
		if t.isBridgeSilent {
			t.budget.silenceTime = *now
		}
		if isAllowed(*now) {
			t.budget.chargeMatch(*now)
			count++
		}
	}
	return count
}

func TestRequestsAreLimitedOnlyWhileABridgeIsSilent(t *testing.T) {
	now := time.Now()
	waiting := &tunnel{budget: newRequestBudget(), hasConnected: true, stats: session.Stats{StreamCount: 1, ResumeTimeLeft: 30 * time.Second}}
	expectCount := func(description string, expected int, duration time.Duration, isAllowed func(time.Time) bool) {
		t.Helper()
		if count := countRequests(waiting, &now, duration, isAllowed); count != expected {
			t.Errorf("%s: %d requests, expected %d", description, count, expected)
		}
	}
	expectCount("dead relays", 10, time.Second, waiting.allowsUrgentRequest)
	waiting.isBridgeSilent = true
	expectCount("spares behind a silent bridge", requestBurst-1, time.Second, waiting.allowsSpareRequest)
	expectCount("an outage behind it", 3, 2*requestInterval+time.Second, waiting.allowsUrgentRequest)
	waiting.stats.ResumeTimeLeft = finalResumePeriod - time.Second
	expectCount("the end of the resume window", 10, time.Second, waiting.allowsUrgentRequest)
	waiting.stats.ResumeTimeLeft, waiting.isBridgeSilent = 30*time.Second, false
	expectCount("no match left to wait for", 10, time.Second, waiting.allowsUrgentRequest)
	expectCount("spares between two silences", 0, time.Second, waiting.allowsSpareRequest)
	now = now.Add(bridgeSilenceMemory)
	expectCount("spares after the congestion", 10, time.Second, waiting.allowsSpareRequest)
}
