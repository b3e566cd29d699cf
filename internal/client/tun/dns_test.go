package tun

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const tunnelResponse = "tunnel"

type answeringTunnel struct{ Tunnel }

func (answeringTunnel) ExchangeDNS(context.Context, string, []byte) ([]byte, error) {
	return []byte(tunnelResponse), nil
}

func newSingleSlotServer(t testing.TB, tunnel Tunnel, lookups *ownLookups) *server {
	device := newServer(t.Context(), tunnel, newTestOptions(), getHostBufferSizes(), lookups)
	device.querySlots = make(chan struct{}, 1)
	return device
}

func encodeQuery(t testing.TB, name string) []byte {
	query, err := (&dns.Msg{MsgHdr: dns.MsgHdr{RecursionDesired: true}, Question: []dns.Question{{Name: name, Qtype: dns.TypeA, Qclass: dns.ClassINET}}}).Pack()
	require.NoError(t, err)
	return query
}

func TestOnlyAProbeInProgressAddsAnUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownName = "front.test."
		lookups := newOwnLookups(Bypass{}, nil)
		device := newSingleSlotServer(t, answeringTunnel{}, lookups)
		getServer := func(index byte) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, index}), dnsPort)
		}
		expectTunnel := func(name string) {
			if response := device.exchangeDNS("udp", getServer(99), encodeQuery(t, name)); string(response) != tunnelResponse {
				t.Errorf("the response for %s is %q, expected the tunnel's", name, response)
			}
		}
		conn, resolver := net.Pipe()
		var probe dns.Msg
		go func() {
			defer resolver.Close()
			buffer := make([]byte, 512)
			size, _ := resolver.Read(buffer)
			require.NoError(t, probe.Unpack(buffer[:size]))
			expectTunnel(ownName)
			expectTunnel("other." + ownName)

			device.querySlots <- struct{}{}
			defer func() { <-device.querySlots }()
			probe.RecursionDesired = false
			iterativeQuery, _ := probe.Pack()
			device.exchangeDNS("udp", getServer(98), iterativeQuery)
			for _, index := range []byte{1, 1, 2, 3, 4, 5} {
				response := device.exchangeDNS("udp", getServer(index), encodeQuery(t, strings.ToUpper(probe.Question[0].Name)))
				var header dns.Msg
				if err := header.Unpack(response); header.Rcode != dns.RcodeServerFailure {
					t.Errorf("the probe's response has %v, with error %v, expected a server failure", header.Rcode, err)
				}
			}
		}()
		dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
		actual := lookups.probeUpstreams(t.Context(), dial, netip.AddrPort{}, ownName)
		if expected := []netip.AddrPort{getServer(1), getServer(2), getServer(3), getServer(4)}; !slices.Equal(actual, expected) {
			t.Errorf("the upstreams are %v, expected %v", actual, expected)
		}
		expectTunnel(probe.Question[0].Name)
	})
}

// delayedTunnel answers each query after delay.
type delayedTunnel struct {
	Tunnel
	delay time.Duration
}

func (t delayedTunnel) ExchangeDNS(ctx context.Context, _ string, _ []byte) ([]byte, error) {
	if err := backoff.Sleep(ctx, t.delay); err != nil {
		return nil, err
	}
	return []byte(tunnelResponse), nil
}

func TestQueryTimeoutExceedsThatOfTheExit(t *testing.T) {
	const exitTimeout, roundTrip = 20 * time.Second, 2 * time.Second
	for delay, expected := range map[time.Duration]string{exitTimeout + roundTrip: tunnelResponse, 30 * time.Second: ""} {
		synctest.Test(t, func(t *testing.T) {
			device := newSingleSlotServer(t, delayedTunnel{delay: delay}, nil)
			for _, network := range []string{"udp", "tcp"} {
				if actual := device.exchangeDNS(network, netip.MustParseAddrPort("10.0.0.1:53"), encodeQuery(t, "origin.test.")); string(actual) != expected {
					t.Errorf("the %s response with a delay of %v is %q, expected %q", network, delay, actual, expected)
				}
			}
		})
	}
}

// echoingTunnel returns each query as its response, after 20 s if its name has the label "silent".
type echoingTunnel struct{ Tunnel }

func (echoingTunnel) ExchangeDNS(ctx context.Context, _ string, query []byte) ([]byte, error) {
	if bytes.Contains(query, []byte("silent")) {
		return query, backoff.Sleep(ctx, 20*time.Second)
	}
	return query, nil
}

func newEchoingServer(t *testing.T) *server {
	return newServer(t.Context(), echoingTunnel{}, newTestOptions(), getHostBufferSizes(), nil)
}

// dialDNSConnection returns the application's end of a connection that serveDNSConnection serves.
func dialDNSConnection(t *testing.T) net.Conn {
	device := newEchoingServer(t)
	application, local := net.Pipe()
	go device.serveDNSConnection(local, netip.MustParseAddrPort("10.0.0.1:53"))
	return application
}

func TestSlowQueryDelaysNoOtherOnItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, startTime := dialDNSConnection(t), time.Now()
		expectResponse := func(expected []byte, expectedTime time.Duration) {
			t.Helper()
			if response := readDNSMessage(conn); !bytes.Equal(response, expected) || time.Since(startTime) != expectedTime {
				t.Fatalf("got %q after %v, expected %q after %v", response, time.Since(startTime), expected, expectedTime)
			}
		}
		slowQuery, query := encodeQuery(t, "silent.test."), encodeQuery(t, "origin.test.")
		require.NoError(t, writeDNSMessage(conn, slowQuery))
		// The second of these follows a pause of more than queryTimeout.
		for _, sendTime := range []time.Duration{time.Second, 15 * time.Second} {
			time.Sleep(time.Until(startTime.Add(sendTime)))
			go func() { _ = writeDNSMessage(conn, query) }()
			expectResponse(query, sendTime)
		}
		expectResponse(slowQuery, 20*time.Second)
		expectResponse(nil, 20*time.Second+queryTimeout)
	})
}

func TestConnectionAnswersMoreQueriesThanThereAreSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryCount = 2 * maxPendingQueries
		conn, query := dialDNSConnection(t), encodeQuery(t, "silent.test.")
		go func() {
			for range queryCount {
				_ = writeDNSMessage(conn, query)
			}
		}()
		responseCount := 0
		for bytes.Equal(readDNSMessage(conn), query) {
			responseCount++
		}
		if responseCount != queryCount {
			t.Errorf("got %d responses, expected %d", responseCount, queryCount)
		}
	})
}

func TestKeyQueryDisclosesNoOtherDomain(t *testing.T) {
	var device server
	device.validatedDomains, _ = lru.New[validatedDomain, struct{}](maxValidatedDomains)
	for _, test := range []struct {
		name       string
		recordType uint16
		expected   bool
	}{
		{".", dns.TypeDNSKEY, true}, {"co.uk.", dns.TypeDS, true}, {"Example.co.uk.", dns.TypeDS, true},
		{"www.example.co.uk.", dns.TypeA, true}, {"other.co.uk.", dns.TypeA, false}, {"example.org.", dns.TypeA, false},
	} {
		query := new(dns.Msg).SetQuestion(test.name, test.recordType).SetEdns0(1232, true)
		if actual := device.needsOriginalServer(query, udp.Address{IP: netip.MustParseAddr("9.9.9.9")}); actual != test.expected {
			t.Errorf("the query for %s goes to its own server: %t", test.name, actual)
		}
	}
}

func FuzzQueryToAPrivateServerGoesToTheExit(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeDNSMessage(&seed, encodeQuery(f, "front.test.")))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		device := newSingleSlotServer(t, answeringTunnel{}, nil)
		query := readDNSMessage(bytes.NewReader(input))
		if actual := string(device.exchangeDNS("tcp", netip.MustParseAddrPort("127.0.0.1:53"), query)); actual != tunnelResponse {
			t.Errorf("the query's route is %q", actual)
		}
	})
}

func TestPipeliningConnectionsDoNotExhaustTheQuerySlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, queryCount = 4, maxConnectionQueries
		device := newEchoingServer(t)
		destination, slowQuery := netip.MustParseAddrPort("10.0.0.1:53"), encodeQuery(t, "silent.test.")
		responseCounts := make(chan int)
		for range connectionCount {
			conn, local := net.Pipe()
			go device.serveDNSConnection(local, destination)
			go func() {
				for range queryCount {
					_ = writeDNSMessage(conn, slowQuery)
				}
			}()
			go func() {
				responseCount := 0
				for bytes.Equal(readDNSMessage(conn), slowQuery) {
					responseCount++
				}
				responseCounts <- responseCount
			}()
		}
		synctest.Wait()
		if device.exchangeDNS("udp", destination, encodeQuery(t, "origin.test.")) == nil {
			t.Error("the UDP query got no response")
		}
		for range connectionCount {
			if responseCount := <-responseCounts; responseCount != queryCount {
				t.Errorf("got %d responses, expected %d", responseCount, queryCount)
			}
		}
		time.Sleep(exitQueryTimeout) // synctest.Test requires every exchange to return.
	})
}

func TestWaitingQueryTakesASlotThatAnotherConnectionReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, startTime := newEchoingServer(t), time.Now()
		busy, busyLocal := net.Pipe()
		conn, local := net.Pipe()
		go device.serveDNSConnection(busyLocal, netip.MustParseAddrPort("10.0.0.1:53"))
		go func() { _, _ = io.Copy(io.Discard, busy) }()
		slowQuery, query := encodeQuery(t, "silent.test."), encodeQuery(t, "origin.test.")
		for range maxConnectionQueries + 1 {
			require.NoError(t, writeDNSMessage(busy, slowQuery))
		}
		time.Sleep(15 * time.Second)
		go device.serveDNSConnection(local, netip.MustParseAddrPort("10.0.0.1:53"))
		require.NoError(t, writeDNSMessage(conn, slowQuery))
		require.NoError(t, writeDNSMessage(conn, query))
		if response := readDNSMessage(conn); !bytes.Equal(response, query) || time.Since(startTime) != 20*time.Second {
			t.Errorf("got %q after %v, expected %q after 20s", response, time.Since(startTime), query)
		}
		_, _ = io.Copy(io.Discard, conn)
		time.Sleep(exitQueryTimeout) // synctest.Test requires every exchange to return.
	})
}
