package broker

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// testBridge reports to every node, and releases the matches that it was given.
type testBridge struct {
	cluster *testCluster

	// mutex guards the fields below.
	mutex        sync.Mutex
	load         feedback.Load
	matches      map[feedback.Reclaim][]func()
	reclaimCount int
	scarceGroups signaling.GroupSet
}

func (c *testCluster) startBridge(name string, load feedback.Load) *testBridge {
	b := &testBridge{cluster: c, load: load, matches: map[feedback.Reclaim][]func(){}}
	for index := range c.nodes {
		node, directives := c.getNode(index), make(chan feedback.Directive, feedback.MaxQueuedReclaims)
		node.lock()
		node.bridgeLinks[name] = directives
		node.unlock()
		c.workers.Go(func() {
			for node.handleBridgeReport(name, b.makeReport()); backoff.Sleep(c.ctx, feedback.ReportInterval) == nil; {
				node.handleBridgeReport(name, b.makeReport())
			}
		})
		c.workers.Go(func() {
			for {
				select {
				case directive := <-directives:
					b.applyDirective(directive)
				case <-c.ctx.Done():
					return
				}
			}
		})
	}
	time.Sleep(feedback.ReportInterval)
	return b
}

func (b *testBridge) makeReport() *feedback.Report {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	report := &feedback.Report{Load: b.load}
	for release, matches := range b.matches {
		report.Reclaimable[release.Group][release.Kind] = len(matches)
	}
	return report
}

func (b *testBridge) applyDirective(directive feedback.Directive) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.scarceGroups = directive.ScarceGroups
	if matches := b.matches[directive.Reclaim]; len(matches) > 0 && directive.Reclaim.Kind != feedback.ReclaimNone {
		b.matches[directive.Reclaim], b.reclaimCount = matches[1:], b.reclaimCount+1
		time.AfterFunc(100*time.Millisecond, matches[0])
	}
}

func (b *testBridge) getState() (reclaimCount int, scarceGroups signaling.GroupSet) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reclaimCount, b.scarceGroups
}

// fillPool takes count slots with offers of kind, which the bridge then reclaims as reclaimKind.
func (b *testBridge) fillPool(relays []*testRelay, count int, kind signaling.Kind, reclaimKind feedback.ReclaimKind) {
	for range count {
		answer := b.cluster.newClient(nat.PortRestricted, anyNode).requireMatch(kind)
		relay := findRelay(relays, answer)
		relay.connect(answer.Match)
		release := feedback.Reclaim{Kind: reclaimKind, Group: signaling.GetRelayGroup(answer.RelayClass, nat.IPv4)}
		b.mutex.Lock()
		b.matches[release] = append(b.matches[release], func() { relay.release(answer.Match) })
		b.mutex.Unlock()
	}
	time.Sleep(2 * feedback.ReportInterval)
}

// waitForMatch repeats an offer at each hint divided by hintDivisor, and returns when it is matched.
func (c *testClient) waitForMatch(kind signaling.Kind, hintDivisor time.Duration) (signaling.Answer, bool) {
	ctx := c.transport.cluster.ctx
	for {
		answer, err := c.send(kind)
		if refusal, isRefusal := errors.AsType[*signaling.RefusedError](err); !isRefusal || backoff.Sleep(ctx, refusal.RetryAfter/hintDivisor) != nil {
			return answer, err == nil
		}
	}
}

func TestSparesFillThePoolAndAreTakenBackOneForOne(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays, bridge := c.startRelays(8, relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 32, signaling.KindSpare, feedback.ReclaimSpare)
		c.newClient(nat.PortRestricted, anyNode).requireRefusal(signaling.KindSpare, signaling.ReasonNoSurplus)
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				startedAt := time.Now()
				answer, err := c.newClient(nat.PortRestricted, anyNode).send(signaling.KindNew)
				if err != nil || time.Since(startedAt) > 500*time.Millisecond || !findRelay(relays, answer).connect(answer.Match) {
					c.t.Errorf("a new session got %v after %s, expected a spare's slot with its first request", err, time.Since(startedAt))
				}
			})
		}
		clients.Wait()
		if reclaimCount, _ := bridge.getState(); reclaimCount != 10 {
			c.t.Errorf("%d spares were taken back for 10 new sessions", reclaimCount)
		}
	})
}

