package guess_test

import (
	"errors"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/guess"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const roundTrip = 100 * time.Millisecond

// fixture is a client behind a sequential NAT, a STUN server and a probe, in virtual time.
type fixture struct {
	t                *testing.T
	directory        directory.Directory
	discoverer       *discovery.Discoverer
	guesser          *guess.Guesser
	isProbeBlocked   atomic.Bool
	probePacketCount atomic.Int32
	// replacedProbeDirectory lists only another probe.
	replacedProbeDirectory directory.Directory
}

func startFixture(t *testing.T) *fixture {
	internet := nattest.New(t, roundTrip)
	probe, stunServers := internet.AddProbe(false), internet.AddProbe(false).ListSTUNServers()
	f := &fixture{t: t, directory: directory.Directory{Probes: []directory.Endpoint{probe.Endpoint}, ProofServers: probe.ListSTUNServers()}}
	replacement := internet.AddProbe(false)
	f.replacedProbeDirectory = directory.Directory{Probes: []directory.Endpoint{replacement.Endpoint}, ProofServers: replacement.ListSTUNServers()}
	f.discoverer = discovery.New(discovery.Config{Network: internet.AddHost(nat.Symmetric), GetServers: func() []string { return stunServers }})
	f.guesser = guess.New(guess.Config{Discovery: f.discoverer, GetDirectory: func() *directory.Directory { return &f.directory }, Logger: slog.New(slog.DiscardHandler)})
	probeAddress := netip.MustParseAddrPort(f.directory.ProofServers[0])
	internet.SetFilter(func(_, destination netip.AddrPort, payload []byte) bool {
		if destination == probeAddress {
			f.probePacketCount.Add(1)
			return !f.isProbeBlocked.Load()
		}
		if destination.String() == stunServers[0] && len(payload) != 20 {
			t.Errorf("the ordinary STUN server got a request of %d bytes, expected a bare header", len(payload))
		}
		return true
	})
	internet.Start()
	t.Cleanup(f.guesser.Close)
	return f
}

// prepareAttempt returns the attempt for a new offer, and the time that it added.
func (f *fixture) prepareAttempt() (*guess.Attempt, time.Duration) {
	socket, err := f.discoverer.OpenSocket()
	require.NoError(f.t, err)
	defer socket.Close()
	sample := guess.Sample{Time: time.Now(), Address: f.discoverer.Gather(f.t.Context(), socket).Mapped}
	start := time.Now()
	return f.guesser.Prepare(f.t.Context(), sample, guess.Request{Methods: nat.GetGuessPolicy(&f.directory)}), time.Since(start)
}

func TestOnlyTheFirstOfferWaitsForAProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		for index := range 20 {
			attempt, delay := f.prepareAttempt()
			if attempt == nil || delay > 3*roundTrip || (index > 0 && delay > 0) {
				t.Fatalf("offer %d has attempt %+v after %v", index, attempt, delay)
			}
			proof, err := nat.ParseAddressProof(attempt.Guesses.AddressProof)
			require.NoError(t, err)
			require.NoError(t, proof.Verify(f.directory.Probes, time.Now().Add(30*time.Second)))
			offer := nat.Descriptor{Guesses: attempt.Guesses}
			require.NoError(t, attempt.Secret.CheckOffer(offer))
			if err := nat.NewProofSecret().CheckOffer(offer); !errors.Is(err, nat.ErrProofOwner) {
				t.Fatalf("error with another secret is %v, expected ErrProofOwner", err)
			}
			time.Sleep(2 * time.Minute)
		}
		if count := f.probePacketCount.Load(); count > 8 {
			t.Errorf("the probe got %d packets in 40 minutes, expected at most 8", count)
		}
	})
}

func TestBlockedProbeDelaysOneOfferAndIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.isProbeBlocked.Store(true)
		for index := range 20 {
			if attempt, delay := f.prepareAttempt(); attempt != nil || (index > 0 && delay > 0) {
				t.Fatalf("offer %d has attempt %+v after %v, expected none at once", index, attempt, delay)
			}
			time.Sleep(time.Second)
		}
		f.isProbeBlocked.Store(false)
		time.Sleep(time.Minute)
		f.prepareAttempt()
		time.Sleep(time.Second)
		if attempt, _ := f.prepareAttempt(); attempt == nil {
			t.Error("no attempt after the block has ended")
		}
	})
}

func TestProofOfARemovedProbeIsReplacedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.prepareAttempt()
		f.directory = f.replacedProbeDirectory
		attempt, _ := f.prepareAttempt()
		if attempt == nil {
			t.Fatal("no attempt after the probe was replaced")
		}
		proof, err := nat.ParseAddressProof(attempt.Guesses.AddressProof)
		require.NoError(t, err)
		require.NoError(t, proof.Verify(f.directory.Probes, time.Now()))
	})
}

func TestProbeIsNotContactedForAMethodThatIsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.directory.Switches = directory.Switches{DisablePortPrediction: true, EnableBirthdayPunching: true}
		if attempt, _ := f.prepareAttempt(); attempt != nil || f.probePacketCount.Load() > 0 {
			t.Errorf("attempt is %+v after %d packets to the probe, expected none", attempt, f.probePacketCount.Load())
		}
	})
}

func TestNetworkChangeDuringAMeasurementRepeatsIt(t *testing.T) {
	for delay := roundTrip + 5*time.Millisecond; delay < 4*roundTrip; delay += roundTrip / 4 {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t)
			time.AfterFunc(delay, f.guesser.Reset)
			f.prepareAttempt()
			time.Sleep(time.Second)
			if attempt, _ := f.prepareAttempt(); attempt == nil {
				t.Errorf("no attempt after a Reset at %v", delay)
			}
		})
	}
}

func TestFirstOfferFromALinkHasGuesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.directory = *directory.NewLink(nil, &f.directory).Bootstrap
		if attempt, _ := f.prepareAttempt(); attempt == nil {
			t.Error("no attempt before the first directory")
		}
	})
}

func TestRepeatedOfferCountsOnceAgainstTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		socket, err := f.discoverer.OpenSocket()
		require.NoError(t, err)
		defer socket.Close()
		sample := guess.Sample{Time: time.Now(), Address: f.discoverer.Gather(t.Context(), socket).Mapped}
		for range 10 {
			f.guesser.Prepare(t.Context(), sample, guess.Request{})
		}
		freeCount := 0
		for f.guesser.ReserveMapping(guess.Plan{}) == 0 {
			freeCount++
		}
		if expected := 200 - 2 - guess.SampleCount; freeCount != expected {
			t.Errorf("%d free mappings after one offer and one measurement, expected %d", freeCount, expected)
		}
	})
}

func TestProofExpiresAlthoughTheClockIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.prepareAttempt()
		f.guesser.StepWallClock(-time.Hour)
		time.Sleep(nat.AddressProofLifetime + time.Minute)
		attempt, _ := f.prepareAttempt()
		if attempt == nil {
			t.Fatal("no attempt after the proof's lifetime")
		}
		proof, err := nat.ParseAddressProof(attempt.Guesses.AddressProof)
		require.NoError(t, err)
		require.NoError(t, proof.Verify(f.directory.Probes, time.Now()))
	})
}
