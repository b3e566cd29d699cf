package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport/fronttest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const frontName = "a.front.example"

// addUnlistedServer adds a server that is not a front of the directory.
func (n *testNetwork) addUnlistedServer(name string) *testFront {
	server := n.addFront(name, "h2")
	n.directory.Fronts = n.directory.Fronts[:len(n.directory.Fronts)-1]
	return server
}

// addDoHServer lists a server that answers every A query with answer.
func (n *testNetwork) addDoHServer(answer netip.Addr) *testFront {
	server := n.addUnlistedServer("doh.front.example")
	delete(n.records, "doh.front.example")
	n.directory.DoHServers = []string{"https://doh.front.example/dns-query"}
	n.directory.Hosts = append(n.directory.Hosts, directory.Host{Name: "doh.front.example", Addresses: []netip.Addr{server.address}})
	server.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		var message dns.Msg
		query, _ := io.ReadAll(request.Body)
		if message.Unpack(query) != nil || len(query)%128 != 0 || request.Header.Get("Content-Type") != dnsMessageType {
			n.t.Errorf("query of %d bytes is not a padded DNS message", len(query))
		}
		if question := message.Question[0]; question.Qtype == dns.TypeA {
			message.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: question.Qclass}, A: answer.AsSlice()}}
		}
		message.Response = true
		response, _ := message.Pack()
		_, _ = writer.Write(response)
	})
	return server
}

// runWithPoisonedDNS runs test once for each kind of false answer, with the delay that it causes.
func runWithPoisonedDNS(t *testing.T, test func(t *testing.T, network *testNetwork, front *testFront, poison func(), delay time.Duration)) {
	for kind, delay := range map[string]time.Duration{"private": 0, "no such host": 0, "other server": 0, "no answer": 2 * time.Second, "blackhole": time.Second, "silent server": 3 * time.Second} {
		t.Run(kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, time.Now())
				front, impostorNetwork := network.addFront(frontName, "h2"), newTestNetwork(t, time.Now())
				impostor := impostorNetwork.addFront("other.example", "h2")
				network.fronts["10.10.34.35:443"], network.fronts["198.51.100.1:443"] = impostor, impostor
				test(t, network, front, func() {
					network.records[frontName] = netip.MustParseAddr("198.51.100.1")
					switch kind {
					case "private":
						network.records[frontName] = netip.MustParseAddr("10.10.34.35")
					case "no such host":
						delete(network.records, frontName)
					case "no answer":
						network.records[frontName] = netip.Addr{}
					case "blackhole":
						impostor.dialDelay.Store(int64(time.Hour))
					case "silent server":
						impostor.resumeTime.Store(time.Now().Add(time.Minute).UnixNano())
					}
				}, delay)
				if kind == "private" {
					expectCount(t, "connections to the private address", &impostor.dialCount, 0)
				}
			})
		})
	}
}

func TestLastWorkingAddressSurvivesPoisoningAndRestart(t *testing.T) {
	runWithPoisonedDNS(t, func(t *testing.T, network *testNetwork, _ *testFront, poison func(), _ time.Duration) {
		stateDirectory := t.TempDir()
		expectSuccessAfter(t, network.newTransport(NewClient, stateDirectory), 0)
		poison()
		expectSuccessAfter(t, network.newTransport(NewClient, stateDirectory), 0)
		expectCount(t, "lookups", &network.lookupCount, 1)
	})
}

func TestSignedAddressNeedsNoLookup(t *testing.T) {
	runWithPoisonedDNS(t, func(t *testing.T, network *testNetwork, front *testFront, poison func(), _ time.Duration) {
		network.directory.Hosts = []directory.Host{{Name: frontName, Addresses: []netip.Addr{netip.MustParseAddr("2001:db8::1"), front.address}}}
		poison()
		expectSuccessAfter(t, network.newTransport(NewClient, ""), 0)
		expectCount(t, "lookups", &network.lookupCount, 0)
	})
}

