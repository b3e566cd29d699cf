package httpserver

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func resolveAddress(t testing.TB, peer string, forwardedFor ...string) string {
	proxies, err := ParseTrustedProxies("trusted", []string{"10.0.0.0/8", "2001:db8::1"})
	if err != nil {
		t.Fatal(err)
	}
	return proxies.GetClientAddress(&http.Request{RemoteAddr: peer, Header: http.Header{ForwardedForHeader: forwardedFor}}).String()
}

func TestGetClientAddress(t *testing.T) {
	for _, testCase := range []struct{ peer, forwardedFor, expected string }{
		{"203.0.113.1:1", "198.51.100.1", "203.0.113.1"},
		{"10.0.0.1:1", "", "10.0.0.1"},
		{"10.0.0.1:1", "198.51.100.1", "198.51.100.1"},
		{"[::ffff:10.0.0.1]:1", "::ffff:198.51.100.1", "198.51.100.1"},
		{"[2001:db8::1]:1", "[2001:db8::7]:443", "2001:db8::7"},
		{"10.0.0.1:1", "192.0.2.9, 198.51.100.1:99, 10.0.0.2", "198.51.100.1"},
		{"10.0.0.1:1", "192.0.2.9|198.51.100.1|10.0.0.2", "198.51.100.1"},
		{"10.0.0.1:1", "192.0.2.9, unknown", "10.0.0.1"},
	} {
		if actual := resolveAddress(t, testCase.peer, strings.Split(testCase.forwardedFor, "|")...); actual != testCase.expected {
			t.Errorf("%+v: got %s", testCase, actual)
		}
	}
	if _, err := ParseTrustedProxies("trusted", []string{"10.0.0.0/33"}); err == nil || !strings.HasPrefix(err.Error(), "trusted:") {
		t.Errorf("got %v, expected an error that names the key", err)
	}
}

// Nothing that a client writes before the proxy's own entry changes the result.
func FuzzForwardedFor(f *testing.F) {
	f.Add("10.0.0.3, 192.0.2.9")
	f.Add(",,[")
	f.Fuzz(func(t *testing.T, claim string) {
		resolveAddress(t, "10.0.0.1:1", claim)
		if actual := resolveAddress(t, "10.0.0.1:1", claim+",198.51.100.1"); actual != "198.51.100.1" {
			t.Errorf("got %s", actual)
		}
	})
}

func TestOnlyWidePublicRangesAreShared(t *testing.T) {
	for text, isExclusive := range map[string]bool{
		"10.0.0.0/8": true, "127.0.0.0/8": true, "100.64.0.0/10": true, "198.18.0.0/15": true, "fc00::/7": true, "11.0.0.0/24": true, "2a00::/48": true,
		"0.0.0.0/0": false, "::/0": false, "10.0.0.0/7": false, "104.16.0.0/13": false, "2a00::/32": false,
	} {
		proxies, _ := ParseTrustedProxies("key", []string{text})
		if err := proxies.CheckIsExclusive("key"); (err == nil) != isExclusive {
			t.Errorf("%s: error is %v", text, err)
		}
	}
}

func TestMappedBlockTrustsNoIPv4Address(t *testing.T) {
	proxies, err := ParseTrustedProxies("trusted_proxies", []string{"::ffff:0:0/96", "::ffff:192.0.2.0/120"})
	require.NoError(t, err)
	if proxies[0].Contains(netip.MustParseAddr("198.51.100.1")) || !proxies[1].Contains(netip.MustParseAddr("192.0.2.1")) {
		t.Errorf("the prefixes are %v, expected only 192.0.2.0/24 of IPv4", proxies)
	}
}
