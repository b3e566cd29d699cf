package exit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// canaryInterval separates checks, each of which is normally one connection for each exit address.
	canaryInterval = 5 * time.Second
	// canaryTimeout covers two SYN retransmissions. A check fails after canaryAttempts of them.
	canaryTimeout  = 4 * time.Second
	canaryAttempts = 2
	// maxCanaries keeps the last one within canaryTimeout, at one per egress.AttemptDelay.
	maxCanaries = 8
)

// ValidateCanaries checks the value of Config.Canaries.
func ValidateCanaries(canaries []string) error {
	if len(canaries) > maxCanaries {
		return fmt.Errorf("%d entries exceed the limit of %d", len(canaries), maxCanaries)
	}
	for _, canary := range canaries {
		address, err := udp.ParseAddress(canary)
		if _, isDomain := normalizeDomain(address.Name); err != nil || address.Port == 0 || (!isDomain && address.Name != "") {
			return fmt.Errorf("%q is not host:port", canary)
		}
	}
	return nil
}

// SetCanaries replaces Config.Canaries from the next check on.
func (e *Exit) SetCanaries(canaries []string) { e.canaries.Store(&canaries) }

// IsHealthy is false while no exit address reaches any canary. Users' own failures do
// not count, because users could stage them.
func (e *Exit) IsHealthy() bool { return !e.isUnhealthy.Load() }

// CountFailingAddresses counts the exit addresses that reach no canary. Sessions avoid them.
func (e *Exit) CountFailingAddresses() (count int) {
	for _, from := range e.sources {
		if from.isFailing.Load() {
			count++
		}
	}
	return count
}

// RunCanaries checks the exit until ctx ends, and calls onChange when IsHealthy changes.
// Without canaries it sends nothing.
func (e *Exit) RunCanaries(ctx context.Context, onChange func(isHealthy bool)) {
	for {
		isHealthy := e.checkSources(ctx)
		if ctx.Err() == nil && e.isUnhealthy.Swap(!isHealthy) == isHealthy {
			onChange(isHealthy)
		}
		if backoff.Sleep(ctx, canaryInterval) != nil {
			return
		}
	}
}

// checkSources updates each source, and reports whether the exit works.
func (e *Exit) checkSources(ctx context.Context) bool {
	canaries := *e.canaries.Load()
	results := make([]error, len(e.sources))
	var checks sync.WaitGroup
	for index, from := range e.sources {
		checks.Go(func() {
			for range canaryAttempts {
				results[index] = e.dialAnyCanary(ctx, from, canaries)
				if results[index] == nil {
					break
				}
			}
			if errors.Is(results[index], ErrResourceLimit) {
				return
			}
			// An address is not at fault if no canary has its IP version.
			from.isFailing.Store(results[index] != nil && !errors.Is(results[index], errNoSourceAddress))
		})
	}
	checks.Wait()
	for index, from := range e.sources {
		// Users can use up ports and descriptors, so an address that lacked them keeps its state.
		if errors.Is(results[index], ErrResourceLimit) && !from.isFailing.Load() {
			return true
		}
	}
	return len(canaries) == 0 || slices.Contains(results, nil)
}

// dialAnyCanary starts with the first canary, and adds the others while none has answered.
func (e *Exit) dialAnyCanary(ctx context.Context, from *source, canaries []string) error {
	ctx, cancel := context.WithTimeout(ctx, canaryTimeout)
	defer cancel()
	results := make([]error, len(canaries))
	var dials sync.WaitGroup
	for index, canary := range canaries {
		dials.Go(func() {
			results[index] = backoff.Sleep(ctx, time.Duration(index)*egress.AttemptDelay)
			if results[index] == nil {
				results[index] = e.dialCanary(ctx, from, canary)
			}
			if results[index] == nil {
				cancel()
			}
		})
	}
	dials.Wait()
	if slices.Contains(results, nil) {
		return nil
	}
	if slices.ContainsFunc(results, egress.IsResourceError) {
		return ErrResourceLimit
	}
	if slices.ContainsFunc(results, func(err error) bool { return !errors.Is(err, errNoSourceAddress) }) {
		return ErrUnreachable
	}
	return errNoSourceAddress
}

// dialCanary bypasses the cache, so that failed name servers are noticed too. The
// policy does not apply, since the operator chose the destination.
func (e *Exit) dialCanary(ctx context.Context, from *source, canary string) error {
	address, err := udp.ParseAddress(canary)
	if err != nil {
		return err
	}
	list := egress.TargetList{Port: address.Port, IsUsable: func(target netip.AddrPort) bool { return from.canReach(target.Addr()) }}
	if address.Name == "" {
		list.AddAddresses([]netip.Addr{address.IP})
	} else {
		domain, _ := normalizeDomain(address.Name)
		if _, err := list.AddDomain(ctx, domain, e.resolveType, e.canRouteTo); err != nil {
			return err
		}
	}
	if len(list.Targets) == 0 {
		return errNoSourceAddress
	}
	socket, _, err := egress.RaceTargets(ctx, list, func(ctx context.Context, target netip.AddrPort) (*net.TCPConn, error) {
		socket, err := e.connect(ctx, from.address, target)
		// The kernel reports the same error for an address or an IP version that the host lacks.
		if errors.Is(err, syscall.EADDRNOTAVAIL) && e.canRouteFrom(from, target.Addr()) {
			return nil, ErrResourceLimit
		}
		return socket, err
	})
	if err == nil {
		_ = splice.CloseCleanly(socket)
	}
	return err
}
