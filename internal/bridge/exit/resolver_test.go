package exit

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// fakeNameServer answers by the first label of the name, and sends no packet.
type fakeNameServer struct{ queryCount atomic.Int64 }

func (s *fakeNameServer) formatResponse(query []byte) []byte {
	s.queryCount.Add(1)
	var message dnsmessage.Message
	_ = message.Unpack(query)
	question := message.Questions[0]
	label, _, _ := strings.Cut(question.Name.String(), ".")
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	newRecord := func(ttl uint32, body dnsmessage.ResourceBody) dnsmessage.Resource {
		return dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: ttl}, Body: body}
	}
	ttl := map[string]uint32{"minute": 60, "day": 86400, "partial": 60}[label]
	switch {
	case label == "missing":
		message.RCode = dnsmessage.RCodeNameError
		message.Authorities = append(message.Authorities, newRecord(90, &dnsmessage.SOAResource{NS: question.Name, MBox: question.Name, MinTTL: 30}))
	case label == "flaky" && question.Type == dnsmessage.TypeA:
		time.Sleep(20 * time.Millisecond) // The resolver then keeps the error of the empty AAAA response.
		message.RCode = dnsmessage.RCodeServerFailure
	case label == "flaky" || (label == "mailonly" && question.Type != dnsmessage.TypeMX):
		message.Authorities = append(message.Authorities, newRecord(90, &dnsmessage.SOAResource{NS: question.Name, MBox: question.Name, MinTTL: 30}))
	case label == "failing" || (label == "partial" && question.Type == dnsmessage.TypeAAAA):
		message.RCode = dnsmessage.RCodeServerFailure
	case label == "ipv4only" && question.Type == dnsmessage.TypeAAAA, label == "silent":
		return nil
	case label == "strings":
		message.Answers = append(message.Answers, newRecord(ttl, &dnsmessage.TXTResource{TXT: []string{"a=1", "b=2"}}), newRecord(ttl, &dnsmessage.TXTResource{TXT: []string{""}}))
	case label == "many":
		for index := range byte(100) {
			message.Answers = append(message.Answers, newRecord(ttl, &dnsmessage.AResource{A: [4]byte{198, 18, 0, index}}))
		}
	case label == "bare":
		message.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		message.Answers = append(message.Answers, newRecord(ttl, &dnsmessage.AResource{A: [4]byte{198, 18, 0, 1}}), newRecord(ttl, &dnsmessage.AResource{A: [4]byte{10, 0, 0, 1}}))
	case question.Type == dnsmessage.TypeTXT:
		message.Answers = append(message.Answers, newRecord(ttl, &dnsmessage.TXTResource{TXT: []string{"text"}}))
	case question.Type == dnsmessage.TypeMX:
		message.Answers = append(message.Answers, newRecord(ttl, &dnsmessage.MXResource{Pref: 5, MX: question.Name}))
	case question.Type == dnsmessage.TypeSRV:
		message.Answers = append(message.Answers, newRecord(ttl, &dnsmessage.SRVResource{Port: 5222, Target: question.Name}))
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
	require.NoError(t, nameServers{dial: new(fakeNameServer).dial}.resolveType(t.Context(), "minute.test", dnsmessage.TypeA).err)
}

