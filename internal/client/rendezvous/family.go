package rendezvous

import (
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

const (
	// maxIPv6FailureCount is above 1, since a single failure may be the relay's.
	maxIPv6FailureCount = 2
	// ipv6SuspensionPeriod is the longest time for which offers omit IPv6.
	ipv6SuspensionPeriod = 10 * time.Minute
)

// ipv6History decides whether offers list IPv6 candidates. A broker pairs any NAT classes if
// both peers list one, and no ports are guessed, so a client whose IPv6 route is broken or
// blocked must omit them to connect. It is safe for concurrent use.
type ipv6History struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// failureCount counts consecutive failures of matches that required or used IPv6.
	failureCount int
	// suspendedUntil is when offers list IPv6 candidates again.
	suspendedUntil time.Time
}

// requiresIPv6 reports whether the pair may be unable to connect by plain IPv4 hole punching.
func requiresIPv6(client, relay nat.Profile) bool {
	return nat.SelectMethod(client, relay) == nat.MethodIPv6 && (client.Families&relay.Families&nat.IPv4 == 0 || !nat.IsCompatible(client.Class, relay.Class))
}

// hasIPv6Route reports whether ICE selected a UDP route on which the relay sees an IPv6 address.
func (m *Match) hasIPv6Route() bool {
	_, byPeer := m.offer.GetMappings()
	return byPeer.Addr().Is6() && !m.offer.Descriptor().IsTCP()
}

// recordFamilyFailure counts the match's failure against IPv6 if isIPv6, and otherwise against a fallback to IPv4.
func (m *Match) recordFamilyFailure(isIPv6 bool) {
	if isIPv6 {
		m.dialer.ipv6.recordFailure(time.Now())
	} else if m.omitsIPv6 {
		m.dialer.ipv6.endSuspension()
	}
}

// filterCandidates returns offer without IPv6 candidates while IPv6 is suspended, unless no
// other candidate would remain.
func (h *ipv6History) filterCandidates(now time.Time, offer nat.Descriptor) nat.Descriptor {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ipv4Candidates := slices.DeleteFunc(slices.Clone(offer.Candidates), func(c nat.Candidate) bool { return c.Address.Addr().Is6() })
	if now.Before(h.suspendedUntil) && len(ipv4Candidates) > 0 {
		offer.Candidates = ipv4Candidates
	}
	return offer
}

// recordFailure reports a match that required IPv6 and is overdue, or that used it and carried no data.
func (h *ipv6History) recordFailure(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failureCount++
	if h.failureCount >= maxIPv6FailureCount {
		h.suspendedUntil = now.Add(ipv6SuspensionPeriod)
	}
}

// endSuspension reports that IPv4 alone got no relay either. The next failure suspends IPv6 again.
func (h *ipv6History) endSuspension() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.suspendedUntil = time.Time{}
}

// reset follows a network change, or a match that carried data over IPv6.
func (h *ipv6History) reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failureCount, h.suspendedUntil = 0, time.Time{}
}
