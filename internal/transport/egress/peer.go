package egress

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// A name is resolved again after its TTL, but not within MinPeerLifetime, which covers a
	// handshake. A destination that failed is tried again after peerRetryDelay.
	MinPeerLifetime = 5 * time.Second
	peerRetryDelay  = time.Second
	// Datagrams wait for their name for maxHoldDuration. Each counts heldOverhead beyond its size
	// toward maxPeerHeldBytes, and toward MaxHeldBytes.
	maxHoldDuration  = 5 * time.Second
	heldOverhead     = 64
	maxPeerHeldBytes = 64 << 10
	// MaxHeldBytes is the size of the semaphore that one user's flows share.
	MaxHeldBytes = 512 << 10
)

// peer is a destination that a flow has sent to. The flow's mutex guards all fields but address.
type peer struct {
	// address is as the client wrote it, and labels the replies.
	address udp.Address
	domain  string
	// route and consent are valid unless there is a failure.
	route   replyRoute
	consent *Consent
	failure Outcome
	expiry  time.Time
	// allowedBy is the last value that allowed the peer.
	allowedBy Rules

	isResolving bool
	held        []heldDatagram
	heldBytes   int
}

// replyRoute identifies the peer that a reply is from. Peers with one target, such as two names
// of a CDN or a name and its address, get different sockets, since nothing else tells their replies apart.
type replyRoute struct {
	target      netip.AddrPort
	socketIndex int
}

type heldDatagram struct {
	payload     []byte
	arrivalTime time.Time
}

func (p *peer) isAllowedBy(current Rules) bool {
	if p.allowedBy != current && current.AllowsPeer(p.address, p.domain, p.route.target) {
		p.allowedBy = current
	}
	return p.allowedBy == current
}

// needsResolution is false for a host that replies, since a move would end its connections.
func (p *peer) needsResolution(now time.Time) bool {
	return !p.isResolving && !now.Before(p.expiry) && (p.failure != "" || p.address.Name != "" && !p.consent.IsValid(now))
}

// resolvePeer needs the mutex. It resolves a name on another goroutine, so that other peers do not wait.
func (f *Flow) resolvePeer(p *peer) {
	if p.address.Name == "" {
		// A denied address takes nothing from the session's dial rate.
		if resolved, err := f.host.Resolve(f.ctx, p.address); err != nil || f.host.AllowNewPeer() {
			f.setTarget(p, resolved, err)
		} else {
			p.failure = OutcomeLimit
		}
		return
	}
	releaseDescriptors, isAdmitted := f.host.AcquireLookupSockets()
	if !isAdmitted || !f.host.AllowNewPeer() {
		releaseDescriptors()
		p.failure = OutcomeLimit
		return
	}
	p.isResolving = true
	f.workers.Go(func() {
		defer releaseDescriptors()
		resolved, err := f.host.Resolve(f.ctx, p.address)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if current, _ := f.peers.Peek(p.address); current == p {
			f.setTarget(p, resolved, err)
		} else {
			p.failure = OutcomeLimit
		}
		f.sendHeldDatagrams(p)
	})
}

// setTarget needs the mutex, and takes the results of FlowHost.Resolve. A peer keeps its target while the name has it.
func (f *Flow) setTarget(p *peer, resolved Destination, err error) {
	now := time.Now()
	index := slices.Index(resolved.Targets, p.route.target)
	if index < 0 {
		index = slices.IndexFunc(resolved.Targets, func(target netip.AddrPort) bool { return f.host.CanRouteTo(target.Addr()) })
	}
	switch {
	case errors.Is(err, ErrDenied):
		p.failure = OutcomeDenied
	case errors.Is(err, ErrResourceLimit):
		p.failure = OutcomeLimit
	case index < 0:
		p.failure = OutcomeUnreachable
	default:
		p.failure = ""
	}
	if p.failure != "" {
		p.expiry = now.Add(peerRetryDelay)
		return
	}
	p.domain, p.allowedBy, p.expiry = resolved.Domain, nil, now.Add(max(resolved.Expiry.Sub(now), MinPeerLifetime))
	if target := resolved.Targets[index]; target != p.route.target {
		delete(f.peersByRoute, p.route)
		f.claimRoute(p, target)
		p.consent = f.host.GetConsent(target)
	}
}

// claimRoute needs the mutex, and gives p the first socket on which target has no other peer.
func (f *Flow) claimRoute(p *peer, target netip.AddrPort) {
	for p.route = (replyRoute{target: target}); f.peersByRoute[p.route] != nil; {
		p.route.socketIndex++
	}
	f.peersByRoute[p.route] = p
}

// holdDatagram needs the mutex, and reports whether the limits left room for payload.
func (f *Flow) holdDatagram(p *peer, payload []byte) bool {
	size := len(payload) + heldOverhead
	if p.heldBytes+size > maxPeerHeldBytes || !f.heldBytes.TryAcquire(int64(size)) {
		return false
	}
	p.held, p.heldBytes = append(p.held, heldDatagram{bytes.Clone(payload), time.Now()}), p.heldBytes+size
	return true
}

// sendHeldDatagrams needs the mutex, and ends the lookup of p.
func (f *Flow) sendHeldDatagrams(p *peer) {
	for _, held := range p.held {
		switch {
		case f.ctx.Err() != nil: // The flow has ended.
		case time.Since(held.arrivalTime) > maxHoldDuration:
			f.host.CountOutcome(OutcomeUnreachable)
		default:
			f.host.CountOutcome(f.sendToPeer(p, held.payload))
		}
	}
	f.heldBytes.Release(int64(p.heldBytes))
	p.isResolving, p.held, p.heldBytes = false, nil, 0
}