func TestCacheRespectsTTLs(t *testing.T) {
	initializeResolver(t)
	for label, ttl := range map[string]time.Duration{
		"minute": time.Minute, "day": maxCacheTTL, "missing": 30 * time.Second, "partial": time.Minute, "zero": 0, "failing": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			server := &fakeNameServer{}
			cache := newNameCache(nameServers{dial: server.dial}.resolveType, newPortBudget(dynamicPortCount))
			countQueries := func(streamCount int) int64 {
				var streams sync.WaitGroup
				for range streamCount {
					streams.Go(func() { cache.getResolution(t.Context(), 0, nameKey{label + ".test", dnsmessage.TypeA}) })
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

func TestMergedAddressesExpireWithTheShorterTTL(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		addresses                     []string
		ipv4TTL, ipv6TTL, expectedTTL time.Duration
	}{
		{[]string{"198.18.0.1", "2001:db8::1"}, time.Minute, time.Hour, time.Minute},
		{[]string{"198.18.0.1", "2001:db8::1"}, time.Hour, time.Minute, time.Minute},
		{[]string{"198.18.0.1"}, time.Hour, time.Minute, time.Hour},
		{[]string{"2001:db8::1"}, time.Minute, time.Hour, time.Hour},
	} {
		merged, _ := resolveAddresses(t.Context(), "site.test", func(_ context.Context, _ string, recordType dnsmessage.Type) resolution {
			ttl := map[dnsmessage.Type]time.Duration{dnsmessage.TypeA: test.ipv4TTL, dnsmessage.TypeAAAA: test.ipv6TTL}[recordType]
			return resolution{addresses: filterAddresses(parseAddresses(test.addresses...), recordType), expiry: now.Add(ttl)}
		}, func(netip.Addr) bool { return false })
		if ttl := merged.expiry.Sub(now); ttl != test.expectedTTL || !slices.Equal(merged.addresses, parseAddresses(test.addresses...)) {
			t.Errorf("%+v: addresses %v with TTL %v", test, merged.addresses, ttl)
		}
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
	result := nameServers{dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}.resolveType(t.Context(), "minute.test", dnsmessage.TypeA)
	if result.err != nil || result.expiry.Before(startTime.Add(time.Minute)) || time.Until(result.expiry) > time.Minute {
		t.Fatalf("result %+v, expected a TTL of a minute", result)
	}
}

func TestCacheIsBounded(t *testing.T) {
	cache := newNameCache(func(context.Context, string, dnsmessage.Type) resolution {
		return resolution{expiry: time.Now().Add(time.Hour)}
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
	exit.nameServers.dial = new(fakeNameServer).dial
	list, _ := ParseDenyList("blocked.test")
	exit.SetRules(exit.config.AllowedPrefixes, exit.config.DeniedPorts, list)
	for _, test := range []struct {
		name       string
		recordType dnsmessage.Type
		code       dnsmessage.RCode
		expected   string
	}{
		{"Minute.test.", dnsmessage.TypeA, 0, "{198, 18, 0, 1}"}, {"minute.test.", dnsmessage.TypeAAAA, 0, ""}, {"minute.test.", dnsmessage.TypeHTTPS, 0, ""},
		{"minute.test.", dnsmessage.TypeTXT, 0, "text"}, {"minute.test.", dnsmessage.TypeMX, 0, "Pref: 5"}, {"minute._tcp.test.", dnsmessage.TypeSRV, 0, "Port: 5222"},
		{"missing.test.", dnsmessage.TypeA, dnsmessage.RCodeNameError, ""}, {"failing.test.", dnsmessage.TypeA, dnsmessage.RCodeServerFailure, ""},
		{"www.blocked.test.", dnsmessage.TypeA, dnsmessage.RCodeNameError, ""}, {"minute.internal.", dnsmessage.TypeTXT, dnsmessage.RCodeNameError, ""},
		{"minute.", dnsmessage.TypeA, dnsmessage.RCodeNameError, ""},
	} {
		var answer dnsmessage.Message
		require.NoError(t, answer.Unpack(exit.Lookup(t.Context(), 0, lookup.Question{Name: test.name, Type: test.recordType}).Marshal()))
		if answer.RCode != test.code || len(answer.Answers) != min(len(test.expected), 1) ||
			(test.expected != "" && (answer.Answers[0].Header.TTL == 0 || !strings.Contains(answer.Answers[0].GoString(), test.expected))) {
			t.Errorf("%s %v: answer %#v", test.name, test.recordType, &answer)
		}
	}
}
