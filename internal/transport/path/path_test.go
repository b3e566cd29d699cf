package path

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const roundTrip = 400 * time.Millisecond

func dropAll([]byte) bool { return false }

func TestCreateTakesOneRoundTripAndAttachNone(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		first, start := owner.newCarrier(roundTrip), time.Now()
		client, channel := owner.createSession(first)
		if elapsed := time.Since(start); elapsed != roundTrip || client.identity.Owner != "bridge-1" {
			t.Errorf("a session on %q took %v", client.identity.Owner, elapsed)
		}
		client.join(channel)
		client.requireEcho()
		require.NoError(t, first.Close())
		client.attach(owner.newCarrier(roundTrip))
		if sessionCount, pathCount, searchCount := owner.getCounts(); sessionCount != 1 || pathCount != 2 || searchCount != 0 {
			t.Errorf("at once, the owner has %d sessions and %d paths after %d searches", sessionCount, pathCount, searchCount)
		}
		client.requireEcho()
	})
}

// newBurstLoss loses 3% of datagrams, in bursts of three on average.
func newBurstLoss(seed uint64) func([]byte) bool {
	var mutex sync.Mutex
	random := mathrand.New(mathrand.NewPCG(seed, 0))
	isLosing := random.Float64() < 0.03
	return func([]byte) bool {
		mutex.Lock()
		defer mutex.Unlock()
		isLosing = random.Float64() < map[bool]float64{false: 0.0103, true: 0.667}[isLosing]
		return !isLosing
	}
}

func TestHandshakeUnderBurstLoss(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		durations := make([]time.Duration, 300)
		for index := range durations {
			lossy, start := owner.newCarrier(roundTrip), time.Now()
			lossy.up.SetFilter(newBurstLoss(uint64(2 * index)))
			lossy.down.SetFilter(newBurstLoss(uint64(2*index + 1)))
			client, channel := owner.createSession(lossy)
			durations[index] = time.Since(start)
			client.join(channel)
			client.requireEcho()
			require.NoError(t, errors.Join(client.Close(), lossy.Close()))
		}
		slices.Sort(durations)
		t.Logf("p90 %v, p99 %v, longest %v", durations[270], durations[297], durations[299])
		if sessionCount, _, _ := owner.getCounts(); sessionCount != len(durations) || durations[270] != roundTrip || durations[297] > 3*time.Second {
			t.Errorf("%d sessions; p90 is %v and p99 %v", sessionCount, durations[270], durations[297])
		}
	})
}

func TestLostDatagramCostsNoTimeoutWhileAnOwnerIsAvoided(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		for _, isUpstream := range []bool{true, false} {
			lossy, start := owner.newCarrier(roundTrip), time.Now()
			var hasDropped atomic.Bool
			map[bool]*carriertest.PipeEnd{true: lossy.up, false: lossy.down}[isUpstream].SetFilter(func([]byte) bool { return hasDropped.Swap(true) })
			_, _, err := lossy.Create(t.Context(), owner.getDirectory, []string{"bridge-1"})
			if expected := roundTrip + earlyRepeatDelay; err != nil || time.Since(start) != expected {
				t.Errorf("isUpstream %t: Create returned %v after %v, expected nil after %v", isUpstream, err, time.Since(start), expected)
			}
		}
	})
}

func TestSlowReliableCarrierGetsOneFlight(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		slow := owner.newCarrier(reliableHelloTimeout * 3 / 4)
		slow.SetPathTraits(session.PathTraits{IsReliable: true})
		sent := recordDatagrams(slow.up)
		_, _, err := slow.Create(t.Context(), owner.getDirectory, []string{"bridge-1"})
		if count := len(sent.listDatagrams()); err != nil || count >= maxFragmentCount {
			t.Errorf("Create returned %v after %d datagrams, expected nil after one flight", err, count)
		}
	})
}

func TestSecondCarrierCompletesTheHandshake(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		first := owner.newCarrier(roundTrip)
		client, channel := owner.createSession(first)
		first.up.SetFilter(dropAll)
		client.join(channel)
		time.Sleep(55 * time.Second)
		client.attach(owner.newCarrier(roundTrip))
		client.requireEcho()
	})
}

func TestIdentifiersDoNotRunOut(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		client, _ := owner.createSession(owner.newCarrier(roundTrip))
		for round := 1; round <= 2; round++ {
			client.identity.pathCount.Add(100_000)
			for range 3 {
				path := client.attach(owner.newCarrier(roundTrip))
				client.requireEcho()
				_ = path.Close()
			}
			if _, _, searchCount := owner.getCounts(); searchCount != round {
				t.Errorf("%d searches after %d jumps of the path ID", searchCount, round)
			}
		}
	})
}

