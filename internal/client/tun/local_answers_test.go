package tun

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// exitTunnel counts its lookups, and gives each the same answer.
type exitTunnel struct {
	Tunnel
	answer      lookup.Answer
	lookupCount int
}

func newExitTunnel() *exitTunnel {
	return &exitTunnel{answer: lookup.Answer{TTL: time.Minute, Records: []dns.RR{&dns.A{Hdr: dns.RR_Header{Rrtype: dns.TypeA}, A: []byte{9, 9, 9, 9}}}}}
}

func (t *exitTunnel) ExchangeDNS(_ context.Context, _ string, query []byte) ([]byte, error) {
	t.lookupCount++
	parsed, _ := lookup.ParseQuery(query)
	return parsed.ReadResponse(bytes.NewReader(t.answer.Marshal()), true)
}

func lookUpName(t *testing.T, device *server, name string) (response dns.Msg, address netip.Addr) {
	require.NoError(t, response.Unpack(device.exchangeDNS("udp", netip.MustParseAddrPort("10.0.0.1:53"), encodeQuery(t, name))))
	for _, record := range response.Answer {
		address = netip.AddrFrom4([4]byte(record.(*dns.A).A.To4()))
	}
	return response, address
}

func TestAnswerIsCachedForItsTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exit := newExitTunnel()
		device := newSingleSlotServer(t, exit, nil)
		_, expected := lookUpName(t, device, "a.test.")
		time.Sleep(40 * time.Second)
		response, address := lookUpName(t, device, "A.Test.")
		if header := response.Answer[0].Header(); exit.lookupCount != 1 || address != expected || header.Ttl != 20 || header.Name != "A.Test." {
			t.Errorf("after %d lookups the answer is %v with %v, expected one lookup, %v and a TTL of 20", exit.lookupCount, address, header, expected)
		}
		for _, test := range []struct {
			answer        lookup.Answer
			expectedCount int
		}{{lookup.Answer{Code: dns.RcodeServerFailure}, 2}, {lookup.Answer{Code: dns.RcodeNameError, TTL: time.Second}, 1}} {
			time.Sleep(20 * time.Second)
			exit.answer, exit.lookupCount = test.answer, 0
			lookUpName(t, device, "a.test.")
			if response, _ := lookUpName(t, device, "a.test."); response.Rcode != test.answer.Code || exit.lookupCount != test.expectedCount {
				t.Errorf("%v after %d lookups, expected %v after %d", response.Rcode, exit.lookupCount, test.answer.Code, test.expectedCount)
			}
		}
	})
}

func TestWhichNamesGetAPlaceholder(t *testing.T) {
	for _, test := range []struct {
		list, name               string
		isOptimistic, isExpected bool
	}{
		{"", "a.test.", false, false}, {"bank.test", "WWW.bank.test.", false, true}, {"bank.test", "notbank.test.", false, false},
		{"local", "a.test.", true, true}, {"9.9.9.0/24", "a.test.", true, false}, {"", "printer.", true, false}, {"", "1.2.3.4.", true, false},
	} {
		exit := newExitTunnel()
		device := newSingleSlotServer(t, exit, nil)
		list, err := direct.ParseList(test.list)
		require.NoError(t, err)
		device.options.Routes.SetList(list)
		device.options.IsOptimistic = test.isOptimistic
		if _, address := lookUpName(t, device, test.name); direct.IsPlaceholder(address) != test.isExpected || (exit.lookupCount == 0) != test.isExpected {
			t.Errorf("%+v: the address is %v, after %d lookups", test, address, exit.lookupCount)
		}
	}
}

func TestListedSearchDomainMakesNoUnlistedNameDirect(t *testing.T) {
	list, err := direct.ParseList(".ir")
	require.NoError(t, err)
	for _, isOptimistic := range []bool{false, true} {
		device := newSingleSlotServer(t, newExitTunnel(), nil)
		device.options.Routes.SetList(list)
		device.options.IsOptimistic = isOptimistic
		lookUpName(t, device, "Blocked.test.")
		lookUpName(t, device, "bank.")
		for name, isExpected := range map[string]bool{"blocked.test.provider.ir.": false, "blocked.tests.ir.": true, "bank.ir.": true} {
			if _, address := lookUpName(t, device, name); direct.IsPlaceholder(address) != isExpected {
				t.Errorf("isOptimistic %v: %s has the address %v, expected a placeholder: %v", isOptimistic, name, address, isExpected)
			}
		}
	}
}

