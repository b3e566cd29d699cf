package native

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// ipv4Timeout is how long a preferred IPv4 route may be silent before IPv6 is dialed too. It covers one repeated SYN.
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
		dialAddress := s.dial
		if prefersIPv4 {
			dialAddress = s.dialIPv4First
		}
		conn, err := dialAddress(ctx, network, address)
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

// dialIPv4First dials network too once IPv4 has failed or been silent for ipv4Timeout. The IPv4 dial
// continues meanwhile, since a slow lookup or link delays both alike.
func (s *familySelector) dialIPv4First(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ipv4Conn net.Conn
	var ipv4Err error
	ipv4Done := make(chan struct{})
	go func() {
		defer close(ipv4Done)
		if ipv4Conn, ipv4Err = s.dial(ctx, "tcp4", address); ipv4Err == nil {
			cancel()
		}
	}()
	select {
	case <-ipv4Done:
		if ipv4Err == nil {
			return ipv4Conn, nil
		}
	case <-time.After(ipv4Timeout):
	}
	conn, err := s.dial(ctx, network, address)
	cancel()
	if <-ipv4Done; ipv4Err != nil {
		return conn, err
	}
	if err == nil {
		_ = conn.Close() // Nothing was sent on it.
	}
	return ipv4Conn, nil
}
