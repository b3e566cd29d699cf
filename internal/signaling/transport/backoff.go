package transport

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"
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
	bound                   time.Duration
	retryTime, nextPassTime time.Time
}

// isRefusal recognizes the alert of a server that declines a valid ClientHello.
// uTLS does not export the type of a received alert.
func isRefusal(err *FrontError) bool {
	return err != nil && err.Stage == StageTLS && strings.HasSuffix(err.Err.Error(), "tls: internal error")
}

// dialWithBackoff dials unless the front refused a handshake recently. After a
// refusal it dials with a pass, if it has one.
func (f *front) dialWithBackoff() (*connection, *FrontError) {
	f.mutex.Lock()
	backoff := f.backoff
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.backoff = backoff
	}()
	if time.Now().After(backoff.retryTime) {
		conn, err := f.transport.dialConnection(f.route, nil)
		if !isRefusal(err) {
			backoff = handshakeBackoff{}
			return conn, err
		}
		backoff.bound = min(max(2*backoff.bound, minHandshakeBackoff), maxHandshakeBackoff)
		backoff.retryTime = time.Now().Add(backoff.bound/2 + rand.N(backoff.bound/2))
	}
	if time.Now().After(backoff.nextPassTime) {
		if pass, hasPass := f.transport.options.TakePass(); hasPass {
			conn, err := f.transport.dialConnection(f.route, pass[:])
			if !isRefusal(err) {
				return conn, err
			}
			backoff.nextPassTime = time.Now().Add(passInterval)
		}
	}
	return nil, newFrontError(f.route, StageTLS, ErrHandshakeRefused)
}
