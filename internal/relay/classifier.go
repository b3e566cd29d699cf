package relay

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/clock"
)

// firstClassTimeout is how long the first poll waits for the NAT class. After it
// the relay polls as Unknown, which only some clients can use, until the class arrives.
// Replacing that poll loses the offers in transit, so the timeout covers a measurement
// on a slow link: the prober's filtering test of 500 ms and about eight round trips of 300 ms.
const firstClassTimeout = 3 * time.Second

// addressRetestInterval limits retests behind a NAT that uses several public
// addresses at once.
const addressRetestInterval = 5 * time.Minute

// emptyAnswerRetestInterval limits retests of a relay that often loses STUN responses.
const emptyAnswerRetestInterval = time.Minute

// maxDirectoryRetestDelay spreads the retests of all relays after one publish, within a client's 60 s window.
const maxDirectoryRetestDelay = 30 * time.Second

// overdueSetupTimeout after its answer, a match has probably failed. It is far
// below setupTimeout, so that the class is corrected before the next match.
const overdueSetupTimeout = 2500 * time.Millisecond

// udpRecoveryTimeout is a client's resume window. A loss of UDP is detected after its start, so
// this covers every outage that the relay's clients can survive.
const udpRecoveryTimeout = time.Minute

// stunCheckDelay separates the gatherings of retestWhenSTUNResponds.
const stunCheckDelay = time.Second

// probeStatusNoPacket is the prober's response when it saw no usable UDP packet.
const probeStatusNoPacket StatusError = 422

// startClassifier keeps the NAT class current until ctx ends. It needs the
// directory, and returns after the first result or firstClassTimeout.
func (r *Relay) startClassifier(ctx context.Context, group *sync.WaitGroup) {
	if r.config.NATClass != nat.Unknown {
		r.setClass(r.config.NATClass, nil, false)
		group.Go(func() {
			select {
			case <-r.setupFailed:
				<-r.retest // The first measurement answers this request.
				r.runRequester(ctx, func() {})
			case <-ctx.Done():
			}
		})
		return
	}
	firstResult, endWait := context.WithTimeout(ctx, firstClassTimeout)
	defer endWait()
	group.Go(func() { r.runRequester(ctx, endWait) })
	<-firstResult.Done()
}

// runRequester repeats the measurement until ctx ends.
func (r *Relay) runRequester(ctx context.Context, onResult func()) {
	var lastProof atomic.Pointer[nat.Proof]
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { r.watchDirectory(ctx, &lastProof) })
	requester := r.newRequester(onResult, func(offer nat.Descriptor) {
		watcher.Go(func() { r.retestWhenSTUNResponds(ctx, offer) })
	})
	onProof := requester.OnProof
	requester.OnProof = func(proof *nat.Proof) {
		lastProof.Store(proof)
		onProof(proof)
	}
	requester.WaitUntilAllowed = r.waitUntilWithinLimits
	requester.Run(ctx, r.retest)
}

// waitUntilWithinLimits defers a measurement while the volunteer's limits pause the relay. It returns false if ctx has ended.
func (r *Relay) waitUntilWithinLimits(ctx context.Context) bool {
	for {
		r.mutex.Lock()
		isPaused := r.findPauseReason().isExceededLimit()
		r.mutex.Unlock()
		if !isPaused {
			return true
		}
		select {
		case <-r.pollStepStarted:
		case <-ctx.Done():
			return false
		}
	}
}

// watchDirectory requests a retest if a new directory lacks the probe of lastProof, which brokers
// then refuse, or arrives in StateUDPBlocked, which other STUN servers may end.
func (r *Relay) watchDirectory(ctx context.Context, lastProof *atomic.Pointer[nat.Proof]) {
	for changed := r.config.Store.Changed(); ; {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		if backoff.Sleep(ctx, rand.N(maxDirectoryRetestDelay)) != nil {
			return
		}
		changed = r.config.Store.Changed()
		needsRetest := r.lacksUDP()
		if proof := lastProof.Load(); proof != nil {
			_, isListed := r.config.Store.Current().FindProbe(proof.ProbeName)
			needsRetest = needsRetest || !isListed
		}
		if needsRetest {
			r.requestRetest()
		}
	}
}

// retestWhenSTUNResponds repeats the gathering for offer in StateUDPBlocked, for up to udpRecoveryTimeout.
// It sends nothing to a prober, so it does not need the backoff of measurements.
func (r *Relay) retestWhenSTUNResponds(ctx context.Context, offer nat.Descriptor) {
	ctx, cancel := context.WithTimeout(ctx, udpRecoveryTimeout)
	defer cancel()
	emptyOffer := offer
	emptyOffer.Candidates = nil
	options := AnswerOptions{IsMeasurement: true, FilterOffer: func(nat.Descriptor) nat.Descriptor { return emptyOffer }}
	for backoff.Sleep(ctx, stunCheckDelay) == nil && r.lacksUDP() {
		answer, err := r.config.Platform.NewAnswer(ctx, offer, options)
		if err != nil {
			continue
		}
		hasMapping := HasMapping(r.filterCandidates(answer.Descriptor()))
		_ = answer.Close()
		if hasMapping && r.lacksUDP() {
			r.requestRetest()
			return
		}
	}
}

func (r *Relay) lacksUDP() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isUDPBlocked
}