func TestNameBelowASearchDomainNeedsItsOwnEntry(t *testing.T) {
	domains := parseSearchDomains("nameserver 192.0.2.1\n# search bank.ir\ndomain home.lan\nsearch\tISP.ir. other.test\n")
	for _, test := range []struct {
		list, name string
		isExpected bool
	}{
		{".ir", "blocked.test.isp.ir.", false}, {".ir", "blocked.isp.ir.", false}, {"isp.ir", "blocked.test.isp.ir.", false}, {".lan", "blocked.home.lan.", false},
		{".ir", "isp.ir.", true}, {".ir", "www.bank.ir.", true}, {".ir", "www.myisp.ir.", true},
		{".ir\nisp.ir", "www.isp.ir.", true}, {"my.isp.ir", "www.my.isp.ir.", true}, {"home.lan", "nas.home.lan.", true},
		{"", "blocked.test.other.test.", false},
	} {
		list, err := direct.ParseList(test.list)
		require.NoError(t, err)
		for _, isOptimistic := range []bool{false, true} {
			device := newSingleSlotServer(t, newExitTunnel(), nil)
			device.options.Routes.SetList(list)
			device.options.IsOptimistic, device.options.listSearchDomains = isOptimistic, func() ([]string, error) { return domains, nil }
			if _, address := lookUpName(t, device, test.name); direct.IsPlaceholder(address) != test.isExpected {
				t.Errorf("%+v, isOptimistic %v: the address is %v", test, isOptimistic, address)
			}
			device.options.listSearchDomains = func() ([]string, error) { return nil, syscall.EMFILE }
			if _, address := lookUpName(t, device, test.name); direct.IsPlaceholder(address) {
				t.Errorf("%+v: a placeholder while the search domains are unknown", test)
			}
		}
	}
}

func TestCacheFoldsOnlyASCIILetters(t *testing.T) {
	for _, names := range [][2]string{{`\228\238\236.test.`, `\236\232\240.test.`}, {"ban\u212a.test.", "bank.test."}, {"\u00dc.test.", "\u00fc.test."}} {
		exit := newExitTunnel()
		device := newSingleSlotServer(t, exit, nil)
		for _, name := range slices.Repeat(names[:], 2) {
			lookUpName(t, device, name)
		}
		if exit.lookupCount != len(names) {
			t.Errorf("%q caused %d lookups, expected one for each name", names, exit.lookupCount)
		}
	}
}

func TestCachedAnswerExpiresByEitherClock(t *testing.T) {
	for name, stepClock := range map[string]func(*cachedAnswer){
		"the wall clock steps back":     func(cached *cachedAnswer) { cached.wallExpiry = cached.wallExpiry.Add(time.Hour) },
		"the monotonic clock is paused": func(cached *cachedAnswer) { cached.expiry = cached.expiry.Add(time.Hour) },
	} {
		synctest.Test(t, func(t *testing.T) {
			exit := newExitTunnel()
			device := newSingleSlotServer(t, exit, nil)
			lookUpName(t, device, "a.test.")
			key, cached, _ := device.answers.GetOldest()
			stepClock(&cached)
			device.answers.Add(key, cached)
			time.Sleep(exit.answer.TTL)
			if lookUpName(t, device, "a.test."); exit.lookupCount != 2 {
				t.Errorf("%s: %d lookups, expected another after the TTL", name, exit.lookupCount)
			}
		})
	}
}

// dialRecordingTunnel refuses each dial.
type dialRecordingTunnel struct {
	*exitTunnel
	addresses []string
}

func (t *dialRecordingTunnel) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	t.addresses = append(t.addresses, address)
	return nil, syscall.ECONNREFUSED
}

func TestIterativeQueryReachesTheServerBehindAPlaceholder(t *testing.T) {
	tunnel := &dialRecordingTunnel{exitTunnel: newExitTunnel()}
	device := newSingleSlotServer(t, tunnel, nil)
	device.options.IsOptimistic = true
	_, placeholder := lookUpName(t, device, "ns1.zone.test.")
	query, err := (&dns.Msg{Question: []dns.Question{{Name: "zone.test.", Qtype: dns.TypeSOA, Qclass: dns.ClassINET}}}).Pack()
	require.NoError(t, err)
	device.exchangeDNS("tcp", netip.AddrPortFrom(placeholder, dnsPort), query)
	if !slices.Equal(tunnel.addresses, []string{"ns1.zone.test:53"}) || tunnel.lookupCount != 0 {
		t.Errorf("dialed %v and asked the exit %d times, expected only a dial of the named server", tunnel.addresses, tunnel.lookupCount)
	}
}

func TestIteratingResolverGetsThePlaceholderOfAListedName(t *testing.T) {
	tunnel := &dialRecordingTunnel{exitTunnel: newExitTunnel()}
	device := newSingleSlotServer(t, tunnel, nil)
	list, err := direct.ParseList("bank.test")
	require.NoError(t, err)
	device.options.Routes.SetList(list)
	query, err := (&dns.Msg{Question: []dns.Question{{Name: "bank.test.", Qtype: dns.TypeA, Qclass: dns.ClassINET}}}).Pack()
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "iterating-resolver-ignores-direct-routes", func() error {
		if device.exchangeDNS("tcp", netip.MustParseAddrPort("9.9.9.9:53"), query); len(tunnel.addresses) > 0 {
			return errors.New("the query went to the zone's server, whose address for the name is not direct")
		}
		return nil
	})
}
