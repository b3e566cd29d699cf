package gateway

import (
	"net/netip"
	"strings"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
)

// maxQuerySize leaves a resolver room for its EDNS options.
const maxQuerySize = 1232

// nameServer answers the queries of one zone. It is safe for concurrent use.
type nameServer struct {
	zone        string
	transfers   *transferTable
	connections connectionCounts
}

func newNameServer(zone string, transfers *transferTable) *nameServer {
	return &nameServer{zone: directory.NormalizeHostName(zone), transfers: transfers}
}

// handleDatagram returns nil, or a response that is no larger than query, whose source may be forged.
// So it has no record: the resolver is told to repeat over TCP a query whose response needs one.
func (s *nameServer) handleDatagram(query []byte) []byte {
	response, needsRecord, _ := s.startResponse(query)
	if response == nil {
		return nil
	}
	response.Truncated = needsRecord
	if encoded, err := response.Pack(); err == nil && len(encoded) <= len(query) {
		return encoded
	}
	return nil
}

// handleStreamQuery calls respond at most once, possibly after it has returned. It reports whether query is a DNS query.
func (s *nameServer) handleStreamQuery(query []byte, resolverPrefix netip.Prefix, respond func(*dns.Msg)) bool {
	response, needsRecord, content := s.startResponse(query)
	addRecord := func(result overdns.Response) {
		response.Answer = []dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: response.Question[0].Name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}, Txt: result.FormatText()}}
		respond(response)
	}
	switch {
	case response == nil:
		return false
	case !needsRecord:
		respond(response)
	case content.Kind == overdns.KindOpen:
		addRecord(s.transfers.openTransfer(resolverPrefix, int(content.Index), content.ID.IsResume()))
	default:
		s.transfers.fetchFragment(content, addRecord)
	}
	return true
}

// startResponse takes an upload, and returns the response without its record, or nil for a malformed query.
// Every name in the zone exists, because NXDOMAIN for a shorter name can end a lookup with QNAME minimization.
func (s *nameServer) startResponse(encoded []byte) (response *dns.Msg, needsRecord bool, _ overdns.Query) {
	var query dns.Msg
	if len(encoded) > maxQuerySize || query.Unpack(encoded) != nil || query.Response || len(query.Question) != 1 {
		return nil, false, overdns.Query{}
	}
	response, question := new(dns.Msg).SetReply(&query), query.Question[0]
	response.Compress = true
	options := query.IsEdns0()
	if options != nil {
		response.SetEdns0(maxQuerySize, options.Do())
	}
	switch {
	case query.Opcode != dns.OpcodeQuery:
		response.Rcode = dns.RcodeNotImplemented
	case options != nil && options.Version() != 0:
		response.Rcode = dns.RcodeBadVers
	case question.Qclass != dns.ClassINET || !strings.HasSuffix("."+directory.NormalizeHostName(question.Name), "."+s.zone):
		response.Rcode = dns.RcodeRefused
	default:
		response.Authoritative = true
	}
	content, err := overdns.ParseName(question.Name, s.zone)
	if !response.Authoritative || question.Qtype != dns.TypeTXT || err != nil {
		return response, false, content
	}
	if content.Kind == overdns.KindUpload {
		s.transfers.addFragment(content)
	}
	return response, content.Kind != overdns.KindUpload, content
}
