package relay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestOffersBeyondCapacityAreDeclined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
		offers := []signaling.RelayOffer{newOffer(), newOffer(), newOffer()}
		f.sendOffers(offers[0], offers[0], offers[1], offers[2])
		f.expectStatus(StateWaiting, 2)
		poll := f.getLastPoll()
		if poll.FreeSlots != 0 || len(poll.Answers) != 3 || poll.Answers[0].IsDeclined || poll.Answers[1].IsDeclined ||
			!poll.Answers[2].IsDeclined || poll.Answers[2].Match != offers[2].Match {
			t.Fatalf("poll = %+v, expected two answers, then the third offer declined", poll)
		}
	})
}

// The broker here ignores FreeSlots, repeats offers and cancels at random.
func TestSlotsStayWithinCapacityAndAreAllReleased(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			capacity := 1 + random.IntN(MaxCapacity)
			f := startFixture(t, Config{Limits: Limits{Capacity: capacity}})
			offers, hops := []signaling.RelayOffer{newOffer()}, []carrier.Conn{}
			for range 60 {
				switch random.IntN(6) {
				case 0, 1:
					offers = append(offers, newOffer(), newOffer())
					f.sendOffers(append(slices.Clone(offers[len(offers)-2:]), offers[random.IntN(len(offers))])...)
				case 2:
					f.sendReply(signaling.PollResult{Cancelled: []signaling.MatchID{offers[random.IntN(len(offers))].Match}})
				case 3:
					if len(f.answers) > 0 {
						client, relayEnd := carriertest.NewPipe()
						hops = append(hops, client)
						select {
						case f.answers[random.IntN(len(f.answers))].connected <- relayEnd:
						default:
						}
					}
				case 4:
					if len(hops) > 0 {
						_ = hops[random.IntN(len(hops))].Close()
					}
				case 5:
					f.advanceTime(time.Duration(random.Int64N(int64(setupTimeout))))
				}
				synctest.Wait()
				openCount := 0
				for _, answer := range f.answers {
					if answer.ctx.Err() == nil {
						openCount++
					}
				}
				if matchCount := f.relay.GetStatus().MatchCount; openCount > capacity || openCount != matchCount {
					t.Fatalf("seed %d: %d open peer connections, %d slots in use, capacity %d", seed, openCount, matchCount, capacity)
				}
			}
			f.advanceTime(2*idleTimeout + setupTimeout)
			f.expectStatus(StateWaiting, 0)
			f.sendOffers()
			if poll := f.getLastPoll(); poll.FreeSlots != capacity {
				t.Fatalf("seed %d: %d free slots at the end, expected %d", seed, poll.FreeSlots, capacity)
			}
		})
	}
}

func TestOffersOnStalePollAreIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.sendReply(signaling.PollResult{Offers: []signaling.RelayOffer{newOffer()}, Age: signaling.MaxPollAge + time.Millisecond})
		f.expectStatus(StateWaiting, 0)
		if len(f.polls) != 2 || f.probeCount != 2 {
			t.Fatalf("%d polls and %d NAT tests, expected a second of each", len(f.polls), f.probeCount)
		}
	})
}

func TestAnswerIsPostedAgainUntilConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.sendOffers(newOffer())
		first := f.getLastPoll().Answers[0]
		f.runLocked(func() { f.brokerError = errors.New("node crashed") })
		f.advanceTime(3*signaling.AnswerRepostInterval + time.Millisecond)
		f.connectLastCarrier()
		f.advanceTime(5 * signaling.AnswerRepostInterval)
		f.expectStatus(StateRelaying, 1)
		if len(f.reposts) != 3 || f.reposts[2].Descriptor.Ufrag != first.Descriptor.Ufrag {
			t.Fatalf("reposts = %+v, expected the first answer three times", f.reposts)
		}
	})
}

func TestSetupTimeoutFreesSlotAndReportsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		offer := newOffer()
		f.sendOffers(offer)
		f.advanceTime(setupTimeout)
		f.expectEndReason(endNoConnection)
		expected := []signaling.Outcome{{Match: offer.Match, Result: signaling.ResultNoConnection}}
		if poll := f.getLastPoll(); poll.FreeSlots != 1 || !slices.Equal(poll.Outcomes, expected) {
			t.Fatalf("poll = %+v, expected a free slot and %v", poll, expected)
		}
	})
}

func TestCancellationEndsOnlyUnconnectedMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
		connected, pending := newOffer(), newOffer()
		f.sendOffers(connected)
		f.connectLastCarrier()
		f.sendOffers(pending)
		f.sendReply(signaling.PollResult{Cancelled: []signaling.MatchID{connected.Match, pending.Match}})
		f.expectStatus(StateRelaying, 1)
		f.expectEndReason(endCancelled)
		if poll := f.getLastPoll(); poll.FreeSlots != 1 || len(poll.Outcomes) != 0 {
			t.Fatalf("poll = %+v, expected one free slot and no outcome", poll)
		}
	})
}

