// Package egress reaches destinations from this host: it looks up names, races their addresses, and
// carries UDP flows. The exit and the client's direct routes share it, each with its own rules.
package egress

import (
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
)

// These errors name no destination.
var (
	ErrDenied       = errors.New("the exit policy denies the destination")
	ErrNameNotFound = errors.New("the destination's name does not resolve")
	ErrRefused      = errors.New("the destination refused the connection")
	ErrUnreachable  = errors.New("the destination is unreachable")
	ErrTimeout      = errors.New("the destination did not answer in time")
	// ErrPortsExhausted means that the exit needs more addresses for this destination.
	ErrPortsExhausted = errors.New("no exit address has a free source port for the destination")
	// ErrResourceLimit means that the host is short of descriptors, memory or UDP ports.
	ErrResourceLimit = errors.New("the exit cannot open another socket")
)

// ClassifyError discards the text of err, which names the destination, and returns one of the errors above.
func ClassifyError(err error) error {
	var netError net.Error
	var dnsError *net.DNSError
	switch {
	case errors.Is(err, ErrPortsExhausted):
		return ErrPortsExhausted
	case IsResourceError(err):
		return ErrResourceLimit
	case errors.As(err, &netError) && netError.Timeout():
		return ErrTimeout
	case errors.As(err, &dnsError):
		return ErrNameNotFound
	case errors.Is(err, ErrUnreachable):
		return ErrUnreachable
	// The SOCKS5 library reports reply codes only as text, and Windows has its own errno.
	case strings.Contains(err.Error(), "refused"):
		return ErrRefused
	case strings.Contains(err.Error(), "not allowed by ruleset"):
		return ErrDenied
	case strings.Contains(err.Error(), "TTL expired"):
		return ErrTimeout
	}
	return ErrUnreachable
}

// IsResourceError reports whether this host lacked a descriptor, a UDP port or memory for a socket.
func IsResourceError(err error) bool {
	return slices.ContainsFunc([]error{ErrResourceLimit, syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EAGAIN, syscall.EADDRINUSE},
		func(target error) bool { return errors.Is(err, target) })
}

// IsNotFound reports whether err says that a name does not exist.
func IsNotFound(err error) bool {
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && dnsError.IsNotFound
}
