package rendezvous

import (
	"cmp"
	"net/netip"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

// After a failed trial of the local port, offers ask only for open relays for a time that doubles between these bounds.
const minPortTrialDelay, maxPortTrialDelay = 10 * time.Second, 10 * time.Minute

// mappingHistory predicts the mapping of an offer for which no STUN server answered. The zero value
// has observed nothing. It is safe for concurrent use.
type mappingHistory struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// address is the last public IPv4 address that was observed on this network, or zero.
	address         netip.Addr
	isPortPreserved bool
	// While address is zero, an offer is a trial of the local port, unless that comes before nextTrialTime.
	failedTrialCount int
	nextTrialTime    time.Time
}

// recordMappings takes what a STUN server and a relay observed of the socket at localPort. Either may be zero.
// A relay never disproves port preservation, since some routers change the port if its packet comes first.
func (h *mappingHistory) recordMappings(byServer, byPeer netip.AddrPort, localPort uint16) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if byServer.Addr().Is4() {
		h.address, h.isPortPreserved = byServer.Addr(), byServer.Port() == localPort
	} else if byPeer.Addr().Is4() {
		h.address, h.isPortPreserved = byPeer.Addr(), h.isPortPreserved || byPeer.Port() == localPort
	}
}

func (d *Dialer) recordMappings(offer *rtc.Offer) {
	byServer, byPeer := offer.GetMappings()
	d.mappings.recordMappings(byServer, byPeer, offer.GetLocalPort())
}

// predictMapping returns the descriptor and the class of an offer. The brokers add the address that the
// front saw; the remembered one serves a request inside a session, or to a front over IPv6.
func (h *mappingHistory) predictMapping(now time.Time, offer nat.Descriptor, measured nat.Class) (nat.Descriptor, nat.Class) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	offer = offer.ResolveLocalPorts(h.address)
	switch {
	case len(offer.LocalPorts) == 0:
		return offer, measured
	case h.isPortPreserved:
		return offer, cmp.Or(measured, nat.PortRestricted)
	case h.address.IsValid() || measured == nat.Symmetric || now.Before(h.nextTrialTime):
		return offer, nat.Symmetric // Only an open relay accepts packets from a port that it does not know.
	}
	return offer, nat.Unknown
}

// isPortTrial reports whether a match for such an offer works only if the router, of which nothing is known, preserves ports.
func isPortTrial(offer nat.Descriptor, class nat.Class, method nat.Method) bool {
	return len(offer.LocalPorts) > 0 && class == nat.Unknown && method == nat.MethodUncertain
}

func (h *mappingHistory) recordFailedTrial(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.nextTrialTime = now.Add(backoff.Exponential{Initial: minPortTrialDelay, Limit: maxPortTrialDelay}.GetDelay(h.failedTrialCount))
	h.failedTrialCount++
}

// reset follows a network change.
func (h *mappingHistory) reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.address, h.isPortPreserved, h.failedTrialCount, h.nextTrialTime = netip.Addr{}, false, 0, time.Time{}
}
