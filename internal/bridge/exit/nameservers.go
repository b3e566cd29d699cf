package exit

import (
	"bytes"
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

// recordSet is the answer to one question. err is nil for a name without records of that type.
type recordSet struct {
	records []dns.RR
	err     error
	ttl     time.Duration
}

// nameServers asks the system's name servers.
type nameServers struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// dotSubstitute applies to each domain, and to the names in the records.
	dotSubstitute lookup.DotSubstitute
}

// readResolverConfig reads the file for each query, so that a change applies at once. A missing file means the local host.
func readResolverConfig() (config *dns.ClientConfig, network string, _ error) {
	text, err := os.ReadFile(resolverConfigPath)
	if isResourceError(err) {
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
func (s nameServers) askInTurn(ctx context.Context, query *dns.Msg) (result recordSet) {
	config, network, err := readResolverConfig()
	if err != nil {
		return recordSet{err: err}
	}
	for _, server := range slices.Repeat(config.Servers, config.Attempts) {
		attemptContext, cancel := context.WithTimeout(ctx, time.Duration(config.Timeout)*time.Second)
		address := net.JoinHostPort(server, config.Port)
		if result = s.exchangeQuery(attemptContext, network, address, query); errors.Is(result.err, errTruncated) {
			result = s.exchangeQuery(attemptContext, "tcp", address, query)
		}
		if cancel(); result.err == nil || isNotFound(result.err) || ctx.Err() != nil {
			break
		}
	}
	return result
}

// queryRecords takes a result of normalizeName. Go's resolver is not used, because it refuses
// some valid names, alters records, and returns no TTL or response code.
func (s nameServers) queryRecords(ctx context.Context, domain string, recordType uint16) recordSet {
	name := s.dotSubstitute.EscapeName(domain)
	// RFC 7686 forbids a query for an onion service.
	if name == "" || strings.HasSuffix(name, ".onion.") {
		return recordSet{err: errNoSuchName}
	}
	result := s.askInTurn(ctx, new(dns.Msg).SetQuestion(name, recordType).SetEdns0(maxUDPResponseSize, false))
	for _, record := range result.records {
		s.dotSubstitute.SwapDots(record)
	}
	switch netError, isNetError := errors.AsType[net.Error](result.err); {
	case result.err == nil, isNotFound(result.err):
	case isResourceError(result.err):
		result.err = ErrResourceLimit
	case isNetError && netError.Timeout():
		result.err = errNameServerTimeout
	default:
		result.err = errNameServerFailed
	}
	return result
}

// exchangeQuery sends query to one name server, with a new ID and from a new socket.
func (s nameServers) exchangeQuery(ctx context.Context, network, address string, query *dns.Msg) recordSet {
	socket, err := s.dial(ctx, network, address)
	if err != nil {
		return recordSet{err: err}
	}
	conn := &dns.Conn{Conn: socket, UDPSize: maxUDPResponseSize}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	query.Id = dns.Id()
	for err = conn.WriteMsg(query); err == nil || errors.Is(err, dns.ErrShortRead); {
		var response []byte
		if response, err = conn.ReadMsgHeader(nil); err == nil {
			if result := parseResponse(response, query); !errors.Is(result.err, errUnrelatedResponse) {
				return result
			}
		}
	}
	return recordSet{err: err}
}

// parseResponse returns the records of the query's type, with the smallest TTL of all answers.
func parseResponse(encoded []byte, query *dns.Msg) recordSet {
	var response dns.Msg
	err := response.Unpack(encoded) // After an error in a record, the header and the question are valid.
	expected := query.Question[0]
	isExpected := func(question dns.Question) bool {
		return question.Qtype == expected.Qtype && question.Qclass == expected.Qclass && strings.EqualFold(question.Name, expected.Name)
	}
	isReferral := response.Rcode == dns.RcodeSuccess && len(response.Answer) == 0 && !response.Authoritative && !response.RecursionAvailable
	switch {
	case !response.Response || response.Id != query.Id || !slices.ContainsFunc(response.Question, isExpected):
		return recordSet{err: errUnrelatedResponse}
	case response.Truncated:
		return recordSet{err: errTruncated}
	case err != nil, isReferral, response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError:
		return recordSet{err: errNameServerFailed}
	}
	result := recordSet{ttl: maxCacheTTL}
	if response.Rcode == dns.RcodeNameError {
		result.err = errNoSuchName
	}
	for _, answer := range response.Answer {
		header := answer.Header()
		result.ttl = min(result.ttl, time.Duration(header.Ttl)*time.Second)
		if result.err == nil && header.Rrtype == expected.Qtype && header.Class == expected.Qclass && header.Rdlength > 0 {
			result.records = append(result.records, answer)
		}
	}
	if len(result.records) == 0 {
		ttl, hasTTL := findNegativeTTL(response.Ns)
		if !hasTTL && result.err == nil {
			ttl = defaultNoDataTTL
		}
		result.ttl = min(result.ttl, ttl)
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

// resolveType returns the addresses of recordType, A or AAAA, from the hosts file or the name servers.
func (s nameServers) resolveType(ctx context.Context, domain string, recordType uint16) resolution {
	hostsFile := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errNotDialed }}
	hostName := domain
	if strings.Contains(domain, ".") {
		hostName += "." // A rooted name is not taken for an address.
	}
	if addresses, err := hostsFile.LookupNetIP(ctx, "ip", hostName); err == nil {
		return resolution{addresses: filterAddresses(addresses, recordType)}
	}
	startTime := time.Now()
	answer := s.queryRecords(ctx, domain, recordType)
	result := resolution{err: answer.err, expiry: startTime.Add(answer.ttl)}
	result.addresses = resolver.ListAddresses(answer.records)
	return result
}

// filterAddresses returns the addresses that belong in records of recordType.
func filterAddresses(addresses []netip.Addr, recordType uint16) (kept []netip.Addr) {
	for _, address := range addresses {
		if address = address.Unmap(); address.Is4() == (recordType == dns.TypeA) {
			kept = append(kept, address)
		}
	}
	return kept
}

func isNotFound(err error) bool {
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && dnsError.IsNotFound
}
