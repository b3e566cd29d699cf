package egress

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// AttemptDelay is RFC 8305's delay before trying the next address.
	AttemptDelay = 250 * time.Millisecond
	// maxPendingAttempts bounds the sockets of one dial, and maxAttempts its addresses.
	maxPendingAttempts = 2
	maxAttempts        = 6
	// AttemptTimeout frees a silent address's socket if others are waiting for it.
	AttemptTimeout = 5 * time.Second
)

// RaceTargets tries the targets of list in the manner of RFC 8305 and returns the first to connect. Addresses from
// list.pendingIPv6 join the race, which waits for them unless the destination has refused the connection.
func RaceTargets(ctx context.Context, list TargetList, connect func(context.Context, netip.AddrPort) (*net.TCPConn, error)) (*net.TCPConn, netip.AddrPort, error) {
	targets := interleaveFamilies(list.Targets)
	targets = targets[:min(len(targets), maxAttempts)]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		socket *net.TCPConn
		target netip.AddrPort
		err    error
	}
	attempts := make(chan attempt)
	var lastErr error
	for pendingCount := 0; pendingCount > 0 || len(targets) > 0 || list.pendingIPv6 != nil && !errors.Is(ClassifyError(lastErr), ErrRefused); {
		var delay <-chan time.Time
		if len(targets) > 0 && pendingCount < maxPendingAttempts {
			timeout := time.Duration(math.MaxInt64) // ctx bounds the last attempts.
			if len(targets) > maxPendingAttempts || list.pendingIPv6 != nil && len(targets) > 1 {
				timeout = AttemptTimeout
			}
			go func(target netip.AddrPort) {
				attemptContext, cancelAttempt := context.WithTimeout(ctx, timeout)
				defer cancelAttempt()
				socket, err := connect(attemptContext, target)
				select {
				case attempts <- attempt{socket, target, err}:
				case <-ctx.Done():
					if err == nil {
						_ = socket.Close()
					}
				}
			}(targets[0])
			targets, delay = targets[1:], time.After(AttemptDelay)
			pendingCount++
		}
		select {
		case result := <-attempts:
			if result.err == nil {
				return result.socket, result.target, nil
			}
			pendingCount--
			// Any other error says more than a missing route for the other IP version.
			if lastErr == nil || errors.Is(ClassifyError(lastErr), ErrUnreachable) || errors.Is(ClassifyError(result.err), ErrRefused) {
				lastErr = result.err
			}
		case result := <-list.pendingIPv6:
			list.Targets, list.pendingIPv6 = nil, nil
			list.AddAddresses(result.Addresses)
			targets = interleaveFamilies(append(list.Targets[:min(len(list.Targets), maxAttempts/2)], targets...))
		case <-delay:
		case <-ctx.Done():
			return nil, netip.AddrPort{}, ctx.Err()
		}
	}
	return nil, netip.AddrPort{}, lastErr
}

// interleaveFamilies alternates IP versions, starting with that of the first target.
func interleaveFamilies(targets []netip.AddrPort) []netip.AddrPort {
	ordered := slices.Clone(targets)
	for index := 1; index < len(ordered); index++ {
		differs := func(target netip.AddrPort) bool { return target.Addr().Is4() != ordered[index-1].Addr().Is4() }
		if offset := slices.IndexFunc(ordered[index:], differs); offset > 0 {
			ordered[index], ordered[index+offset] = ordered[index+offset], ordered[index]
		}
	}
	return ordered
}
