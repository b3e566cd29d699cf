package httpserver

import (
	"net/http"
	"strings"
	"testing"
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
