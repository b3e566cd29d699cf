package egress

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/transport/lookup"
)

const (
	// maxUDPResponseSize avoids IP fragmentation. A larger response comes over TCP.
	maxUDPResponseSize = 1232
	// defaultNoDataTTL applies to a missing type without an SOA record. Each dial to a name
	// with one IP version would otherwise wait for a query.
	defaultNoDataTTL   = 5 * time.Second
	resolverConfigPath = "/etc/resolv.conf"
	// maxNameServerCount is that of the C library.
	maxNameServerCount = 3
)

var (
	errNoSuchName        = &net.DNSError{Err: "no such name", IsNotFound: true}
	errNameServerFailed  = &net.DNSError{Err: "no name server gave a usable response"}
	errNameServerTimeout = &net.DNSError{Err: "no name server responded", IsTimeout: true}

	errTruncated         = errors.New("the response is truncated")
	errUnrelatedResponse = errors.New("the message is not the response to the query")
	errNotDialed         = errors.New("the resolver gets no connection")
)

// RecordSet is the answer to one question. Err is nil for a name without records of that type.
type RecordSet struct {
	Records []dns.RR
	Err     error
	TTL     time.Duration
}

// NameServers asks the system's name servers.
type NameServers struct {
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// DotSubstitute applies to each domain, and to the names in the records.
	DotSubstitute lookup.DotSubstitute
}

// readResolverConfig reads the file for each query, so that a change applies at once. A missing file means the local host.
func readResolverConfig() (config *dns.ClientConfig, network string, _ error) {
	text, err := os.ReadFile(resolverConfigPath)
	if IsResourceError(err) {
		return nil, "", err
	}
	config, network = parseResolverConfig(text)
	return config, network, nil
}

func parseResolverConfig(text []byte) (config *dns.ClientConfig, network string) {
	config, err := dns.ClientConfigFromReader(bytes.NewReader(text))
	if err != nil {
		return parseResolverConfig(nil)
	}
	config.Servers = slices.DeleteFunc(config.Servers, func(server string) bool {
		_, err := netip.ParseAddr(server)
		return err != nil
	})
	if config.Servers = config.Servers[:min(len(config.Servers), maxNameServerCount)]; len(config.Servers) == 0 {
		config.Servers = []string{"127.0.0.1", "::1"}
	}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "options") && slices.Contains(strings.Fields(line), "use-vc") {
			return config, "tcp"
		}
	}
	return config, "udp"
}

// askInTurn returns the first conclusive result, or the last.
func (s NameServers) askInTurn(ctx context.Context, query *dns.Msg) (result RecordSet) {
	config, network, err := readResolverConfig()
	if err != nil {
		return RecordSet{Err: err}
	}
	for _, server := range slices.Repeat(config.Servers, config.Attempts) {
		attemptContext, cancel := context.WithTimeout(ctx, time.Duration(config.Timeout)*time.Second)
		address := net.JoinHostPort(server, config.Port)
		if result = s.exchangeQuery(attemptContext, network, address, query); errors.Is(result.Err, errTruncated) {
			result = s.exchangeQuery(attemptContext, "tcp", address, query)
		}
		if cancel(); result.Err == nil || IsNotFound(result.Err) || ctx.Err() != nil {
			break
		}
	}
	return result
}

// QueryRecords takes a name in lower case, without its final dot. Go's resolver is not used, because it refuses
// some valid names, alters records, and returns no TTL or response code.
func (s NameServers) QueryRecords(ctx context.Context, domain string, recordType uint16) RecordSet {
	name := s.DotSubstitute.EscapeName(domain)
	// RFC 7686 forbids a query for an onion service.
	if name == "" || strings.HasSuffix(name, ".onion.") {
		return RecordSet{Err: errNoSuchName}
	}
	result := s.askInTurn(ctx, new(dns.Msg).SetQuestion(name, recordType).SetEdns0(maxUDPResponseSize, false))
	for _, record := range result.Records {
		s.DotSubstitute.SwapDots(record)
	}
	switch netError, isNetError := errors.AsType[net.Error](result.Err); {
	case result.Err == nil, IsNotFound(result.Err):
	case IsResourceError(result.Err):
		result.Err = ErrResourceLimit
	case isNetError && netError.Timeout():
		result.Err = errNameServerTimeout
	default:
		result.Err = errNameServerFailed
	}
	return result
}

