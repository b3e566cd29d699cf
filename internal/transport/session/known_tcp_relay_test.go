package session

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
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

// jitteryHop adds the jitter of both directions to its round trip, as a kernel measures it.
type jitteryHop struct{ *tcpHop }

func (h jitteryHop) GetQueueDelay() (delay, deviation time.Duration) {
	return h.queueDelay + h.link.jitter, h.deviation + h.link.jitter/3
}

// The volunteer has no traffic of its own, so the relay has nothing to yield to.
func TestJitterOfARelaysLinkIsNotTakenForItsOverflow(t *testing.T) {
	t.Parallel()
	access := linkProfile{delay: 60 * millisecond, jitter: 20 * millisecond, rate: 10 * megabit, queue: 100 * millisecond, lossShare: 0.02}
	relay := linkProfile{delay: 15 * millisecond, jitter: 15 * millisecond, rate: 20 * megabit, queue: 100 * millisecond, lossShare: 0.01}
	var withFilter, without time.Duration
	for seed := range uint64(3) {
		s := newTCPRelaySimulator(seed, access, relay, false)
		down, toBridge := s.paths[0].down, s.paths[0].up.route[1].tcp
		down.senderPath.writer = filteredDirection{down, carrier.NewOverflowFilter(tcpHops{down.route[0].tcp, down.route[1].tcp}, jitteryHop{toBridge})}
		withFilter += s.timeDownload(10e6)
		without += newTCPRelaySimulator(seed, access, relay, false).timeDownload(10e6)
	}
	knownbug.ExpectFailure(t, "tcp-path-ignores-a-short-queue", func() error {
		if withFilter > without*11/10 {
			return fmt.Errorf("the downloads take %v with the filter and %v without, expected at most 10%% more", withFilter, without)
		}
		return nil
	})
}
