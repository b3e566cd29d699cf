//go:build lab

package dns

import (
	"net/netip"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func startResolver(t *testing.T) (*network.Network, *Resolver) {
	internet := network.New(1)
	t.Cleanup(internet.Close)
	resolver, err := NewResolver(internet)
	require.NoError(t, err)
	resolver.SetRecord("front.test", netip.MustParseAddr("198.18.9.9"))
	return internet, resolver
}

func TestProgramsResolveNames(t *testing.T) {
	internet, resolver := startResolver(t)
	addHost := func(hasNAT64 bool) *network.Host {
		host, err := internet.AddHost(network.HostConfig{Routers: []network.RouterType{network.PortRestricted}, NAT64: hasNAT64})
		require.NoError(t, err)
		require.NoError(t, resolver.Attach(host))
		return host
	}
	checkAnswer := func(host *network.Host, name, expected string) {
		t.Helper()
		output, _ := host.Command(t.Context(), "env", "RES_OPTIONS=timeout:2 attempts:1", "getent", "hosts", name+".").Output()
		if actual, _, _ := strings.Cut(string(output), " "); actual != expected {
			t.Errorf("%s resolves to %q, expected %q", name, actual, expected)
		}
	}
	plain, translated := addHost(false), addHost(true)
	checkAnswer(plain, "front.test", "198.18.9.9")
	checkAnswer(plain, "absent.test", "")
	checkAnswer(translated, "ipv4only.arpa", "64:ff9b::c000:aa")

	isPlain := func(source netip.Addr, _ string) bool { return source == plain.GetAddress() }
	for _, test := range []struct {
		poison   Poison
		expected string
	}{
		{Poison{Match: isPlain, Answer: netip.MustParseAddr("10.10.34.35")}, "10.10.34.35"},
		{Poison{Match: isPlain}, ""},
		{Poison{Match: isPlain, Answer: netip.MustParseAddr("10.10.34.35"), IsDropped: true}, ""},
	} {
		remove := resolver.AddPoison(test.poison)
		checkAnswer(plain, "front.test", test.expected)
		checkAnswer(translated, "front.test", "64:ff9b::c612:909")
		remove()
	}
	checkAnswer(plain, "front.test", "198.18.9.9")
}

func TestHostWithoutUDPResolvesNamesOverTCP(t *testing.T) {
	internet, resolver := startResolver(t)
	host, err := internet.AddHost(network.HostConfig{Routers: []network.RouterType{network.UDPBlocked}})
	require.NoError(t, err)
	require.NoError(t, resolver.Attach(host))
	for option, expected := range map[string]string{"+tcp": "198.18.9.9", "+notcp": ""} {
		output, err := host.Command(t.Context(), "dig", "+short", "+tries=1", "+timeout=3", option, "front.test").Output()
		if err != nil {
			output = nil
		}
		if actual := strings.TrimSpace(string(output)); actual != expected {
			t.Errorf("dig %s printed %q with the error %v, expected %q", option, actual, err, expected)
		}
	}
}