func TestDoHIsUsedOnlyWhenTheSystemResolverFails(t *testing.T) {
	runWithPoisonedDNS(t, func(t *testing.T, network *testNetwork, front *testFront, poison func(), delay time.Duration) {
		server := network.addDoHServer(front.address)
		expectSuccessAfter(t, network.newTransport(NewClient, ""), 0)
		expectCount(t, "connections to the DoH server", &server.dialCount, 0)
		poison()
		expectSuccessAfter(t, network.newTransport(NewClient, ""), delay)
	})
}

func TestReportSaysWhatAnsweredWithoutNamesOrAddresses(t *testing.T) {
	runWithPoisonedDNS(t, func(t *testing.T, network *testNetwork, _ *testFront, poison func(), _ time.Duration) {
		network.directory.Hosts = []directory.Host{{Name: frontName, Addresses: []netip.Addr{netip.MustParseAddr("192.0.2.200")}}}
		poison()
		expected := map[string]string{
			"private": "private address", "no such host": "does not exist", "other server": "not trusted", "no answer": "did not answer",
			"blackhole": "TCP connection failed: timed out", "silent server": "TLS handshake failed: timed out",
		}[strings.ReplaceAll(strings.Split(t.Name(), "/")[1], "_", " ")]
		report := network.newTransport(NewClient, "").CheckFronts(t.Context())[0]
		if report.IsWorking || !strings.HasPrefix(report.Detail, "signed address: TCP connection failed: connection refused; system DNS: ") ||
			!strings.Contains(report.Detail, expected) || strings.Contains(report.Detail, ".") {
			t.Errorf("report is %+v, expected it to contain %q and no name or address", report, expected)
		}
	})
}

func TestAddressIsSavedOnlyAfterASealedReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, stateDirectory := newTestNetwork(t, time.Now()), t.TempDir()
		network.addFront(frontName, "h2")
		_, err := network.newTransport(NewClient, stateDirectory).Post(t.Context(), signaling.Request{Path: "/", Body: []byte("\x01\x02unsealed"), Validate: func([]byte) error { return nil }})
		require.NoError(t, err)
		if _, err := os.Stat(stateDirectory + "/addresses.txt"); err == nil {
			t.Error("an unsealed reply saved the address")
		}
	})
}

func TestReassignedAddressIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.addFront(frontName, "h2")
		stale := network.addUnlistedServer("stale.front.example")
		stale.setHandler(http.NotFound)
		network.directory.Hosts = []directory.Host{{Name: frontName, Addresses: []netip.Addr{stale.address}}}
		transport := network.newTransport(NewClient, "")
		if err := postNonce(t.Context(), transport); !errors.Is(err, StatusError(http.StatusNotFound)) {
			t.Fatalf("got %v, expected status 404", err)
		}
		synctest.Wait()
		expectSuccessAfter(t, transport, 0)
	})
}

func TestSlowAddressesShareOneHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		first, second := network.addFront(frontName, "h2"), network.addUnlistedServer("b.front.example")
		network.directory.Hosts = []directory.Host{{Name: frontName, Addresses: []netip.Addr{first.address, second.address}}}
		first.dialDelay.Store(int64(500 * time.Millisecond))
		second.dialDelay.Store(int64(500 * time.Millisecond))
		first.resumeTime.Store(time.Now().Add(2 * time.Second).UnixNano())
		expectSuccessAfter(t, network.newTransport(NewClient, ""), 2*time.Second)
		if second.lastHello.Load() != nil || network.lookupCount.Load() != 0 {
			t.Error("a second handshake or a lookup ran beside the first handshake")
		}
	})
}

func TestHelloOmitsTrustAnchorsIfTheyShortenTheChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		front := network.addFront(frontName, "h2")
		untrusted := fronttest.NewCertificate(t, time.Now())
		front.anchoredCertificate.Store(&untrusted)
		expectSuccessAfter(t, network.newTransport(NewClient, ""), 0)
		expectCount(t, "connections", &front.dialCount, 2)
	})
}

