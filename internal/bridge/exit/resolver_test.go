package exit

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// fakeNameServer answers by the first label of the name, and sends no packet.
type fakeNameServer struct{ queryCount atomic.Int64 }

func (s *fakeNameServer) formatResponse(query []byte) []byte {
	s.queryCount.Add(1)
	var message dns.Msg
	_ = message.Unpack(query)
	question := message.Question[0]
	label, _, _ := strings.Cut(question.Name, ".")
	message.Response, message.RecursionAvailable, message.Extra, message.Compress = true, true, nil, true
	header := dns.RR_Header{Name: question.Name, Rrtype: question.Qtype, Class: dns.ClassINET, Ttl: map[string]uint32{"minute": 60, "day": 86400, "partial": 60}[label]}
	start := &dns.SOA{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeSOA, Class: dns.ClassINET, Ttl: 90}, Ns: question.Name, Mbox: question.Name, Minttl: 30}
	switch {
	case label == "missing":
		message.Rcode, message.Ns = dns.RcodeNameError, []dns.RR{start}
	case label == "flaky" && question.Qtype == dns.TypeA:
		time.Sleep(20 * time.Millisecond) // The resolver then keeps the error of the empty AAAA response.
		message.Rcode = dns.RcodeServerFailure
	case label == "flaky" || (label == "mailonly" && question.Qtype != dns.TypeMX):
		message.Ns = []dns.RR{start}
	case label == "failing" || (label == "partial" && question.Qtype == dns.TypeAAAA):
		message.Rcode = dns.RcodeServerFailure
	case label == "ipv4only" && question.Qtype == dns.TypeAAAA, label == "silent":
		return nil
	case label == "strings":
		header.Rrtype = dns.TypeTXT
		message.Answer = []dns.RR{&dns.TXT{Hdr: header, Txt: []string{"a=1", "b=2"}}, &dns.TXT{Hdr: header, Txt: []string{""}}}
	case label == "many":
		header.Rrtype = dns.TypeA
		for index := range byte(100) {
			message.Answer = append(message.Answer, &dns.A{Hdr: header, A: []byte{198, 18, 0, index}})
		}
	case label == "bare":
		message.Rcode = dns.RcodeNameError
	case question.Qtype == dns.TypeA:
		message.Answer = []dns.RR{&dns.A{Hdr: header, A: []byte{198, 18, 0, 1}}, &dns.A{Hdr: header, A: []byte{10, 0, 0, 1}}}
	case question.Qtype == dns.TypeTXT:
		message.Answer = []dns.RR{&dns.TXT{Hdr: header, Txt: []string{"text"}}}
	case question.Qtype == dns.TypeMX:
		message.Answer = []dns.RR{&dns.MX{Hdr: header, Preference: 5, Mx: question.Name}}
	case question.Qtype == dns.TypeSRV:
		message.Answer = []dns.RR{&dns.SRV{Hdr: header, Port: 5222, Target: question.Name}}
	}
	response, _ := message.Pack()
	return response
}

// dial answers in the framing of TCP, after a delay in which lookups overlap.
func (s *fakeNameServer) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		query := make([]byte, 512)
		size, err := io.ReadAtLeast(server, query, 2)
		if err != nil {
			return
		}
		time.Sleep(time.Millisecond)
		response := s.formatResponse(query[2:size])
		if response == nil {
			_, _ = io.Copy(io.Discard, server)
		}
		_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	}()
	return client, nil
}

// The resolver's own semaphore must be created outside a synctest bubble.
func initializeResolver(t *testing.T) {
	require.NoError(t, egress.NameServers{Dial: new(fakeNameServer).dial}.ResolveType(t.Context(), "minute.test", dns.TypeA).Err)
}

