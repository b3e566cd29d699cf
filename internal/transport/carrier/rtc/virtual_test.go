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
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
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

func keepDescriptor(descriptor nat.Descriptor) nat.Descriptor { return descriptor }

func connectVirtualPair(t *testing.T, configs []rtc.Config) (client, relay carrier.Conn) {
	t.Helper()
	clientResult, relayResult := connectPair(t, configs[0], configs[1], keepDescriptor, keepDescriptor)
	if err := errors.Join(clientResult.err, relayResult.err); err != nil {
		t.Fatal(err)
	}
	return clientResult.conn, relayResult.conn
}

func TestSetupTakesTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := startInternet(t, usualRoundTrip, nat.PortRestricted, nat.PortRestricted)
		var start time.Time
		client, _ := connectPair(t, configs[0], configs[1], keepDescriptor, func(answer nat.Descriptor) nat.Descriptor {
			start = time.Now()
			return answer
		})
		if elapsed := client.endTime.Sub(start); client.err != nil || elapsed > 2*usualRoundTrip {
			t.Errorf("the channel opened after %v with error %v, expected at most %v", elapsed, client.err, 2*usualRoundTrip)
		}
	})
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

// checkSetupWithFilter connects through shouldDeliver, and then sends datagrams without loss.
func checkSetupWithFilter(t *testing.T, maxDuration time.Duration, shouldDeliver func(payload []byte) bool) {
	internet, configs := startInternet(t, usualRoundTrip, nat.PortRestricted, nat.PortRestricted)
	internet.SetFilter(func(_, _ netip.AddrPort, payload []byte) bool { return shouldDeliver(payload) })
	start := time.Now()
	client, relay := connectVirtualPair(t, configs)
	if elapsed := time.Since(start); elapsed > maxDuration {
		t.Errorf("the setup took %v, expected at most %v", elapsed, maxDuration)
	}
	internet.SetFilter(func(_, _ netip.AddrPort, payload []byte) bool { return len(payload) <= smallPayloadSize })
	checkTransfer(t, client, relay, 100, carrier.MinDatagramSize, 100)
	checkTransfer(t, relay, client, carrier.MinDatagramSize)
}

// smallPayloadSize fills an IPv4 packet of 1,000 bytes.
const smallPayloadSize = 1000 - 28

// Each run drops one packet: the first, then the second, and so on.
func TestSetupSurvivesLossOfAnyPacket(t *testing.T) {
	for droppedIndex := range 50 {
		synctest.Test(t, func(t *testing.T) {
			index := -1
			checkSetupWithFilter(t, 1500*time.Millisecond, func([]byte) bool { index++; return index != droppedIndex })
		})
	}
}

func TestSetupSurvivesRandomLossAndSmallMTU(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			checkSetupWithFilter(t, 4*time.Second, func(payload []byte) bool { return random.IntN(20) != 0 && len(payload) <= smallPayloadSize })
		})
	}
}

func TestRelayProvesLivenessOnlyWhenItSendsNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, configs := startInternet(t, usualRoundTrip, nat.Open, nat.Open)
		client, relay := connectVirtualPair(t, configs)
		time.Sleep(time.Second)
		var packetCount atomic.Int64
		internet.SetFilter(func(_, _ netip.AddrPort, payload []byte) bool {
			return stunsocket.IsSTUN(payload) || packetCount.Add(1) > 0
		})
		checkTransfer(t, client, relay, 100)
		checkTransfer(t, relay, client, 100)
		time.Sleep(time.Second)
		if packetCount.Load() != 2 {
			t.Errorf("a request and its reply took %d packets, expected 2", packetCount.Load())
		}
		start := time.Now()
		checkTransfer(t, client, relay, 100)
		time.Sleep(10 * time.Second)
		if delay := client.(carrier.ClientConn).GetLastReceiveTime().Sub(start); delay <= 0 || delay > usualRoundTrip+carrier.MaxAcknowledgementDelay {
			t.Errorf("the last packet arrived %v after an unanswered write", delay)
		}
	})
}