// serveProxy answers one SOCKS5 or CONNECT request for frontName, and joins conn to front.
func serveProxy(conn net.Conn, network *testNetwork, front *testFront) {
	defer conn.Close()
	request := make([]byte, 1024)
	size, _ := conn.Read(request)
	reply := "HTTP/1.1 200 OK\r\n\r\n"
	if request[0] == 5 {
		_, _ = conn.Write([]byte{5, 0})
		size, _ = conn.Read(request)
		reply = "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"
	} else if !strings.Contains(string(request[:size]), "Proxy-Authorization: Basic dXNlcjpzZWNyZXQ=") {
		_, _ = io.WriteString(conn, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
		return
	}
	if _, err := io.WriteString(conn, reply); err != nil || !strings.Contains(string(request[:size]), frontName) {
		return
	}
	server, _ := network.dial(context.Background(), "tcp", front.address.String()+":443")
	defer server.Close()
	go func() { _, _ = io.Copy(conn, server) }()
	_, _ = io.Copy(server, conn)
}

func TestProxyCarriesSignalingWhereNothingElseDoes(t *testing.T) {
	for setting, expectedError := range map[string]string{
		"http://user:secret@proxy.example:3128": "", "socks5h://proxy.example:3128": "",
		"http://user:wrong@proxy.example:3128": "proxy: TCP connection failed: status 407",
	} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, time.Now())
			front := network.addFront(frontName, "h2")
			clear(network.records)
			network.proxyURL, _ = url.Parse(setting)
			options := network.getOptions("")
			options.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
				if address != "proxy.example:3128" {
					t.Errorf("dialed %s, expected the proxy", address)
				}
				clientEnd, proxyEnd := net.Pipe()
				go serveProxy(proxyEnd, network, front)
				return clientEnd, nil
			}
			transport := NewClient(directory.NewStore(&directory.Link{Bootstrap: &network.directory}, nil, nil), options)
			defer transport.Close()
			if err := postNonce(t.Context(), transport); (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
				t.Errorf("%s: got %v, expected %q", setting, err, expectedError)
			}
		})
	}
}

func TestProxyEnvironment(t *testing.T) {
	for _, name := range []string{"https_proxy", "http_proxy", "all_proxy", "no_proxy"} {
		t.Setenv(name, "")
		t.Setenv(strings.ToUpper(name), "")
	}
	for _, step := range []struct{ name, value, expected string }{
		{"http_proxy", "", "http://system.example:3128"},
		{"http_proxy", "a.example:8080", "http://a.example:8080"},
		{"ALL_PROXY", "socks5h://b.example:1080", "socks5h://b.example:1080"},
		{"HTTPS_PROXY", "https://c.example", "https://c.example"},
		{"NO_PROXY", ".front.example", ""},
	} {
		t.Setenv(step.name, step.value)
		actual, err := readProxySettings("http://system.example:3128")(&url.URL{Scheme: "https", Host: frontName})
		if err != nil || (actual == nil) != (step.expected == "") || actual != nil && actual.String() != step.expected {
			t.Errorf("with %s the proxy is %v and the error %v, expected %q", step.name, actual, err, step.expected)
		}
	}
}

