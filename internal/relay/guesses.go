package relay

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/clock"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// Attempts that are not paced may run at the same time. Together they send guessBurst
	// guesses at once, a full attempt for each slot, and guessesPerSecond after that.
	guessBurst       = signaling.MaxSlots * nat.MaxGuessCount
	guessesPerSecond = 2
	// maxGuessBacklog bounds the overdue guesses that are sent at once. A hidden tab may wake
	// only once a second, and one that was frozen must not make up for all that time.
	maxGuessBacklog = time.Second - nat.GuessInterval
)

var (
	errGuessAddress = errors.New("the proven address is not public")
	errGuessBudget  = errors.New("the relay's budget of guesses is spent")
	errCannotPace   = errors.New("paced punching is off, in progress for another client, or beyond the budget of guesses")
)

// guessState is what a relay keeps for the guesses of all its matches. Relay.mutex guards it.
type guessState struct {
	unpacedRate *rate.Limiter
	// isPacing is set during a paced attempt. Firefox limits the STUN packets of the whole
	// browser, so a second attempt would displace the consent checks of connected clients.
	isPacing bool
	// usageByAddress has the addresses with guesses in the last hour, so at most maxGuessesPerHour. It is never saved.
	usageByAddress map[netip.Addr]*GuessUsage
	// probeTime is a probe's time at measurementTime, or zero. The relay's clock may be wrong.
	probeTime       time.Time
	measurementTime clock.Timestamp
}

// getVerificationTime returns the time against which address proofs are checked.
func (s *guessState) getVerificationTime() time.Time {
	now, probeNow := time.Now(), s.probeTime.Add(s.measurementTime.GetAge())
	// A slightly fast probe would make the proofs of a slightly slow one expire early.
	if lag := probeNow.Sub(now); s.probeTime.IsZero() || (lag > 0 && lag <= nat.MaxClockSkew) {
		return now
	}
	return probeNow
}

func newGuessState() guessState {
	return guessState{unpacedRate: rate.NewLimiter(guessesPerSecond, guessBurst), usageByAddress: map[netip.Addr]*GuessUsage{}}
}

// acceptsPaced reports whether a paced attempt can start now, finish, and still leave
// guessBurst guesses to the other methods. It needs mutex.
func (r *Relay) acceptsPaced() bool {
	return !r.guesses.isPacing && nat.GetGuessPolicy(r.config.Store.Current()).Allows(nat.MethodPaced) &&
		r.usage.Guesses.countRemaining(time.Now()) >= nat.MaxPacedGuessCount+guessBurst
}

// startGuesses sends guesses until ICE connects or ctx ends. It is the only function that
// starts any, and it trusts neither the client nor the broker.
func (r *Relay) startGuesses(ctx context.Context, guesses nat.Guesses, answer Answer) error {
	address, err := r.verifyAddress(guesses)
	if err != nil {
		return err
	}
	if guesses.IsPaced && !r.beginPacing() {
		return errCannotPace
	}
	go func() {
		if guesses.IsPaced {
			defer r.endPacing()
		}
		guessCount, err := r.sendGuesses(ctx, address, guesses, answer)
		if err != nil {
			r.config.OnEvent("guesses_refused", "count", guessCount, "error", err.Error())
			return
		}
		r.config.OnEvent("guesses_sent", "count", guessCount)
	}()
	return nil
}

func (r *Relay) beginPacing() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.acceptsPaced() {
		return false
	}
	r.guesses.isPacing = true
	return true
}

func (r *Relay) endPacing() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.guesses.isPacing = false
}

func (r *Relay) sendGuesses(ctx context.Context, address netip.Addr, guesses nat.Guesses, answer Answer) (guessCount int, err error) {
	dueTime := time.Now().Add(nat.GuessDelay)
	if backoff.Sleep(ctx, nat.GuessDelay) != nil {
		return 0, nil
	}
	reservedCount, release := r.reserveGuesses(address, guesses.CountPorts())
	defer func() { release(reservedCount - guessCount) }()
	for ; guessCount < guesses.CountPorts(); guessCount++ {
		if backoff.Sleep(ctx, time.Until(dueTime)) != nil {
			break
		}
		dueTime = dueTime.Add(nat.GuessInterval + max(time.Since(dueTime)-maxGuessBacklog, 0))
		if guessCount == reservedCount || (!guesses.IsPaced && !r.guesses.unpacedRate.Allow()) {
			return guessCount, errGuessBudget
		}
		if !answer.SendGuess(netip.AddrPortFrom(address, guesses.GetPort(guessCount))) {
			break
		}
	}
	return guessCount, nil
}

// verifyAddress returns the address that a probe has recently signed for guesses.
func (r *Relay) verifyAddress(guesses nat.Guesses) (netip.Addr, error) {
	proof, err := nat.ParseAddressProof(guesses.AddressProof)
	if err != nil {
		return netip.Addr{}, err
	}
	target := nat.Descriptor{Candidates: []nat.Candidate{{Address: netip.AddrPortFrom(proof.Address, guesses.FirstPort)}}}
	if len(r.filterCandidates(target).Candidates) == 0 {
		return netip.Addr{}, errGuessAddress
	}
	r.mutex.Lock()
	now := r.guesses.getVerificationTime()
	r.mutex.Unlock()
	return proof.Address, proof.Verify(r.config.Store.Current().Probes, now)
}