func TestSessionsShareACarrier(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		shared := owner.newCarrier(roundTrip)
		var clients []*testClient
		for range MaxOpenChannels {
			client, channel := owner.createSession(shared)
			client.join(channel)
			clients = append(clients, client)
		}
		if _, err := shared.Attach(clients[0].identity); !errors.Is(err, ErrTooManyChannels) || errors.Is(err, ErrChannelsExhausted) {
			t.Errorf("error is %v, expected an ErrTooManyChannels that a close ends", err)
		}
		for _, client := range clients {
			client.requireEcho()
			require.NoError(t, client.Close())
		}
		require.NoError(t, shared.Err())
	})
}

func TestRelaysSeeNothingInCommon(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		client, _ := owner.createSession(owner.newCarrier(roundTrip))
		var recorders []*recorder
		for range 2 { // Both attach signals carry the same Finished.
			relay := owner.newCarrier(roundTrip)
			recorders = append(recorders, recordDatagrams(relay.up))
			client.attach(relay)
		}
		client.requireEcho()
		second := bytes.Join(recorders[1].listDatagrams(), nil)
		for _, datagram := range recorders[0].listDatagrams() {
			if header, _ := ParseHeader(datagram); header.Kind == KindAttach {
				datagram = header.body
			}
			for offset := range len(datagram) - 8 {
				if part := datagram[offset : offset+8]; bytes.Contains(second, part) || string(part) == "plaintex" {
					t.Fatalf("a relay can recognize %x", part)
				}
			}
		}
	})
}

func TestReplayedCarrierJoinsNothing(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		original := owner.newCarrier(roundTrip)
		recorded := recordDatagrams(original.up)
		client, channel := owner.createSession(original)
		client.join(channel)
		client.requireEcho()
		for _, event := range []func(){func() {}, func() { _ = client.Close() }, owner.restart} {
			event()
			replay := owner.newCarrier(roundTrip)
			for _, datagram := range recorded.listDatagrams() {
				_ = replay.up.WriteDatagrams([][]byte{datagram})
				synctest.Wait()
			}
			if _, pathCount, _ := owner.getCounts(); pathCount != 1 {
				t.Fatalf("the owner accepted %d paths, expected 1", pathCount)
			}
		}
	})
}

func TestOnlyTheOwnerEndsASession(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		client, channel := owner.createSession(owner.newCarrier(roundTrip))
		client.join(channel)
		client.requireEcho()
		_, otherKey, _ := ed25519.GenerateKey(nil)
		for name, forge := range map[string]func(identifier) []byte{
			"no signature":        func(identifier) []byte { return MarshalClose(0, StatusUnknownSession) },
			"another key":         func(own identifier) []byte { return marshalUnknownSession(0, otherKey, own) },
			"another's statement": func(identifier) []byte { return marshalUnknownSession(0, owner.key, identifier{1}) },
		} {
			relay := owner.newCarrier(roundTrip)
			channel := mustSucceed(relay.Attach(client.identity))
			_ = relay.down.WriteDatagrams([][]byte{forge(channel.identifier)})
			<-channel.done
			if errors.Is(channel.Err(), ErrUnknownSession) {
				t.Errorf("a close signal with %s was believed", name)
			}
		}
		client.requireEcho()
	})
}

func TestEndedOrForgottenSessionIsReported(t *testing.T) {
	for name, loseSession := range map[string]func(*testOwner){
		"restart": (*testOwner).restart,
		"timeout": func(*testOwner) { time.Sleep(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithOwner(t, func(t *testing.T, owner *testOwner) {
				client, _ := owner.createSession(owner.newCarrier(roundTrip))
				loseSession(owner)
				client.Session = session.New(session.Config{IsClient: true})
				path := client.attach(owner.newCarrier(roundTrip))
				<-path.Done()
				if !errors.Is(path.Err(), ErrUnknownSession) {
					t.Errorf("error is %v, expected ErrUnknownSession", path.Err())
				}
				if len(owner.server.sessions) != 0 || len(owner.server.index) != 0 {
					t.Error("the owner still holds keys")
				}
			})
		})
	}
}

