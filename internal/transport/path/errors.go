package path

import (
	"errors"
	"fmt"
)

// Refusals in the clear reply. A relay can forge them, so they cost one path and
// never end a session.
var (
	// ErrOwnerUnreachable reports that the ingress node could not reach the owner.
	ErrOwnerUnreachable = errors.New("the bridge node that owns the session is unreachable")
	// ErrDraining reports that no reachable bridge node takes new sessions.
	ErrDraining = errors.New("the bridge node is draining and takes no new sessions")
	// ErrOverloaded reports that the bridge node is at a session or path limit.
	ErrOverloaded = errors.New("the bridge node is at its capacity")
	// ErrUnsupportedVersion reports that the two ends share no protocol version.
	ErrUnsupportedVersion = errors.New("the path protocol version is not supported")
)

// ErrUnknownSession reports that the session has ended at its owner, or that the
// owner was restarted or revoked. It is authenticated: the session never resumes.
var ErrUnknownSession = errors.New("the session is unknown to its bridge node")

// ErrMalformed reports bytes that do not follow the path protocol.
var ErrMalformed = errors.New("malformed path message")

// Status is the outcome in a clear reply or in an authenticated verdict.
type Status uint8

// The values are fixed by the protocol.
const (
	StatusAccepted Status = iota
	StatusUnsupportedVersion
	StatusOwnerUnreachable
	StatusDraining
	StatusOverloaded
	StatusUnknownSession
)

// getReplyError maps an unauthenticated status, which must never end a session.
func (s Status) getReplyError() error {
	switch s {
	case StatusAccepted:
		return nil
	case StatusUnsupportedVersion:
		return ErrUnsupportedVersion
	case StatusOwnerUnreachable:
		return ErrOwnerUnreachable
	case StatusDraining:
		return ErrDraining
	case StatusOverloaded:
		return ErrOverloaded
	default:
		return fmt.Errorf("%w: unexpected status %d", ErrMalformed, s)
	}
}

// getVerdictError maps a status that was read inside TLS.
func (s Status) getVerdictError() error {
	if s == StatusUnknownSession {
		return ErrUnknownSession
	}
	return s.getReplyError()
}
