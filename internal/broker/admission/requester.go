package admission

// UnknownPrefixKey is the Requester.PrefixKey of every request whose source is not known, so
// that these share one budget. The key of a real prefix is odd.
const UnknownPrefixKey = 2

// GatewayPrefixKey is that of every request over DNS, whose source only a resolver knows. These have
// one budget of their own, so that they can exhaust no other requester's.
const GatewayPrefixKey = 4

// Requester is whom a request is charged to: an address prefix, a session, or nobody known.
// A session is charged together with the prefix that its matches came from, so that further
// sessions add nothing to a prefix's budgets. The zero value has no limits.
type Requester struct {
	// PrefixKey is 0 for a non-public address, which is on a closed network.
	PrefixKey uint64
	// SessionKey is token.Ticket.Session of the session that carried the request, or 0.
	SessionKey uint64
}
