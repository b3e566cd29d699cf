package policy

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
)

// partitionOwner cuts the owner off from the other nodes and the client's relays, and opens a
// stream in a second session. It returns the owner's name.
func (s *simulation) partitionOwner() string {
	s.t.Helper()
	owner := s.getCurrent().owner
	s.bridges[owner].isIsolated = true
	for _, m := range s.matches {
		m.unreachableBridge = owner
	}
	s.runFor(time.Second)
	s.openStream()
	s.runUntil("a second session takes the stream", 5*time.Second, s.hasOpenedStreams)
	s.expectCount("sessions", len(s.sessions), 2, 2)
	return owner
}

func (s *simulation) countResumeRequests(owner string) (count int) {
	for _, request := range s.requests {
		if request.Kind == signaling.KindResume && request.OwnerHint == owner {
			count++
		}
	}
	return count
}

func TestOlderSessionGetsARelayThatReachesItsOwner(t *testing.T) {
	for name, test := range map[string]struct {
		maxMatches, unreachableCount int
		ignoresHint                  bool
	}{
		"first relay":                    {4, 0, false},
		"fourth relay":                   {4, 3, false},
		"first relay after a redial":     {4, 0, true},
		"fourth relay after a redial":    {4, 3, true},
		"fourth relay, and MaxMatches 1": {1, 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startConnected(t, test.maxMatches)
			owner, lastUnreachable := s.partitionOwner(), s.grantCount+test.unreachableCount
			otherOwner := s.getCurrent().owner
			s.prepareRelay = func(m *matchModel) {
				if s.grantCount < lastUnreachable {
					m.unreachableBridge = owner
				}
				if test.ignoresHint {
					m.ingress = otherOwner
				}
			}
			s.runFor(resumeWindow)
			requestCount := len(s.requests)
			s.runFor(2 * resumeWindow)
			s.expectCount("broken streams", s.brokenCount, 0, 0)
			s.expectCount("requests after the resume", len(s.requests)-requestCount, 0, 0)
			s.expectCount("matches", len(s.matches), 2, 3)
		})
	}
}

func TestOwnerThatAFrontFindsSilentGetsNoSpare(t *testing.T) {
	s := startWithStandby(t, 4)
	s.getOwner().isSilent, s.requests = true, nil
	s.runFor(time.Second)
	s.openStream()
	s.runFor(minBridgeSilence - 2*time.Second)
	s.expectCount("requests", len(s.requests), 0, 0)
}

