package rendezvous

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestPacedAttemptSendsNoOrdinaryCheckBeforeTheFirstGuess(t *testing.T) {
	var extraSourceCount int
	synctest.Test(t, func(t *testing.T) {
		reply, plan := newSilentRelayReply(nat.PortRestricted), newPlan(guess.Block)
		reply.Answer.Method, plan.Guesses.IsPaced = nat.MethodPaced, true
		plan.MappingCount = 1
		extraSourceCount = recordReplyChecks(t, plan, reply).countSources(1, nat.GuessDelay) - plan.MappingCount
	})
	knownbug.ExpectFailure(t, "paced-guess-collides-with-check", func() error {
		if extraSourceCount > 0 {
			return fmt.Errorf("%d sockets outside the burst sent checks before GuessDelay, expected 0", extraSourceCount)
		}
		return nil
	})
}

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
	knownbug.ExpectFailure(t, "blocked-relay-counted-at-bridge-stage", func() error {
		if !errors.Is(connectErr, rtc.ErrHolePunching) {
			return fmt.Errorf("expected ErrHolePunching: %w", connectErr)
		}
		return nil
	})
}
