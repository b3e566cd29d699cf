package exit

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"pathfrost.org/pathfrost/internal/transport/egress"
)

// SessionKey tells sessions apart. It selects a session's exit address.
type SessionKey uint64

// source is one local address to dial from. The zero address is the system's choice.
type source struct {
	address netip.Addr
	// isFailing is set while no canary is reached from address.
	isFailing atomic.Bool
}

func (s *source) canReach(destination netip.Addr) bool {
	return !s.address.IsValid() || s.address.Is4() == destination.Is4()
}

func newSources(addresses []netip.Addr) (sources []*source) {
	for _, address := range addresses {
		sources = append(sources, &source{address: address.Unmap()})
	}
	if len(sources) == 0 {
		return []*source{{}}
	}
	return sources
}

// rankSources orders the sources for destination by rendezvous hashing, failing ones
// last. A session thus keeps its address, which web sites expect, while others fail.
func (e *Exit) rankSources(session SessionKey, destination netip.Addr) []*source {
	type pair struct {
		session SessionKey
		address netip.Addr
	}
	ranked := slices.DeleteFunc(slices.Clone(e.sources), func(s *source) bool { return !s.canReach(destination) })
	getRank := func(s *source) uint64 {
		rank := maphash.Comparable(e.seed, pair{session, s.address}) >> 1
		if s.isFailing.Load() {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortFunc(ranked, func(a, b *source) int { return cmp.Compare(getRank(a), getRank(b)) })
	return ranked
}

// connectFromPool moves on to the session's next address only if one has no free port for target.
func (e *Exit) connectFromPool(ctx context.Context, session SessionKey, target netip.AddrPort) (socket *net.TCPConn, err error) {
	err = errNoSourceAddress
	for _, from := range e.rankSources(session, target.Addr()) {
		if socket, err = e.connect(ctx, from.address, target); !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return socket, err
		}
	}
	// The kernel reports the same error for an IP version that the host lacks.
	if errors.Is(err, syscall.EADDRNOTAVAIL) && e.canRouteTo(target.Addr()) {
		return nil, ErrPortsExhausted
	}
	return nil, err
}

// canRouteTo reports whether this exit has an address and a route for destination. It sends no packet.
func (e *Exit) canRouteTo(destination netip.Addr) bool {
	return slices.ContainsFunc(e.sources, func(from *source) bool { return e.canRouteFrom(from, destination) })
}

// canRouteFrom is also true if no socket is left to find out.
func (e *Exit) canRouteFrom(from *source, destination netip.Addr) bool {
	if e.config.Upstream != nil || e.config.Connect != nil {
		return true
	}
	if !from.canReach(destination) {
		return false
	}
	return egress.CanRoute(from.address, destination, nil)
}
