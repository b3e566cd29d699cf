package signaling

import (
	"cmp"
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
	// send the next request to another front, so that a forger keeps a requester for at most 30 s.
	unsealedRefusalsPerFront = 3
)

// ErrSuspectFront is what Request.Validate returns for a valid reply that the front may have
// forged, or that other brokers may not give. The Transport returns it at once, and tries another
// front first for the next request.
var ErrSuspectFront = errors.New("front returned several refusals in a row")

// errKeyChanged means that the store now holds another broker key, so the
// request must be sealed again.
var errKeyChanged = errors.New("broker key changed")

// errUnanswered is the result of a query for which a broker has no answer.
var errUnanswered = errors.New("no relay has answered the offer")

// copyCounts describes the copies that a transport made of one request.
type copyCounts struct{ sentCount, unassignedCount int }

// requester is the part that Client and Relay share.
type requester struct {
	transport   Transport
	store       *directory.Store
	encapsulate Encapsulator
	// unsealedRefusalCount counts refusals since the last sealed reply.
	unsealedRefusalCount atomic.Uint32
	queue                queuePosition
}

// SetEncapsulator replaces the key exchange, for a load generator that reuses
// its keys. Call it before the first request.
func (r *requester) SetEncapsulator(encapsulate Encapsulator) { r.encapsulate = encapsulate }

// exchange posts request, whose Validate it sets, and returns the plaintext of the sealed reply. It clamps
// the hint of an unsealed refusal to maxUnsealedHint. The counts are valid with an error too.
// checkFront, unless nil, gets the plaintext and may return ErrSuspectFront.
func (r *requester) exchange(ctx context.Context, request Request, replyKey ReplyKey, maxUnsealedHint time.Duration, checkFront func([]byte) error) ([]byte, copyCounts, error) {
	var (
		mutex         sync.Mutex // guards the variables below
		plaintext     []byte
		unsealedErr   error
		unsealedCount int
	)
	request.Validate = func(reply []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err := checkVersion(request.Body, reply); err != nil {
			unsealedErr = cmp.Or(unsealedErr, err)
			unsealedCount++
			return err
		}
		replyType, payload, err := replyKey.openReply(reply)
		if err != nil {
			return err
		}
		if replyType == replySealed {
			plaintext = payload
			if checkFront != nil {
				return checkFront(payload)
			}
			return nil
		}
		resultErr, frontErr := r.parseUnsealedReply(request.Body, replyType, payload, maxUnsealedHint)
		if resultErr != nil {
			unsealedErr = resultErr
			unsealedCount++
		}
		return frontErr
	}
	result, err := r.transport.Post(ctx, request)
	mutex.Lock()
	defer mutex.Unlock()
	if plaintext == nil {
		return nil, copyCounts{result.CopyCount, unsealedCount}, cmp.Or(unsealedErr, err, errors.New("broker's reply is empty"))
	}
	r.unsealedRefusalCount.Store(0)
	return plaintext, copyCounts{result.CopyCount, unsealedCount}, nil
}

// parseUnsealedReply returns the request's result as resultErr if the reply is valid, and a
// frontErr for the transport.
func (r *requester) parseUnsealedReply(request []byte, replyType uint8, payload []byte, maxHint time.Duration) (resultErr, frontErr error) {
	switch replyType {
	case replyRefused:
		decoder := NewDecoder(payload)
		refusal := decoder.ReadRefusal()
		if refusal.Reason != ReasonOverloaded && refusal.Reason != ReasonRateLimited {
			return nil, errors.New("unsealed refusal is truncated or has a reason that must be sealed")
		}
		if envelope, _ := ParseEnvelope(request); envelope.IsDeferrable() {
			if limit := r.queue.recordRefusal(decoder.ReadShortBytes()); refusal.ExpectedWait > 0 {
				return newRefusedError(refusal, limit), ErrSuspectFront
			}
		}
		refusalCount := r.unsealedRefusalCount.Add(1)
		limit := min(time.Duration(min(refusalCount, unsealedRefusalsPerFront))*unsealedRetryAfterStep, maxHint)
		if refusal.RetryAfter > limit {
			// Clamping alone would remove the hint's jitter.
			refusal.RetryAfter = limit - rand.N(limit/4)
		}
		if refusalCount%unsealedRefusalsPerFront == 0 {
			frontErr = ErrSuspectFront
		}
		return newRefusedError(refusal, limit), frontErr
	case replyWrongKey:
		_, updateErr := r.store.Update(payload)
		if GetKeyID(r.store.Current().BrokerKey) == KeyID(request[2:]) {
			return nil, errors.Join(errors.New("broker has another key and no newer directory; the link may belong to another operator"), updateErr)
		}
		return errKeyChanged, nil
	}
	if requestType := RequestType(request[1]); requestType != TypeQuery && requestType != TypeWithdrawal {
		return nil, fmt.Errorf("reply is that to a query, but the request has type %d", requestType)
	}
	return errUnanswered, nil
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
