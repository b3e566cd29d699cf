package session

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestVolunteerKeepsMostOfAQueueOf12MillisecondsBesideAPathOverTCP(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 50 * millisecond, rate: 20 * megabit, queue: 100 * millisecond}
	relay := linkProfile{delay: 15 * millisecond, jitter: millisecond, rate: 5 * megabit, queue: 12 * millisecond}
	knownbug.ExpectFailure(t, "tcp-path-ignores-a-short-queue", func() error {
		for seed := range uint64(3) {
			if share, _ := newTCPRelaySimulator(seed, access, relay, true).measureUploads(1, 10*time.Second); share < 0.6 {
				return fmt.Errorf("seed %d: the upload keeps %.2f, expected 0.6", seed, share)
			}
		}
		return nil
	})
}
