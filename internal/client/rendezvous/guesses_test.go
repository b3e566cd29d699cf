package rendezvous

import (
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var silentRelayAddress = netip.MustParseAddrPort("198.18.200.1:4000")

// fakeBroker gives every offer the same reply, and counts withdrawals.
type fakeBroker struct {
	privateKey      hpke.PrivateKey
	reply           signaling.OfferReply
	withdrawalCount atomic.Int32
	// lastOffer is the plaintext of the last offer.
	lastOffer atomic.Pointer[[]byte]
	// dropsRequest, if set, selects the requests that never get a reply.
	dropsRequest func() bool
}

func (b *fakeBroker) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	if b.dropsRequest != nil && b.dropsRequest() {
		<-ctx.Done()
		return signaling.PostResult{}, ctx.Err()
	}
	return signaling.PostResult{CopyCount: 1}, b.serveRequest(request.Body, request.Validate)
}

func (b *fakeBroker) serveRequest(body []byte, validate func([]byte) error) error {
	envelope, err := signaling.ParseEnvelope(body)
	if err != nil {
		return err
	}
	if envelope.Type == signaling.TypeWithdrawal {
		b.withdrawalCount.Add(1)
		return validate(envelope.MakeUnansweredReply())
	}
	offer, replyKey, err := envelope.OpenWithPrivateKey(b.privateKey)
	if err != nil {
		return err
	}
	b.lastOffer.Store(&offer)
	plaintext := b.reply.AppendHeader(nil)
	if b.reply.Refusal.Reason == signaling.ReasonNone {
		plaintext = b.reply.Answer.AppendTo(plaintext)
	}
	return validate(replyKey.AppendReply(nil, plaintext))
}

// startBrokerTestbed returns a Dialer that sends only what the test causes, and its broker.
func startBrokerTestbed(t *testing.T, reply signaling.OfferReply) (testbed, *fakeBroker) {
	return startBrokerTestbedBehind(t, nat.Symmetric, reply)
}

func startBrokerTestbedBehind(t *testing.T, clientClass nat.Class, reply signaling.OfferReply) (testbed, *fakeBroker) {
	privateKey, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	require.NoError(t, err)
	internet, broker := nattest.New(t, 100*time.Millisecond), &fakeBroker{privateKey: privateKey, reply: reply}
	bootstrap := &directory.Directory{IsTestNetwork: true, STUNServers: internet.AddProbe(false).ListSTUNServers(), BrokerKey: [32]byte(privateKey.PublicKey().Bytes())}
	store := directory.NewStore(&directory.Link{Bootstrap: bootstrap}, nil, nil)
	dialer := NewDialer(Config{Store: store, Logger: slog.New(slog.DiscardHandler), Network: internet.AddHost(clientClass), Transport: broker})
	relayDiscovery := discovery.New(discovery.Config{Network: internet.AddHost(nat.Open), GetServers: func() []string { return bootstrap.STUNServers }})
	internet.Start()
	t.Cleanup(dialer.Close)
	return testbed{Dialer: dialer, internet: internet, relayConfig: rtc.Config{Discovery: relayDiscovery}}, broker
}

// sendPlannedOffer is requestOnce with a fixed plan.
func (b testbed) sendPlannedOffer(t *testing.T, plan guess.Plan) (*gatheredOffer, *Match) {
	offer, err := b.takeOffer(t.Context(), signaling.KindNew)
	require.NoError(t, err)
	message := signaling.Offer{Kind: signaling.KindNew, Class: nat.Symmetric, Descriptor: b.filterCandidates(offer.Descriptor())}
	message.Descriptor.Guesses = plan.Guesses
	match, _ := b.sendOffer(t.Context(), offer, message, func(answer signaling.Answer) *Match {
		match := &Match{dialer: b.Dialer, offer: offer.Offer, answer: answer}
		client := nat.GetClientProfile(message.Class, message.Descriptor, nat.GuessPolicy{})
		match.scheduleBurst(client, nat.Profile{Class: answer.RelayClass, Families: nat.IPv4}, &guess.Attempt{Plan: plan})
		return match
	})
	return offer, match
}

