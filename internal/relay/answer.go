package relay

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// All clients together can make a relay send guessBurst guesses at once, a full attempt
// for each slot, and guessesPerSecond after that.
const (
	guessBurst       = signaling.MaxSlots * carrier.MaxGuessCount
	guessesPerSecond = 2
)

var (
	errNoCommonFamily = errors.New("the offer and the answer have no address family in common")
	errGuessAddress   = errors.New("the proven address is not public")
	errGuessBudget    = errors.New("the relay's budget of guesses is spent")
)

// guessState is what a relay keeps for the guesses of all its matches.
type guessState struct {
	budget *rate.Limiter
	// clockOffset is a probe's time less the relay's, whose clock may be wrong.
	// Relay.mutex guards it.
	clockOffset time.Duration
}

func newGuessState() guessState {
	return guessState{budget: rate.NewLimiter(guessesPerSecond, guessBurst)}
}

// answerOffer keeps private addresses out of both descriptors, so that a client
// can neither reach nor learn the volunteer's local network. The offer's guesses
// are sent until ICE connects or ctx ends.
func (r *Relay) answerOffer(ctx context.Context, offer carrier.Descriptor) (Answer, carrier.Descriptor, error) {
	offer = r.filterCandidates(offer)
	answer, err := r.config.Platform.NewAnswer(ctx, offer)
	if err != nil {
		r.config.OnEvent("answer_failed", "error", err.Error())
		return nil, carrier.Descriptor{}, err
	}
	descriptor := r.filterCandidates(answer.Descriptor())
	if len(descriptor.Candidates) > 0 {
		r.signaler.ObserveDescriptor(descriptor)
	}
	relayProfile := nat.Profile{Class: r.GetStatus().NATClass, Families: nat.GetFamilies(descriptor)}
	if relayProfile.Families&nat.GetFamilies(offer) == 0 {
		r.config.OnEvent("answer_failed", "error", errNoCommonFamily.Error())
		return nil, descriptor, errors.Join(errNoCommonFamily, answer.Close())
	}
	if nat.ShouldGuess(nat.GetClientProfile(nat.Symmetric, offer, nat.GetGuessPolicy(r.config.Store.Current())), relayProfile) {
		go func() {
			if guessCount, err := r.sendGuesses(ctx, offer.Guesses, answer); err != nil {
				r.config.OnEvent("guesses_refused", "count", guessCount, "error", err.Error())
			} else {
				r.config.OnEvent("guesses_sent", "count", guessCount)
			}
		}()
	}
	return answer, descriptor, nil
}

func (r *Relay) filterCandidates(descriptor carrier.Descriptor) carrier.Descriptor {
	allowPrivate := r.config.AllowPrivateCandidates
	return descriptor.FilterCandidates(allowPrivate).FilterTestCandidates(allowPrivate || r.config.Store.Current().IsTestNetwork)
}

// sendGuesses is the only place that sends guesses. It trusts neither client nor broker.
func (r *Relay) sendGuesses(ctx context.Context, guesses carrier.Guesses, answer Answer) (guessCount int, err error) {
	startTime := time.Now().Add(nat.GuessDelay)
	address, err := r.verifyAddress(guesses)
	if err != nil {
		return 0, err
	}
	for ; guessCount < int(guesses.Count); guessCount++ {
		// A hidden tab wakes late, and then sends the guesses that are due.
		if backoff.Sleep(ctx, time.Until(startTime.Add(time.Duration(guessCount)*nat.GuessInterval))) != nil {
			break
		}
		if !r.guesses.budget.Allow() {
			return guessCount, errGuessBudget
		}
		if !answer.SendGuess(netip.AddrPortFrom(address, guesses.GetPort(guessCount))) {
			break
		}
	}
	return guessCount, nil
}

// verifyAddress returns the address that a probe has recently signed for guesses.
func (r *Relay) verifyAddress(guesses carrier.Guesses) (netip.Addr, error) {
	proof, err := nat.ParseAddressProof(guesses.AddressProof)
	if err != nil {
		return netip.Addr{}, err
	}
	target := carrier.Descriptor{Candidates: []carrier.Candidate{{Address: netip.AddrPortFrom(proof.Address, guesses.FirstPort)}}}
	if len(r.filterCandidates(target).Candidates) == 0 {
		return netip.Addr{}, errGuessAddress
	}
	r.mutex.Lock()
	now := time.Now().Add(r.guesses.clockOffset)
	r.mutex.Unlock()
	return proof.Address, proof.Verify(r.config.Store.Current().Probes, now)
}
