package rtc_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/nattest"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// These tests run in virtual time, so durations count round trips, not CPU speed.

const usualRoundTrip = 100 * time.Millisecond

// startInternet returns a configuration for a host of each given class.
func startInternet(t *testing.T, roundTrip time.Duration, classes ...nat.Class) (internet *nattest.Internet, configs []rtc.Config) {
	internet = nattest.New(t, roundTrip)
	server := internet.AddProbe(false)
	for _, class := range classes {
		configs = append(configs, rtc.Config{Discovery: discovery.New(discovery.Config{Network: internet.AddHost(class), GetServers: server.ListSTUNServers})})
	}
	internet.Start()
	return internet, configs
}

func keepDescriptor(descriptor carrier.Descriptor) carrier.Descriptor { return descriptor }

func removeSCTPInit(descriptor carrier.Descriptor) carrier.Descriptor {
	descriptor.SCTPInit = nil
	return descriptor
}

func connectVirtualPair(t *testing.T, configs []rtc.Config, editOffer func(carrier.Descriptor) carrier.Descriptor) (client, relay carrier.MessageConn) {
	t.Helper()
	clientResult, relayResult := connectPair(t, configs[0], configs[1], editOffer, keepDescriptor)
	if err := errors.Join(clientResult.err, relayResult.err); err != nil {
		t.Fatal(err)
	}
	return clientResult.conn, relayResult.conn
}

func TestSetupRoundTrips(t *testing.T) {
	for expectedCount, editOffer := range map[int]func(carrier.Descriptor) carrier.Descriptor{2: keepDescriptor, 3: removeSCTPInit} {
		synctest.Test(t, func(t *testing.T) {
			_, configs := startInternet(t, usualRoundTrip, nat.PortRestricted, nat.PortRestricted)
			var start time.Time
			client, _ := connectPair(t, configs[0], configs[1], editOffer, func(answer carrier.Descriptor) carrier.Descriptor {
				start = time.Now()
				return answer
			})
			if elapsed := client.endTime.Sub(start); client.err != nil || elapsed > time.Duration(expectedCount)*usualRoundTrip {
				t.Errorf("the channel opened after %v with error %v, expected at most %d round trips", elapsed, client.err, expectedCount)
			}
		})
	}
}

func TestCompatibleClassesConnect(t *testing.T) {
	classes := []nat.Class{nat.Open, nat.PortRestricted, nat.Symmetric}
	for _, clientClass := range classes {
		for _, relayClass := range classes {
			synctest.Test(t, func(t *testing.T) {
				_, configs := startInternet(t, usualRoundTrip, clientClass, relayClass)
				client, _ := connectPair(t, configs[0], configs[1], keepDescriptor, keepDescriptor)
				if nat.IsCompatible(clientClass, relayClass) != (client.err == nil) || (client.err != nil && !errors.Is(client.err, rtc.ErrHolePunching)) {
					t.Errorf("client %v with relay %v: error is %v", clientClass, relayClass, client.err)
				}
			})
		}
	}
}

// Each run drops one packet: the first, then the second, and so on.
func TestSetupSurvivesLossOfAnyPacket(t *testing.T) {
	for _, editOffer := range []func(carrier.Descriptor) carrier.Descriptor{keepDescriptor, removeSCTPInit} {
		for droppedIndex := range 50 {
			synctest.Test(t, func(t *testing.T) {
				internet, configs := startInternet(t, usualRoundTrip, nat.PortRestricted, nat.PortRestricted)
				index := -1
				internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { index++; return index != droppedIndex })
				start := time.Now()
				client, relay := connectVirtualPair(t, configs, editOffer)
				checkTransfer(t, client, relay, 100)
				checkTransfer(t, relay, client, 100)
				if elapsed := time.Since(start); elapsed > 2*time.Second {
					t.Errorf("without packet %d the first exchange took %v", droppedIndex, elapsed)
				}
			})
		}
	}
}

