package exit

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/egress"
)

const (
	// Without consent, each started unansweredUnitSize bytes of a datagram cost one unit.
	// A session's allowance covers many handshakes at once, and the exit's allowance
	// those of thousands of sessions with one popular site.
	unansweredUnitSize                            = 1500
	sessionUnansweredRate, sessionUnansweredBurst = 20, 100
	exitUnansweredRate, exitUnansweredBurst       = 500, 1000
	// A session's allowance for all hosts of a /24 or /48 equals its default rate of new destinations.
	networkUnansweredRate, networkUnansweredBurst = 200, 1000
	// The last reservedExitUnits of the exit's allowance are for sessions that stay within
	// the rate of handshakes, so that a few others cannot use it up.
	reservedExitUnits             = exitUnansweredBurst / 2
	handshakeRate, handshakeBurst = 0.2, 10
	// With consent, the sessions of one client prefix together send a /24 or /48 answeredByteRate, and of that
	// oneWayByteRate beyond the credit of its replies. Ports that keep replying share a further replyingByteRate.
	// oneWayBurstBytes covers a stream of 25 Mbit/s until its second reply. A datagram counts datagramOverhead more than its size.
	answeredByteRate, answeredBurstBytes = 200e6 / 8, 4 << 20
	oneWayByteRate, oneWayBurstBytes     = 16e6 / 8, 2 << 20
	replyingByteRate, replyingBurstBytes = 32e6 / 8, 256 << 10
	datagramOverhead                     = 64
	// The last reservedOneWayBytes of that burst are for each session's first slowStreamByteRate, and of those the
	// last reservedSlowBytes for streams below that rate. A fast stream thus leaves a share to the others behind its NAT
	// and in its session.
	reservedOneWayBytes = 512 << 10
	reservedSlowBytes   = reservedOneWayBytes / 2
	slowStreamByteRate  = 4e6 / 8
	// maxFloodEntries bounds each table of a floodGuard at 15 to 25 MB.
	maxFloodEntries = 1 << 16

	ntpPort, ntpClientMode = 123, 3
)

// amplificationPorts have services that answer a small request with far more data,
// or that answer each other without end.
var amplificationPorts = []uint16{7, 13, 17, 19, 37, 69, 111, 137, 161, 177, 389, 427, 520, 1434, 1900, 3283, 3702, 5351, 5353, 10001, 11211}

// isAmplifying allows NTP's ordinary request, whose reply has the same size, so that
// a device behind the tunnel can set its clock.
func isAmplifying(port uint16, payload []byte) bool {
	return slices.Contains(amplificationPorts, port) || (port == ntpPort && (len(payload) == 0 || payload[0]&7 != ntpClientMode))
}

// floodGuard limits the datagrams to each host and network, by how much it replies.
type floodGuard struct {
	// mutex guards the fields below.
	mutex    sync.Mutex
	limiters *simplelru.LRU[floodKey, *rate.Limiter]
	answered *simplelru.LRU[answeredKey, answeredLimiters]
	consents *simplelru.LRU[consentKey, *egress.Consent]
}

// consentKey shares a consent among the flows of one session, since an application may open a socket for each request.
type consentKey struct {
	session SessionKey
	target  netip.AddrPort
}

type floodKey struct {
	scope  floodScope
	prefix netip.Prefix
	// session is not used in scopeExit.
	session SessionKey
}

// answeredKey has a session only if source is zero.
type answeredKey struct {
	network netip.Prefix
	source  token.SourceTag
	session SessionKey
}

type answeredLimiters struct{ total, oneWay, replying *rate.Limiter }

type floodScope uint8

const (
	scopeHost floodScope = iota
	scopeNetwork
	scopeHandshake
	scopeExit
	scopeSlowStream
)

func newFloodGuard() *floodGuard {
	// NewLRU fails only for a size below 1.
	limiters, _ := simplelru.NewLRU[floodKey, *rate.Limiter](maxFloodEntries, nil)
	consents, _ := simplelru.NewLRU[consentKey, *egress.Consent](maxFloodEntries, nil)
	answered, _ := simplelru.NewLRU[answeredKey, answeredLimiters](maxFloodEntries, nil)
	return &floodGuard{limiters: limiters, answered: answered, consents: consents}
}

