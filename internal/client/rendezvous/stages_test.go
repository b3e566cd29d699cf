package rendezvous

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestBlockedRelayAddressFailsAtHolePunching(t *testing.T) {
	var connectErr error
	synctest.Test(t, func(t *testing.T) {
		b := startTestbed(t, 100*time.Millisecond)
		offer, err := rtc.NewOffer(t.Context(), b.rtcConfig)
		require.NoError(t, err)
		defer offer.Close()
		answer, err := rtc.NewAnswer(t.Context(), b.relayConfig, offer.Descriptor())
		require.NoError(t, err)
		defer answer.Close()
		match := &Match{dialer: b.Dialer, offer: offer, answer: signaling.Answer{Descriptor: answer.Descriptor()}}
		relayAddress := answer.Descriptor().Candidates[0].Address.Addr()
		b.internet.SetFilter(func(_, destination netip.AddrPort, _ []byte) bool { return destination.Addr() != relayAddress })
		go func() { _, _ = answer.Connect(t.Context()) }()
		if _, connectErr = match.connectUnpaced(t.Context()); connectErr == nil {
			t.Fatal("connectUnpaced succeeded although the filter drops packets to relayAddress")
		}
	})
	if !errors.Is(connectErr, rtc.ErrHolePunching) {
		t.Errorf("expected ErrHolePunching: %v", connectErr)
	}
}

func TestFailedHandshakeIsCountedAtTheStageThatIsBlocked(t *testing.T) {
	for _, test := range []struct {
		blocksChecks   bool
		expectedText   string
		expectedCounts []signaling.StageCount
	}{
		{true, "cannot be reached", []signaling.StageCount{{Stage: signaling.StageHolePunching, Failures: 1}}},
		{false, "was reached", []signaling.StageCount{{Stage: signaling.StageHolePunching, Successes: 1}, {Stage: signaling.StageBridge, Failures: 1}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, broker := startBrokerTestbedBehind(t, nat.Open, newSilentRelayReply(nat.Open))
			offer, match := b.sendPlannedOffer(t, guess.Plan{})
			answer, err := rtc.NewAnswer(t.Context(), b.relayConfig, offer.Descriptor())
			require.NoError(t, err)
			defer answer.Close()
			match.answer.Descriptor = answer.Descriptor()
			relayAddress := answer.Descriptor().Candidates[0].Address.Addr()
			b.internet.SetFilter(func(_, destination netip.AddrPort, packet []byte) bool {
				return destination.Addr() != relayAddress || !test.blocksChecks && stunsocket.IsSTUN(packet)
			})
			go func() { _, _ = answer.Connect(t.Context()) }()
			_, err = match.Connect(t.Context())
			failure, isFailure := errors.AsType[*Failure](err)
			if !isFailure || !strings.Contains(failure.Error(), test.expectedText) {
				t.Fatalf("Connect returned %v, expected %q", err, test.expectedText)
			}
			match.ReportFailure(failure)
			nextOffer, _ := b.sendPlannedOffer(t, guess.Plan{})
			defer nextOffer.Close()
			request, err := signaling.ParseOfferRequest(*broker.lastOffer.Load())
			require.NoError(t, err)
			counts := slices.DeleteFunc(request.StageCounts, func(count signaling.StageCount) bool {
				return count.Stage != signaling.StageHolePunching && count.Stage != signaling.StageBridge
			})
			if !slices.Equal(counts, test.expectedCounts) || len(request.Outcomes) != 1 || request.Outcomes[0].Result != signaling.ResultNoData {
				t.Errorf("counts are %+v and outcomes %+v, expected %+v and ResultNoData", counts, request.Outcomes, test.expectedCounts)
			}
		})
	}
}
