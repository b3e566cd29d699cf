package native

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// ipv4Timeout is how long a preferred IPv4 route may be silent. It covers one repeated SYN.
const ipv4Timeout = 2 * time.Second

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// familySelector leaves an IPv6 route that completes TCP's handshake and drops large packets. Unlike a
// race, it costs a slow bridge no second TLS handshake. It is safe for concurrent use.
type familySelector struct {
	dial        dialFunc
	prefersIPv4 atomic.Bool
}

// startAttempt returns the dialer for one connection. Call recordFailure if its handshake or request fails.
func (s *familySelector) startAttempt(ctx context.Context) (_ dialFunc, recordFailure func()) {
	var usesIPv6 atomic.Bool
	prefersIPv4, startTime := s.prefersIPv4.Load(), time.Now()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if prefersIPv4 {
			ipv4Context, cancel := context.WithTimeout(ctx, ipv4Timeout)
			defer cancel()
			if conn, err := s.dial(ipv4Context, "tcp4", address); err == nil {
				return conn, nil
			}
		}
		conn, err := s.dial(ctx, network, address)
		if err == nil {
			remote, _ := conn.RemoteAddr().(*net.TCPAddr)
			usesIPv6.Store(remote.AddrPort().Addr().Unmap().Is6())
			if prefersIPv4 && usesIPv6.Load() {
				s.prefersIPv4.Store(false)
			}
		}
		return conn, err
	}
	return dial, func() {
		if usesIPv6.Load() {
			s.prefersIPv4.Store(true)
		} else if prefersIPv4 && (errors.Is(ctx.Err(), context.DeadlineExceeded) || time.Since(startTime) >= ipv4Timeout) {
			// A client that leaves cancels the dial before its deadline.
			s.prefersIPv4.Store(false)
		}
	}
}
