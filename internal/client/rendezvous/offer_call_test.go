package rendezvous

import (
	"context"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// withdrawalRecorder keeps the offer tag of the last withdrawal that a broker accepted.
type withdrawalRecorder struct {
	signaling.Transport
	lastTag atomic.Value
}

func (r *withdrawalRecorder) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	result, err := r.Transport.Post(ctx, request)
	if envelope, _ := signaling.ParseEnvelope(request.Body); err == nil && envelope.Type == signaling.TypeWithdrawal {
		r.lastTag.Store(envelope.GetWithdrawnTag())
	}
	return result, err
}

func TestMatchReleasedBeforeItsConfirmationWithdrawsItsOffer(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(1)
	stored, err := state.OpenReadOnly("", cluster.GetLink().String())
	require.NoError(t, err)
	fronts := transport.NewClient(stored.Store, transport.Options{AllowPrivate: true})
	defer fronts.Close()
	recorder := &withdrawalRecorder{Transport: fronts}
	dialer := NewDialer(Config{Store: stored.Store, Logger: slog.New(slog.DiscardHandler), Class: nat.Open, AllowPrivate: true, Transport: recorder})
	defer dialer.Close()

	var match *Match
	clienttest.WaitUntil(t, "the relay answers an offer", func() bool {
		match, _ = dialer.RequestMatch(t.Context(), Request{Kind: signaling.KindNew})
		return match != nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	conn, err := match.Connect(ctx)
	cancel()
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	clienttest.WaitUntil(t, "the offer is withdrawn", func() bool { return recorder.lastTag.Load() == match.call.GetID().GetTag() })
}

func TestDeferralForAnOutdatedClassIsNotFollowed(t *testing.T) {
	const hint = 30 * time.Second
	for sentClass, expected := range map[nat.Class]time.Duration{nat.PortRestricted: reclassifiedRetryDelay, nat.Open: hint} {
		synctest.Test(t, func(t *testing.T) {
			b, _ := startBrokerTestbedBehind(t, nat.Open, signaling.OfferReply{Refusal: signaling.Refusal{Reason: signaling.ReasonOverloaded, RetryAfter: hint, ExpectedWait: time.Hour}, IsUnassigned: true})
			b.config.Class = nat.Open
			offer, err := b.takeOffer(t.Context(), signaling.KindNew)
			require.NoError(t, err)
			_, failure := b.sendOffer(t.Context(), offer, signaling.Offer{Kind: signaling.KindNew, Class: sentClass, Descriptor: b.filterCandidates(offer.Descriptor())}, nil)
			if actual := failure.GetRetryAfter(); actual != expected {
				t.Errorf("an offer of class %s waits %v, expected %v", sentClass, actual, expected)
			}
		})
	}
}

func TestOfferAvoidsTCPRelaysOnlyWhileUDPIsSuspect(t *testing.T) {
	for _, test := range []struct{ passesSTUN, worksWithoutSTUN, expected bool }{{true, false, false}, {false, false, true}, {false, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			b, broker := startBrokerTestbedBehind(t, nat.Open, signaling.OfferReply{Refusal: signaling.Refusal{Reason: signaling.ReasonNoRelay, RetryAfter: time.Second}, IsUnassigned: true})
			b.internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return test.passesSTUN })
			_, err := b.requestOnce(t.Context(), Request{Kind: signaling.KindNew, WorksWithoutSTUN: test.worksWithoutSTUN})
			plaintext := broker.lastOffer.Load()
			if plaintext == nil {
				t.Fatalf("%+v: no offer was sent: %v", test, err)
			}
			request, err := signaling.ParseOfferRequest(*plaintext)
			require.NoError(t, err)
			if request.AvoidsTCPRelay != test.expected {
				t.Errorf("%+v: AvoidsTCPRelay is %t", test, request.AvoidsTCPRelay)
			}
		})
	}
}
