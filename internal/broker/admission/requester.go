package admission

// UnknownPrefixKey is the Requester.PrefixKey of every request whose source is not known, so
// that these share one budget. The key of a real prefix is odd.
const UnknownPrefixKey = 2

// Only a resolver knows the source of a request over DNS, so each is charged to one of GatewayKeyCount
// keys, and its session with it. Together these have the rates that 400,000 users need, and can exhaust
// no other requester's. A key is gatewayKeyBase plus a multiple of gatewayKeyStride.
const (
	GatewayKeyCount                  = 32
	gatewayKeyBase, gatewayKeyStride = 4, 8
)

// IsGatewayKey reports whether prefixKey is a result of GetGatewayKey.
func IsGatewayKey(prefixKey uint64) bool { return prefixKey%gatewayKeyStride == gatewayKeyBase }

// GetGatewayKey returns the Requester.PrefixKey for a request over DNS. Callers pass consecutive numbers.
func GetGatewayKey(requestNumber uint64) uint64 {
	return gatewayKeyBase + requestNumber%GatewayKeyCount*gatewayKeyStride
}

// GetTrustKey returns one key for all results of GetGatewayKey, and any other prefixKey unchanged. Anyone can
// get each of those keys, so for disclosure and for reports on relays they count as one prefix.
func GetTrustKey(prefixKey uint64) uint64 {
	if IsGatewayKey(prefixKey) {
		return gatewayKeyBase
	}
	return prefixKey
}

// Requester is whom a request is charged to: an address prefix, a session, or nobody known.
// A session is charged together with the prefix that its matches came from, so that further
// sessions add nothing to a prefix's budgets. The zero value has no limits.
type Requester struct {
	// PrefixKey is 0 for a non-public address, which is on a closed network.
	PrefixKey uint64
	// SessionKey is token.Ticket.Session of the session that carried the request, or 0.
	SessionKey uint64
}
