package client

import (
	"context"
	"errors"

	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/transport/session"
)

var (
	// ErrBroken matches the error of every connection that was incomplete when its
	// session ended. The Client opens a new session by itself.
	ErrBroken = session.ErrBroken
	// ErrNoLink reports that neither Config.Link nor Config.StateDirectory has a link.
	ErrNoLink = state.ErrNoLink
)

type (
	// OpenError reports that the exit did not connect to a destination.
	OpenError = session.OpenError
	// ResetError reports that either end aborted a connection.
	ResetError = session.ResetError
	// Code is the reason in an OpenError or a ResetError.
	Code = session.Code
)

// The values of Code.
const (
	CodeAborted         = session.CodeAborted
	CodeRefused         = session.CodeRefused
	CodeHostUnreachable = session.CodeHostUnreachable
	CodeNameNotFound    = session.CodeNameNotFound
	CodeDenied          = session.CodeDenied
	CodeTimeout         = session.CodeTimeout
	CodeLimit           = session.CodeLimit
	CodeDraining        = session.CodeDraining
)

// UnavailableError reports that a dial ended before the exit answered.
type UnavailableError struct {
	// Status says what the Client was doing, and which stage failed.
	Status Status
	// Err is the context's error.
	Err error
}

func (e *UnavailableError) Error() string {
	return "no answer from the exit (" + e.Err.Error() + "). " + e.Status.Message
}

// Unwrap returns Err.
func (e *UnavailableError) Unwrap() error { return e.Err }

// Timeout reports whether a deadline, rather than a cancellation, ended the dial.
func (e *UnavailableError) Timeout() bool { return errors.Is(e.Err, context.DeadlineExceeded) }
