package policy

import (
	"fmt"
	"testing"
	"time"
)

// linkModel is the client's access link. The zero value loses nothing.
type linkModel struct {
	// lossShare of a relay's round trips lose a packet, which is repeated after one more.
	lossShare float64
	// reportedLossShare is PathObservation.LossShare.
	reportedLossShare float64
	// A fade drops every packet. Intervals and durations are exponential with these means.
	fadeInterval, fadeDuration time.Duration
	fadeEndTime                time.Time
}

// newMobileLink has bursts of loss as a mobile network does, and a fade about twice a minute.
func newMobileLink() linkModel {
	return linkModel{lossShare: 0.04, fadeInterval: 30 * time.Second, fadeDuration: 400 * time.Millisecond}
}

func (s *simulation) isLinkDown() bool { return s.now.Before(s.link.fadeEndTime) }

func (s *simulation) isLosingPackets(m *matchModel) bool {
	return s.isLinkDown() || s.now.Before(m.lossEndTime)
}

func (s *simulation) advanceLink() {
	if s.link.fadeInterval > 0 && s.random.Float64() < tickDuration.Seconds()/s.link.fadeInterval.Seconds() {
		s.link.fadeEndTime = getLaterTime(s.link.fadeEndTime, s.now.Add(time.Duration(s.random.ExpFloat64()*float64(s.link.fadeDuration))))
	}
	if s.link.lossShare == 0 {
		return
	}
	for _, id := range s.listMatchIDs() {
		if m := s.matches[id]; s.random.Float64() < s.link.lossShare*tickDuration.Seconds()/s.roundTrip.Seconds() {
			m.lossEndTime = getLaterTime(m.lossEndTime, s.now).Add(s.roundTrip + tickDuration)
		}
	}
}

func TestPacketLossCostsFewMatchesAndNoSession(t *testing.T) {
	for maxMatches, maxGrantCount := range map[int]int{1: 2, 4: 5} {
		for _, rate := range []float64{0, 16_000} {
			t.Run(fmt.Sprintf("%d matches at %.0f bytes a second", maxMatches, rate), func(t *testing.T) {
				t.Parallel()
				s := startConnected(t, maxMatches)
				s.link, s.getCurrent().rate = newMobileLink(), rate
				for range 120 {
					s.openStream()
					s.runFor(5 * time.Second)
				}
				s.expectCount("granted matches", s.grantCount, 1, maxGrantCount)
				s.expectCount("created sessions", s.createdCount, 1, 1)
				s.expectCount("relays reported as failed", s.failureReportCount, 0, 0)
			})
		}
	}
}