func TestFirstSpareTakesBackOnlyFurtherMatches(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays, bridge := c.startRelays(2, relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 7, signaling.KindSpare, feedback.ReclaimSpare)
		bridge.fillPool(relays, 1, signaling.KindSpare, feedback.ReclaimExtraSpare)
		client := c.newClient(nat.PortRestricted, anyNode)
		further := client.makeOffer(signaling.KindSpare)
		further.IsExtraSpare = true
		_, err := client.SendOffer(c.ctx, further)
		requireRefusal(c.t, err, signaling.ReasonNoSurplus)
		answer := client.requireMatch(signaling.KindSpare)
		findRelay(relays, answer).connect(answer.Match)
		time.Sleep(2 * feedback.ReportInterval)
		client.requireRefusal(signaling.KindSpare, signaling.ReasonNoSurplus)
	})
}

func TestOneSessionCannotHaveManySparesTakenBack(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays, bridge := c.startRelays(8, relayOptions{class: nat.PortRestricted, capacity: 4}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 32, signaling.KindSpare, feedback.ReclaimSpare)
		client := c.newClient(nat.PortRestricted, 0)
		client.issueTickets(1)
		for range 20 {
			if answer, err := client.send(signaling.KindResume); err == nil {
				findRelay(relays, answer).connect(answer.Match)
			}
		}
		if reclaimCount, _ := bridge.getState(); reclaimCount < 1 || reclaimCount > 5 {
			c.t.Errorf("20 resumes of one session had %d spares taken back, expected 1 to 5", reclaimCount)
		}
	})
}

func TestShortageOfOneClassLeavesOtherClassesAlone(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays, bridge := c.startRelays(1, relayOptions{class: nat.Open, capacity: 1, node: anyNode}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 1, signaling.KindNew, feedback.ReclaimNone)
		relays = append(relays, c.startRelays(4, relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode})...)
		bridge.fillPool(relays, 8, signaling.KindSpare, feedback.ReclaimSpare)
		baseline, _ := bridge.getState()
		client := c.newClient(nat.Symmetric, anyNode)
		for range 5 {
			time.Sleep(client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay).RetryAfter)
		}
		if reclaimCount, scarceGroups := bridge.getState(); reclaimCount != baseline || scarceGroups != 1<<signaling.GetRelayGroup(nat.Open, nat.IPv4) {
			c.t.Errorf("%d spares were taken back and groups %b are scarce, expected none and the open one", reclaimCount-baseline, scarceGroups)
		}
		time.Sleep(10 * time.Second)
		if _, scarceGroups := bridge.getState(); scarceGroups != 0 {
			c.t.Errorf("groups %b are scarce after the client has left", scarceGroups)
		}
	})
}

func TestClientLearnsForWhichRelaysSessionsWait(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays, bridge := c.startRelays(1, relayOptions{class: nat.Open, capacity: 1, node: anyNode}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 1, signaling.KindNew, feedback.ReclaimNone)
		expectScarcity := func(expected signaling.Scarcity) {
			c.t.Helper()
			if scarcity, err := c.newClient(nat.PortRestricted, 0).FetchScarcity(c.ctx); err != nil || scarcity != expected {
				c.t.Errorf("got %+v and %v, expected %+v", scarcity, err, expected)
			}
		}
		expectScarcity(signaling.Scarcity{IsComplete: true})
		time.Sleep(c.newClient(nat.Symmetric, 1).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay).RetryAfter)
		expectScarcity(signaling.Scarcity{IsScarce: [nat.ClassCount]bool{nat.Open: true}, IsComplete: true})
		c.setCut(2, 0, true)
		c.setCut(0, 2, true)
		time.Sleep(10 * time.Second)
		expectScarcity(signaling.Scarcity{})
	})
}

func TestWaitingClientsGetSlotsInOrderOfArrivalOnAnyNode(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		const clientCount = 12
		order := make(chan int, clientCount)
		for index := range clientCount {
			client := c.newClient(nat.PortRestricted, anyNode)
			c.workers.Go(func() {
				// The later half ignores its hints.
				if _, isMatched := client.waitForMatch(signaling.KindNew, time.Duration(1+index/6*20)); isMatched {
					order <- index
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		for expected := range clientCount {
			relay := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: anyNode})
			if actual := <-order; actual != expected {
				c.t.Fatalf("slot %d went to client %d", expected, actual)
			}
			relay.connect(relay.listOffers()[0].Match)
		}
	})
}

