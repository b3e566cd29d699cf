package rendezvous

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// testbed is a running Dialer that has measured its NAT, and an open relay, in virtual time.
type testbed struct {
	*Dialer
	internet     *nattest.Internet
	relayConfig  rtc.Config
	relayNetwork stunsocket.Network
}

func startTestbed(t *testing.T, roundTrip time.Duration) testbed {
	internet := nattest.New(t, roundTrip)
	bootstrap := &directory.Directory{IsTestNetwork: true, STUNServers: internet.AddProbe(false).ListSTUNServers()}
	store := directory.NewStore(&directory.Link{Bootstrap: bootstrap}, nil, nil)
	dialer := NewDialer(Config{Store: store, Logger: slog.New(slog.DiscardHandler), Network: internet.AddHost(nat.PortRestricted)})
	relayNetwork := internet.AddHost(nat.Open)
	relayConfig := rtc.Config{Discovery: discovery.New(discovery.Config{Network: relayNetwork, GetServers: func() []string { return bootstrap.STUNServers }})}
	internet.Start()
	t.Cleanup(dialer.Close)
	var group sync.WaitGroup
	group.Go(func() { dialer.Run(t.Context(), func() {}) })
	group.Go(func() { relayConfig.Discovery.Run(t.Context(), discovery.Callbacks{}) })
	t.Cleanup(group.Wait)
	time.Sleep(4 * roundTrip)
	return testbed{dialer, internet, relayConfig, relayNetwork}
}

// connectThroughLoss drops the packets that shouldDrop selects for lossDuration after the answer.
func (b testbed) connectThroughLoss(t *testing.T, lossDuration time.Duration, shouldDrop func(packet []byte) bool) error {
	offer, err := rtc.NewOffer(t.Context(), b.rtcConfig)
	require.NoError(t, err)
	defer offer.Close()
	answer, err := rtc.NewAnswer(t.Context(), b.relayConfig, offer.Descriptor())
	require.NoError(t, err)
	defer answer.Close()
	startTime := time.Now()
	b.internet.SetFilter(func(_, _ netip.AddrPort, packet []byte) bool {
		return time.Since(startTime) > lossDuration || !shouldDrop(packet)
	})
	go func() { _, _ = answer.Connect(t.Context()) }()
	_, err = (&Match{dialer: b.Dialer, offer: offer, answer: signaling.Answer{Descriptor: answer.Descriptor()}}).connectUnpaced(t.Context())
	return err
}

func TestHandshakeTimeoutGrowsOnRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, isDTLS := startTestbed(t, 100*time.Millisecond), func(packet []byte) bool { return !stunsocket.IsSTUN(packet) }
		if err := b.connectThroughLoss(t, 9*time.Second, isDTLS); !errors.Is(err, rtc.ErrHandshake) {
			t.Errorf("the first attempt has error %v, expected ErrHandshake", err)
		}
		require.NoError(t, b.connectThroughLoss(t, 9*time.Second, isDTLS))
	})
}

func TestHolePunchingTimeoutFollowsTheSTUNRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, startTestbed(t, 4*time.Second).connectThroughLoss(t, 9*time.Second, stunsocket.IsSTUN))
	})
}

func TestConsecutiveResumesWaitForNoGathering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := startTestbed(t, 300*time.Millisecond)
		b.PrepareOffer(t.Context())
		// A gathering would fail with this context.
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		for range 3 {
			offer, err := b.takeOffer(cancelled, signaling.KindResume)
			require.NoError(t, err)
			require.NoError(t, offer.Close())
			time.Sleep(time.Second)
		}
	})
}

func TestThrottledClientPreparesNoOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := startTestbed(t, 300*time.Millisecond)
		b.rtcConfig.IsThrottled.Store(true)
		if b.PrepareOffer(t.Context()); b.preparedOffer.Load() != nil {
			t.Error("an offer was gathered in advance on a throttled uplink")
		}
	})
}

// connectAfterSTUNOutage gathers an offer while every packet is dropped. From the answer on, STUN
// servers are unreachable for outageDuration, and DTLS packets are dropped for handshakeDelay.
func (b testbed) connectAfterSTUNOutage(t *testing.T, isRelayReachable bool, outageDuration, handshakeDelay time.Duration) (time.Duration, error) {
	// The relay's NAT admits only addresses that it has sent to, so it gets the candidates of a closed offer.
	earlierOffer, err := rtc.NewOffer(t.Context(), b.rtcConfig)
	require.NoError(t, err)
	candidates := earlierOffer.Descriptor().Candidates
	require.NoError(t, earlierOffer.Close())
	b.internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return false })
	offer, err := rtc.NewOffer(t.Context(), b.rtcConfig)
	require.NoError(t, err)
	defer offer.Close()
	if offer.HasMapping() {
		t.Fatal("the offer has a mapping, expected none")
	}
	b.internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return true })
	descriptor := offer.Descriptor()
	descriptor.Candidates = candidates
	answer, err := rtc.NewAnswer(t.Context(), b.relayConfig, descriptor)
	require.NoError(t, err)
	defer answer.Close()
	relayAddress, startTime := answer.Descriptor().Candidates[0].Address.Addr(), time.Now()
	b.internet.SetFilter(func(source, destination netip.AddrPort, packet []byte) bool {
		if source.Addr() != relayAddress && destination.Addr() != relayAddress {
			return time.Since(startTime) >= outageDuration
		}
		return isRelayReachable && (stunsocket.IsSTUN(packet) || time.Since(startTime) >= handshakeDelay)
	})
	go func() { _, _ = answer.Connect(t.Context()) }()
	_, err = (&Match{dialer: b.Dialer, offer: offer, answer: signaling.Answer{Descriptor: answer.Descriptor()}}).connectUnpaced(t.Context())
	return time.Since(startTime), err
}

func TestUnansweredAttemptWithoutMappingEndsWithTheSTUNOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration, maxDuration = 2 * time.Second, 4 * time.Second
		duration, err := startTestbed(t, 100*time.Millisecond).connectAfterSTUNOutage(t, false, outageDuration, 0)
		if err == nil || duration < outageDuration || duration > maxDuration {
			t.Errorf("connectUnpaced returned %v after %v, expected a failure after %v to %v", err, duration, outageDuration, maxDuration)
		}
	})
}

func TestAnsweredAttemptWithoutMappingOutlastsTheSTUNOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := startTestbed(t, 100*time.Millisecond).connectAfterSTUNOutage(t, true, time.Second, 4*time.Second)
		require.NoError(t, err)
	})
}
