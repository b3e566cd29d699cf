// Package dns gives the hosts of an emulated network a resolver, with DNS64 and poisoning.
//
//	program ─ stub on the host's loopback ─ routers ─ link ─ Resolver
//
// The stub listens at the addresses in this machine's /etc/resolv.conf, so any
// program in the host's namespace uses it with no further setup.
package dns

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/lab/network"
)

const (
	dnsPort          = 53
	recordTTLSeconds = 60
	// maxForwardedNameLength is the longest name that passed in Iran in 2026.
	maxForwardedNameLength = 101
)

// Poison replaces the answers to some queries.
type Poison struct {
	// Match selects queries by their public source address and their name, which
	// is in lower case and has no final dot.
	Match func(source netip.Addr, name string) bool
	// Answer is the name's only address. The zero value denies that the name exists.
	Answer netip.Addr
	// IsDropped leaves the query without a reply.
	IsDropped bool
	// IsFailed replies with a server failure.
	IsFailed bool
	// Delay, unless 0, postpones the true answer instead.
	Delay time.Duration
}

// Resolver answers A and AAAA queries over UDP and TCP. It is safe for concurrent use.
type Resolver struct {
	// address and dns64Address are the two services of the resolver's host.
	address, dns64Address netip.AddrPort
	host                  *network.Host

	// mutex guards the fields below.
	mutex       sync.Mutex
	records     map[string][]netip.Addr
	poisons     []*Poison
	queryCounts map[netip.Addr]int
	// recursorByZone has the resolvers to which the names below a zone are forwarded.
	recursorByZone map[string]netip.Addr
	forwardedCount int
}

// NewResolver adds a host that serves DNS until the network closes.
func NewResolver(internet *network.Network) (*Resolver, error) {
	host, err := internet.AddHost(network.HostConfig{Name: "resolver", ExtraAddressCount: 1})
	if err != nil {
		return nil, err
	}
	addresses := host.ListAddresses()
	r := &Resolver{
		address: netip.AddrPortFrom(addresses[0], dnsPort), dns64Address: netip.AddrPortFrom(addresses[1], dnsPort),
		records: map[string][]netip.Addr{}, queryCounts: map[netip.Addr]int{}, recursorByZone: map[string]netip.Addr{}, host: host,
	}
	// Hosts discover the NAT64 prefix from this name (RFC 7050).
	r.SetRecord("ipv4only.arpa", netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171"))
	for _, address := range []netip.AddrPort{r.address, r.dns64Address} {
		err := serveQueries(host, address, func(q query) []byte { return r.answerQuery(q, address == r.dns64Address) })
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

// SetRecord sets the addresses of a name, which is in lower case and has no final dot.
func (r *Resolver) SetRecord(name string, addresses ...netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records[name] = addresses
}

// ForwardZone passes the queries below zone, unless they are poisoned or too long, to the resolver at recursor.
func (r *Resolver) ForwardZone(zone string, recursor netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recursorByZone[zone] = recursor
}

// GetForwardedCount returns the number of queries below the zones of ForwardZone.
func (r *Resolver) GetForwardedCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.forwardedCount
}

// findRecursor returns the zero value for a name in no forwarded zone.
func (r *Resolver) findRecursor(name string) netip.Addr {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for zone, recursor := range r.recursorByZone {
		if strings.HasSuffix(name, "."+zone) {
			r.forwardedCount++
			return recursor
		}
	}
	return netip.Addr{}
}

// AddPoison applies poison until remove is called.
func (r *Resolver) AddPoison(poison Poison) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.poisons = append(r.poisons, &poison)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.poisons = slices.DeleteFunc(r.poisons, func(other *Poison) bool { return other == &poison })
	}
}

// GetQueryCounts returns the number of queries from each public address.
func (r *Resolver) GetQueryCounts() map[netip.Addr]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.queryCounts)
}

func (r *Resolver) findAddresses(source netip.Addr, name string) (addresses []netip.Addr, applied Poison) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queryCounts[source]++
	for _, poison := range r.poisons {
		switch {
		case !poison.Match(source, name):
		case poison.Delay > 0:
			return r.records[name], *poison
		default:
			return slices.DeleteFunc([]netip.Addr{poison.Answer}, func(a netip.Addr) bool { return !a.IsValid() }), *poison
		}
	}
	return r.records[name], Poison{}
}

// answerQuery returns nil if there is no reply.
func (r *Resolver) answerQuery(q query, isDNS64 bool) []byte {
	var message dns.Msg
	if message.Unpack(q.message) != nil || len(message.Question) != 1 {
		return nil
	}
	question := message.Question[0]
	name := strings.TrimSuffix(strings.ToLower(question.Name), ".")
	addresses, poison := r.findAddresses(q.source, name)
	if poison.IsDropped {
		return nil
	}
	time.Sleep(poison.Delay)
	if recursor := r.findRecursor(name); recursor.IsValid() && (poison.Match == nil || poison.Delay > 0) && len(name) <= maxForwardedNameLength {
		return forwardQuery(r.host, netip.AddrPortFrom(recursor, dnsPort), q)
	}
	reply := new(dns.Msg).SetReply(&message)
	reply.RecursionAvailable, reply.Answer = true, makeRecords(question, addresses, isDNS64)
	if poison.IsFailed {
		reply.Rcode = dns.RcodeServerFailure
	} else if len(addresses) == 0 {
		reply.Rcode = dns.RcodeNameError
	}
	packed, _ := reply.Pack() // A name that cannot be packed gets no reply.
	return packed
}

func makeRecords(question dns.Question, addresses []netip.Addr, isDNS64 bool) (records []dns.RR) {
	isSynthesized := isDNS64 && !slices.ContainsFunc(addresses, netip.Addr.Is6)
	header := dns.RR_Header{Name: question.Name, Rrtype: question.Qtype, Class: dns.ClassINET, Ttl: recordTTLSeconds}
	for _, address := range addresses {
		switch {
		case question.Qtype == dns.TypeA && address.Is4():
			records = append(records, &dns.A{Hdr: header, A: address.AsSlice()})
		case question.Qtype == dns.TypeAAAA && address.Is6():
			records = append(records, &dns.AAAA{Hdr: header, AAAA: address.AsSlice()})
		case question.Qtype == dns.TypeAAAA && isSynthesized:
			records = append(records, &dns.AAAA{Hdr: header, AAAA: network.MapToNAT64(address).AsSlice()})
		}
	}
	return records
}