func TestOwnerThatOnlyNewRelaysReachKeepsItsStreamsBesideAStandby(t *testing.T) {
	s := startWithStandby(t, 4)
	s.front.unreachableBridge = s.getCurrent().owner
	s.partitionOwner()
	s.runFor(3 * resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestPacedClientResumesItsOlderSession(t *testing.T) {
	s := startPaced(t, 0)
	s.waitForMatches(pacedMatchCount, pacedMatchCount*(pacedDelay+2*time.Second))
	s.notice.IsScarce = true
	s.partitionOwner()
	s.runFor(2 * resumeWindow)
	s.expectCount("broken streams", s.brokenCount, 0, 0)
}

func TestRedialsForAnOlderSessionRotateOverTheRelays(t *testing.T) {
	for index := range 2 {
		s := startConnected(t, 4)
		s.slotCount = 0
		s.partitionOwner()
		s.runFor(20 * time.Second)
		s.matches[s.listMatchIDs()[index]].unreachableBridge = ""
		s.runFor(2 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestOlderSessionRequestsAsAResumeAndFollowsRetryHints(t *testing.T) {
	const duration = 20 * time.Second
	s := startConnected(t, 4)
	s.slotCount, s.requests = 0, nil
	owner := s.partitionOwner()
	s.runUntil("it requests a match", minBridgeSilence, func() bool { return len(s.requests) > 0 })
	s.runFor(duration)
	s.expectCount("requests", len(s.requests), int(duration/(2*retryHint)), int(duration/retryHint))
	s.expectCount("resume requests for the older owner", s.countResumeRequests(owner), len(s.requests), len(s.requests))
}

// cutBridgeRoutes has the client's relays, and the next relayCount, reach no bridge.
func (s *simulation) cutBridgeRoutes(relayCount int) {
	for _, m := range s.matches {
		m.isOneWay, m.reportsBridgeFailure = true, true
	}
	firstWorking := s.grantCount + relayCount
	s.prepareRelay = func(m *matchModel) { m.lacksBridgeRoute = s.grantCount < firstWorking }
}

func TestRunOfRelaysWithoutABridgeRouteBreaksNoStream(t *testing.T) {
	for _, maxMatches := range []int{1, 4} {
		s := startConnected(t, maxMatches)
		first := s.getFirstMatch()
		s.cutBridgeRoutes(30)
		s.runFor(45 * time.Second)
		if first.isClosed {
			t.Fatal("the verified relay was released before its replacement worked")
		}
		s.runFor(resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestUnansweredDialsToAnOverloadedBridgeAreNotOverlapped(t *testing.T) {
	s := startConnected(t, 1)
	s.getOwner().isOverloaded = true
	s.cutBridgeRoutes(100)
	s.runFor(55 * time.Second)
	s.expectCount("granted matches", s.grantCount, 2, 4)
}

func TestAttemptsOfTheResumeWindowDoNotDelayTheNextSession(t *testing.T) {
	s := startConnected(t, 1)
	s.cutBridgeRoutes(100)
	s.runFor(resumeWindow + 2*redialTimeout)
	s.prepareRelay = func(*matchModel) {}
	s.runUntil("it connects", 2*redialTimeout, s.isConnected)
}

// startWithIsolatedOwners returns a client with one slot, and streams at ownerCount nodes that cannot reach each other.
func startWithIsolatedOwners(t *testing.T, ownerCount int) *simulation {
	s := startConnected(t, 1)
	s.slotCount, s.bridges["d"], s.bridges["e"] = 0, &bridgeModel{}, &bridgeModel{}
	for range ownerCount - 1 {
		s.getOwner().isDraining = true
		s.runFor(5 * time.Second)
		s.openStream()
		s.runFor(5 * time.Second)
	}
	s.expectCount("sessions", len(s.sessions), ownerCount, ownerCount)
	for _, node := range s.bridges {
		node.isIsolated = true
	}
	return s
}

func TestPartitionedOwnersShareOneSlot(t *testing.T) {
	for _, ownerCount := range []int{2, 3, 5} {
		s := startWithIsolatedOwners(t, ownerCount)
		s.runFor(5 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestTwoPartitionedOwnersShareOneSlotWithoutTurns(t *testing.T) {
	s := startWithIsolatedOwners(t, 2)
	s.retainsWebSockets = true
	s.runFor(relayTurnDuration + time.Second)
	for range 3 * resumeWindow / tickDuration {
		s.advance()
		for _, model := range s.sessions {
			if stall := s.now.Sub(model.healthyTime); stall > 0 {
				t.Fatalf("a session has had no path for %v", stall)
			}
		}
	}
}

func TestMoreThanTwoPartitionedOwnersTakeTurnsBesideARetainedPath(t *testing.T) {
	for _, ownerCount := range []int{3, 5} {
		s := startWithIsolatedOwners(t, ownerCount)
		s.retainsWebSockets = true
		s.runFor(5 * resumeWindow)
		s.expectCount("broken streams", s.brokenCount, 0, 0)
	}
}

func TestOnlyARequestDuringAnOutageHasAResumeDeadline(t *testing.T) {
	s := startConnected(t, 4)
	requestCount, expected := len(s.requests), s.now.Add(resumeWindow)
	s.slotCount = -len(s.matches) // No request succeeds.
	for _, m := range s.matches {
		m.isSilent = true
	}
	s.runFor(resumeWindow - 5*time.Second)
	s.expectCount("requests during the outage", len(s.requests)-requestCount, 2, 100)
	for index, request := range s.requests {
		if deadline := request.ResumeDeadline; index < requestCount && !deadline.IsZero() {
			t.Errorf("request %d, before the outage, has ResumeDeadline %v", index, deadline)
		} else if index >= requestCount && deadline.Sub(expected).Abs() > 2*time.Second {
			t.Errorf("request %d has ResumeDeadline %v, expected %v", index, deadline, expected)
		}
	}
}

func TestNewRelayGetsTimeToDialASlowBridge(t *testing.T) {
	s := startConnected(t, 4)
	s.getOwner().extraRoundTrip = 4 * time.Second
	s.runFor(20 * time.Second)
	s.dialDelay, s.attachDelay = 12*time.Second, 16*time.Second
	for _, m := range s.matches {
		m.isClosed = true
	}
	s.runFor(time.Second)
	s.runUntil("it reconnects", s.attachDelay+time.Second, s.isConnected)
}

func TestSessionsThatShareOneSlotWithoutAStandbyTakeShortTurns(t *testing.T) {
	s := startWithIsolatedOwners(t, 2)
	for range 3 * resumeWindow / tickDuration {
		s.advance()
		for _, model := range s.sessions {
			if stall := s.now.Sub(model.healthyTime); stall > 20*time.Second {
				t.Fatalf("a session has had no path for %v", stall)
			}
		}
	}
}
