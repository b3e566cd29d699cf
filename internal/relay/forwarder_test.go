package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestStreamsLargerThanTheWindowPassBothWays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		clientHop, bridgeHop := f.connectClient()
		client, bridge := carrier.NewConn(clientHop, carrier.Options{IsClient: true}), carrier.NewConn(bridgeHop, carrier.Options{})
		defer client.Close()
		defer bridge.Close()
		sent, received := make([]byte, 3*carrier.WindowSize), make([]byte, 3*carrier.WindowSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() { _, _ = io.Copy(bridge, bridge) }()
		go func() { _, _ = client.Write(sent) }()
		if _, err := io.ReadFull(client, received); err != nil || !bytes.Equal(sent, received) {
			t.Fatalf("echo differs; error %v", err)
		}
	})
}

func TestProtocolViolationEndsCarrier(t *testing.T) {
	overrun := make([][]byte, carrier.WindowSize/carrier.MaxDataSize+1)
	for index := range overrun {
		overrun[index] = newDataMessage(carrier.MaxDataSize)
	}
	for name, messages := range map[string][][]byte{
		"window overrun":    overrun,
		"unearned credit":   {carrier.Message{Type: carrier.TypeCredit, Credit: 1}.Marshal()},
		"second token":      {carrier.Message{Type: carrier.TypeToken, Payload: []byte("x")}.Marshal()},
		"exit announcement": {carrier.Message{Type: carrier.TypeExit}.Marshal()},
		"tiny pacing rate":  {carrier.Message{Type: carrier.TypePacingRate, PacingRate: carrier.MinPacingRate - 1}.Marshal()},
		"unknown type":      {{0xff}},
	} {
		for _, isFromClient := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := startFixture(t, Config{})
					sender, receiver := f.connectClient()
					if !isFromClient {
						sender, receiver = receiver, sender
					}
					go func() {
						for _, message := range messages {
							_ = sender.WriteMessage(message)
						}
					}()
					if count, _ := discardMessages(receiver); count != len(messages)-1 {
						t.Fatalf("%d messages were forwarded, expected %d", count, len(messages)-1)
					}
					f.expectEndReason(endProtocolViolation)
				})
			})
		}
	}
}

// discardMessages reads until conn ends.
func discardMessages(conn carrier.MessageConn) (messageCount, byteCount int) {
	for {
		message, err := conn.ReadMessage()
		if err != nil {
			return messageCount, byteCount
		}
		messageCount, byteCount = messageCount+1, byteCount+len(message)
	}
}

func TestLastBridgeMessagesReachClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{BitsPerSecond: 1e6}})
		client, bridge := f.connectClient()
		for range 4 {
			_ = bridge.WriteMessage(newDataMessage(20_000))
		}
		_ = bridge.Close()
		// This write fails in the relay while the limit still delays the bridge's data.
		_ = client.WriteMessage(newDataMessage(1))
		if count, _ := discardMessages(client); count != 4 {
			t.Fatalf("%d messages arrived, expected 4", count)
		}
		f.expectEndReason(endBridgeClosed)
	})
}

func TestSilentBridgeFreesSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		_, bridge := f.connectClient()
		for range 10 {
			_ = bridge.WriteMessage(newDataMessage(1))
			f.advanceTime(idleTimeout - time.Second)
		}
		f.expectStatus(StateRelaying, 1)
		f.advanceTime(2 * idleTimeout)
		f.expectEndReason(endIdle)
	})
}

func TestExtraCarriersShareOneSlotUpToTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
		hop, _ := f.connectClient()
		first := carrier.NewConn(hop, carrier.Options{IsClient: true})
		requestExtra := func() error {
			_, err := first.RequestExtraCarrier(context.Background(), carriertest.NewDescriptor(publicAddress, privateAddress))
			return err
		}
		var extras []carrier.MessageConn
		for range carrier.MaxCarriersPerMatch - 1 {
			if err := requestExtra(); err != nil {
				t.Fatal(err)
			}
			client, _ := f.connectLastCarrier()
			extras = append(extras, client)
		}
		if err := requestExtra(); !errors.Is(err, carrier.ErrExtraCarrierRefused) {
			t.Fatalf("carrier beyond the limit: error %v, expected a refusal", err)
		}
		if candidates := f.answers[1].offer.Candidates; len(candidates) != 1 {
			t.Fatalf("extra offer has candidates %v, expected only the public one", candidates)
		}
		_ = first.Close()
		for _, extra := range extras {
			f.expectStatus(StateRelaying, 1)
			_ = extra.Close()
		}
		f.expectStatus(StateWaiting, 0)
	})
}

func TestExtraOffersAreRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		hop, _ := f.connectClient()
		first := carrier.NewConn(hop, carrier.Options{IsClient: true})
		defer first.Close()
		for range 2 * extraOfferBurst {
			if _, err := first.RequestExtraCarrier(context.Background(), carriertest.NewDescriptor(publicAddress)); err == nil {
				extra, _ := f.connectLastCarrier()
				_ = extra.Close()
				synctest.Wait()
			}
		}
		if len(f.answers) != 1+extraOfferBurst {
			t.Fatalf("%d peer connections, expected %d", len(f.answers), 1+extraOfferBurst)
		}
	})
}

func TestClientSetsAndRemovesPacingRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectClient()
		for _, step := range []struct {
			pacingRate int
			expected   time.Duration
		}{{100_000, time.Second}, {0, 0}} {
			_ = client.WriteMessage(carrier.Message{Type: carrier.TypePacingRate, PacingRate: step.pacingRate}.Marshal())
			f.advanceTime(time.Second)
			const messageCount = 11
			start := time.Now()
			go func() {
				for range messageCount {
					_ = bridge.WriteMessage(newDataMessage(10_000))
				}
			}()
			for range messageCount {
				readMessage(t, client)
			}
			if elapsed := time.Since(start); (elapsed - step.expected).Abs() > pacingBurstDuration {
				t.Errorf("at a pacing rate of %d the messages took %v, expected %v", step.pacingRate, elapsed, step.expected)
			}
		}
		_ = bridge.WriteMessage(carrier.Message{Type: carrier.TypePacingRate}.Marshal())
		if count, _ := discardMessages(bridge); count != 0 {
			t.Errorf("%d pacing rates reached the bridge", count)
		}
		f.expectEndReason(endProtocolViolation)
	})
}
