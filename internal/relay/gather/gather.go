// Package gather decides how long a web page waits for the browser's ICE candidates.
// A page cannot list its interfaces, so it infers its address families from earlier gatherings.
package gather

import (
	"context"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

const (
	// fullTimeout outlasts a lost STUN packet or a garbage collection. A late
	// answer only loses to another relay's, but one without an address costs the
	// client its ICE timeout. With UDP blocked, a browser would gather for 40 s.
	fullTimeout = 2 * time.Second
	// failingTimeout applies after a gathering that STUN did not answer, so
	// that such a relay still answers open clients before the broker gives up.
	failingTimeout = 600 * time.Millisecond
	// ipv6GracePeriod is how long a gathering without expected families waits for IPv6 after IPv4.
	ipv6GracePeriod = 200 * time.Millisecond
	// maxIPv4MissCount gatherings with only IPv6 show that a host which never had IPv4 has none.
	maxIPv4MissCount = 3
)

// History is what a page has learned from its gatherings. The zero value is ready for use.
type History struct {
	// mutex guards the fields below and those of each Gathering.
	mutex sync.Mutex
	// latest has the families of the latest gathering's public candidates, late ones included.
	latest                       nat.Families
	isFailing, hasIPv4Candidates bool
	ipv4MissCount                int
	isIPv6Only                   bool
}

// Gathering collects the candidates of one peer connection.
type Gathering struct {
	history *History
	// expected has the families to wait for, or is 0 if they are unknown.
	expected, offered, found nat.Families
	timeout                  time.Duration
	candidates               []nat.Candidate
	localPorts               []nat.LocalPort
	isComplete, hasResult    bool
	pending                  context.Context
	end                      context.CancelFunc
}

// Start begins a gathering for an offer with the families offered. A measurement ignores
// the history, so that it can correct it.
func (h *History) Start(offered nat.Families, isMeasurement bool) *Gathering {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	g := &Gathering{history: h, offered: offered, timeout: fullTimeout}
	g.pending, g.end = context.WithCancel(context.Background())
	if !isMeasurement {
		g.expected = h.latest
		if h.isFailing {
			g.timeout = failingTimeout
		}
	}
	return g
}

// AddCandidate may be called after Wait. A family that comes too late for one answer is
// thus waited for by the next.
func (g *Gathering) AddCandidate(candidate nat.Candidate) {
	h := g.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	g.candidates = append(g.candidates, candidate)
	if candidate.Type != nat.CandidateServerReflexive && !netpolicy.IsPublic(candidate.Address.Addr()) {
		return
	}
	if candidate.Address.Addr().Is4() {
		g.found |= nat.IPv4
		h.hasIPv4Candidates, h.isIPv6Only = true, false
	} else {
		g.found |= nat.IPv6
	}
	switch {
	case g.hasResult:
		h.latest, h.isFailing = g.found, false
	case g.found == nat.IPv4|nat.IPv6, g.found == g.expected && g.found&g.offered != 0:
		g.end()
	case g.found == nat.IPv4 && g.expected&nat.IPv6 == 0 && g.offered&nat.IPv4 != 0:
		time.AfterFunc(ipv6GracePeriod, g.end)
	}
}

// AddLocalPort takes the port of a host candidate, which Wait uses if STUN finds no IPv4 address.
func (g *Gathering) AddLocalPort(port nat.LocalPort) {
	g.history.mutex.Lock()
	defer g.history.mutex.Unlock()
	g.localPorts = append(g.localPorts, port)
}

// MarkComplete reports the browser's end of candidates.
func (g *Gathering) MarkComplete() {
	g.history.mutex.Lock()
	defer g.history.mutex.Unlock()
	g.isComplete = true
	g.end()
}

// Wait adds the candidates to descriptor once they cover the expected families and one of the offer's.
func (g *Gathering) Wait(ctx context.Context, descriptor *nat.Descriptor) error {
	defer time.AfterFunc(g.timeout, g.end).Stop()
	select {
	case <-g.pending.Done():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	h := g.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, candidate := range g.candidates {
		descriptor.AddCandidate(candidate)
	}
	g.hasResult, h.latest, h.isFailing = true, g.found, g.found == 0
	if g.found == nat.IPv6 {
		// A browser completes at once without an IPv4 route. A timeout may be packet loss.
		h.ipv4MissCount++
		h.isIPv6Only = h.isIPv6Only || g.isComplete || (!h.hasIPv4Candidates && h.ipv4MissCount >= maxIPv4MissCount)
		descriptor.IsIPv6Only = h.isIPv6Only
	}
	for _, port := range g.localPorts {
		descriptor.AddLocalPort(port)
	}
	return nil
}