func newPlan(allocation guess.Allocation) guess.Plan {
	guesses := nat.Guesses{FirstPort: nat.MinGuessPort, Stride: 1, Count: nat.MaxPredictionGuessCount}
	return guess.Plan{Allocation: allocation, Guesses: guesses, MappingCount: 18, ExpectedDuration: 1500 * time.Millisecond}
}

func newSilentRelayReply(class nat.Class) signaling.OfferReply {
	return signaling.OfferReply{Answer: signaling.Answer{Descriptor: carriertest.NewDescriptor(silentRelayAddress), RelayClass: class, Method: nat.MethodPrediction}}
}

func TestMissedPredictionWithdrawsItsOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, broker := startBrokerTestbed(t, newSilentRelayReply(nat.PortRestricted))
		_, match := b.sendPlannedOffer(t, newPlan(guess.Block))
		_, err := match.Connect(t.Context())
		synctest.Wait()
		if count := broker.withdrawalCount.Load(); err == nil || count != 1 {
			t.Errorf("Connect returned %v after %d withdrawals, expected an error and 1", err, count)
		}
	})
}

func TestFailedHandshakeWithdrawsItsOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, broker := startBrokerTestbed(t, newSilentRelayReply(nat.Open))
		offer, match := b.sendPlannedOffer(t, guess.Plan{})
		answer, err := rtc.NewAnswer(t.Context(), b.relayConfig, offer.Descriptor())
		require.NoError(t, err)
		defer answer.Close()
		match.answer.Descriptor = answer.Descriptor()
		b.internet.SetFilter(func(_, _ netip.AddrPort, packet []byte) bool { return stunsocket.IsSTUN(packet) })
		go func() { _, _ = answer.Connect(t.Context()) }()
		_, err = match.Connect(t.Context())
		synctest.Wait()
		if count := broker.withdrawalCount.Load(); !errors.Is(err, rtc.ErrHandshake) || count != 1 {
			t.Errorf("Connect returned %v after %d withdrawals, expected ErrHandshake and 1", err, count)
		}
	})
}

// checkTimes has the arrival times of each source port's checks, the lowest port first.
type checkTimes [][]time.Duration

// countSources returns the ports from which checkCount checks arrived before deadline.
func (c checkTimes) countSources(checkCount int, deadline time.Duration) (sourceCount int) {
	for _, times := range c {
		if len(times) >= checkCount && times[checkCount-1] < deadline {
			sourceCount++
		}
	}
	return sourceCount
}

// recordChecks runs plan against a relay that sends nothing.
func recordChecks(t *testing.T, plan guess.Plan, relayClass nat.Class) checkTimes {
	return recordReplyChecks(t, plan, newSilentRelayReply(relayClass))
}

func recordReplyChecks(t *testing.T, plan guess.Plan, reply signaling.OfferReply) (checks checkTimes) {
	b, _ := startBrokerTestbed(t, reply)
	_, match := b.sendPlannedOffer(t, plan)
	var mutex sync.Mutex
	timesByPort, startTime := map[uint16][]time.Duration{}, time.Now()
	b.internet.SetFilter(func(source, destination netip.AddrPort, _ []byte) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if destination == silentRelayAddress {
			timesByPort[source.Port()] = append(timesByPort[source.Port()], time.Since(startTime))
		}
		return destination != silentRelayAddress
	})
	_, _ = match.Connect(t.Context())
	mutex.Lock()
	defer mutex.Unlock()
	for _, port := range slices.Sorted(maps.Keys(timesByPort)) {
		checks = append(checks, timesByPort[port])
	}
	return checks
}

