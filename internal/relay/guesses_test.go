package relay

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/clock"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func makePaced(offer nat.Descriptor) nat.Descriptor {
	offer.Guesses.IsPaced = true
	return offer
}

func pollAcceptsPaced(r *Relay) bool {
	return pollHost{Relay: r}.PrepareStep(func() {}).Poll.AcceptsPaced
}

func TestOnePacedAttemptRunsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, recorder, probeKey := newGuessingRelay(t, directory.Switches{})
		offer := makePaced(newGuessOffer("198.18.0.9", nat.MaxGuessCount, probeKey, time.Now()))
		if !pollAcceptsPaced(r) {
			t.Error("a new relay does not announce AcceptsPaced")
		}
		start := time.Now()
		guessCount := len(recorder.listGuesses(t, r, offer))
		if limit := int(16 * time.Since(start).Seconds()); guessCount > limit || len(recorder.lastOffer.Candidates) > 0 {
			t.Errorf("%d guesses and checks to %v; expected at most %d guesses, and no unproven candidate", guessCount, recorder.lastOffer.Candidates, limit)
		}
		if _, _, err := r.answerOffer(t.Context(), offer); !errors.Is(err, errCannotPace) || pollAcceptsPaced(r) {
			t.Errorf("a second attempt has error %v and AcceptsPaced is %v, expected errCannotPace and false", err, pollAcceptsPaced(r))
		}
		time.Sleep(time.Minute)
		guessCount += len(recorder.listGuesses(t, r))
		if guessCount != 800 || !pollAcceptsPaced(r) {
			t.Errorf("AcceptsPaced is %v after %d guesses, expected true after 800", pollAcceptsPaced(r), guessCount)
		}
	})
}

func TestPacedOfferIsDeclinedWithoutAProofOrTheSwitch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for expected, switches := range map[error]directory.Switches{nat.ErrProofSignature: {}, errCannotPace: {DisablePacedPunching: true, EnableBirthdayPunching: true}} {
			r, recorder, probeKey := newGuessingRelay(t, switches)
			offer := makePaced(newGuessOffer("198.18.0.9", nat.MaxGuessCount, probeKey, time.Now()))
			if !switches.DisablePacedPunching {
				offer.Guesses.AddressProof[3]++
			}
			_, _, err := r.answerOffer(t.Context(), offer)
			if guesses := recorder.listGuesses(t, r); !errors.Is(err, expected) || len(guesses) > 0 || pollAcceptsPaced(r) == switches.DisablePacedPunching {
				t.Errorf("%+v: error %v, %d guesses and AcceptsPaced %v; expected error %v and no guess", switches, err, len(guesses), pollAcceptsPaced(r), expected)
			}
		}
	})
}

func TestNoHourHasMoreThan5000Guesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, recorder, probeKey := newGuessingRelay(t, directory.Switches{})
		totalCounts := []int{0} // by minute
		for minute := 1; minute <= 150; minute++ {
			// Either offer may be declined.
			_, _, _ = r.answerOffer(t.Context(), makePaced(newGuessOffer("198.18.0.9", nat.MaxGuessCount, probeKey, time.Now())))
			_, _, _ = r.answerOffer(t.Context(), newGuessOffer("198.18.0.9", nat.MaxPredictionGuessCount, probeKey, time.Now()))
			time.Sleep(time.Minute - setupTimeout)
			totalCounts = append(totalCounts, totalCounts[minute-1]+len(recorder.listGuesses(t, r)))
			if hourCount := totalCounts[minute] - totalCounts[max(minute-60, 0)]; hourCount > 5000 {
				t.Fatalf("%d guesses in the hour before minute %d, expected at most 5000", hourCount, minute)
			}
		}
		if totalCounts[150] < 12500 {
			t.Errorf("%d guesses in 150 minutes, expected at least 12500", totalCounts[150])
		}
	})
}

// pausingAnswer blocks in its first guess, as if the process were suspended.
type pausingAnswer struct {
	Answer
	countsByTime map[time.Time]int
}

func (a pausingAnswer) SendGuess(netip.AddrPort) bool {
	a.countsByTime[time.Now()]++
	if len(a.countsByTime) == 1 {
		time.Sleep(20 * time.Second)
	}
	return true
}

func TestSuspendedRelaySendsAtMost16OverdueGuesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := newGuessingRelay(t, directory.Switches{})
		answer, guesses := pausingAnswer{countsByTime: map[time.Time]int{}}, nat.Guesses{FirstPort: 2000, Stride: 1, Count: nat.MaxGuessCount, IsPaced: true}
		_, err := r.sendGuesses(t.Context(), netip.MustParseAddr("198.18.0.9"), guesses, answer)
		require.NoError(t, err)
		if maxCount := slices.Max(slices.Collect(maps.Values(answer.countsByTime))); maxCount != 16 {
			t.Errorf("%d guesses at once, expected 16", maxCount)
		}
	})
}

func TestAddressProofsAreCheckedDespiteWrongClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The offsets are from the relay's present clock.
		for _, test := range []struct {
			wallStep, probeOffset, issueOffset time.Duration
			isAccepted                         bool
		}{
			{-15 * time.Minute, 0, 0, true},
			{-15 * time.Minute, 0, -11 * time.Minute, false},
			{0, -4 * time.Minute, 4 * time.Minute, true},
			{0, 4 * time.Minute, -9 * time.Minute, true},
			{0, 4 * time.Minute, -11 * time.Minute, false},
			{0, time.Hour, time.Hour, true},
			{0, time.Hour, 0, false},
			{0, -time.Hour, -time.Hour, true},
			{0, 0, 11 * time.Minute, false},
		} {
			r, _, probeKey := newGuessingRelay(t, directory.Switches{})
			r.guesses.probeTime, r.guesses.measurementTime = time.Now().Add(test.probeOffset), clock.Now()
			time.Sleep(20 * time.Minute)
			r.guesses.measurementTime.Wall = r.guesses.measurementTime.Wall.Add(-test.wallStep)
			offer := newGuessOffer("198.18.0.9", nat.MaxGuessCount, probeKey, time.Now().Add(test.issueOffset))
			if _, err := r.verifyAddress(offer.Guesses); (err == nil) != test.isAccepted {
				t.Errorf("%+v: the error is %v", test, err)
			}
		}
	})
}