func TestCreateRejectsAnUnlistedKey(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		owner.directory.Bridges[0].PublicKey, _, _ = ed25519.GenerateKey(nil)
		if _, _, err := owner.newCarrier(roundTrip).Create(t.Context(), owner.getDirectory, nil); err == nil {
			t.Fatal("a node outside the directory became an owner")
		}
	})
}

func TestAlteredFlightsGiveNoSession(t *testing.T) {
	runWithOwner(t, func(t *testing.T, owner *testOwner) {
		// The first fragment has no padding, and its TLS bytes start after 8 of framing.
		for offset := 8; offset < 600; offset += 13 {
			relay := owner.newCarrier(roundTrip)
			end := map[bool]interface{ SetFilter(func([]byte) bool) }{true: relay.up, false: relay.down}[offset%2 == 0]
			end.SetFilter(func(datagram []byte) bool {
				if header, _ := ParseHeader(datagram); header.Kind == KindHello && header.body[0] == 0 {
					datagram[offset] ^= 1
				}
				if len(datagram) > carrier.MinDatagramSize {
					t.Errorf("a fragment has %d bytes", len(datagram))
				}
				return true
			})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			if _, _, err := relay.Create(ctx, owner.getDirectory, nil); err == nil {
				t.Errorf("a change at offset %d was accepted", offset)
			}
			cancel()
		}
	})
}

func addSignalSeeds(f *testing.F) {
	h := mustSucceed(startHandshake(tls.QUICClient(&tls.QUICConfig{TLSConfig: &tls.Config{MinVersion: tls.VersionTLS13, ServerName: "a", NextProtos: []string{applicationProtocol}}})))
	defer h.close()
	var hello []byte
	for _, datagram := range splitFlight(Header{Kind: KindHello, Avoid: []NodeID{{1}}}, h.marshalClientFlight()) {
		hello = carrier.AppendToBatch(hello, datagram)
	}
	f.Add(hello)
	f.Add(carrier.AppendToBatch(hello, newAttachKeys(secret{value: make([]byte, 32)}).marshalAttach(Header{Kind: KindAttach}, 0, nil)))
	f.Add(carrier.AppendToBatch(carrier.AppendToBatch(nil, make([]byte, 40)), MarshalClose(0, StatusUnknownSession)))
}

// FuzzServerChannel checks that no input without a session's keys becomes a path.
func FuzzServerChannel(f *testing.F) {
	addSignalSeeds(f)
	f.Fuzz(func(t *testing.T, batch []byte) {
		datagrams, _ := carrier.ParseBatch(nil, batch)
		runWithOwner(t, func(t *testing.T, owner *testOwner) {
			_ = owner.newCarrier(roundTrip).up.WriteDatagrams(datagrams)
			if _, pathCount, _ := owner.getCounts(); pathCount > 0 {
				t.Fatal("the input became a path")
			}
		})
	})
}

// FuzzMux checks that a relay can neither complete a handshake nor end a session.
func FuzzMux(f *testing.F) {
	addSignalSeeds(f)
	f.Fuzz(func(t *testing.T, batch []byte) {
		datagrams, _ := carrier.ParseBatch(nil, batch)
		runWithOwner(t, func(t *testing.T, owner *testOwner) {
			relay := owner.newCarrier(roundTrip)
			client, channel := owner.createSession(relay)
			client.join(channel)
			_ = relay.down.WriteDatagrams(datagrams)
			synctest.Wait()
			if errors.Is(channel.Err(), ErrUnknownSession) || client.Err() != nil {
				t.Fatalf("the input ended the session: %v, %v", channel.Err(), client.Err())
			}
			relay = owner.newCarrier(roundTrip)
			relay.up.SetFilter(dropAll)
			time.AfterFunc(time.Millisecond, func() { _ = relay.down.WriteDatagrams(datagrams) })
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, _, err := relay.Create(ctx, owner.getDirectory, nil); err == nil {
				t.Fatal("the input completed a handshake")
			}
		})
	})
}

func BenchmarkSearchSessions(b *testing.B) {
	for _, sessionCount := range []int{4000, 25_000} {
		b.Run(fmt.Sprint(sessionCount), func(b *testing.B) {
			_, key, _ := ed25519.GenerateKey(nil)
			server := mustSucceed(NewServer[int]("bridge-1", key))
			for range sessionCount {
				server.updateIndex(&sessionKeys[int]{attachKeys: newAttachKeys(secret{value: []byte(rand.Text())})})
			}
			for b.Loop() {
				server.searchSessions(&identifier{1})
			}
		})
	}
}
