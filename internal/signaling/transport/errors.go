package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
)

// Stage is the step at which a front failed.
type Stage string

// The stages of a request, in order.
const (
	StageDNS     Stage = "DNS lookup"
	StageConnect Stage = "TCP connection"
	StageTLS     Stage = "TLS handshake"
	// StageRequest means that the front was reached but sent no whole response.
	StageRequest Stage = "request"
	// StageStatus means a status other than 200; the cause is a StatusError.
	StageStatus Stage = "HTTP status"
	// StageReply means a body that is not the broker's reply to this request,
	// such as a block page or a cached reply.
	StageReply Stage = "reply"
)

var errTimeout = errors.New("timed out")

// StatusError is an HTTP status other than 200. From 502 to 504 it means that
// the front works but reaches no broker.
type StatusError int

func (e StatusError) Error() string { return fmt.Sprintf("status %d", int(e)) }

// FrontError is the failure of one front. It has none of this host's addresses.
type FrontError struct {
	// Name is the host of the front's URL.
	Name  string
	Stage Stage
	Err   error
}

func (e *FrontError) Error() string { return fmt.Sprintf("%s: %s failed: %v", e.Name, e.Stage, e.Err) }

func (e *FrontError) Unwrap() error { return e.Err }

// Error reports that no front delivered a valid reply.
type Error struct {
	// Fronts has the last failure of each front that was tried.
	Fronts []FrontError
	// Cause is the context's error if it ended first, or net.ErrClosed.
	Cause error
}

func (e *Error) Error() string {
	var reasons []string
	for _, err := range e.Unwrap() {
		reasons = append(reasons, err.Error())
	}
	if len(reasons) == 0 {
		return "the directory lists no front"
	}
	return "no front worked: " + strings.Join(reasons, "; ")
}

// Unwrap returns each front's error, then Cause.
func (e *Error) Unwrap() []error {
	var causes []error
	for index := range e.Fronts {
		causes = append(causes, &e.Fronts[index])
	}
	if e.Cause != nil {
		causes = append(causes, e.Cause)
	}
	return causes
}

// newFrontError strips the socket and resolver addresses from err.
func newFrontError(failed route, stage Stage, err error) *FrontError {
	if dnsError, ok := errors.AsType[*net.DNSError](err); ok {
		stage, err = StageDNS, errors.New("the resolver did not answer")
		if dnsError.IsNotFound {
			err = errors.New("no such host")
		}
	}
	for {
		opError, ok := errors.AsType[*net.OpError](err)
		if !ok {
			break
		}
		err = opError.Err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errTimeout
	}
	return &FrontError{Name: failed.getName(), Stage: stage, Err: err}
}