func TestResumeGetsNextSlotAlthoughItReturnsLate(t *testing.T) {
	forEachPlacement(t, func(c *testCluster, ingress, holder int) {
		resuming := c.newClient(nat.Symmetric, ingress)
		resuming.issueTickets(1)
		for range 5 {
			newcomer := c.newClient(nat.Symmetric, anyNode)
			c.workers.Go(func() { newcomer.waitForMatch(signaling.KindNew, 10) })
		}
		time.Sleep(time.Second)
		hint := resuming.requireRefusal(signaling.KindResume, signaling.ReasonNoRelay).RetryAfter
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: holder})
		time.Sleep(hint + 2*time.Second)
		resuming.requireMatch(signaling.KindResume)
	})
}

func TestClaimOfClientThatLeftExpires(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		c.newClient(nat.Open, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode})
		startedAt := time.Now()
		if _, isMatched := c.newClient(nat.Open, anyNode).waitForMatch(signaling.KindNew, 1); !isMatched || time.Since(startedAt) > 8*time.Second {
			c.t.Errorf("the second client waited %s, expected a match within 8 s", time.Since(startedAt))
		}
	})
}

// runWithTwoWaiters calls sendOffer for the first waiter with each of four new relays. The second must then get a match.
func runWithTwoWaiters(t *testing.T, sendOffer func(c *testCluster, first *testClient, relay *testRelay, matchCount int)) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		first, second := c.newClient(nat.Open, anyNode), c.newClient(nat.Open, anyNode)
		first.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		for matchCount := range 4 {
			time.Sleep(100 * time.Millisecond)
			second.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
			sendOffer(c, first, c.startRelay(relayOptions{class: nat.Open, capacity: 1, node: anyNode}), matchCount)
		}
		second.requireMatch(signaling.KindNew)
	})
}

func TestWaitTicketKeepsPositionForAFewMatchesOnly(t *testing.T) {
	runWithTwoWaiters(t, func(c *testCluster, first *testClient, relay *testRelay, matchCount int) {
		answer, err := first.send(signaling.KindNew)
		if (err == nil) != (matchCount < 3) {
			c.t.Fatalf("after %d matches that carried no data, the first client got %v", matchCount, err)
		}
		relay.connect(answer.Match)
	})
}

func TestHintAndExpectedWaitGrowWithPosition(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.fillRelay(c.startRelay(relayOptions{class: nat.Open, capacity: 1}))
		client := c.newClient(nat.Open, 0)
		first := client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		var clients sync.WaitGroup
		for range 1000 {
			clients.Go(func() { _, _ = c.newClient(nat.Open, 0).send(signaling.KindNew) })
		}
		clients.Wait()
		last, again := c.newClient(nat.Open, 0).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay), client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		if first.RetryAfter > 1500*time.Millisecond || again.RetryAfter > 1500*time.Millisecond || last.RetryAfter < 5*time.Second || first.ExpectedWait <= 0 || last.ExpectedWait < 100*first.ExpectedWait {
			c.t.Errorf("the first client got %+v and then %+v, and the 1,002nd %+v", first, again, last)
		}
	})
}

// makeGuessOffer returns the offer of a symmetric client that asks for count guesses.
func (c *testClient) makeGuessOffer(kind signaling.Kind, count uint8) signaling.Offer {
	offer := c.makeOffer(kind)
	offer.ProofSecret = nat.NewProofSecret()
	proof := nat.AddressProof{Address: c.transport.address, Commitment: offer.ProofSecret.GetCommitment()}
	offer.Descriptor.Guesses = nat.Guesses{FirstPort: 20000, Stride: 8, Count: count, AddressProof: proof.Marshal()}
	return offer
}

func TestPredictionIsUsedOnlyWithoutAFreeOpenRelayAndDemotesNone(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays := append(c.startRelays(1, relayOptions{class: nat.Open, capacity: 1, node: anyNode}), c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode}))
		for index, expected := range append([]nat.Method{nat.MethodDirect}, slices.Repeat([]nat.Method{nat.MethodPrediction}, 6)...) {
			client := c.newClient(nat.Symmetric, anyNode)
			answer, err := client.SendOffer(c.ctx, client.makeGuessOffer(signaling.KindNew, nat.MaxPredictionGuessCount))
			if err != nil || answer.Method != expected {
				c.t.Fatalf("client %d got method %s and error %v, expected %s", index, answer.Method, err, expected)
			}
			if relay := findRelay(relays, answer); relay.connect(answer.Match) && index > 0 {
				relay.release(answer.Match)
				client.ReportOutcome(answer, signaling.ResultNoConnection)
				client.sendReports()
			}
		}
		match, err := token.NewKeys(c.deployment.Secrets.BridgeSecret).VerifyMatchToken(relays[0].listOffers()[0].MatchToken, time.Now())
		if err != nil || !match.IsMovable {
			c.t.Errorf("the open relay's token is %+v with error %v, expected a movable match", match, err)
		}
		client := c.newClient(nat.Symmetric, anyNode)
		_, err = client.SendOffer(c.ctx, client.makeGuessOffer(signaling.KindNew, 160))
		requireRefusal(c.t, err, signaling.ReasonNoRelay) // Birthday punching is off by default.
		if answer := c.newClient(nat.PortRestricted, anyNode).requireMatch(signaling.KindSpare); answer.RelayClass != nat.PortRestricted {
			c.t.Errorf("the relay has class %s after failed guesses", answer.RelayClass)
		}
	})
}

