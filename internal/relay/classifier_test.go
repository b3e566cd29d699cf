package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestFirstPollIsNotReplacedAfterAMeasurementOverALongRoundTrip(t *testing.T) {
	const probeDelay = 2500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := startFixtureWithProbeDelay(t, Config{}, probeDelay)
		f.advanceTime(probeDelay)
		if len(f.polls) != 1 || f.class != nat.PortRestricted {
			t.Fatalf("%d polls and class %s after the measurement, expected 1 and %s", len(f.polls), f.class, nat.PortRestricted)
		}
	})
}

func TestUnresponsiveProberDelaysTheFirstPollByAtMostThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixtureWithProbeDelay(t, Config{}, time.Hour)
		f.advanceTime(3 * time.Second)
		if f.heldPolls != 1 || f.class != nat.Unknown {
			t.Fatalf("%d held polls and class %s, expected 1 and %s", f.heldPolls, f.class, nat.Unknown)
		}
	})
}

func TestExcludedRelayPollsAgainAfterAMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.replies <- pollReply{err: &signaling.RefusedError{Reason: signaling.ReasonExcludedNetwork, RetryAfter: time.Hour}}
		f.expectStatus(StateExcluded, 0)
		f.relay.requestRetest()
		f.advanceTime(time.Minute)
		f.expectStatus(StateWaiting, 0)
	})
}

func startAfterUDPLoss(t *testing.T) *fixture {
	f := startFixture(t, Config{})
	f.runLocked(func() { f.measuredDescriptor = new(carriertest.NewDescriptor()) })
	f.relay.requestRetest()
	f.expectStatus(StateUDPBlocked, 0)
	return f
}

func TestRelayPollsSoonAfterAUDPOutage(t *testing.T) {
	for duration := time.Second; duration < 59*time.Second; duration += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			f := startAfterUDPLoss(t)
			f.advanceTime(duration)
			f.expectStatus(StateUDPBlocked, 0)
			f.runLocked(func() { f.measuredDescriptor = new(carriertest.NewDescriptor(publicAddress)) })
			f.advanceTime(time.Second)
			f.expectStatus(StateWaiting, 0)
		})
	}
}

func TestSTUNChecksEndAndContactNoProber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startAfterUDPLoss(t)
		f.advanceTime(time.Minute)
		// Two measurements precede the backoff, whose shortest delays allow five in a minute.
		if f.probeOfferCount > 7 {
			t.Errorf("%d requests for a prober's offer, expected at most 7", f.probeOfferCount)
		}
		checkCount := len(f.measurements) - f.probeOfferCount
		f.advanceTime(10 * time.Minute)
		if count := len(f.measurements) - f.probeOfferCount; count != checkCount {
			t.Errorf("%d STUN checks after the first minute, expected 0", count-checkCount)
		}
		for index, answer := range f.measurements {
			if answer.ctx.Err() == nil {
				t.Fatalf("peer connection %d is still open", index)
			}
		}
	})
}

func TestAnswerWithoutCandidatesStartsARetest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		for range 3 {
			f.runLocked(func() {
				f.measuredDescriptor, f.answerDescriptor = new(carriertest.NewDescriptor()), new(carriertest.NewDescriptor())
			})
			f.sendOffers(newOffer())
			if answers := f.getLastPoll().Answers; len(answers) != 1 {
				t.Fatalf("the last poll has the answers %+v, expected one", answers)
			}
			f.advanceTime(overdueSetupTimeout)
			f.expectStatus(StateUDPBlocked, 1)
			f.advanceTime(45 * time.Second)
			f.runLocked(func() { f.measuredDescriptor = new(carriertest.NewDescriptor(publicAddress)) })
			f.advanceTime(25 * time.Second)
			f.expectStatus(StateWaiting, 0)
		}
	})
}

func TestFailingClientsCauseABoundedNumberOfRetests(t *testing.T) {
	const minuteCount = 10
	// One retest follows a failure. The others follow empty answers, or an address other than the measured one.
	for hasCandidates, maxRetestCount := range map[bool]int{false: 1 + minuteCount, true: 1 + 2} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			if !hasCandidates {
				f.runLocked(func() { f.answerDescriptor = new(carriertest.NewDescriptor()) })
			}
			for range minuteCount * time.Minute / setupTimeout {
				f.sendOffers(newOffer())
				f.advanceTime(setupTimeout)
			}
			if retestCount := f.probeOfferCount - 1; retestCount > maxRetestCount {
				t.Errorf("hasCandidates %t: %d retests, expected at most %d", hasCandidates, retestCount, maxRetestCount)
			}
		})
	}
}

func TestPausedRelayMeasuresOnlyWhenItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, hour := startFixture(t, Config{}), time.Now().Hour()
		require.NoError(t, f.relay.SetLimits(Limits{Capacity: 1, Hours: Hours{(hour + 5) % hoursPerDay, (hour + 6) % hoursPerDay}}))
		f.relay.HandleNetworkChange()
		f.advanceTime(3 * time.Hour)
		if f.probeOfferCount != 1 {
			t.Errorf("%d measurements in the pause, expected 0", f.probeOfferCount-1)
		}
		pausedCount := f.probeOfferCount
		require.NoError(t, f.relay.SetLimits(Limits{Capacity: 1}))
		f.advanceTime(time.Second)
		if f.probeOfferCount != pausedCount+1 {
			t.Errorf("%d measurements after the pause, expected 1", f.probeOfferCount-pausedCount)
		}
	})
}
