package policy

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/signaling"
)

func TestQueuedRequestForTCPReturnsAtItsHint(t *testing.T) {
	const hint = 700 * time.Millisecond
	for _, test := range []struct {
		kind         signaling.Kind
		expectedWait time.Duration
		backsOff     bool
	}{{signaling.KindResume, time.Minute, false}, {signaling.KindNew, time.Minute, false}, {signaling.KindResume, 0, true}, {signaling.KindSpare, time.Minute, true}} {
		p := startConnected(t, 1).policy
		m := &match{state: matchRequested, requestTime: p.now, request: rendezvous.Request{Kind: test.kind, CarrierKind: rendezvous.CarrierTCP}}
		for range 10 {
			p.delayRetry(m, &rendezvous.Failure{Stage: rendezvous.StageBroker, Cause: &signaling.RefusedError{RetryAfter: hint, ExpectedWait: test.expectedWait}})
		}
		if delay := p.getRetry(m.request).delay; (delay > hint) != test.backsOff {
			t.Errorf("%+v: the delay after ten refusals with a hint of %v is %v", test, hint, delay)
		}
	}
}

func TestLaunchHoldsOneSlotForUDPIfOnlySTUNPasses(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.tcpSlotCount, s.prepareRelay = 10, func(m *matchModel) { m.isSilent = !m.isTCP() }
	s.openStream()
	s.runUntil("the stream opens", time.Minute, s.hasOpenedStreams)
	if count := s.countMatches(func(m *matchModel) bool { return m.isGranted && !m.isTCP() && !m.isClosed }); count > 1 {
		t.Errorf("%d attempts over UDP hold a slot beside the working one over TCP, expected at most 1", count)
	}
}

func TestClientThatIsRefusedAfterOneSilentAttemptAsksForTCP(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.slotCount, s.tcpSlotCount, s.prepareRelay = 1, 10, func(m *matchModel) { m.isSilent = !m.isTCP() }
	s.openStream()
	s.runUntil("the stream opens", 6*time.Second, s.hasOpenedStreams)
}
