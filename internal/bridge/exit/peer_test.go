package exit

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func formatDestination(name string, peer net.PacketConn) string {
	_, port, _ := net.SplitHostPort(peer.LocalAddr().String())
	return net.JoinHostPort(name, port)
}

func TestRepliesKeepTheirNameWhenNamesShareAnAddress(t *testing.T) {
	runOnEachEgress(t, func(t *testing.T, openFlow func(resolveFunc) *testFlow) {
		f, server := openFlow(resolveToLoopback), listenUDP(t)
		sources := map[string]net.Addr{}
		for _, name := range []string{"first.test", "second.test", "127.0.0.1"} {
			destination := formatDestination(name, server)
			if outcome := f.send(destination, ""); outcome != egress.OutcomeSent {
				t.Fatalf("a datagram to %s was %s", destination, outcome)
			}
			_, source, err := server.ReadFrom(make([]byte, 1))
			require.NoError(t, err)
			sources[destination] = source
		}
		for destination, source := range sources {
			f.reply(server, source)
			if address, _, err := udp.ParseDatagram(<-f.toClient); err != nil || address.String() != destination {
				t.Errorf("the reply to %s is from %v, error %v", destination, address, err)
			}
		}
	})
}

func TestLaterRepliesKeepTheirNameAfterEachPeerWasAnswered(t *testing.T) {
	runOnEachEgress(t, func(t *testing.T, openFlow func(resolveFunc) *testFlow) {
		f, server := openFlow(resolveToLoopback), listenUDP(t)
		sources := map[string]net.Addr{}
		for _, name := range []string{"first.test", "second.test", "127.0.0.1"} {
			sources[formatDestination(name, server)] = f.exchange(server, formatDestination(name, server))
		}
		for destination, source := range sources {
			f.reply(server, source)
			if address, _, err := udp.ParseDatagram(<-f.toClient); err != nil || address.String() != destination {
				t.Errorf("the reply to %s is from %v, error %v", destination, address, err)
			}
		}
	})
}

func TestNameKeepsItsReplyAndPortWhenItsAddressIsUsedMeanwhile(t *testing.T) {
	runOnEachEgress(t, func(t *testing.T, openFlow func(resolveFunc) *testFlow) {
		f, server := openFlow(resolveToLoopback), listenUDP(t)
		literal, named := server.LocalAddr().String(), formatDestination("first.test", server)
		f.exchange(server, literal)
		f.send(named, "")
		_, expected, err := server.ReadFrom(make([]byte, 1))
		require.NoError(t, err)
		f.exchange(server, literal)
		f.reply(server, expected)
		if address, _, err := udp.ParseDatagram(<-f.toClient); err != nil || address.String() != named {
			t.Errorf("the reply to %s is from %v, error %v", named, address, err)
		}
		if source := f.exchange(server, named); source.String() != expected.String() {
			t.Errorf("%s saw %v, expected %v", named, source, expected)
		}
	})
}

func TestFirstPeerKeepsItsPortWhenSharingEnds(t *testing.T) {
	runOnEachEgress(t, func(t *testing.T, openFlow func(resolveFunc) *testFlow) {
		for _, hosts := range [][2]string{{"127.0.0.1", "first.test"}, {"first.test", "127.0.0.1"}} {
			f, server := openFlow(resolveToLoopback), listenUDP(t)
			first, second := formatDestination(hosts[0], server), formatDestination(hosts[1], server)
			expected := f.exchange(server, first).String()
			if outcome := f.send(second, ""); outcome != egress.OutcomeSent {
				t.Fatalf("a datagram to %s was %s", second, outcome)
			}
			_, _, err := server.ReadFrom(make([]byte, 1))
			require.NoError(t, err)
			for range 2 {
				if source := f.exchange(server, first).String(); source != expected {
					t.Errorf("%s saw %s, expected %s", first, source, expected)
				}
				if source := f.exchange(server, second).String(); source == expected {
					t.Errorf("%s still shares %s after overlapping requests", second, source)
				}
			}
		}
	})
}

func TestSlowNameDelaysOnlyItsOwnDatagrams(t *testing.T) {
	runOnEachEgress(t, func(t *testing.T, openFlow func(resolveFunc) *testFlow) {
		resolved := make(chan struct{})
		resolve := func(ctx context.Context, _ string) ([]netip.Addr, error) {
			select {
			case <-resolved:
			case <-ctx.Done():
			}
			return parseAddresses("127.0.0.1"), ctx.Err()
		}
		f, named, other := openFlow(resolve), listenUDP(t), listenUDP(t)
		payloads := []string{"first", "second"}
		for _, payload := range payloads {
			f.queueDatagram(formatDestination("slow.test", named), payload)
		}
		f.exchange(other, other.LocalAddr().String())
		close(resolved)
		for _, expected := range payloads {
			if outcome := <-f.sent; outcome != egress.OutcomeSent {
				t.Fatalf("the held datagram %q was %s", expected, outcome)
			}
			buffer := make([]byte, 16)
			if size, _, err := named.ReadFrom(buffer); err != nil || string(buffer[:size]) != expected {
				t.Fatalf("read %q with error %v, expected %q", buffer[:size], err, expected)
			}
		}
	})
}

func TestNameOfSilentPeerIsResolvedAgain(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	var hasMoved atomic.Bool
	exit := New(Config{AllowedPrefixes: loopbackPrefixes, Resolve: func(context.Context, string) ([]netip.Addr, error) {
		if hasMoved.Load() {
			return parseAddresses("127.0.0.2"), nil
		}
		return parseAddresses("127.0.0.1"), nil
	}})
	list, err := ParseDenyList("127.0.0.2") // The outcome shows the move, and nothing is sent there.
	require.NoError(t, err)
	exit.SetRules(loopbackPrefixes, nil, list)
	f, silent, answering := startFlow(t, exit, true), listenUDP(t), listenUDP(t)
	if outcome := f.send(formatDestination("moved.test", silent), ""); outcome != egress.OutcomeSent {
		t.Fatalf("the first datagram was %s", outcome)
	}
	f.exchange(answering, formatDestination("moved.test", answering))
	hasMoved.Store(true)
	time.Sleep(egress.MinPeerLifetime)
	if outcome := f.send(formatDestination("moved.test", silent), ""); outcome != egress.OutcomeDenied {
		t.Errorf("a datagram after the TTL was %s, expected a denial of the new address", outcome)
	}
	f.exchange(answering, formatDestination("moved.test", answering))
}

func TestDeniedAddressTakesNothingFromTheDialRate(t *testing.T) {
	if outcome := startFlow(t, New(Config{}), false).send("127.0.0.1:9", ""); outcome != egress.OutcomeDenied {
		t.Errorf("outcome %s, expected a denial before the dial rate is asked", outcome)
	}
}