func TestMessagesSurviveRandomLoss(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			internet, configs := startInternet(t, usualRoundTrip, nat.Symmetric, nat.Open)
			random := rand.New(rand.NewPCG(seed, 0))
			internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return random.IntN(20) != 0 })
			client, relay := connectVirtualPair(t, configs, keepDescriptor)
			checkTransfer(t, relay, client, carrier.MaxMessageSize, 1, 5000)
		})
	}
}

// The peer delays its acknowledgement of a single packet. A timeout before it
// arrives would also shrink the congestion window for the next transfer.
func TestDelayedAcknowledgementCausesNoRetransmission(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			internet, configs := startInternet(t, roundTrip, nat.Open, nat.Open)
			client, relay := connectVirtualPair(t, configs, keepDescriptor)
			for range 20 { // Prompt acknowledgements make the estimated variance small.
				checkTransfer(t, relay, client, 2000)
				time.Sleep(time.Second)
			}
			var dataPacketCount atomic.Int64
			internet.SetFilter(func(_, _ netip.AddrPort, payload []byte) bool {
				return len(payload) < 1000 || dataPacketCount.Add(1) > 0
			})
			checkTransfer(t, relay, client, 1000)
			if time.Sleep(5 * time.Second); dataPacketCount.Load() != 1 {
				t.Errorf("at a round trip of %v one message took %d packets", roundTrip, dataPacketCount.Load())
			}
		})
	}
}

func TestIdleCarrierStaysOpenUntilPeerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, configs := startInternet(t, usualRoundTrip, nat.PortRestricted, nat.PortRestricted)
		client, relay := connectVirtualPair(t, configs, keepDescriptor)
		const idleTime, headerSize = 10 * time.Minute, 28
		var byteCount atomic.Int64
		internet.SetFilter(func(_, _ netip.AddrPort, payload []byte) bool {
			return byteCount.Add(int64(headerSize+len(payload))) > 0
		})
		time.Sleep(idleTime)
		if rate := float64(byteCount.Load()) / idleTime.Seconds(); rate > 55 {
			t.Errorf("an idle carrier costs %.0f bytes/s, expected at most 55", rate)
		}
		checkTransfer(t, relay, client, 100)

		internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return false })
		start := time.Now()
		for _, conn := range []carrier.MessageConn{client, relay} {
			if _, err := conn.ReadMessage(); !errors.Is(err, ice.ErrConsentExpired) || time.Since(start) < 20*time.Second || time.Since(start) > 45*time.Second {
				t.Errorf("error is %v after %v, expected ErrConsentExpired after 20 to 45 s", err, time.Since(start))
			}
		}
	})
}

// A broker may give one offer to two relays, and both may reach the client before
// the chosen answer does.
func TestOnlyTheChosenAnswerConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := startInternet(t, usualRoundTrip, nat.Open, nat.Open)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		offer, err := rtc.NewOffer(ctx, configs[0])
		if err != nil {
			t.Fatal(err)
		}
		defer offer.Close()
		var (
			group       sync.WaitGroup
			descriptors [2]carrier.Descriptor
			results     [2]connectResult
		)
		for index := range results {
			answer, err := rtc.NewAnswer(ctx, configs[1], offer.Descriptor())
			if err != nil {
				t.Fatal(err)
			}
			defer answer.Close()
			descriptors[index] = answer.Descriptor()
			group.Go(func() { results[index].conn, results[index].err = answer.Connect(ctx) })
		}
		// The first descriptor's address opens the client's filter for both.
		descriptors[1].AddCandidate(descriptors[0].Candidates[0])
		client, err := offer.Connect(ctx, descriptors[1])
		if group.Wait(); err != nil || results[0].err == nil || results[1].err != nil {
			t.Fatalf("errors are %v, %v and %v, expected only the second", err, results[0].err, results[1].err)
		}
		checkTransfer(t, client, results[1].conn, 100)
	})
}
