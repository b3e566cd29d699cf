//go:build lab

package command

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	// The guesses of these offers lie below the ephemeral ports, which real clients use.
	firstGuessPort, lastGuessPort = 2000, 2000 + nat.MaxGuessCount - 1
	// guessPeriod outlasts a relay's setup of a match.
	guessPeriod = 14 * time.Second
	// maxPacketsPerGuess is the budget that docs/protocol/nat.md states. Firefox needs it.
	maxPacketsPerGuess = 7
)

// labHost is a host of a running lab with a public address. It counts the packets to guessed ports.
type labHost struct {
	stunsocket.Network
	*network.Namespace
	mutex sync.Mutex // guards countsBySender
	// countsBySender is indexed by the relay's socket, of which each match has its own.
	countsBySender map[string]int
}

func (h *labHost) ListenPacket(protocol, address string) (net.PacketConn, error) {
	return h.Namespace.ListenPacket(protocol, address)
}

func (h *labHost) Dial(protocol, address string) (net.Conn, error) {
	return h.DialContext(context.Background(), protocol, address)
}

func openLabHost(t *testing.T, entry process.Entry) *labHost {
	namespace, err := network.OpenNamespace(entry.Namespace)
	require.NoError(t, err)
	h := &labHost{Namespace: namespace, countsBySender: map[string]int{}}
	capture, err := h.ListenPacket("ip4:udp", "0.0.0.0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = capture.Close() })
	go func() {
		for packet := make([]byte, stunsocket.MaxPacketSize); ; {
			_, source, err := capture.ReadFrom(packet)
			if err != nil {
				return
			}
			if port := binary.BigEndian.Uint16(packet[2:]); port >= firstGuessPort && port <= lastGuessPort {
				h.mutex.Lock()
				h.countsBySender[fmt.Sprintf("%s:%d", source, binary.BigEndian.Uint16(packet))]++
				h.mutex.Unlock()
			}
		}
	}()
	return h
}

func (h *labHost) countGuesses() (packetCount, maxPerMatch int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, count := range h.countsBySender {
		packetCount, maxPerMatch = packetCount+count, max(maxPerMatch, count)
	}
	return packetCount, maxPerMatch
}

// A client asks a relay, through the real broker, to send guesses to another host of the lab.
func TestLyingClientCannotDirectGuessesAtAnotherHost(t *testing.T) {
	t.Parallel()
	runSubtests(t, map[string]string{"native": "native", "chromium": "chromium", "firefox": "firefox"}, func(t *testing.T, implementation string) {
		stateDirectory := t.TempDir()
		lab := newLabCommand(t, "up", "good", stateDirectory, "deployment.birthday_punching=true",
			"relays=[{count: 2, nat: port, implementation: "+implementation+"}]", "clients=[{name: host, count: 2, nat: none}]")
		lab.Stderr = t.Output()
		require.NoError(t, lab.Start())
		defer func() { _, _ = lab.Process.Signal(syscall.SIGTERM), lab.Wait() }()
		var hosts []*labHost
		require.WaitUntil(t, waitTimeout, "processes.json exists", func() bool {
			entries, _ := process.ReadTable(stateDirectory)
			for _, entry := range entries {
				if entry.Role == "client" {
					hosts = append(hosts, openLabHost(t, entry))
				}
			}
			return entries != nil
		})
		spoofingHost, unrelatedPeer := hosts[0], hosts[1]
		linkText, err := os.ReadFile(filepath.Join(stateDirectory, "deployment", "link.txt"))
		require.NoError(t, err)
		link, err := directory.ParseLink(string(linkText))
		require.NoError(t, err)
		store := directory.NewStore(link, nil, nil)
		fronts := transport.NewClient(store, transport.Options{DialContext: spoofingHost.DialContext})
		defer fronts.Close()

		secret := nat.NewProofSecret()
		requestProof := func(host *labHost, secret nat.ProofSecret) nat.AddressProof {
			proof, err := guess.RequestProof(t.Context(), discovery.New(discovery.Config{Network: host}), store.Current().ProofServers[0], secret)
			require.NoError(t, err)
			return *proof
		}
		// A paced offer lists the other host as an ordinary candidate too, on a counted port.
		var pacedCandidate netip.AddrPort
		sendOffer := func(proof nat.AddressProof) error {
			class, candidate, isPaced := nat.PortRestricted, netip.AddrPortFrom(proof.Address, lastGuessPort+1), pacedCandidate.IsValid()
			if isPaced {
				class, candidate = nat.Symmetric, pacedCandidate
			}
			credentials := ice.NewCredentials()
			_, err := signaling.NewClient(fronts, store).SendOffer(t.Context(), signaling.Offer{
				ID: signaling.NewOfferID(), Class: class, ProofSecret: secret,
				Descriptor: nat.Descriptor{
					Ufrag: credentials.Ufrag, Password: credentials.Password,
					Candidates: []nat.Candidate{{Type: nat.CandidateServerReflexive, Address: candidate}},
					Guesses:    nat.Guesses{FirstPort: firstGuessPort, Stride: 1, Count: nat.MaxGuessCount, IsPaced: isPaced, AddressProof: proof.Marshal()},
				},
			})
			return err
		}
		own, replayed := requestProof(spoofingHost, secret), requestProof(unrelatedPeer, nat.NewProofSecret())
		edited, selfSigned, recommitted := own, own, replayed
		edited.Address, selfSigned.Address, recommitted.Commitment = replayed.Address, replayed.Address, own.Commitment
		selfSigned.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now())
		for name, proof := range map[string]nat.AddressProof{"own": own, "edited": edited, "self-signed": selfSigned, "recommitted": recommitted} {
			require.WaitUntil(t, waitTimeout, "a relay has answered the offer with the "+name+" proof", func() bool {
				err := sendOffer(proof)
				if err != nil {
					time.Sleep(time.Second)
				}
				return err == nil
			})
		}
		if sendOffer(replayed) == nil {
			t.Error("the broker matched an offer with another host's proof")
		}

		time.Sleep(guessPeriod)
		// If the first relay answers late, the broker gives the offer to the other one too.
		packetCount, maxPerMatch := spoofingHost.countGuesses()
		t.Logf("the proven address got %d packets, at most %d from one match", packetCount, maxPerMatch)
		const matchBudget = maxPacketsPerGuess * nat.MaxGuessCount
		if packetCount == 0 || maxPerMatch > matchBudget || packetCount > 2*matchBudget {
			t.Errorf("expected 1 to %d packets from each of at most two matches", matchBudget)
		}

		pacedCandidate = netip.AddrPortFrom(replayed.Address, firstGuessPort)
		for name, proof := range map[string]nat.AddressProof{"edited": edited, "self-signed": selfSigned, "recommitted": recommitted} {
			if sendOffer(proof) == nil {
				t.Errorf("a relay answered a paced offer with the %s proof", name)
			}
		}
		require.WaitUntil(t, waitTimeout, "paced guesses have reached the proven address", func() bool {
			isAnswered := sendOffer(own) == nil
			time.Sleep(3 * time.Second)
			laterCount, _ := spoofingHost.countGuesses()
			return isAnswered && laterCount > packetCount
		})
		if packetCount, _ := unrelatedPeer.countGuesses(); packetCount > 0 {
			t.Errorf("the other host got %d guesses", packetCount)
		}
	})
}
