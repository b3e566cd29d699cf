package tunnel

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/session"
)

func TestRetryHintNeverOutlastsResumeWindow(t *testing.T) {
	start := time.Unix(0, 0)
	refusal := &rendezvous.Failure{Stage: rendezvous.StageBroker, Cause: &signaling.RefusedError{Reason: signaling.ReasonOverloaded, RetryAfter: time.Minute}}
	var b backoff
	b.recordFailure(start, refusal)
	if delay := b.getRetryTime(0).Sub(start); delay != time.Minute {
		t.Fatalf("a new session waits %v, expected the whole hint", delay)
	}
	deadline := start.Add(session.ResumeWindow)
	attemptCount := 0
	for now := start; now.Before(deadline); attemptCount++ {
		b.recordFailure(now, refusal)
		next := b.getRetryTime(deadline.Sub(now))
		if deadline.Sub(now) < 5*time.Second && next.Sub(now) > time.Second {
			t.Fatalf("waits %v with %v left", next.Sub(now), deadline.Sub(now))
		}
		now = next
	}
	if attemptCount < 10 || attemptCount > 40 {
		t.Fatalf("%d attempts in the window, expected 10 to 40", attemptCount)
	}
}

func TestBlockedUDPTakesFewSlotsAndRecovers(t *testing.T) {
	now := time.Unix(0, 0)
	var b backoff
	slotCount := 0
	for end := now.Add(time.Hour); now.Before(end); now = b.getRetryTime(0) {
		failure := &rendezvous.Failure{Stage: rendezvous.StageSTUN, LacksMapping: true}
		if !b.requiresMapping(now, 0) {
			failure.Stage, now = rendezvous.StageHolePunching, now.Add(rendezvous.StageTimeout)
			slotCount++
		}
		b.recordFailure(now, failure)
		if b.allowsHedging(false, 0) {
			t.Fatal("attempts overlap while UDP is silent")
		}
	}
	if slotCount < 3 || slotCount > 12 {
		t.Fatalf("took %d slots in an hour, expected 3 to 12", slotCount)
	}
	b.recordFailure(now, &rendezvous.Failure{Stage: rendezvous.StageHolePunching})
	if b.requiresMapping(now, 0) {
		t.Fatal("UDP still counts as blocked after a STUN reply")
	}
}

func TestSpareRefusalIsFollowed(t *testing.T) {
	now := time.Unix(0, 0)
	var b spareBackoff
	b.recordFailure(now, &rendezvous.Failure{Cause: &signaling.RefusedError{Reason: signaling.ReasonNoSurplus, RetryAfter: 40 * time.Second}})
	if delay := b.retryTime.Sub(now); delay != 40*time.Second {
		t.Fatalf("waits %v, expected the hint of 40s", delay)
	}
}
