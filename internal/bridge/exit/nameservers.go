package exit

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"pathfrost.org/pathfrost/internal/transport/lookup"
)

const (
	// maxUDPResponseSize avoids IP fragmentation. A larger response comes over TCP.
	maxUDPResponseSize = 1232
	// tcpPrefixSize is the size of the length before each message over TCP.
	tcpPrefixSize = 2
	// defaultNoDataTTL applies to a missing type without an SOA record. Each dial to a name
	// with one IP version would otherwise wait for a query.
	defaultNoDataTTL = 5 * time.Second
	// placeholderName is what Go's resolver is asked for. It is never sent.
	placeholderName = "placeholder.invalid."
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
	records []dnsmessage.ResourceBody
	err     error
	ttl     time.Duration
}

// nameServers asks the system's name servers.
type nameServers struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// dotSubstitute applies to each domain, and to the names in the records.
	dotSubstitute lookup.DotSubstitute
}

// queryRecords takes a result of normalizeName. Go's resolver supplies the system's name servers
// with their order, timeout and attempts. It does not make the exchange, because it refuses some
// valid names, alters records, and returns no TTL or response code.
func (s nameServers) queryRecords(ctx context.Context, domain string, recordType dnsmessage.Type) recordSet {
	name, err := dnsmessage.NewName(domain + ".")
	if err != nil {
		return recordSet{err: errNoSuchName}
	}
	query := &dnsmessage.Message{
		Header:      dnsmessage.Header{RecursionDesired: true},
		Questions:   []dnsmessage.Question{{Name: name, Type: recordType, Class: dnsmessage.ClassINET}},
		Additionals: []dnsmessage.Resource{{Body: &dnsmessage.OPTResource{}}},
	}
	_ = query.Additionals[0].Header.SetEDNS0(maxUDPResponseSize, dnsmessage.RCodeSuccess, false) // It always returns nil.
	// Pack fails for a label over 63 bytes. RFC 7686 forbids a query for an onion service.
	if _, err := query.Pack(); err != nil || strings.HasSuffix(domain, ".onion") {
		return recordSet{err: errNoSuchName}
	}
	result := recordSet{err: errNameServerFailed}
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if result.err != nil && !isNotFound(result.err) {
			if result = s.exchangeQuery(ctx, network, address, query); errors.Is(result.err, errTruncated) {
				result = s.exchangeQuery(ctx, "tcp", address, query)
			}
		}
		return nil, errNotDialed
	}}
	_, _ = resolver.LookupTXT(ctx, placeholderName) // It calls Dial on this goroutine, once for each attempt.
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
func (s nameServers) exchangeQuery(ctx context.Context, network, address string, query *dnsmessage.Message) recordSet {
	conn, err := s.dial(ctx, network, address)
	if err != nil {
		return recordSet{err: err}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	query.ID = uint16(rand.Uint32())
	encoded, _ := query.Pack() // queryRecords has checked it.
	encoded = s.dotSubstitute.SwapDots(encoded)
	_, isUDP := conn.(net.PacketConn)
	if !isUDP {
		encoded = append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)
	}
	for _, err = conn.Write(encoded); err == nil; {
		var response []byte
		if response, err = readMessage(conn, isUDP); err == nil {
			if result := parseResponse(s.dotSubstitute.SwapDots(response), query); !errors.Is(result.err, errUnrelatedResponse) {
				return result
			}
		}
	}
	return recordSet{err: err}
}

func readMessage(conn io.Reader, isUDP bool) ([]byte, error) {
	if isUDP {
		message := make([]byte, maxUDPResponseSize)
		size, err := conn.Read(message)
		return message[:size], err
	}
	var prefix [tcpPrefixSize]byte
	if _, err := io.ReadFull(conn, prefix[:]); err != nil {
		return nil, err
	}
	message := make([]byte, binary.BigEndian.Uint16(prefix[:]))
	_, err := io.ReadFull(conn, message)
	return message, err
}

// parseResponse returns the records of the query's type, with the smallest TTL of all answers.
func parseResponse(encoded []byte, query *dnsmessage.Message) recordSet {
	var parser dnsmessage.Parser
	header, headerErr := parser.Start(encoded)
	if headerErr != nil || !header.Response || header.ID != query.ID {
		return recordSet{err: errUnrelatedResponse}
	}
	expected := query.Questions[0]
	question, err := parser.Question()
	switch {
	case err != nil || question.Type != expected.Type || question.Class != expected.Class || !strings.EqualFold(question.Name.String(), expected.Name.String()):
		return recordSet{err: errUnrelatedResponse}
	case header.Truncated:
		return recordSet{err: errTruncated}
	case header.RCode != dnsmessage.RCodeSuccess && header.RCode != dnsmessage.RCodeNameError, parser.SkipAllQuestions() != nil:
		return recordSet{err: errNameServerFailed}
	}
	answers, err := parser.AllAnswers()
	isReferral := header.RCode == dnsmessage.RCodeSuccess && len(answers) == 0 && !header.Authoritative && !header.RecursionAvailable
	if err != nil || isReferral {
		return recordSet{err: errNameServerFailed}
	}
	result := recordSet{ttl: maxCacheTTL}
	if header.RCode == dnsmessage.RCodeNameError {
		result.err = errNoSuchName
	}
	for _, answer := range answers {
		result.ttl = min(result.ttl, time.Duration(answer.Header.TTL)*time.Second)
		if result.err == nil && answer.Header.Type == expected.Type && answer.Header.Class == expected.Class {
			result.records = append(result.records, answer.Body)
		}
	}
	if len(result.records) == 0 {
		ttl, hasTTL := readNegativeTTL(&parser)
		if !hasTTL && result.err == nil {
			ttl = defaultNoDataTTL
		}
		result.ttl = min(result.ttl, ttl)
	}
	return result
}

// readNegativeTTL applies RFC 2308, section 5.
func readNegativeTTL(parser *dnsmessage.Parser) (_ time.Duration, hasTTL bool) {
	for record, err := parser.Authority(); err == nil; record, err = parser.Authority() {
		if start, isSOA := record.Body.(*dnsmessage.SOAResource); isSOA {
			return time.Duration(min(record.Header.TTL, start.MinTTL)) * time.Second, true
		}
	}
	return 0, false
}

// resolveType returns the addresses of recordType, A or AAAA, from the hosts file or the name servers.
func (s nameServers) resolveType(ctx context.Context, domain string, recordType dnsmessage.Type) resolution {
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
	for _, record := range answer.records {
		switch record := record.(type) {
		case *dnsmessage.AResource:
			result.addresses = append(result.addresses, netip.AddrFrom4(record.A))
		case *dnsmessage.AAAAResource:
			result.addresses = append(result.addresses, netip.AddrFrom16(record.AAAA))
		}
	}
	return result
}

// filterAddresses returns the addresses that belong in records of recordType.
func filterAddresses(addresses []netip.Addr, recordType dnsmessage.Type) (kept []netip.Addr) {
	for _, address := range addresses {
		if address = address.Unmap(); address.Is4() == (recordType == dnsmessage.TypeA) {
			kept = append(kept, address)
		}
	}
	return kept
}

func isNotFound(err error) bool {
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && dnsError.IsNotFound
}
