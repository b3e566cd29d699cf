package front

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/broker"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/test/testutil/faketime"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// sheddingDelay is above the limit of new work and below that of known peers.
const sheddingDelay = int64(500 * time.Millisecond)

// brokeredSite is a front with a set delay before a real broker that has no relay.
type brokeredSite struct {
	*testSite
	delay *atomic.Int64
	keys  *token.Keys
	front *Front
}

func startBrokeredSite(t *testing.T, edits ...func(*Config)) *brokeredSite {
	site, logger := &brokeredSite{testSite: newSiteWithBrokers(t, 1)}, slog.New(slog.DiscardHandler)
	// Serve closes the mock's listener, possibly after Close has returned.
	require.NoError(t, site.brokers[0].Close())
	settings := broker.DefaultConfig()
	require.NoError(t, config.LoadFile(site.GetConfigPath(site.Spec.Brokers[0].Name), &settings))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for broker.Run(ctx, settings, telemetry.New(logger)) != nil && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	bridge, err := cluster.Open(filepath.Join(site.Path, site.Spec.Bridges[0].Name), logger)
	require.NoError(t, err)
	site.keys = token.NewKeys(bridge.View().BridgeSecret)
	for _, editConfig := range edits {
		editConfig(&site.settings)
	}
	site.delay = site.startDelayedFront(t, func(listening *Front) { site.front = listening })
	require.WaitUntil(t, 30*time.Second, "the front has the pass key", func() bool { return site.front.handler.priorities.passKey.Load() != nil })
	// A health check from before the broker started can mark it as down after the key has arrived.
	require.WaitUntil(t, 30*time.Second, "the broker has passed a health check", func() bool { return site.front.handler.balancer.CountResponsiveNodes() == 1 })
	return site
}

// newClient returns a client with ticketCount tickets and no connection.
func (s *brokeredSite) newClient(t *testing.T, session uint64, ticketCount int) (client *signaling.Client, sender *transport.Transport) {
	store := directory.NewStore(s.GetLink(), nil, nil)
	sender = transport.NewClient(store, transport.Options{
		DialContext: dialAsVisitor, TakePass: func() (signaling.Pass, bool) { return client.TakeHandshakePass() },
	})
	t.Cleanup(func() { _ = sender.Close() })
	client = signaling.NewClient(sender, store)
	tickets := make([][]byte, ticketCount)
	for index := range tickets {
		tickets[index] = s.keys.IssueTicket(token.Ticket{Session: session, IssuedAt: time.Now()})
	}
	client.SetTickets(tickets)
	return client, sender
}

// sendOffer names who refused an offer: "broker", "front" or "handshake".
func sendOffer(ctx context.Context, client *signaling.Client, kind signaling.Kind) string {
	_, err := client.SendOffer(ctx, signaling.Offer{ID: signaling.NewOfferID(), Kind: kind, Descriptor: carriertest.NewDescriptor()})
	refusal, isRefused := errors.AsType[*signaling.RefusedError](err)
	switch {
	case isRefused && refusal.Reason != signaling.ReasonOverloaded:
		return "broker"
	case isRefused && refusal.RetryAfter >= minHintBound/2:
		return "front"
	case errors.Is(err, transport.ErrHandshakeRefused):
		return "handshake"
	}
	return fmt.Sprint("nobody: ", err)
}

func TestSessionsReachBrokerThroughSurge(t *testing.T) {
	const clientCount, offersPerConnection = 10, 50
	site := startBrokeredSite(t)
	var (
		clients   sync.WaitGroup
		connected []*signaling.Client
	)
	expectRefusal := func(client *signaling.Client, kind signaling.Kind, expected string) {
		if actual := sendOffer(t.Context(), client, kind); actual != expected {
			t.Errorf("a %s offer was refused by %s, expected %s", kind, actual, expected)
		}
	}
	for range clientCount {
		client, sender := site.newClient(t, 0, 0)
		require.NoError(t, sender.Preconnect(t.Context(), time.Time{}))
		connected = append(connected, client)
	}
	site.delay.Store(sheddingDelay)
	for index, client := range connected {
		for range offersPerConnection {
			// Without a ticket, the kind gives no priority.
			clients.Go(func() { expectRefusal(client, signaling.KindResume, "front") })
		}
		newcomer, _ := site.newClient(t, 0, 0)
		clients.Go(func() { expectRefusal(newcomer, signaling.KindNew, "handshake") })
		established, _ := site.newClient(t, uint64(index), 2)
		clients.Go(func() {
			// Each reply renews the ticket, and its pass with it.
			for range 2 * maxPassUses {
				expectRefusal(established, signaling.KindResume, "broker")
			}
			expectRefusal(established, signaling.KindSpare, "front")
		})
	}
	clients.Wait()
}

