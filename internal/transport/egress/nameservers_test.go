package egress

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestResolverConfigGivesServersOptionsAndDefaults(t *testing.T) {
	for text, expected := range map[string]string{
		"": "[127.0.0.1 ::1] 5 2 udp", "# options use-vc\nnameserver name.test\nnameserver fe80::1%eth0\n": "[fe80::1%eth0] 5 2 udp",
		strings.Repeat("nameserver 192.0.2.1\n", 4) + "options timeout:1 attempts:3 use-vc\n": "[192.0.2.1 192.0.2.1 192.0.2.1] 1 3 tcp",
	} {
		config, network := parseResolverConfig([]byte(text))
		if actual := fmt.Sprintf("%v %d %d %s", config.Servers, config.Timeout, config.Attempts, network); actual != expected {
			t.Errorf("%q gives %s, expected %s", text, actual, expected)
		}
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
		var addresses []netip.Addr
		for _, text := range test.addresses {
			addresses = append(addresses, netip.MustParseAddr(text))
		}
		merged, _ := resolveAddresses(t.Context(), "site.test", func(_ context.Context, _ string, recordType uint16) Resolution {
			ttl := map[uint16]time.Duration{dns.TypeA: test.ipv4TTL, dns.TypeAAAA: test.ipv6TTL}[recordType]
			return Resolution{Addresses: FilterAddresses(addresses, recordType), Expiry: now.Add(ttl)}
		}, func(netip.Addr) bool { return false })
		if ttl := merged.Expiry.Sub(now); ttl != test.expectedTTL || !slices.Equal(merged.Addresses, addresses) {
			t.Errorf("%+v: addresses %v with TTL %v", test, merged.Addresses, ttl)
		}
	}
}

func FuzzParseResponse(f *testing.F) {
	// An A record for "a." with a TTL of 60 s.
	f.Add([]byte("\x00\x01\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00\x01a\x00\x00\x01\x00\x01\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x3c\x00\x04\xc0\x00\x02\x01"))
	query := new(dns.Msg).SetQuestion("a.", dns.TypeA)
	query.Id = 1
	f.Fuzz(func(t *testing.T, response []byte) {
		result := parseResponse(response, query)
		if result.TTL < 0 || result.TTL > MaxCacheTTL || result.Err != nil && len(result.Records) > 0 {
			t.Errorf("%d records with TTL %v and error %v", len(result.Records), result.TTL, result.Err)
		}
		for _, record := range result.Records {
			if _, isA := record.(*dns.A); !isA {
				t.Errorf("record %#v answers a question of type A", record)
			}
		}
	})
}
