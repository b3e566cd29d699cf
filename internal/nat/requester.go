package nat

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// The two requests of a measurement. Both are POSTs below a probe's URL.
const (
	// OfferPath takes an empty body and returns the prober's descriptor.
	OfferPath = "/v1/probe/offer"
	// AnswerPath takes MarshalAnswerRequest and returns a Proof.
	AnswerPath = "/v1/probe/answer"
	// MaxBodySize bounds the body of each request and response.
	MaxBodySize = 2 * MaxDescriptorSize
)

const (
	// measurementTimeout covers two requests, gathering and the prober's tests.
	measurementTimeout = 15 * time.Second
	// RetestInterval renews a proof three times within ProofLifetime.
	RetestInterval = ProofLifetime / 4
	// maxProbesPerAttempt keeps a failure from multiplying the load on probes that
	// are already overloaded.
	maxProbesPerAttempt = 2
)

// measurementBackoff retries early, because a host is matched badly while its class is unknown.
// With its limit, a measurement ends within two minutes of the one before.
var measurementBackoff = backoff.Exponential{Initial: 3 * time.Second, Limit: 2*time.Minute - measurementTimeout}

// ErrNoProbe means that the directory lists no prober, or has not arrived yet.
var ErrNoProbe = errors.New("the directory lists no probe")

// ErrNoCandidate means that the relay found no public address: UDP or STUN is
// blocked, or the STUN servers are overloaded.
var ErrNoCandidate = errors.New("no STUN server responded, and the host has no public address")

// Requester has a relay's class measured by a prober. It needs only what a web
// page can do, so native and browser relays share it.
type Requester struct {
	// GetProbes returns the probes of the current directory.
	GetProbes func() []directory.Endpoint
	// Post sends body to path below the probe's URL and returns the response
	// body. It fails unless the status is 200.
	Post func(ctx context.Context, probe directory.Endpoint, path string, body []byte) ([]byte, error)
	// Answer answers offer as it would a client's, and runs ICE until the
	// returned Closer is closed. No DTLS handshake follows.
	Answer func(ctx context.Context, offer Descriptor) (Descriptor, io.Closer, error)
	// OnProof receives each result of Run.
	OnProof func(*Proof)
	// OnError, if not nil, receives each failure of Run.
	OnError func(error)
	// WaitUntilAllowed, if not nil, precedes each measurement of Run. It returns false if ctx has ended.
	WaitUntilAllowed func(ctx context.Context) bool
}

// Run measures until ctx ends, on the schedule of RepeatMeasurement. Signal
// retest after a network change, and when the first directory arrives.
func (r Requester) Run(ctx context.Context, retest <-chan struct{}) {
	probeCount := maxProbesPerAttempt
	RepeatMeasurement(ctx, retest, func() error {
		if r.WaitUntilAllowed != nil && !r.WaitUntilAllowed(ctx) {
			return ctx.Err()
		}
		proof, err := r.requestFromProbes(ctx, probeCount)
		// A retry draws another probe anyway.
		probeCount = 1
		if err == nil {
			probeCount = maxProbesPerAttempt
			r.OnProof(proof)
		} else if r.OnError != nil && ctx.Err() == nil {
			r.OnError(err)
		}
		return err
	})
}

// RequestProof tries up to maxProbesPerAttempt random probes until one measures the class.
func (r Requester) RequestProof(ctx context.Context) (*Proof, error) {
	return r.requestFromProbes(ctx, maxProbesPerAttempt)
}

func (r Requester) requestFromProbes(ctx context.Context, probeCount int) (*Proof, error) {
	probes := r.GetProbes()
	if len(probes) == 0 {
		return nil, ErrNoProbe
	}
	var failures []error
	for _, index := range rand.Perm(len(probes))[:min(len(probes), probeCount)] {
		proof, err := r.requestFromProbe(ctx, probes[index])
		if err == nil {
			return proof, nil
		}
		failures = append(failures, fmt.Errorf("probe %s: %w", probes[index].Name, err))
		if errors.Is(err, ErrNoCandidate) {
			break
		}
	}
	return nil, errors.Join(failures...)
}

func (r Requester) requestFromProbe(ctx context.Context, probe directory.Endpoint) (*Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	response, err := r.Post(ctx, probe, OfferPath, nil)
	if err != nil {
		return nil, err
	}
	offer, err := ParseDescriptor(response)
	if err != nil {
		return nil, err
	}
	answer, peer, err := r.Answer(ctx, offer)
	if err != nil {
		return nil, err
	}
	defer peer.Close()
	if len(answer.Candidates) == 0 {
		// The prober would have nothing to compare with, after 5 s of checks.
		return nil, ErrNoCandidate
	}
	if response, err = r.Post(ctx, probe, AnswerPath, MarshalAnswerRequest(offer.Ufrag, answer)); err != nil {
		return nil, err
	}
	proof, err := ParseProof(response)
	if err != nil {
		return nil, err
	}
	// The relay's clock may be wrong, so only the broker checks the issue time.
	if err := proof.Verify(probe.PublicKey, proof.IssuedAt); err != nil {
		return nil, err
	}
	return proof, nil
}

// MarshalAnswerRequest encodes the answer to the prober's offer with offerUfrag.
func MarshalAnswerRequest(offerUfrag string, answer Descriptor) []byte {
	return append(append([]byte{uint8(len(offerUfrag))}, offerUfrag...), answer.Marshal()...)
}

// ParseAnswerRequest is the inverse of MarshalAnswerRequest.
func ParseAnswerRequest(body []byte) (offerUfrag string, answer Descriptor, err error) {
	if len(body) == 0 || len(body) <= int(body[0]) {
		return "", answer, errors.New("probe answer request is truncated")
	}
	end := 1 + int(body[0])
	offerUfrag = string(body[1:end])
	if answer, err = ParseDescriptor(body[end:]); err != nil {
		return "", answer, err
	}
	// The offer's ufrag has the same limits as the answer's.
	return offerUfrag, answer, Descriptor{Ufrag: offerUfrag, Password: answer.Password}.Validate()
}

// RepeatMeasurement calls measure until ctx ends: at once, on each signal of
// retest, about RetestInterval after a success, and with backoff after a failure.
func RepeatMeasurement(ctx context.Context, retest <-chan struct{}, measure func() error) {
	for failureCount := 0; ctx.Err() == nil; {
		delay := RetestInterval - rand.N(RetestInterval/4)
		if measure() == nil {
			failureCount = 0
		} else {
			delay = measurementBackoff.GetDelay(failureCount)
			failureCount++
		}
		select {
		case <-time.After(delay):
		case <-retest:
			failureCount = 0
		case <-ctx.Done():
		}
	}
}
