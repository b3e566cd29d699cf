package rendezvous

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// measureRestart returns when a resume that an outage of outageDuration has held is sent again.
func measureRestart(t *testing.T, outageDuration, restartDelay, resumeTimeLeft time.Duration) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		b, broker := startBrokerTestbed(t, signaling.OfferReply{Refusal: signaling.Refusal{Reason: signaling.ReasonNoRelay, RetryAfter: time.Second}})
		startTime := time.Now()
		isLinkUp := func() bool { return time.Since(startTime) >= outageDuration }
		b.internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return isLinkUp() })
		broker.dropsRequest = func() bool { return !isLinkUp() }
		ctx, cancel := context.WithCancel(t.Context())
		_, err := b.RequestMatch(ctx, Request{Kind: signaling.KindResume, RestartDelay: restartDelay, ResumeDeadline: startTime.Add(resumeTimeLeft)})
		cancel()
		duration = time.Since(startTime)
		if failure, _ := errors.AsType[*Failure](err); failure.AwaitLateMatch != nil {
			_, _ = failure.AwaitLateMatch(ctx) // This closes the offer.
		}
		if broker.lastOffer.Load() == nil {
			t.Fatalf("no offer has reached the broker after %v", duration)
		}
	})
	return duration
}

func TestOfferRestartsAfterItsRestartDelayUnlessTheResumeDeadlineIsNear(t *testing.T) {
	const outageDuration, restartDelay, tolerance = 5 * time.Second, 2 * time.Second, 500 * time.Millisecond
	for resumeTimeLeft, expectedDelay := range map[time.Duration]time.Duration{time.Minute: restartDelay, outageDuration + restartLeadTime - time.Second: 0} {
		delay := measureRestart(t, outageDuration, restartDelay, resumeTimeLeft) - measureRestart(t, outageDuration, 0, resumeTimeLeft)
		if (delay - expectedDelay).Abs() > tolerance {
			t.Errorf("with %v of the resume window, RestartDelay added %v, expected %v", resumeTimeLeft, delay, expectedDelay)
		}
	}
}
