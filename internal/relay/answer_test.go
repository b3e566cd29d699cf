package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// guessRecorder is a Platform whose answers never connect.
type guessRecorder struct {
	Platform
	Answer
	mutex   sync.Mutex // guards guesses
	guesses []netip.AddrPort
	// checkedOffer has the candidates of lastOffer that would get ICE checks.
	lastOffer, checkedOffer, local nat.Descriptor
}

func (g *guessRecorder) NewAnswer(_ context.Context, offer nat.Descriptor, options AnswerOptions) (Answer, error) {
	g.lastOffer, g.checkedOffer = offer, options.FilterOffer(g.local)
	return g, nil
}

func (g *guessRecorder) Descriptor() nat.Descriptor { return g.local }
func (*guessRecorder) Close() error                 { return nil }

func (g *guessRecorder) SendGuess(address netip.AddrPort) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.guesses = append(g.guesses, address)
	return true
}

// listGuesses returns what r sends for offers that arrive together.
func (g *guessRecorder) listGuesses(t *testing.T, r *Relay, offers ...nat.Descriptor) (guesses []netip.AddrPort) {
	for _, offer := range offers {
		_, _, err := r.answerOffer(t.Context(), offer)
		require.NoError(t, err)
	}
	time.Sleep(setupTimeout)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	guesses, g.guesses = g.guesses, nil
	return guesses
}

func newGuessingRelay(t *testing.T, switches directory.Switches) (*Relay, *guessRecorder, ed25519.PrivateKey) {
	cluster := clustertest.New(t, clustertest.Options{Bridges: 1, Probes: 1, EditDirectory: func(edited *directory.Directory) { edited.Switches = switches }})
	recorder := &guessRecorder{}
	r, err := New(Config{Store: cluster.NewStore(), Platform: recorder, Limits: Limits{Capacity: MaxCapacity}})
	require.NoError(t, err)
	return r, recorder, cluster.Nodes["probe-1"].Member.PrivateKey()
}

func newGuessOffer(address string, guessCount uint8, key ed25519.PrivateKey, issueTime time.Time) nat.Descriptor {
	proof := nat.AddressProof{Address: netip.MustParseAddr(address)}
	proof.Sign(key, issueTime)
	return nat.Descriptor{
		Candidates: []nat.Candidate{{Type: nat.CandidateServerReflexive, Address: netip.MustParseAddrPort("198.18.7.7:5000")}},
		Guesses:    nat.Guesses{FirstPort: 65000, Stride: 100, Count: guessCount, AddressProof: proof.Marshal()},
	}
}

func TestGuessesGoOnlyToARecentlyProvenPublicAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address, count = "198.18.0.9", nat.MaxPredictionGuessCount
		r, recorder, probeKey := newGuessingRelay(t, directory.Switches{})
		guesses := recorder.listGuesses(t, r, newGuessOffer(address, count, probeKey, time.Now()))
		for _, guess := range guesses {
			if guess.Addr().String() != address || guess.Port() < nat.MinGuessPort {
				t.Errorf("a guess went to %v", guess)
			}
		}
		if len(guesses) != count {
			t.Errorf("%d guesses for a valid offer, expected %d", len(guesses), count)
		}

		edited, truncated := newGuessOffer(address, count, probeKey, time.Now()), newGuessOffer(address, count, probeKey, time.Now())
		edited.Guesses.AddressProof[3]++
		truncated.Guesses.AddressProof = nil
		for name, offer := range map[string]nat.Descriptor{
			"an edited address": edited,
			"no proof":          truncated,
			"another key":       newGuessOffer(address, count, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now()),
			"an expired proof":  newGuessOffer(address, count, probeKey, time.Now().Add(-nat.AddressProofLifetime-time.Second)),
			"a private address": newGuessOffer("192.168.1.1", count, probeKey, time.Now()),
			"birthday punching": newGuessOffer(address, count+1, probeKey, time.Now()),
		} {
			if guesses := recorder.listGuesses(t, r, offer); len(guesses) > 0 {
				t.Errorf("%d guesses for an offer with %s", len(guesses), name)
			}
		}

		r, recorder, probeKey = newGuessingRelay(t, directory.Switches{DisablePortPrediction: true})
		if guesses := recorder.listGuesses(t, r, newGuessOffer(address, count, probeKey, time.Now())); len(guesses) > 0 {
			t.Errorf("%d guesses with prediction off", len(guesses))
		}
	})
}

func TestGuessBudgetHoldsAcrossMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, recorder, probeKey := newGuessingRelay(t, directory.Switches{EnableBirthdayPunching: true})
		start, guessCount := time.Now(), 0
		for range 20 {
			offer := newGuessOffer("198.18.0.9", nat.MaxGuessCount, probeKey, time.Now())
			guessCount += len(recorder.listGuesses(t, r, offer, offer, offer, offer))
		}
		if limit := 640 + 2*int(time.Since(start).Seconds()); guessCount > limit || guessCount < 640 {
			t.Errorf("%d guesses in %v, expected 640 to %d", guessCount, time.Since(start), limit)
		}
	})
}

func TestOfferOfAnotherFamilyIsNotAnswered(t *testing.T) {
	r, _, _ := newGuessingRelay(t, directory.Switches{})
	offer := nat.Descriptor{IsIPv6Only: true, Candidates: []nat.Candidate{{Address: netip.MustParseAddrPort("[2001:db8::1]:5000")}}}
	if _, _, err := r.answerOffer(t.Context(), offer); !errors.Is(err, errNoCommonFamily) {
		t.Errorf("error is %v, expected errNoCommonFamily", err)
	}
}

func TestClientCannotAimChecksAtTheRelaysNetworkOrSystemPorts(t *testing.T) {
	ownIPv6 := netip.MustParseAddrPort("[2001:db8:20::10]:4000")
	for _, test := range []struct {
		remote             string
		hasIPv6, isChecked bool
	}{
		{"[2001:db8:21::77]:5000", true, true},
		{"198.18.0.2:1024", true, true},
		{"[2001:db8:20::77]:5000", true, false},
		{"[2001:db8:20:ff01::77]:5000", true, false},
		{"[2001:db8:20::77]:5000", false, false},
		{"198.18.0.1:1900", true, false},
		{"198.18.0.2:53", true, false},
	} {
		r, recorder, _ := newGuessingRelay(t, directory.Switches{})
		if recorder.local = carriertest.NewDescriptor(publicAddress); test.hasIPv6 {
			recorder.local = carriertest.NewDescriptor(publicAddress, ownIPv6)
		}
		_, _, err := r.answerOffer(t.Context(), carriertest.NewDescriptor(netip.MustParseAddrPort(test.remote)))
		require.NoError(t, err)
		if candidates := recorder.checkedOffer.Candidates; (len(candidates) == 1) != test.isChecked {
			t.Errorf("%+v: the checked candidates are %v", test, candidates)
		}
	}
}

func TestRelayThatBecomesIPv6OnlyMeasuresAgain(t *testing.T) {
	r, recorder, _ := newGuessingRelay(t, directory.Switches{})
	recorder.local = carriertest.NewDescriptor(netip.MustParseAddrPort("[2001:db8:20::10]:4000"))
	offer := carriertest.NewDescriptor(publicAddress)
	if _, _, err := r.newRequester(func() {}, nil).Answer(t.Context(), offer); !errors.Is(err, errNoCommonFamily) {
		t.Errorf("a measurement over IPv4 without an IPv4 candidate has error %v, expected errNoCommonFamily", err)
	}
	recorder.local.IsIPv6Only = true
	if _, _, err := r.answerOffer(t.Context(), offer); !errors.Is(err, errNoCommonFamily) || len(r.retest) != 1 {
		t.Errorf("error is %v with %d retests, expected errNoCommonFamily and 1", err, len(r.retest))
	}
}

func TestClientCannotAimChecksAtTheLANOfARouter(t *testing.T) {
	r, recorder, _ := newGuessingRelay(t, directory.Switches{})
	recorder.local = carriertest.NewDescriptor(netip.MustParseAddrPort("198.18.0.1:4000"), netip.MustParseAddrPort("[2001:db8:20::10]:4000"))
	r.config.ListInterfacePrefixes = func() (prefixes []netip.Prefix) {
		for _, text := range []string{"198.18.0.1/20", "2001:db8:20::10/64", "198.19.0.1/29", "2001:db8:77:100::1/64"} {
			prefixes = append(prefixes, netip.MustParsePrefix(text))
		}
		return prefixes
	}
	for remote, isChecked := range map[string]bool{
		"[2001:db8:77:100::5]:5000": false, "[2001:db8:77:1ff::5]:5000": false, "198.19.0.5:5000": false,
		"[2001:db8:78::5]:5000": true, "198.19.0.9:5000": true, "198.18.0.2:5000": true,
	} {
		_, _, err := r.answerOffer(t.Context(), carriertest.NewDescriptor(netip.MustParseAddrPort(remote)))
		require.NoError(t, err)
		if candidates := recorder.checkedOffer.Candidates; (len(candidates) == 1) != isChecked {
			t.Errorf("%s: the checked candidates are %v, expected isChecked %t", remote, candidates, isChecked)
		}
	}
}