// newRequester calls onResult after each measurement, failed ones included, and onUDPLost with
// the prober's offer when a relay that had a class enters StateUDPBlocked.
func (r *Relay) newRequester(onResult func(), onUDPLost func(offer nat.Descriptor)) nat.Requester {
	var lastOffer nat.Descriptor
	hasMapping := false
	return nat.Requester{
		GetProbes: func() []directory.Endpoint { return r.config.Store.Current().Probes },
		Post:      r.config.Platform.PostToProbe,
		Answer: func(ctx context.Context, offer nat.Descriptor) (nat.Descriptor, io.Closer, error) {
			answer, descriptor, err := r.createAnswer(ctx, offer, true)
			lastOffer, hasMapping = offer, HasMapping(descriptor)
			if err == nil && hasMapping && lacksIPv4Candidate(descriptor) && nat.GetFamilies(offer) == nat.IPv4 {
				// The prober would take the unlisted source of the checks for a symmetric NAT.
				return descriptor, nil, errors.Join(errNoCommonFamily, answer.Close())
			}
			return descriptor, answer, err
		},
		OnProof: func(proof *nat.Proof) {
			r.mutex.Lock()
			hasMoved := r.provenAddress.IsValid() && r.provenAddress != proof.Address
			r.provenAddress, r.guesses.probeTime, r.guesses.measurementTime = proof.Address, proof.IssuedAt, clock.Now()
			hasTCPChanged := r.acceptsTCP != proof.AcceptsTCP
			r.acceptsTCP = proof.AcceptsTCP
			r.mutex.Unlock()
			r.setClass(proof.Class, proof.Marshal(), false)
			r.mutex.Lock()
			// The broker applies its exclusions and its matching to the results of the previous measurement.
			if hasMoved || hasTCPChanged || r.brokerState == StateExcluded {
				r.interruptPoll()
			}
			if hasTCPChanged {
				r.config.OnChange()
			}
			r.mutex.Unlock()
			onResult()
		},
		OnError: func(err error) {
			r.config.OnEvent("nat_classification_failed", "error", err.Error())
			// Any other failure says nothing about this host, so the class stays.
			if status, _ := errors.AsType[StatusError](err); (status == probeStatusNoPacket || errors.Is(err, nat.ErrNoCandidate)) && !hasMapping {
				hadClass := r.GetStatus().NATClass != nat.Unknown
				r.setClass(nat.Unknown, nil, true)
				if hadClass {
					onUDPLost(lastOffer)
				}
			} else {
				r.resumeAfterUDPBlock(hasMapping)
			}
			onResult()
		},
	}
}

// HasMapping reports whether descriptor has an address that a STUN server observed.
func HasMapping(descriptor nat.Descriptor) bool {
	return slices.ContainsFunc(descriptor.Candidates, func(c nat.Candidate) bool { return c.Type == nat.CandidateServerReflexive })
}

func lacksIPv4Candidate(descriptor nat.Descriptor) bool {
	return !slices.ContainsFunc(descriptor.Candidates, func(c nat.Candidate) bool { return c.Address.Addr().Is4() })
}

func (r *Relay) setClass(class nat.Class, proof []byte, isUDPBlocked bool) {
	r.signaler.SetClass(class, proof)
	r.config.OnEvent("nat_classified", "class", class.String())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isRestored := r.updateOpenState(class)
	if !isRestored && class == r.natClass && isUDPBlocked == r.isUDPBlocked {
		return
	}
	r.natClass, r.isUDPBlocked = class, isUDPBlocked
	// The broker would match the poll that it holds by the old class.
	if r.brokerState == StateWaiting {
		r.interruptPoll()
	}
	r.config.OnChange()
}

// resumeAfterUDPBlock ends the pause once STUN works, even if no prober does.
func (r *Relay) resumeAfterUDPBlock(hasMapping bool) {
	if hasMapping && r.lacksUDP() {
		r.setClass(nat.Unknown, nil, false)
	}
}

// checkMappedAddress retests if an answer shows that the public address is no
// longer the measured one. Browsers report few network changes by themselves.
func (r *Relay) checkMappedAddress(answer nat.Descriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasOtherAddress := false
	for _, candidate := range answer.Candidates {
		address := candidate.Address.Addr()
		if address == r.provenAddress {
			return
		}
		hasOtherAddress = hasOtherAddress || (candidate.Type == nat.CandidateServerReflexive && address.BitLen() == r.provenAddress.BitLen())
	}
	if hasOtherAddress && r.addressRetests.Allow() {
		r.requestRetest()
	}
}

// retestAfterFailure has the prober measure again. The prober decides, so no client can
// demote the relay by failing on purpose; the rate limit at most doubles the probes' load.
// An answer without candidates is the relay's own evidence of a loss of UDP, and has a separate limit.
func (r *Relay) retestAfterFailure(offer, answer nat.Descriptor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mayHaveWrongClass := !offer.Guesses.IsPaced && (r.natClass == nat.Open || r.natClass == nat.PortRestricted)
	mayLackUDP := len(answer.Candidates) == 0 && r.natClass != nat.Unknown
	if (mayHaveWrongClass && r.failureRetests.Allow()) || (mayLackUDP && r.emptyAnswerRetests.Allow()) {
		r.requestRetest()
		r.signalSetupFailure()
	}
}

func (r *Relay) requestRetest() {
	select {
	case r.retest <- struct{}{}:
	default:
	}
}
