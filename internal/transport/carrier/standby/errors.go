package standby

import (
	"errors"
	"fmt"
	"io"
	"time"
)

// A Conn ends with one of these errors, a *RefusedError, io.EOF after its path's last datagram, or
// net.ErrClosed. Each is the word of a front, which is not trusted.
var (
	// ErrBridgeUnreachable means that the front has lost the bridge, or does not list it.
	ErrBridgeUnreachable = errors.New("the front cannot reach the bridge")
	// ErrUnavailable means that the standby is off, or that no front provides it.
	ErrUnavailable = errors.New("the standby is not available")
	// ErrFrontFailed means that the front, or the client's own link, has stopped passing requests.
	ErrFrontFailed = errors.New("the standby's front does not respond")
	// ErrCarrierLost is an ErrFrontFailed from a front that responds, as after its restart.
	ErrCarrierLost = fmt.Errorf("%w for this carrier", ErrFrontFailed)
	// ErrForeignResponse is an ErrFrontFailed from a server that sends an error page or a cached response, as a proxy does during a reload.
	ErrForeignResponse = fmt.Errorf("%w in the standby protocol", ErrFrontFailed)
)

// These keep a front from making its clients reopen in a loop, or stay away for long.
const minRetryAfter, maxRetryAfter, maxRetryAfterWithRelay = time.Second, 10 * time.Minute, 15 * time.Minute

// RefusedError means that the front's budget has no room.
type RefusedError struct {
	RetryAfter time.Duration
	// IsOnlyWithRelay means that the front may take the session as soon as it has lost its relays.
	IsOnlyWithRelay bool
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("the front refuses the standby for %v", e.RetryAfter.Round(time.Second))
}

// getError returns nil for StatusOpen.
func (m ResponseMessage) getError() error {
	switch m.Status {
	case StatusOpen:
		return nil
	case StatusClosed:
		return io.EOF
	case StatusRefused:
		return &RefusedError{RetryAfter: min(max(m.RetryAfter, minRetryAfter), maxRetryAfter)}
	case StatusNotNeeded:
		return &RefusedError{min(max(m.RetryAfter, minRetryAfter), maxRetryAfterWithRelay), true}
	case StatusUnavailable:
		return ErrUnavailable
	case StatusBridgeUnreachable:
		return ErrBridgeUnreachable
	default:
		return ErrCarrierLost
	}
}
