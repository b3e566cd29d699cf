package tun

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/lookup"
)

const (
	// placeholderTTL is short, because a placeholder means nothing once the client has stopped.
	placeholderTTL = time.Second
	// maxCachedAnswers of at most maxCachedResponseSize take about a megabyte.
	maxCachedAnswers      = 1024
	maxCachedResponseSize = 512
	// maxTunneledNames outlasts the time for which a local resolver caches a failure.
	maxTunneledNames = 4096
	// maxCacheTTL is the exit's.
	maxCacheTTL = 5 * time.Minute
)

// hostNamePattern matches the names that the exit dials. It excludes the spellings of addresses, and services such as _ldap._tcp.
var hostNamePattern = regexp.MustCompile(`^([a-z0-9][a-z0-9_-]*\.)*[a-z][a-z0-9-]*$`)

// cachedAnswer is an answer of the exit. Many hosts have no cache of their own.
type cachedAnswer struct {
	lookup.Answer
	// The earlier of the two applies: the monotonic clock stops while some systems sleep, and the wall clock can step back.
	expiry, wallExpiry time.Time
}

// answerLocally returns nil if query, which is message, needs the exit.
func (s *server) answerLocally(network string, message *dns.Msg, query []byte) []byte {
	parsed, err := lookup.ParseQuery(query)
	if err != nil || parsed.HasDotInLabel() {
		return nil
	}
	answer, isAnswered := s.answerWithPlaceholder(message.Question[0])
	if !isAnswered {
		cached, _ := s.answers.Get(lookup.FoldCase(parsed.GetDestination()))
		answer = cached.Answer
		if answer.TTL = min(time.Until(cached.expiry), time.Until(cached.wallExpiry)); answer.TTL <= 0 {
			return nil
		}
	}
	response, _ := parsed.ReadResponse(bytes.NewReader(answer.Marshal()), network == "udp")
	return response
}

// getHostName returns the name of question, with its escapes, in lower case and without its final dot.
func getHostName(question dns.Question) string {
	return lookup.FoldCase(strings.TrimSuffix(question.Name, "."))
}

// answerWithPlaceholder gives a name one IPv4 address, and no other record that has an address.
func (s *server) answerWithPlaceholder(question dns.Question) (_ lookup.Answer, isAnswered bool) {
	name := getHostName(question)
	hasAddresses := slices.Contains([]uint16{dns.TypeA, dns.TypeAAAA, dns.TypeHTTPS}, question.Qtype)
	if !hasAddresses || !s.needsPlaceholder(name) {
		return lookup.Answer{}, false
	}
	answer := lookup.Answer{TTL: placeholderTTL}
	if question.Qtype == dns.TypeA {
		answer.Records = append(answer.Records, &dns.A{Hdr: dns.RR_Header{Rrtype: dns.TypeA}, A: s.placeholders.AssignAddress(name).AsSlice()})
	}
	return answer, true
}

func (s *server) needsPlaceholder(name string) bool {
	if listedDomain := s.options.Routes.GetList().FindDomain(name); listedDomain != "" {
		return !s.extendsTunneledName(name) && !s.mayEndInSearchDomain(name, listedDomain)
	}
	// A listed range needs a name's real address. Resolvers try names of the local network that do not exist.
	isLocalName := !strings.Contains(name, ".") || strings.HasSuffix(name, ".local") || strings.HasSuffix(name, ".arpa")
	return s.options.IsOptimistic && !s.options.Routes.HasPublicRanges() && !isLocalName && hostNamePattern.MatchString(name) && !s.mayEndInSearchDomain(name, "")
}

// cacheResponse takes the exit's response to query.
func (s *server) cacheResponse(query, response []byte) {
	var message dns.Msg
	parsed, err := lookup.ParseQuery(query)
	if err != nil || len(response) > maxCachedResponseSize || message.Unpack(response) != nil || message.Truncated {
		return
	}
	// The exit gives every record one TTL. A failure has no record, and a negative answer one in the authority section.
	records := slices.Concat(message.Answer, message.Ns)
	if len(records) == 0 {
		return
	}
	answer := lookup.Answer{Code: message.Rcode, Records: message.Answer, TTL: min(time.Duration(records[0].Header().Ttl)*time.Second, maxCacheTTL)}
	expiry := time.Now().Add(answer.TTL)
	s.answers.Add(lookup.FoldCase(parsed.GetDestination()), cachedAnswer{answer, expiry, expiry.Round(0)})
}