func TestKnownRelayReconnectsInOverload(t *testing.T) {
	site := startBrokeredSite(t)
	store := directory.NewStore(site.GetLink(), nil, nil)
	sender := transport.NewRelay(store, transport.Options{DialContext: dialAsVisitor})
	defer sender.Close()
	relay := signaling.NewRelay(sender, store, "")
	require.NoError(t, relay.Register(t.Context()))
	site.delay.Store(sheddingDelay)
	for range 3 {
		sender.ResetConnections()
		_, err := relay.PostAnswers(t.Context(), nil, nil)
		require.NoError(t, err)
	}
	sender.ResetConnections()
	require.NoError(t, sender.Preconnect(t.Context(), time.Time{}))
	sender.ResetConnections()
	if err := sender.Preconnect(t.Context(), time.Time{}); !errors.Is(err, transport.ErrHandshakeRefused) {
		t.Errorf("a second handshake without a poll in between gave %v, expected a refusal", err)
	}
}

func TestVisitorCannotFetchPassKey(t *testing.T) {
	site := startBrokeredSite(t)
	if status, _, _ := site.sendRequest(t, http.MethodPost, site.settings.BrokerHost, signaling.ClientPath, signaling.PassKeyRequest); status != http.StatusBadRequest {
		t.Errorf("status is %d, expected %d", status, http.StatusBadRequest)
	}
}

func TestPassUsesAreLimited(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		p, key, source := newPriorities(), &signaling.PassKey{1}, netip.MustParseAddr("11.0.0.1")
		p.passKey.Store(key)
		countUses := func(getPass func() signaling.Pass) (count int) {
			time.Sleep(2 * usePeriod)
			for range 2 * maxPrefixUses {
				if p.usePass(getPass(), source) {
					count++
				}
			}
			return count
		}
		replayed := key.IssuePass()
		actual := [...]int{countUses((&signaling.PassKey{2}).IssuePass), countUses(func() signaling.Pass { return replayed }), countUses(key.IssuePass)}
		if expected := [...]int{0, maxPassUses, maxPrefixUses}; actual != expected {
			t.Errorf("uses of forged, replayed and fresh passes are %v, expected %v", actual, expected)
		}
	})
}

func TestOverloadRefusalKeepsTheArrivalTime(t *testing.T) {
	site := startBrokeredSite(t)
	store := directory.NewStore(site.GetLink(), nil, nil)
	sender := transport.NewClient(store, transport.Options{})
	defer sender.Close()
	require.NoError(t, sender.Preconnect(t.Context(), time.Time{}))
	site.delay.Store(sheddingDelay)
	recorder, key := &offerRecorder{Transport: sender}, site.keys.PassKey.DeriveQueueKey()
	client := signaling.NewClient(recorder, store)
	require.WaitUntil(t, time.Minute, "a refused client presents a valid queue ticket", func() bool {
		if refuser := sendOffer(t.Context(), client, signaling.KindNew); refuser != "front" {
			t.Fatalf("the offer was refused by %s, expected the front", refuser)
		}
		_, found := key.FindTicket(&recorder.last, time.Now())
		return found
	})
}

type offerRecorder struct {
	signaling.Transport
	last signaling.Envelope
}

func (r *offerRecorder) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	r.last, _ = signaling.ParseEnvelope(request.Body)
	return r.Transport.Post(ctx, request)
}