// exchangeQuery sends query to one name server, with a new ID and from a new socket.
func (s NameServers) exchangeQuery(ctx context.Context, network, address string, query *dns.Msg) RecordSet {
	socket, err := s.Dial(ctx, network, address)
	if err != nil {
		return RecordSet{Err: err}
	}
	conn := &dns.Conn{Conn: socket, UDPSize: maxUDPResponseSize}
	defer conn.Close()
	// The connection of a client behind its own device takes only the deadline that it has before its first read.
	deadline, _ := ctx.Deadline()
	_ = conn.SetDeadline(deadline)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	query.Id = dns.Id()
	for err = conn.WriteMsg(query); err == nil || errors.Is(err, dns.ErrShortRead); {
		var response []byte
		if response, err = conn.ReadMsgHeader(nil); err == nil {
			if result := parseResponse(response, query); !errors.Is(result.Err, errUnrelatedResponse) {
				return result
			}
		}
	}
	return RecordSet{Err: cmp.Or(ctx.Err(), err)}
}

// parseResponse returns the records of the query's type, with the smallest TTL of all answers.
func parseResponse(encoded []byte, query *dns.Msg) RecordSet {
	var response dns.Msg
	err := response.Unpack(encoded) // After an error in a record, the header and the question are valid.
	expected := query.Question[0]
	isExpected := func(question dns.Question) bool {
		return question.Qtype == expected.Qtype && question.Qclass == expected.Qclass && strings.EqualFold(question.Name, expected.Name)
	}
	isReferral := response.Rcode == dns.RcodeSuccess && len(response.Answer) == 0 && !response.Authoritative && !response.RecursionAvailable
	switch {
	case !response.Response || response.Id != query.Id || !slices.ContainsFunc(response.Question, isExpected):
		return RecordSet{Err: errUnrelatedResponse}
	case response.Truncated:
		return RecordSet{Err: errTruncated}
	case err != nil, isReferral, response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError:
		return RecordSet{Err: errNameServerFailed}
	}
	result := RecordSet{TTL: MaxCacheTTL}
	if response.Rcode == dns.RcodeNameError {
		result.Err = errNoSuchName
	}
	for _, answer := range response.Answer {
		header := answer.Header()
		result.TTL = min(result.TTL, time.Duration(header.Ttl)*time.Second)
		if result.Err == nil && header.Rrtype == expected.Qtype && header.Class == expected.Qclass && header.Rdlength > 0 {
			result.Records = append(result.Records, answer)
		}
	}
	if len(result.Records) == 0 {
		ttl, hasTTL := findNegativeTTL(response.Ns)
		if !hasTTL && result.Err == nil {
			ttl = defaultNoDataTTL
		}
		result.TTL = min(result.TTL, ttl)
	}
	return result
}

// findNegativeTTL applies RFC 2308, section 5.
func findNegativeTTL(authorities []dns.RR) (_ time.Duration, hasTTL bool) {
	for _, record := range authorities {
		if start, isSOA := record.(*dns.SOA); isSOA {
			return time.Duration(min(start.Hdr.Ttl, start.Minttl)) * time.Second, true
		}
	}
	return 0, false
}

// ResolveType returns the addresses of recordType, A or AAAA, from the hosts file or the name servers.
func (s NameServers) ResolveType(ctx context.Context, domain string, recordType uint16) Resolution {
	hostsFile := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errNotDialed }}
	hostName := domain
	if strings.Contains(domain, ".") {
		hostName += "." // A rooted name is not taken for an address.
	}
	if addresses, err := hostsFile.LookupNetIP(ctx, "ip", hostName); err == nil {
		return Resolution{Addresses: FilterAddresses(addresses, recordType)}
	}
	startTime := time.Now()
	answer := s.QueryRecords(ctx, domain, recordType)
	result := Resolution{Err: answer.Err, Expiry: startTime.Add(answer.TTL)}
	result.Addresses = resolver.ListAddresses(answer.Records)
	return result
}

// FilterAddresses returns the addresses that belong in records of recordType.
func FilterAddresses(addresses []netip.Addr, recordType uint16) (kept []netip.Addr) {
	for _, address := range addresses {
		if address = address.Unmap(); address.Is4() == (recordType == dns.TypeA) {
			kept = append(kept, address)
		}
	}
	return kept
}