func (g *floodGuard) getConsent(session SessionKey, target netip.AddrPort) *egress.Consent {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	shared, found := g.consents.Get(consentKey{session, target})
	if !found {
		shared = &egress.Consent{}
		g.consents.Add(consentKey{session, target}, shared)
	}
	return shared
}

func (g *floodGuard) allowDatagram(now time.Time, session SessionKey, destination netip.Addr, size int) bool {
	// One IPv6 host can own a whole /64.
	destination = netpolicy.Normalize(destination)
	host, _ := destination.Prefix(min(destination.BitLen(), 64))
	cost := 1 + size/unansweredUnitSize
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.getLimiter(floodKey{scopeHost, host, session}, sessionUnansweredRate, sessionUnansweredBurst).AllowN(now, cost) ||
		!g.getLimiter(floodKey{scopeNetwork, netpolicy.GetPrefix(destination), session}, networkUnansweredRate, networkUnansweredBurst).AllowN(now, cost) {
		return false
	}
	exitLimiter := g.getLimiter(floodKey{scope: scopeExit, prefix: host}, exitUnansweredRate, exitUnansweredBurst)
	isHandshake := g.getLimiter(floodKey{scopeHandshake, host, session}, handshakeRate, handshakeBurst).AllowN(now, cost)
	return (isHandshake || exitLimiter.TokensAt(now) >= float64(reservedExitUnits+cost)) && exitLimiter.AllowN(now, cost)
}

// allowAnsweredDatagram is allowDatagram for a destination with a valid consent. A client without
// a public address is on the operator's own network, so only oneWayByteRate applies to it.
func (g *floodGuard) allowAnsweredDatagram(now time.Time, session SessionKey, source token.SourceTag, destination netip.Addr, size int, consent *egress.Consent) bool {
	key, isPublic := answeredKey{network: netpolicy.GetPrefix(netpolicy.Normalize(destination)), source: source}, source != token.SourceTag{}
	if !isPublic {
		key.session = session
	}
	limiters, cost := g.getAnsweredLimiters(key), size+datagramOverhead
	return (consent.SpendCredit(cost) || g.allowOneWayBytes(now, session, key.network, limiters, consent, cost)) && (!isPublic || limiters.total.AllowN(now, cost))
}

func (g *floodGuard) allowOneWayBytes(now time.Time, session SessionKey, network netip.Prefix, limiters answeredLimiters, consent *egress.Consent, cost int) bool {
	oneWay, isSlow := limiters.oneWay, consent.AddUncoveredBytes(now, cost) <= slowStreamByteRate
	if consent.KeepsReplying(now) && limiters.replying.AllowN(now, cost) {
		return true
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	tokens := oneWay.TokensAt(now)
	if tokens >= float64(reservedOneWayBytes+cost) {
		return oneWay.AllowN(now, cost)
	}
	reserve := g.getLimiter(floodKey{scopeSlowStream, network, session}, slowStreamByteRate, reservedOneWayBytes)
	mayUseReserve := isSlow || min(tokens, reserve.TokensAt(now)) >= float64(reservedSlowBytes+cost)
	return mayUseReserve && reserve.AllowN(now, cost) && oneWay.AllowN(now, cost)
}

func (g *floodGuard) getAnsweredLimiters(key answeredKey) answeredLimiters {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	limiters, found := g.answered.Get(key)
	if !found {
		limiters = answeredLimiters{
			rate.NewLimiter(answeredByteRate, answeredBurstBytes), rate.NewLimiter(oneWayByteRate, oneWayBurstBytes), rate.NewLimiter(replyingByteRate, replyingBurstBytes),
		}
		g.answered.Add(key, limiters)
	}
	return limiters
}

func (g *floodGuard) getLimiter(key floodKey, limit rate.Limit, burst int) *rate.Limiter {
	limiter, found := g.limiters.Get(key)
	if !found {
		limiter = rate.NewLimiter(limit, burst)
		g.limiters.Add(key, limiter)
	}
	return limiter
}