func TestOrdinaryChecksFollowTheExpectedGuesses(t *testing.T) {
	for _, each := range []struct {
		allocation guess.Allocation
		relayClass nat.Class
		isDelayed  bool
	}{
		{guess.Sequential, nat.PortRestricted, true},
		{guess.Block, nat.PortRestricted, true},
		{guess.Random, nat.PortRestricted, false},
		{guess.Block, nat.Unknown, false},
		{guess.Block, nat.Open, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(each.allocation)
			checks := recordChecks(t, plan, each.relayClass)
			// The burst's sockets send at most two checks, and the offer's two sockets more.
			earlyCount, offerCount := checks.countSources(1, plan.ExpectedDuration), checks.countSources(3, time.Minute)
			if (earlyCount == plan.MappingCount) != each.isDelayed || offerCount == 0 {
				t.Errorf("%+v: %d sockets sent before ExpectedDuration with MappingCount %d, and %d sent ordinary checks", each, earlyCount, plan.MappingCount, offerCount)
			}
		})
	}
}

func TestFirstMappingsOfASequenceAreResentAfterTheLastGuess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var planner guess.Planner
		var samples []guess.Sample
		for index := range uint16(guess.SampleCount) {
			samples = append(samples, guess.Sample{Address: netip.AddrPortFrom(netip.MustParseAddr("198.18.0.1"), 20000+index)})
		}
		planner.SetSamples(samples)
		plan, _ := planner.MakePlan(time.Now(), guess.Request{}, 0)
		checks := recordChecks(t, plan, nat.PortRestricted)
		if len(checks) < plan.MappingCount {
			t.Fatalf("%d sockets sent checks, expected at least %d", len(checks), plan.MappingCount)
		}
		first, others := checks[:plan.Guesses.Stride], checks[plan.Guesses.Stride:plan.MappingCount]
		if first.countSources(2, plan.GetMaxDuration()) != 0 || first.countSources(2, time.Minute) != len(first) {
			t.Errorf("the first mappings sent at %v, expected a second check after %v", first, plan.GetMaxDuration())
		}
		if others.countSources(2, plan.ExpectedDuration+time.Second) != len(others) {
			t.Errorf("the other mappings sent at %v, expected a second check at %v", others, plan.ExpectedDuration)
		}
	})
}

func TestRefusedPacedOfferKeepsItsMappings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _ := startBrokerTestbed(t, signaling.OfferReply{Refusal: signaling.Refusal{Reason: signaling.ReasonNoRelay, RetryAfter: time.Second}, IsUnassigned: true})
		plan := newPlan(guess.Block)
		plan.Guesses.IsPaced = true
		offers := map[*gatheredOffer]bool{}
		for range 30 {
			offer, _ := b.sendPlannedOffer(t, plan)
			offers[offer] = true
			time.Sleep(time.Second)
		}
		if len(offers) != 2 {
			t.Errorf("%d offers were gathered in 30 s, expected one for each offerTimeout", len(offers))
		}
	})
}

func TestPacedAttemptSendsOrdinaryChecksAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply := newSilentRelayReply(nat.PortRestricted)
		reply.Answer.Method = nat.MethodPaced
		b, _ := startBrokerTestbed(t, reply)
		plan := newPlan(guess.Block)
		plan.Guesses.Count, plan.Guesses.IsPaced = nat.MaxGuessCount, true
		plan.ExpectedDuration = plan.GetMaxDuration()
		_, match := b.sendPlannedOffer(t, plan)
		var sources sync.Map
		var hasOrdinaryChecks atomic.Bool
		b.internet.SetFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			if destination != silentRelayAddress {
				return true
			}
			// A paced mapping sends one check, so only the offer's socket repeats a source address.
			if _, isRepeated := sources.LoadOrStore(source, nil); isRepeated {
				hasOrdinaryChecks.Store(true)
			}
			return false
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = match.Connect(ctx)
		if !match.IsPaced || !hasOrdinaryChecks.Load() {
			t.Errorf("IsPaced is %t and hasOrdinaryChecks is %t after 1 s, expected both to be true", match.IsPaced, hasOrdinaryChecks.Load())
		}
	})
}
