package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// mockServer answers each A query with its address.
type mockServer struct{ address netip.Addr }

func (s mockServer) ExchangeQuery(_ context.Context, encoded []byte) ([]byte, error) {
	var query dns.Msg
	if err := query.Unpack(encoded); err != nil {
		return nil, err
	}
	response := new(dns.Msg).SetReply(&query)
	response.RecursionAvailable = true
	if question := query.Question[0]; question.Qtype == dns.TypeA {
		response.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: s.address.AsSlice()}}
	}
	return response.Pack()
}

func (mockServer) Close() {}

// mockNetwork has a system resolver that lies. It drops the packets to every fallback server but openWay.
type mockNetwork struct {
	openWay string

	mutex sync.Mutex
	ways  []string
}

func getTrueAddress() netip.Addr { return netip.MustParseAddr("192.0.2.1") }

func (n *mockNetwork) reachServer(ctx context.Context, way string) error {
	n.mutex.Lock()
	n.ways = append(n.ways, way)
	n.mutex.Unlock()
	if way != n.openWay {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *mockNetwork) takeWays() (ways []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	ways, n.ways = slices.Compact(n.ways), nil
	return ways
}

func (n *mockNetwork) newResolver(t *testing.T, bootstrap directory.Directory) *Resolver {
	return New(Config{
		Lifetime: t.Context(), Store: directory.NewStore(&directory.Link{Bootstrap: &bootstrap}, nil, nil),
		LookupHost: func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("198.51.100.66")}, nil
		},
		ConnectDoH: func(ctx context.Context, serverURL string) (DoHConn, error) {
			return mockServer{getTrueAddress()}, n.reachServer(ctx, serverURL)
		},
		DialFallback: func(_ context.Context, network, address string) (net.Conn, error) {
			n.mutex.Lock()
			n.ways = append(n.ways, network+" "+address)
			n.mutex.Unlock()
			if network+" "+address != n.openWay {
				return nil, errors.New("connection refused")
			}
			clientEnd, serverEnd := net.Pipe()
			go func() {
				conn := &dns.Conn{Conn: serverEnd}
				defer conn.Close()
				query, _ := conn.ReadMsgHeader(nil)
				response, _ := mockServer{getTrueAddress()}.ExchangeQuery(t.Context(), query)
				_, _ = conn.Write(response)
			}()
			return clientEnd, nil
		},
	})
}

func raceToTrueAddress(t *testing.T, resolver *Resolver, host string) (source Source) {
	result, _ := Race(t.Context(), resolver, Request[bool]{Host: host, Attempt: func(_ context.Context, candidate Candidate) (bool, error) {
		if candidate.Address != getTrueAddress() {
			return false, errors.New("the certificate has another name")
		}
		return true, nil
	}})
	if result == nil {
		return ""
	}
	return result.Candidate.Source
}

// Go's resolver has channels of its own, so these cases cannot use a simulated clock. Their blocked servers fail at once.
func TestPlainFallbackServerReplacesALyingResolver(t *testing.T) {
	for way, expected := range map[string]Source{"tcp 1.1.1.1:53": SourcePublicTCP, "udp 8.8.8.8:53": SourcePublicUDP} {
		resolver := (&mockNetwork{openWay: way}).newResolver(t, directory.Directory{IsTestNetwork: true})
		resolver.config.ConnectDoH = func(context.Context, string) (DoHConn, error) { return nil, errors.New("connection reset") }
		if source := raceToTrueAddress(t, resolver, "front.test"); source != expected {
			t.Errorf("with only %s open the source is %q, expected %q", way, source, expected)
		}
	}
}

func TestWorkingNameServerIsFirstUntilTheNetworkChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &mockNetwork{openWay: "https://9.9.9.9/dns-query"}
		resolver := network.newResolver(t, directory.Directory{IsTestNetwork: true})
		expectRace := func(host string, expectedDelay time.Duration, expectedWayCount int) {
			t.Helper()
			startTime := time.Now()
			source := raceToTrueAddress(t, resolver, host)
			if ways := network.takeWays(); source != SourcePublicDoH || time.Since(startTime) != expectedDelay || len(ways) != expectedWayCount {
				t.Errorf("%s: source %q after %v and %q, expected %v and %d ways", host, source, time.Since(startTime), ways, expectedDelay, expectedWayCount)
			}
		}
		expectRace("front.test", 2*fallbackDelay, 3)
		expectRace("stun.test", 0, 1)
		resolver.Reset()
		expectRace("front.test", 2*fallbackDelay, 3)
	})
}

func TestBlockedAddressCausesNoPlainQueryAfterAnEncryptedAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &mockNetwork{openWay: "https://1.1.1.1/dns-query"}
		Race(t.Context(), network.newResolver(t, directory.Directory{IsTestNetwork: true}), Request[bool]{
			Host: "front.test", Attempt: func(context.Context, Candidate) (bool, error) { return false, errors.New("connection reset") },
		})
		if ways := network.takeWays(); !slices.Equal(ways, []string{network.openWay}) {
			t.Errorf("asked %q, expected only %s", ways, network.openWay)
		}
	})
}