func TestPrivateCandidatesAreDroppedBothWays(t *testing.T) {
	for allowPrivate, expectedCount := range map[bool]int{false: 1, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{AllowPrivateCandidates: allowPrivate})
			f.sendOffers(newOffer())
			for _, descriptor := range []nat.Descriptor{f.answers[0].offer, f.getLastPoll().Answers[0].Descriptor} {
				if len(descriptor.Candidates) != expectedCount || descriptor.Candidates[0].Address != publicAddress {
					t.Fatalf("allowPrivate %t: candidates = %v", allowPrivate, descriptor.Candidates)
				}
			}
		})
	}
}

func TestCandidatesInTestRangesAreDroppedOnTheInternet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.relay.config.Store.Current().IsTestNetwork = false
		f.sendOffers(newOffer())
		// The fixture records only the offers that still have a candidate.
		if answer := f.getLastPoll().Answers[0].Descriptor; len(f.answers) > 0 || len(answer.Candidates) > 0 {
			t.Fatalf("%d offers kept a candidate and the answer has %v, expected none", len(f.answers), answer.Candidates)
		}
	})
}

func TestUnlistedBridgeIsNeverDialed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		offer := newOffer()
		offer.Bridge = "wss://unlisted.invalid"
		f.sendOffers(offer)
		f.expectEndReason(endUnknownBridge)
		declined := slices.ContainsFunc(f.polls, func(poll signaling.Poll) bool { return len(poll.Answers) == 1 && poll.Answers[0].IsDeclined })
		if len(f.dials) != 0 || !declined {
			t.Fatalf("dials = %v, polls = %+v; expected no dial and a declined offer", f.dials, f.polls)
		}
	})
}

func TestDeadBridgeIsReplacedBeforeICEConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.deadBridge = "bridge-1"
		f.sendOffers(newOffer())
		if len(f.dials) != 1 || f.dials[0].name != "bridge-2" {
			t.Fatalf("dials = %v, expected bridge-2", f.dials)
		}
	})
}

func TestSilentBridgeIsRacedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.slowBridge, f.dialDelay = "bridge-1", time.Hour
		f.sendOffers(newOffer())
		if len(f.dials) != 0 {
			t.Fatalf("dials = %v before the delay, expected none", f.dials)
		}
		f.advanceTime(secondDialDelay)
		client, bridge := f.connectLastCarrier()
		start := time.Now()
		expectForwarding(t, client, bridge)
		if time.Since(start) != 0 {
			t.Fatalf("forwarding waited %s for the silent bridge", time.Since(start))
		}
	})
}

func TestDrainAnnouncesExitAndWaitsForClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 3}})
		leaving, _ := f.connectClient()
		staying, bridge := f.connectClient()
		start := time.Now()
		f.drain()
		f.expectStatus(StateDraining, 2)
		<-leaving.Exiting()
		<-staying.Exiting()
		expectForwarding(t, bridge, staying)
		if f.heldPolls != 0 {
			t.Fatalf("%d polls are held while draining", f.heldPolls)
		}
		_ = leaving.Close()
		f.expectStatus(StateDraining, 1)
		<-f.stopped
		if elapsed := time.Since(start); elapsed != DrainTimeout {
			t.Fatalf("Run returned after %s, expected %s", elapsed, DrainTimeout)
		}
	})
}

func TestCloseEndsEverythingAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
		client, bridge := f.connectClient()
		f.sendOffers(newOffer())
		f.relay.Close()
		f.expectStatus(StateStopped, 0)
		if client.WriteDatagrams(newDatagrams(1, 1)) == nil || bridge.WriteDatagrams(newDatagrams(1, 1)) == nil || f.heldPolls != 0 {
			t.Fatal("a hop or the poll is still open")
		}
	})
}

func TestStoppedRelayCountsNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectClient()
		expectForwarding(t, bridge, client)
		synctest.Wait()
		runningCount := f.relay.GetStatus().ClientCount
		f.relay.Close() // The match releases its slot only later.
		if status := f.relay.GetStatus(); runningCount != 1 || status.State != StateStopped || status.ClientCount != 0 {
			t.Errorf("ClientCount was %d before Close and the status is %+v, expected 1, and then state %s with 0", runningCount, status, StateStopped)
		}
	})
}

func TestLoweredCapacityDrainsNewestMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
		f.connectClient()
		newest, _ := f.connectClient()
		if err := f.relay.SetLimits(Limits{Capacity: 1}); err != nil {
			t.Fatal(err)
		}
		<-newest.Exiting()
		if poll := f.getLastPoll(); poll.Capacity != 2 || poll.FreeSlots != 0 {
			t.Fatalf("poll = %+v, expected the capacity to cover the draining match", poll)
		}
		f.advanceTime(DrainTimeout)
		f.expectStatus(StateRelaying, 1)
		if poll := f.getLastPoll(); poll.Capacity != 1 || poll.FreeSlots != 0 {
			t.Fatalf("poll = %+v, expected capacity 1 and no free slot", poll)
		}
	})
}

func TestBrokerFailuresSetStateAndRecover(t *testing.T) {
	for state, err := range map[State]error{
		StateBrokerUnreachable: errors.New("no front"),
		StateExcluded:          &signaling.RefusedError{Reason: signaling.ReasonExcludedCountry, RetryAfter: time.Second},
		StatePrefixFull:        &signaling.RefusedError{Reason: signaling.ReasonPrefixFull, RetryAfter: time.Second},
		StateWaiting:           &signaling.RefusedError{Reason: signaling.ReasonOverloaded, RetryAfter: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{})
			f.runLocked(func() { f.brokerError = err })
			f.replies <- pollReply{err: err}
			f.advanceTime(time.Hour)
			f.expectStatus(state, 0)
			f.runLocked(func() { f.brokerError = nil })
			f.advanceTime(maxBackoff)
			f.connectClient()
			f.expectStatus(StateRelaying, 1)
		})
	}
}

func TestBlockedUDPPausesPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.runLocked(func() { f.probeError = StatusError(503) })
		f.relay.HandleNetworkChange()
		f.expectStatus(StateWaiting, 0)
		f.runLocked(func() { f.probeError = probeStatusNoPacket })
		f.relay.HandleNetworkChange()
		f.expectStatus(StateUDPBlocked, 0)
		if f.heldPolls != 0 {
			t.Fatal("a relay without UDP still holds a poll")
		}
	})
}

func TestClassOverrideSkipsProber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{NATClass: nat.Open})
		if f.class != nat.Open || f.probeCount != 0 || len(f.polls) != 1 {
			t.Fatalf("class %s, %d NAT tests, %d polls; expected open, 0 and 1", f.class, f.probeCount, len(f.polls))
		}
	})
}

func TestUnconnectedMatchesCauseOneRetestThatReplacesOverride(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{NATClass: nat.Open, Limits: Limits{Capacity: 4}})
		f.connectClient()
		f.advanceTime(overdueSetupTimeout)
		if f.probeCount != 0 {
			t.Fatalf("%d NAT tests after a match that connected, expected 0", f.probeCount)
		}
		for range 3 {
			f.sendOffers(newOffer())
			f.advanceTime(overdueSetupTimeout)
			// The second offer's answer has another address than the proof, which is a retest of its own.
			if f.class != nat.PortRestricted || f.probeCount > 2 {
				t.Fatalf("class %s after %d NAT tests, expected port-restricted after at most 2", f.class, f.probeCount)
			}
		}
	})
}

func TestNewPublicAddressCausesOneRetest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
		f.connectClient()
		f.connectClient()
		if f.class != nat.PortRestricted || f.probeCount != 2 {
			t.Fatalf("class %s after %d NAT tests, expected port-restricted after 2", f.class, f.probeCount)
		}
	})
}

func TestRevokedBridgeLosesItsCarriers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.connectClient()
		for _, revokedName := range []string{"bridge-2", "bridge-1"} {
			f.expectStatus(StateRelaying, 1)
			f.cluster.Sign(t, revokedName)
			if _, err := f.relay.config.Store.Update(f.cluster.Manifest.Directory.Signed); err != nil {
				t.Fatal(err)
			}
		}
		f.expectEndReason(endBridgeRevoked)
	})
}

func TestUnreachableBridgesPausePollingUntilOneAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.deadBridge = "bridge-"
		for range unreachableFailureCount {
			f.sendOffers(newOffer())
			f.advanceTime(setupTimeout)
		}
		f.advanceTime(time.Hour)
		f.expectStatus(StateBridgeUnreachable, 0)
		if servedCount := f.relay.GetStatus().ServedCount; f.heldPolls != 0 || servedCount != 0 {
			t.Fatalf("%d held polls and %d clients served, expected none", f.heldPolls, servedCount)
		}
		f.runLocked(func() { f.deadBridge = "" })
		f.advanceTime(maxBackoff)
		f.connectClient()
		f.expectStatus(StateRelaying, 1)
	})
}
