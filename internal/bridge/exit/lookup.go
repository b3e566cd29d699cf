package exit

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"pathfrost.org/pathfrost/internal/transport/lookup"
)

// maxTextLength is the limit of one string in a TXT record.
const maxTextLength = 255

// Lookup answers a DNS question of a client that tunnels its whole device. It shows
// nothing of the bridge's own network: no address that the policy denies, no reverse
// lookup and no local zone. A denied name does not exist.
func (e *Exit) Lookup(ctx context.Context, question lookup.Question) lookup.Answer {
	domain, isValid := normalizeDomain(question.Name)
	zone := domain[strings.LastIndexByte(domain, '.')+1:]
	if !isValid || zone == domain || zone == "local" || zone == "internal" || zone == "arpa" || e.policy.Load().denyList.containsDomain(domain) {
		return lookup.Answer{Code: dnsmessage.RCodeNameError}
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if question.Type != dnsmessage.TypeA && question.Type != dnsmessage.TypeAAAA {
		return e.lookUpOtherType(ctx, domain+".", question.Type)
	}
	result := e.names.getResolution(ctx, domain)
	if isNotFound(result.err) {
		return lookup.Answer{Code: dnsmessage.RCodeNameError}
	} else if result.err != nil {
		return lookup.Answer{Code: dnsmessage.RCodeServerFailure}
	}
	var bodies []dnsmessage.ResourceBody
	for _, address := range result.addresses {
		target := netip.AddrPortFrom(address.Unmap(), 0)
		switch address = target.Addr(); {
		case address.Is4() != (question.Type == dnsmessage.TypeA) || !e.policy.Load().allowsAddress(target) || !e.canRouteTo(address):
		case address.Is4():
			bodies = append(bodies, &dnsmessage.AResource{A: address.As4()})
		default:
			bodies = append(bodies, &dnsmessage.AAAAResource{AAAA: address.As16()})
		}
	}
	return newAnswer(bodies, time.Until(result.expiry))
}

// lookUpOtherType answers with no records for a type that Go's resolver lacks.
func (e *Exit) lookUpOtherType(ctx context.Context, name string, recordType dnsmessage.Type) lookup.Answer {
	resolver, recorder := e.nameServers.newResolver()
	var bodies []dnsmessage.ResourceBody
	// The resolver returns only valid names, and a zero Name would fail Answer.Marshal.
	toName := func(text string) dnsmessage.Name {
		converted, _ := dnsmessage.NewName(text)
		return converted
	}
	var err error
	switch recordType {
	case dnsmessage.TypeMX:
		records, lookupErr := resolver.LookupMX(ctx, name)
		for _, record := range records {
			bodies = append(bodies, &dnsmessage.MXResource{Pref: record.Pref, MX: toName(record.Host)})
		}
		err = lookupErr
	case dnsmessage.TypeSRV:
		_, records, lookupErr := resolver.LookupSRV(ctx, "", "", name)
		for _, record := range records {
			bodies = append(bodies, &dnsmessage.SRVResource{Priority: record.Priority, Weight: record.Weight, Port: record.Port, Target: toName(record.Target)})
		}
		err = lookupErr
	case dnsmessage.TypeTXT:
		records, lookupErr := resolver.LookupTXT(ctx, name)
		for _, record := range records {
			body := &dnsmessage.TXTResource{}
			for part := range slices.Chunk([]byte(record), maxTextLength) {
				body.TXT = append(body.TXT, string(part))
			}
			bodies = append(bodies, body)
		}
		err = lookupErr
	}
	// The resolver does not tell a missing name from a missing type.
	if err != nil && !isNotFound(err) {
		return lookup.Answer{Code: dnsmessage.RCodeServerFailure}
	}
	return newAnswer(bodies, recorder.getTTL())
}

func newAnswer(bodies []dnsmessage.ResourceBody, ttl time.Duration) (answer lookup.Answer) {
	for _, body := range bodies {
		answer.Records = append(answer.Records, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{TTL: uint32(max(ttl, 0) / time.Second)}, Body: body})
	}
	return answer
}
