package exit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestEmptyAnswersKeepTheirMeaning(t *testing.T) {
	exit := New(Config{IsTestNetwork: true, Connect: func(context.Context, netip.AddrPort) (*net.TCPConn, error) { return nil, io.EOF }})
	exit.nameServers.Dial = new(fakeNameServer).dial
	for _, test := range []struct {
		name       string
		recordType uint16
		code       int
	}{
		{"mailonly.test.", dns.TypeA, dns.RcodeSuccess},
		{"mailonly.test.", dns.TypeTXT, dns.RcodeSuccess},
		{"minute.test.", dns.TypeAAAA, dns.RcodeSuccess},
		{"flaky.test.", dns.TypeA, dns.RcodeServerFailure},
		{"partial.test.", dns.TypeAAAA, dns.RcodeServerFailure},
		{"failing.test.", dns.TypeMX, dns.RcodeServerFailure},
		{"missing.test.", dns.TypeA, dns.RcodeNameError},
		{"missing.test.", dns.TypeMX, dns.RcodeNameError},
	} {
		encoded, err := new(dns.Msg).SetQuestion(test.name, test.recordType).Pack()
		require.NoError(t, err)
		query, err := lookup.ParseQuery(encoded)
		require.NoError(t, err)
		answer := exit.Lookup(t.Context(), 0, lookup.Question{Name: test.name, Type: test.recordType})
		encoded, err = query.ReadResponse(bytes.NewReader(answer.Marshal()), true)
		require.NoError(t, err)
		var response dns.Msg
		require.NoError(t, response.Unpack(encoded))
		isCacheable := len(response.Ns) == 1 && response.Ns[0].Header().Ttl > 0
		if response.Rcode != test.code || len(response.Answer) > 0 || isCacheable == (test.code == dns.RcodeServerFailure) {
			t.Errorf("%s %v: %v with authorities %v, expected %v, with an SOA record unless it is a failure", test.name, test.recordType, response.Rcode, response.Ns, test.code)
		}
	}
}

func TestDeniedDomainCoversTheAddressThatItsLookupGave(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	const session, otherSession SessionKey = 0, 1
	exit := newLoopbackExit()
	exit.Lookup(t.Context(), session, lookup.Question{Name: "www.named.test.", Type: dns.TypeA})
	connections := map[SessionKey]*Connection{}
	for _, key := range []SessionKey{session, otherSession} {
		connections[key], err = exit.Dial(t.Context(), key, listener.Addr().String())
		require.NoError(t, err)
		defer connections[key].Socket.Close()
	}
	flow, peer := startFlow(t, exit, true), listenUDP(t)
	flow.exchange(peer, peer.LocalAddr().String())

	list, _ := ParseDenyList("named.test")
	exit.SetRules(exit.config.AllowedPrefixes, nil, list)
	for key, connection := range connections {
		if _, err := connection.Socket.Write([]byte{0}); errors.Is(err, net.ErrClosed) != (key == session) {
			t.Errorf("session %d: write error %v, expected a closed socket only for session %d", key, err, session)
		}
	}
	if _, err := exit.Dial(t.Context(), session, listener.Addr().String()); !errors.Is(err, ErrDenied) {
		t.Errorf("a new connection to the cached address: error %v, expected a denial", err)
	}
	if outcome := flow.send(peer.LocalAddr().String(), ""); outcome != egress.OutcomeDenied {
		t.Errorf("a datagram to the cached address was %s, expected a denial", outcome)
	}
}