func TestIdleCarrierStaysOpenUntilPeerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, configs := startInternet(t, usualRoundTrip, nat.PortRestricted, nat.PortRestricted)
		client, relay := connectVirtualPair(t, configs)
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
		for _, conn := range []carrier.Conn{client, relay} {
			if _, err := conn.ReadDatagrams(); !errors.Is(err, ice.ErrConsentExpired) || time.Since(start) < 60*time.Second || time.Since(start) > 85*time.Second {
				t.Errorf("error is %v after %v, expected ErrConsentExpired after 60 to 85 s", err, time.Since(start))
			}
		}
	})
}

func TestCarrierOutlastsAnOutageOfAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet, configs := startInternet(t, usualRoundTrip, nat.Open, nat.Open)
		offer, err := rtc.NewOffer(t.Context(), configs[0])
		require.NoError(t, err)
		defer offer.Close()
		answer, err := rtc.NewAnswer(t.Context(), configs[1], offer.Descriptor())
		require.NoError(t, err)
		defer answer.Close()
		var (
			group sync.WaitGroup
			relay connectResult
		)
		group.Go(func() { relay.conn, relay.err = answer.Connect(t.Context()) })
		client, err := offer.Connect(t.Context(), answer.Descriptor())
		group.Wait()
		require.NoError(t, errors.Join(err, relay.err))
		checkTransfer(t, client, relay.conn, 100)

		var isLinkUp atomic.Bool
		internet.SetFilter(func(_, _ netip.AddrPort, _ []byte) bool { return isLinkUp.Load() })
		expectStalledAfter := func(delay time.Duration, expected bool) {
			t.Helper()
			if time.Sleep(delay); answer.IsStalled() != expected {
				t.Errorf("IsStalled is %v, expected %v", !expected, expected)
			}
		}
		expectStalledAfter(20*time.Second, false)
		expectStalledAfter(8*time.Second, true)
		expectStalledAfter(32*time.Second, true)
		isLinkUp.Store(true)
		expectStalledAfter(1500*time.Millisecond, false)
		checkTransfer(t, client, relay.conn, 100)
		checkTransfer(t, relay.conn, client, 100)

		isLinkUp.Store(false)
		start := time.Now()
		for _, conn := range []carrier.Conn{client, relay.conn} {
			if _, err := conn.ReadDatagrams(); !errors.Is(err, ice.ErrConsentExpired) || time.Since(start) > 85*time.Second {
				t.Errorf("error is %v after %v, expected ErrConsentExpired within 85 s", err, time.Since(start))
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
			descriptors [2]nat.Descriptor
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
		group.Wait()
		if err != nil || results[0].err == nil || results[1].err != nil {
			t.Fatalf("errors are %v, %v and %v, expected only the second", err, results[0].err, results[1].err)
		}
		checkTransfer(t, client, results[1].conn, 100)
	})
}

func TestLostDTLSPacketCostsUnderHalfARoundTrip(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	for droppedIndex := range 16 {
		synctest.Test(t, func(t *testing.T) {
			internet, configs := startInternet(t, roundTrip, nat.PortRestricted, nat.PortRestricted)
			index := -1
			internet.SetFilter(func(_, _ netip.AddrPort, payload []byte) bool {
				if stunsocket.IsSTUN(payload) {
					return true
				}
				index++
				return index != droppedIndex
			})
			var start time.Time
			_, relay := connectPair(t, configs[0], configs[1], keepDescriptor, func(answer nat.Descriptor) nat.Descriptor {
				start = time.Now()
				return answer
			})
			// Without loss the relay's end opens after 2.5 round trips.
			if elapsed := relay.endTime.Sub(start); relay.err != nil || elapsed >= 3*roundTrip {
				t.Errorf("packet %d: the relay's end opened after %v with error %v, expected under %v", droppedIndex, elapsed, relay.err, 3*roundTrip)
			}
		})
	}
}

func TestCarrierKeepsConsentAtALongRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := startInternet(t, 4*time.Second, nat.PortRestricted, nat.PortRestricted)
		for _, config := range configs {
			_, _ = config.Discovery.Classify(t.Context()) // It measures the round trip.
		}
		client, relay := connectVirtualPair(t, configs)
		for range 100 {
			checkTransfer(t, client, relay, 100)
			checkTransfer(t, relay, client, 100)
		}
	})
}
