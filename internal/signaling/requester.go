package signaling

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/directory"
)

const (
	// minRetryAfter keeps a faulty hint from causing a busy loop.
	minRetryAfter = 100 * time.Millisecond
	// maxUnsealedRetryAfter bounds the delay that a front can cause by forging a refusal.
	maxUnsealedRetryAfter = 10 * time.Second
	// unsealedRefusalsPerFront is how many consecutive unauthenticated refusals
	// make a front count as failed, so that a forger cannot keep a requester.
	unsealedRefusalsPerFront = 4
)

// errKeyChanged means that the store now holds another broker key, so the
// request must be sealed again.
var errKeyChanged = errors.New("broker key changed")

// requester is the part that Client and Relay share.
type requester struct {
	transport Transport
	store     *directory.Store
	// unsealedRefusalCount counts refusals since the last sealed reply.
	unsealedRefusalCount atomic.Uint32
}

// exchange posts request and returns the plaintext of the sealed reply.
func (r *requester) exchange(ctx context.Context, path string, request []byte, replyKey ReplyKey) ([]byte, error) {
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
			unsealedErr = newRefusedError(refusal, maxUnsealedRetryAfter)
			if r.unsealedRefusalCount.Add(1)%unsealedRefusalsPerFront == 0 {
				return fmt.Errorf("front returned %d unsealed refusals in a row", unsealedRefusalsPerFront)
			}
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
	return &RefusedError{refusal.Reason, min(max(refusal.RetryAfter, minRetryAfter), maxRetryAfter)}
}