func TestFallbackServersGetNoPrivateNameAndObeyTheOperator(t *testing.T) {
	disabled := directory.Directory{Switches: directory.Switches{DisablePublicResolvers: true}}
	for _, test := range []struct {
		host          string
		bootstrap     directory.Directory
		expectedCount int
	}{
		{host: "cdn.pathfrost.org", expectedCount: 8}, {"cdn.pathfrost.org", disabled, 1},
		{host: "front.test", expectedCount: 1}, {host: "front.invalid", expectedCount: 1}, {host: "intranet", expectedCount: 1}, {host: "cdn.example.com", expectedCount: 1},
	} {
		if servers := (&mockNetwork{}).newResolver(t, test.bootstrap).ListNameServers(test.host); len(servers) != test.expectedCount {
			t.Errorf("%s has the name servers %v, expected %d", test.host, servers, test.expectedCount)
		}
	}
}

func TestBlockedFallbackServersDoNotHoldUpARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &mockNetwork{}
		resolver := network.newResolver(t, directory.Directory{IsTestNetwork: true})
		resolver.config.DialFallback = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") }
		for _, expectedDelay := range []time.Duration{3 * fallbackDelay, 0} {
			startTime := time.Now()
			if source := raceToTrueAddress(t, resolver, "front.test"); source != "" || time.Since(startTime) != expectedDelay {
				t.Errorf("source %q after %v, expected a failure after %v", source, time.Since(startTime), expectedDelay)
			}
		}
		// An answer that has worked before is no lie, so its server is only down.
		resolver.Reset()
		resolver.Confirm("front.test", netip.MustParseAddr("198.51.100.66"))
		network.takeWays()
		if raceToTrueAddress(t, resolver, "front.test"); len(network.takeWays()) > 0 {
			t.Error("a fallback server was asked although the system's answer is the saved address")
		}
	})
}

func TestKnownAddressThatKeepsFailingStopsNoLookup(t *testing.T) {
	for name, failure := range map[string]error{"refusal": ErrFinal, "block": errors.New("connection reset")} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := &mockNetwork{openWay: "https://1.1.1.1/dns-query"}
				resolver := network.newResolver(t, directory.Directory{IsTestNetwork: true})
				oldAddress := netip.MustParseAddr("198.51.100.66") // The system's resolver gives it too.
				resolver.Confirm("front.test", oldAddress)
				expectRace := func(expectsSuccess bool) {
					t.Helper()
					result, _ := Race(t.Context(), resolver, Request[bool]{Host: "front.test", DistrustsFailedAddresses: true, Attempt: func(_ context.Context, candidate Candidate) (bool, error) {
						if candidate.Address == oldAddress {
							return false, failure
						}
						return true, nil
					}})
					if ways := network.takeWays(); (result != nil) != expectsSuccess || (len(ways) > 0) != expectsSuccess {
						t.Errorf("the result is %v after asking %q, expected a lookup and a success: %t", result, ways, expectsSuccess)
					}
				}
				expectRace(false)
				time.Sleep(distrustDelay - time.Second)
				expectRace(false)
				time.Sleep(time.Second)
				expectRace(true)
				if resolver.hasPersistentFailure("front.test") {
					t.Error("the failure persists after a success")
				}
			})
		})
	}
}

func TestFailuresThatLockNobodyOutReachNoFallbackServer(t *testing.T) {
	for _, name := range []string{"STUN server", "reply after the race", "reply during the race", "another host connects"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := &mockNetwork{openWay: "https://1.1.1.1/dns-query"}
				resolver := network.newResolver(t, directory.Directory{IsTestNetwork: true})
				resolver.Confirm("front.test", netip.MustParseAddr("198.51.100.66")) // The system's resolver gives it too.
				for range 2 {
					Race(t.Context(), resolver, Request[bool]{Host: "front.test", DistrustsFailedAddresses: name != "STUN server", Attempt: func(context.Context, Candidate) (bool, error) {
						if time.Sleep(time.Millisecond); name == "reply during the race" {
							resolver.ClearFailures()
						}
						return false, errors.New("connection refused")
					}})
					switch name {
					case "reply after the race":
						resolver.ClearFailures()
					case "another host connects":
						Race(t.Context(), resolver, Request[bool]{Host: "192.0.2.1", DistrustsFailedAddresses: true, Attempt: func(context.Context, Candidate) (bool, error) { return true, nil }})
					}
					time.Sleep(time.Hour)
				}
				if ways := network.takeWays(); len(ways) > 0 {
					t.Errorf("the name went to %q, expected no fallback server", ways)
				}
			})
		})
	}
}
