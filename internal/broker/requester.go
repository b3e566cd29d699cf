package broker

import (
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/broker/admission"
)

// requester is the origin of one request.
type requester struct {
	// maxHold is the longest that the route to a relay lets a poll wait.
	maxHold time.Duration
	source  source
	// address is valid only if a front forwarded the request.
	address netip.Addr
	// sessionKey is 0 unless a session carried the request.
	sessionKey uint64
	// country is set if address is not.
	country string
}

func (k *keyring) identifyAddress(address netip.Addr) requester {
	return requester{source: k.hashAddress(address), address: address}
}

func (b *Broker) findCountry(from requester) string {
	if from.address.IsValid() {
		return b.geography.findCountry(from.address)
	}
	return from.country
}

// getAccount returns whom admission charges.
func (r requester) getAccount() admission.Requester {
	return admission.Requester{PrefixKey: r.source.getPrefixKey(), SessionKey: r.sessionKey}
}