func TestGuessesAreLimitedPerPrefix(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays, client := c.startRelays(100, relayOptions{class: nat.PortRestricted, capacity: 4}), c.newClient(nat.Symmetric, 0)
		matchCount, startedAt := 0, time.Now()
		for ; matchCount < 1000; matchCount++ {
			answer, err := client.SendOffer(c.ctx, client.makeGuessOffer(signaling.KindNew, nat.MaxPredictionGuessCount))
			if err != nil {
				break
			}
			findRelay(relays, answer).release(answer.Match)
		}
		if limit := 256 + int(4*time.Since(startedAt).Seconds()); matchCount < 256 || matchCount > limit {
			c.t.Errorf("one prefix got %d matches by prediction in %s, expected 256 to %d", matchCount, time.Since(startedAt), limit)
		}
	})
}

func TestOnlyClientThatNeedsAnOpenRelayCausesAMove(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relays, bridge := c.startRelays(1, relayOptions{class: nat.Open, capacity: 1, node: anyNode}), c.startBridge("bridge-1", feedback.Load{})
		bridge.fillPool(relays, 1, signaling.KindNew, feedback.ReclaimByMove)
		c.fillRelay(c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 1, node: anyNode}))
		c.newClient(nat.PortRestricted, anyNode).requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		time.Sleep(time.Second)
		if bridge.makeReport().Reclaimable[signaling.GetRelayGroup(nat.Open, nat.IPv4)][feedback.ReclaimByMove] != 1 {
			c.t.Error("a port-restricted client made another leave an open relay")
		}
		startedAt := time.Now()
		if _, isMatched := c.newClient(nat.Symmetric, anyNode).waitForMatch(signaling.KindNew, 1); !isMatched || time.Since(startedAt) > 2*time.Second {
			c.t.Errorf("the symmetric client waited %s, expected the open slot at its second request", time.Since(startedAt))
		}
	})
}

func TestIPv6OnlyClientGetsOnlyRelayWithIPv6(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		client := c.newClient(nat.Open, 0)
		client.transport.address = netip.MustParseAddr("2001:db8:2::1")
		offer := client.makeOffer(signaling.KindNew)
		offer.Descriptor.IsIPv6Only = true
		_, err := client.SendOffer(c.ctx, offer)
		requireRefusal(c.t, err, signaling.ReasonNoRelay)
	})
}

func TestClientsThatQuitDuringSetupDoNotDemoteRelay(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 3}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.PortRestricted, capacity: 4, node: anyNode})
		for range 5 {
			answer := c.newClient(nat.PortRestricted, anyNode).requireMatch(signaling.KindNew)
			relay.release(answer.Match)
			if _, err := relay.PostAnswers(c.ctx, nil, []signaling.Outcome{{Match: answer.Match, Result: signaling.ResultNoConnection}}); err != nil {
				c.t.Fatal(err)
			}
			time.Sleep(2 * membership.HeartbeatInterval)
		}
		// Only a relay in good standing gets a spare.
		c.newClient(nat.PortRestricted, anyNode).requireMatch(signaling.KindSpare)
	})
}

func TestCarriersGoToLiveBridgesThatTakeSessions(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		c.startBridge("bridge-1", feedback.Load{IsDraining: true})
		c.startBridge("bridge-2", feedback.Load{SessionCount: 100})
		for hint, expected := range map[string]string{"": "bridge-2", "bridge-1": "bridge-1", "bridge-3": "bridge-2", "unlisted": "bridge-2"} {
			for range 10 {
				client := c.newClient(nat.Open, 0)
				offer := client.makeOffer(signaling.KindNew)
				offer.OwnerHint = hint
				answer, err := client.SendOffer(c.ctx, offer)
				if offers := relay.listOffers(); err != nil || offers[len(offers)-1].Bridge != expected {
					c.t.Fatalf("hint %q gives error %v or another bridge than %s", hint, err, expected)
				}
				relay.release(answer.Match)
			}
		}
	})
}