func TestCacheRespectsTTLs(t *testing.T) {
	initializeResolver(t)
	for label, ttl := range map[string]time.Duration{
		"minute": time.Minute, "day": egress.MaxCacheTTL, "missing": 30 * time.Second, "partial": time.Minute, "zero": 0, "failing": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			server := &fakeNameServer{}
			cache := newNameCache(egress.NameServers{Dial: server.dial}.ResolveType, newPortBudget(dynamicPortCount))
			countQueries := func(streamCount int) int64 {
				var streams sync.WaitGroup
				for range streamCount {
					streams.Go(func() { cache.getResolution(t.Context(), 0, nameKey{label + ".test", dns.TypeA}) })
				}
				streams.Wait()
				return server.queryCount.Swap(0)
			}
			firstCount := countQueries(50)
			time.Sleep(ttl - time.Second)
			if ttl > 0 && countQueries(1) != 0 {
				t.Errorf("%s: asked again before %v", label, ttl)
			}
			time.Sleep(time.Second)
			if count := countQueries(1); count == 0 || count != firstCount {
				t.Errorf("%s: 50 streams made %d queries, and one stream after the TTL made %d", label, firstCount, count)
			}
		})
	}
}

func TestTTLIsReadFromUDP(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	go func() {
		query := make([]byte, 512)
		for size, peer, err := socket.ReadFrom(query); err == nil; size, peer, err = socket.ReadFrom(query) {
			_, _ = socket.WriteTo(new(fakeNameServer).formatResponse(query[:size]), peer)
		}
	}()
	startTime := time.Now()
	result := egress.NameServers{Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}.ResolveType(t.Context(), "minute.test", dns.TypeA)
	if result.Err != nil || result.Expiry.Before(startTime.Add(time.Minute)) || time.Until(result.Expiry) > time.Minute {
		t.Fatalf("result %+v, expected a TTL of a minute", result)
	}
}

func TestCacheIsBounded(t *testing.T) {
	cache := newNameCache(func(context.Context, string, uint16) egress.Resolution {
		return egress.Resolution{Expiry: time.Now().Add(time.Hour)}
	}, newPortBudget(dynamicPortCount))
	for index := range maxCachedNames + 10 {
		cache.getResolution(t.Context(), 0, nameKey{domain: fmt.Sprint(index)})
	}
	if count := cache.entries.Len(); count != maxCachedNames {
		t.Fatalf("%d entries, expected %d", count, maxCachedNames)
	}
}

func TestLookupShowsOnlyWhatThePolicyAllows(t *testing.T) {
	exit := New(Config{IsTestNetwork: true, Connect: func(context.Context, netip.AddrPort) (*net.TCPConn, error) { return nil, io.EOF }})
	exit.nameServers.Dial = new(fakeNameServer).dial
	list, _ := ParseDenyList("blocked.test")
	exit.SetRules(exit.config.AllowedPrefixes, exit.config.DeniedPorts, list)
	for _, test := range []struct {
		name       string
		recordType uint16
		code       int
		expected   string
	}{
		{"Minute.test.", dns.TypeA, 0, "198.18.0.1"}, {"minute.test.", dns.TypeAAAA, 0, ""}, {"minute.test.", dns.TypeHTTPS, 0, ""},
		{"minute.test.", dns.TypeTXT, 0, "text"}, {"minute.test.", dns.TypeMX, 0, "MX\t5 "}, {"minute._tcp.test.", dns.TypeSRV, 0, " 5222 "},
		{"missing.test.", dns.TypeA, dns.RcodeNameError, ""}, {"failing.test.", dns.TypeA, dns.RcodeServerFailure, ""},
		{"www.blocked.test.", dns.TypeA, dns.RcodeNameError, ""}, {"minute.internal.", dns.TypeTXT, dns.RcodeNameError, ""},
		{"minute.", dns.TypeA, dns.RcodeNameError, ""},
	} {
		var answer dns.Msg
		require.NoError(t, answer.Unpack(exit.Lookup(t.Context(), 0, lookup.Question{Name: test.name, Type: test.recordType}).Marshal()))
		if answer.Rcode != test.code || len(answer.Answer) != min(len(test.expected), 1) ||
			(test.expected != "" && (answer.Answer[0].Header().Ttl == 0 || !strings.Contains(answer.Answer[0].String(), test.expected))) {
			t.Errorf("%s %v: answer %#v", test.name, test.recordType, &answer)
		}
	}
}
