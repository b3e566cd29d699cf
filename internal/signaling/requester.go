package signaling

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// minRetryAfter keeps a faulty hint from causing a busy loop.
	minRetryAfter = 100 * time.Millisecond
	// A front can forge a refusal, so the first unsealed hint in a row is followed
	// for one unsealedRetryAfterStep, the second for two, and so on. Relays and
	// resuming sessions stay at one step; other offers stop at maxUnsealedOfferRetryAfter.
	unsealedRetryAfterStep     = 10 * time.Second
	maxUnsealedOfferRetryAfter = 30 * time.Second
	// unsealedRefusalsPerFront is how many consecutive unauthenticated refusals
	// make a front count as failed, so that a forger keeps a requester for at most 30 s.
	unsealedRefusalsPerFront = 3
)

// errKeyChanged means that the store now holds another broker key, so the
// request must be sealed again.
var errKeyChanged = errors.New("broker key changed")

// errUnanswered is the result of a query for which a broker has no answer.
var errUnanswered = errors.New("no relay has answered the offer")

// unsealedRefusal is a refusal that was sent without opening the request.
type unsealedRefusal struct {
	*RefusedError
	reply ExchangeReply
}

func (r *unsealedRefusal) Unwrap() error { return r.RefusedError }

// requester is the part that Client and Relay share.
type requester struct {
	transport   Transport
	store       *directory.Store
	encapsulate Encapsulator
	// unsealedRefusalCount counts refusals since the last sealed reply.
	unsealedRefusalCount atomic.Uint32
}

// SetEncapsulator replaces the key exchange, for a load generator that reuses
// its keys. Call it before the first request.
func (r *requester) SetEncapsulator(encapsulate Encapsulator) { r.encapsulate = encapsulate }

// exchange posts request and returns the plaintext of the sealed reply. It clamps
// the hint of an unsealed refusal to maxUnsealedHint.
func (r *requester) exchange(ctx context.Context, path string, request []byte, replyKey ReplyKey, maxUnsealedHint time.Duration) ([]byte, error) {
	var (
		mutex       sync.Mutex // guards plaintext and unsealedErr
		plaintext   []byte
		unsealedErr error
	)
	err := r.transport.Post(ctx, path, request, func(reply []byte) error {
		replyType, payload, err := replyKey.openReply(reply)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		switch replyType {
		case replySealed:
			plaintext = payload
		case replyRefused:
			decoder := NewDecoder(payload)
			refusal := decoder.ReadRefusal()
			if refusal.Reason != ReasonOverloaded && refusal.Reason != ReasonRateLimited {
				return errors.New("unsealed refusal is truncated or has a reason that must be sealed")
			}
			refusalCount := r.unsealedRefusalCount.Add(1)
			limit := min(time.Duration(min(refusalCount, unsealedRefusalsPerFront))*unsealedRetryAfterStep, maxUnsealedHint)
			if refusal.RetryAfter > limit {
				// Clamping alone would remove the hint's jitter.
				refusal.RetryAfter = limit - rand.N(limit/4)
			}
			exclusiveDuration := decoder.ReadDuration()
			unsealedErr = &unsealedRefusal{newRefusedError(refusal, limit), ExchangeReply{
				Reason: refusal.Reason, ExclusiveDuration: exclusiveDuration, CoversOneCopy: !decoder.IsValid(),
			}}
			if refusalCount%unsealedRefusalsPerFront == 0 {
				return fmt.Errorf("front returned %d unsealed refusals in a row", unsealedRefusalsPerFront)
			}
		case replyUnanswered:
			if RequestType(request[1]) != TypeQuery {
				return errors.New("reply is that to a query, but the request was none")
			}
			unsealedErr = errUnanswered
		case replyWrongKey:
			_, updateErr := r.store.Update(payload)
			if GetKeyID(r.store.Current().BrokerKey) == KeyID(request[2:]) {
				return errors.Join(errors.New("broker has another key and no newer directory; the link may belong to another operator"), updateErr)
			}
			unsealedErr = errKeyChanged
		}
		return nil
	})
	mutex.Lock()
	defer mutex.Unlock()
	switch {
	case plaintext != nil:
		r.unsealedRefusalCount.Store(0)
		return plaintext, nil
	case unsealedErr != nil:
		return nil, unsealedErr
	case err != nil:
		return nil, err
	}
	return nil, errors.New("broker's reply is empty")
}

// applyReply adopts the directory of a sealed reply and returns its refusal, if any.
func (r *requester) applyReply(signedDirectory []byte, refusal Refusal, maxRetryAfter time.Duration) error {
	if len(signedDirectory) > 0 {
		// A directory that is older than a concurrent reply's, or that could not
		// be saved, does not invalidate this reply.
		_, _ = r.store.Update(signedDirectory)
	}
	if refusal.Reason != ReasonNone {
		return newRefusedError(refusal, maxRetryAfter)
	}
	return nil
}

func newRefusedError(refusal Refusal, maxRetryAfter time.Duration) *RefusedError {
	return &RefusedError{refusal.Reason, min(max(refusal.RetryAfter, minRetryAfter), maxRetryAfter), refusal.ExpectedWait}
}