func TestNewSessionsAreAdmittedAtALowRateWhileEveryBridgeIsOverloaded(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		c.startRelays(20, relayOptions{class: nat.Open, capacity: 4})
		c.startBridge("bridge-1", feedback.Load{IsOverloaded: true})
		admittedCount := 0
		for range 50 {
			client := c.newClient(nat.Open, 0)
			if _, err := client.SendOffer(c.ctx, client.makeOffer(signaling.KindNew)); err == nil {
				admittedCount++
			} else {
				requireRefusal(c.t, err, signaling.ReasonBridgeOverloaded)
			}
			time.Sleep(200 * time.Millisecond)
		}
		if admittedCount < 13 || admittedCount > 16 {
			c.t.Errorf("%d of 50 new sessions were admitted in 10 s, expected a burst of 4 and one a second", admittedCount)
		}
	})
}

func TestOverloadedBridgeGetsOnlyResumesBesideAnother(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relays := c.startRelays(10, relayOptions{class: nat.Open, capacity: 4})
		c.startBridge("bridge-1", feedback.Load{IsOverloaded: true})
		c.startBridge("bridge-2", feedback.Load{SessionCount: 1000})
		client := c.newClient(nat.Open, 0)
		client.issueTickets(4)
		sendOffer := func(kind signaling.Kind) (bridge string, err error) {
			offer := client.makeOffer(kind)
			offer.OwnerHint = "bridge-1"
			answer, err := client.SendOffer(c.ctx, offer)
			if err != nil {
				return "", err
			}
			offers := findRelay(relays, answer).listOffers()
			return offers[len(offers)-1].Bridge, nil
		}
		for _, test := range []struct {
			kind     signaling.Kind
			expected string
		}{
			{signaling.KindNew, "bridge-2"}, {signaling.KindSpare, ""},
			{signaling.KindResume, "bridge-1"}, {signaling.KindResume, "bridge-1"}, {signaling.KindResume, "bridge-1"}, {signaling.KindResume, "bridge-1"},
		} {
			if bridge, err := sendOffer(test.kind); bridge != test.expected {
				c.t.Errorf("%+v: got bridge %q and error %v", test, bridge, err)
			} else if bridge == "" {
				requireRefusal(c.t, err, signaling.ReasonBridgeOverloaded)
			}
		}
	})
}

func TestClientsWithBlockedUDPDoNotDemoteRelay(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		relay := c.startRelay(relayOptions{class: nat.Open, capacity: 4})
		for index := range 5 {
			client := c.newClient(nat.Unknown, 0)
			offer := client.makeOffer(signaling.KindNew)
			offer.Descriptor.Candidates = nil
			answer, err := client.SendOffer(c.ctx, offer)
			if err != nil || answer.RelayClass != nat.Open {
				c.t.Fatalf("client %d got a %s relay and error %v, expected the open relay", index, answer.RelayClass, err)
			}
			relay.release(answer.Match)
			client.ReportOutcome(answer, signaling.ResultNoConnection)
			client.sendReports()
		}
	})
}

func TestUnprovenOpenRelayTakesOneSymmetricClientAtATime(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		const relayCount = 20
		relays := c.startRelays(relayCount, relayOptions{class: nat.Open, capacity: 4})
		client := c.newClient(nat.Symmetric, 0)
		var answer signaling.Answer
		for range relayCount {
			answer = c.newClient(nat.Symmetric, 0).requireMatch(signaling.KindNew)
		}
		client.requireRefusal(signaling.KindNew, signaling.ReasonNoRelay)
		c.confirmMatch(answer.Match)
		if findRelay(relays, client.requireMatch(signaling.KindNew)) != findRelay(relays, answer) {
			c.t.Error("the next client did not get the one relay that has proved open")
		}
	})
}

func TestClientThatMissesItsNewTicketKeepsItsPositionForAFewMatchesOnly(t *testing.T) {
	runWithTwoWaiters(t, func(c *testCluster, first *testClient, relay *testRelay, matchCount int) {
		ctx, cancel := context.WithCancel(c.ctx)
		first.transport.isReplyLost = func() bool {
			cancel()
			return true
		}
		_, _ = first.SendOffer(ctx, first.makeOffer(signaling.KindNew))
		if isAssigned := len(relay.listOffers()) > 0; isAssigned != (matchCount < 3) {
			c.t.Fatalf("after %d lost replies, the first client was assigned a relay: %v", matchCount, isAssigned)
		}
		for _, offer := range relay.listOffers() {
			relay.connect(offer.Match)
		}
	})
}
