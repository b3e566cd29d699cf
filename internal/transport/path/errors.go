package path

import (
	"errors"
	"fmt"
)

// Reasons in a close signal. A relay can forge them, so they cost one channel and
// never end a session.
var (
	// ErrChannelClosed reports that the other end has stopped using the path.
	ErrChannelClosed = errors.New("the peer closed the path")
	// ErrRetired reports that the path was retired, and that its carrier will close.
	ErrRetired = errors.New("the bridge node retired the path")
	// ErrOwnerUnreachable reports that the ingress node could not reach the owner.
	ErrOwnerUnreachable = errors.New("the bridge node that owns the session is unreachable")
	// ErrDraining reports that no reachable bridge node takes new sessions.
	ErrDraining = errors.New("the bridge node is draining and takes no new sessions")
	// ErrOverloaded reports that the bridge node is at a session, path or rate limit.
	ErrOverloaded = errors.New("the bridge node is at its capacity")
	// ErrUnsupportedVersion reports that the two ends share no protocol version.
	ErrUnsupportedVersion = errors.New("the path protocol version is not supported")
)

var (
	// ErrUnknownSession reports that the session has ended at its owner, or that the
	// owner was restarted. The owner has signed it: the session never resumes.
	ErrUnknownSession = errors.New("the session is unknown to its bridge node")
	// ErrMalformed reports bytes that do not follow the path protocol.
	ErrMalformed = errors.New("malformed path message")
	// ErrTooManyChannels reports that a carrier is at ChannelCount or MaxOpenChannels.
	ErrTooManyChannels = errors.New("the carrier has no free channel")
	// ErrChannelsExhausted is the ErrTooManyChannels of a carrier at ChannelCount, which no close can end.
	ErrChannelsExhausted = fmt.Errorf("%w, and has used every number", ErrTooManyChannels)
)

// Status is the reason in a close signal.
type Status uint8

// The values are fixed by the protocol. StatusAccepted is never sent.
const (
	StatusAccepted Status = iota
	StatusUnsupportedVersion
	StatusOwnerUnreachable
	StatusDraining
	StatusOverloaded
	StatusUnknownSession
	StatusClosed
	StatusRetired
	StatusMalformed
)

// getError maps an unauthenticated status, which must never end a session.
func (s Status) getError() error {
	switch s {
	case StatusOwnerUnreachable:
		return ErrOwnerUnreachable
	case StatusDraining:
		return ErrDraining
	case StatusOverloaded:
		return ErrOverloaded
	case StatusRetired:
		return ErrRetired
	case StatusAccepted, StatusUnknownSession, StatusMalformed:
		return fmt.Errorf("%w: the channel was closed with status %d", ErrMalformed, s)
	default: // StatusClosed, or a reason of a later release.
		return ErrChannelClosed
	}
}
