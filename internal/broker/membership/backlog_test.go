package membership

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/timing"
)

func TestOnlyAStandingQueueIsABacklog(t *testing.T) {
	const clockOffset, changeAt = time.Hour, time.Second
	for name, test := range map[string]struct {
		getDelay func(sentAt time.Duration) time.Duration
		// isExpectedOnce is about any heartbeat, and isExpectedLast about the one after 20 s.
		isExpectedOnce, isExpectedLast bool
	}{
		"long route": {func(time.Duration) time.Duration { return 300 * time.Millisecond }, false, false},
		"burst after a pause": {func(sentAt time.Duration) time.Duration {
			if sentAt < changeAt {
				return 0
			}
			return max(2*changeAt-sentAt, 0)
		}, false, false},
		"growing queue":   {func(sentAt time.Duration) time.Duration { return sentAt / 5 }, true, true},
		"change of route": {func(sentAt time.Duration) time.Duration { return min(max(sentAt-changeAt, 0), 300*time.Millisecond) }, true, false},
	} {
		var peer Node
		var hadBacklog bool
		for sentAt := time.Duration(0); sentAt <= 20*time.Second; sentAt += HeartbeatInterval {
			peer.backlog.addHeartbeat(timing.Instant(clockOffset+sentAt), timing.Instant(sentAt+test.getDelay(sentAt)))
			hadBacklog = hadBacklog || peer.HasBacklog()
		}
		if hadBacklog != test.isExpectedOnce || peer.HasBacklog() != test.isExpectedLast {
			t.Errorf("%s: HasBacklog was %t once and %t last, expected %t and %t", name, hadBacklog, peer.HasBacklog(), test.isExpectedOnce, test.isExpectedLast)
		}
	}
}
