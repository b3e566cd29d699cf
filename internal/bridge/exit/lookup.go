package exit

import (
	"context"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/lookup"
)

// maxAnsweredDomains bounds Exit.answeredDomains at about 30 MB.
const maxAnsweredDomains = 1 << 16

// sessionAddress is an address that Lookup gave to a session.
type sessionAddress struct {
	session SessionKey
	address netip.Addr
}

// Lookup answers a DNS question of a client that tunnels its whole device. It shows
// nothing of the bridge's own network: no address that the policy denies, no reverse
// lookup and no local zone. A denied name does not exist.
func (e *Exit) Lookup(ctx context.Context, session SessionKey, question lookup.Question) lookup.Answer {
	domain, isValid := normalizeName(question.Name)
	zone := domain[strings.LastIndexByte(domain, '.')+1:]
	servers, names, policyDomain := e.nameServers, e.names, domain
	if servers.DotSubstitute = question.DotSubstitute; servers.DotSubstitute != 0 {
		// In e.names, domain is the key of another name.
		names = newNameCache(servers.ResolveType, e.ports)
		// A name server may take a dot inside a label for a separator, so the policy does too. No top-level domain has one.
		substitute := string([]byte{byte(servers.DotSubstitute)})
		policyDomain, isValid = strings.ReplaceAll(domain, substitute, "."), isValid && !strings.Contains(zone, substitute)
	}
	if !isValid || zone == domain || zone == "local" || zone == "internal" || zone == "arpa" || e.policy.Load().denyList.containsDomain(policyDomain) {
		return lookup.Answer{Code: dns.RcodeNameError}
	}
	ctx, cancel := withDialTimeout(ctx)
	defer cancel()
	switch question.Type {
	case dns.TypeA, dns.TypeAAAA:
		return newAnswer(e.selectAddresses(session, policyDomain, names.getResolution(ctx, session, nameKey{domain, question.Type})))
	case dns.TypeMX, dns.TypeSRV, dns.TypeTXT:
		releasePort, isAdmitted := e.ports.acquirePort(portHolder{session: session, isLookup: true})
		if !isAdmitted {
			return newAnswer(egress.RecordSet{Err: ErrResourceLimit})
		}
		defer releasePort()
		return newAnswer(servers.QueryRecords(ctx, domain, question.Type))
	default:
		// The response code of another question shows whether the name exists.
		result := names.getResolution(ctx, session, nameKey{domain, dns.TypeA})
		return newAnswer(egress.RecordSet{Err: result.Err, TTL: time.Until(result.Expiry)})
	}
}

// selectAddresses returns the addresses of result that session may use, and records that they belong to domain.
func (e *Exit) selectAddresses(session SessionKey, domain string, result egress.Resolution) egress.RecordSet {
	answer := egress.RecordSet{Err: result.Err, TTL: time.Until(result.Expiry)}
	for _, address := range result.Addresses {
		if !e.policy.Load().allowsAddress(netip.AddrPortFrom(address.Unmap(), 0)) || !e.canRouteTo(address.Unmap()) {
			continue
		}
		e.answeredDomains.Add(sessionAddress{session, address.Unmap()}, domain)
		if address.Is4() {
			answer.Records = append(answer.Records, &dns.A{Hdr: dns.RR_Header{Rrtype: dns.TypeA}, A: address.AsSlice()})
		} else {
			answer.Records = append(answer.Records, &dns.AAAA{Hdr: dns.RR_Header{Rrtype: dns.TypeAAAA}, AAAA: address.AsSlice()})
		}
	}
	return answer
}

func newAnswer(result egress.RecordSet) lookup.Answer {
	switch {
	case result.Err == nil:
		return lookup.Answer{Records: result.Records, TTL: result.TTL}
	case egress.IsNotFound(result.Err):
		return lookup.Answer{Code: dns.RcodeNameError, TTL: result.TTL}
	}
	return lookup.Answer{Code: dns.RcodeServerFailure}
}
