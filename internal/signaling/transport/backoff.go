package transport

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// An alert has no retry hint, so the delay after a refused handshake is drawn
	// from half its bound to the bound, which doubles between these two.
	minHandshakeBackoff = 2 * time.Second
	maxHandshakeBackoff = 30 * time.Second
	// passInterval separates a front's handshakes with a pass, so that a session's
	// eight passes last for much of its 60 s.
	passInterval = 5 * time.Second
)

// ErrHandshakeRefused is the cause of a FrontError when an overloaded front has
// refused this handshake or a recent one.
var ErrHandshakeRefused = errors.New("the front is overloaded")

// handshakeBackoff keeps retries and failover from multiplying the handshakes of
// an overloaded front. The zero value allows a dial.
type handshakeBackoff struct {
	refusalCount                         int
	refusalTime, retryTime, nextPassTime time.Time
}

// limitToDeadline allows one further dial just before resumeDeadline, which may be zero.
func (b *handshakeBackoff) limitToDeadline(resumeDeadline time.Time) {
	if lastTime := resumeDeadline.Add(-lastParallelDialLeadTime); b.refusalTime.Before(lastTime) && lastTime.Before(b.retryTime) {
		b.retryTime = lastTime
	}
}

// isRefusalAlert recognizes the alert of a server that declines a valid ClientHello.
// uTLS does not export the type of a received alert.
func isRefusalAlert(err error) bool { return strings.HasSuffix(err.Error(), "tls: internal error") }

func isRefusal(err *FrontError) bool {
	return err != nil && slices.ContainsFunc(err.Attempts, func(failed Attempt) bool { return errors.Is(failed.Err, ErrHandshakeRefused) })
}

// dialWithBackoff dials unless the front refused a handshake recently. After a
// refusal it dials with a pass, if it has one.
func (f *front) dialWithBackoff(ctx context.Context) (*connection, *FrontError) {
	f.mutex.Lock()
	state := f.backoff
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.backoff = state
	}()
	if time.Now().After(state.retryTime) {
		conn, err := f.dialFront(ctx, nil)
		if !isRefusal(err) {
			state = handshakeBackoff{}
			return conn, err
		}
		state.refusalTime = time.Now()
		state.retryTime = state.refusalTime.Add(backoff.Exponential{Initial: minHandshakeBackoff, Limit: maxHandshakeBackoff}.GetDelay(state.refusalCount))
		state.refusalCount++
	}
	if time.Now().After(state.nextPassTime) {
		if pass, hasPass := f.transport.options.TakePass(); hasPass {
			conn, err := f.dialFront(ctx, pass[:])
			if !isRefusal(err) {
				return conn, err
			}
			state.nextPassTime = time.Now().Add(passInterval)
		}
	}
	return nil, newFrontError(StageTLS, ErrHandshakeRefused)
}