func TestEverySocketGoesThroughTheApplicationsDialer(t *testing.T) {
	var mutex sync.Mutex
	var dials []string
	bootstrap := &directory.Directory{Fronts: []directory.Front{{URL: "https://" + frontName}}}
	transport := NewClient(directory.NewStore(&directory.Link{Bootstrap: bootstrap}, nil, nil), Options{
		FindProxy: func(*url.URL) (*url.URL, error) { return nil, nil },
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			mutex.Lock()
			defer mutex.Unlock()
			dials = append(dials, network+" "+strings.TrimPrefix(address[strings.LastIndexByte(address, ':'):], ":"))
			return nil, errors.New("closed network")
		},
	})
	defer transport.Close()
	_ = transport.Preconnect(t.Context(), time.Time{})
	mutex.Lock()
	defer mutex.Unlock()
	if len(dials) < 2 || !strings.HasSuffix(dials[0], " 53") || !slices.Contains(dials, "tcp 443") {
		t.Errorf("the dialer got %q, expected DNS queries and then the front's name", dials)
	}
}

func TestIdleClientLearnsNewFronts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		first, second := network.addFront(frontName, "h2"), network.addFront("b.front.example", "h2")
		rootKey, privateKey, _ := ed25519.GenerateKey(nil)
		bootstrap, published := network.directory, network.directory
		bootstrap.Fronts, published.Fronts = bootstrap.Fronts[:1], published.Fronts[1:]
		signed, err := published.Sign(directory.Signer{Delegation: directory.NewDelegation(privateKey, 1, rootKey), PrivateKey: privateKey}, 1)
		require.NoError(t, err)
		sendDirectory := func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if envelope, err := signaling.ParseEnvelope(body); err == nil && envelope.IsDirectoryRequest() {
				_, _ = writer.Write(envelope.MakeWrongKeyReply(signed))
			}
		}
		first.setHandler(sendDirectory)
		second.setHandler(sendDirectory)
		store := directory.NewStore(&directory.Link{RootKey: rootKey, Bootstrap: &bootstrap}, nil, nil)
		transport := NewClient(store, network.getOptions(""))
		defer transport.Close()
		go signaling.NewClient(transport, store).RunDirectoryRefresh(t.Context())
		time.Sleep(10 * time.Hour)
		expectCount(t, "requests to the removed front", &first.requestCount, 1)
		if count := second.requestCount.Load(); count < 19 || count > 59 {
			t.Errorf("%d requests to the new front in 10 hours, expected one every 10 to 30 minutes", count)
		}
		if report := transport.CheckFronts(t.Context())[0]; !report.IsWorking || report.Detail != "system DNS: a broker answers" {
			t.Errorf("report is %+v", report)
		}
	})
}

func TestRelayLearnsANewRelayURLThroughTheClientsFront(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		cdn := network.addFront(frontName, "h2")
		network.addFront("b.front.example", "h2")
		rootKey, privateKey, _ := ed25519.GenerateKey(nil)
		bootstrap, published := network.directory, network.directory
		bootstrap.Fronts = []directory.Front{{URL: "https://" + frontName, Host: testBrokerHost, RelayURL: "https://lost.front.example"}}
		published.Fronts = []directory.Front{{URL: "https://" + frontName, Host: testBrokerHost, RelayURL: "https://b.front.example"}}
		signed, err := published.Sign(directory.Signer{Delegation: directory.NewDelegation(privateKey, 1, rootKey), PrivateKey: privateKey}, 1)
		require.NoError(t, err)
		publishTime := time.Now().Add(time.Hour)
		cdn.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if envelope, err := signaling.ParseEnvelope(body); err == nil && request.Host == testBrokerHost && time.Now().After(publishTime) {
				_, _ = writer.Write(envelope.MakeWrongKeyReply(signed))
			}
		})
		transport := NewRelay(directory.NewStore(&directory.Link{RootKey: rootKey, Bootstrap: &bootstrap}, nil, nil), network.getOptions(""))
		defer transport.Close()
		for postNonce(t.Context(), transport) != nil {
			if time.Since(publishTime) > 6*time.Minute {
				t.Fatal("the relay reaches no front 6 minutes after the publication")
			}
			time.Sleep(5 * time.Second)
		}
		if count := cdn.requestCount.Load(); count > 30 {
			t.Errorf("%d requests to the CDN in an hour, expected at most 30", count)
		}
	})
}
