package exit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/egress"
)

var loopbackPrefixes = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

func parseAddresses(texts ...string) (addresses []netip.Addr) {
	for _, text := range texts {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses
}

// fakeNetwork sends no packet: it records each dial and refuses it.
type fakeNetwork struct {
	mutex            sync.Mutex
	dialed, resolved []string
	isInternet       bool
}

func (n *fakeNetwork) newExit(t *testing.T, allowed []netip.Prefix, denyList string) *Exit {
	records := map[string][]netip.Addr{
		"public.test": parseAddresses("198.18.0.1"), "private.test": parseAddresses("10.0.0.1", "::ffff:127.0.0.1", "fd00::1"),
		"mixed.test": parseAddresses("192.168.0.1", "198.18.0.2"), "node.test": parseAddresses("198.18.9.9"),
		"listed.test": parseAddresses("198.19.1.1"), "notblocked.test": parseAddresses("198.18.0.3"),
	}
	exit := New(Config{
		AllowedPrefixes: allowed, IsTestNetwork: !n.isInternet, DeniedPorts: []uint16{25},
		Resolve: func(_ context.Context, domain string) ([]netip.Addr, error) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.resolved = append(n.resolved, domain)
			if addresses, found := records[domain]; found {
				return addresses, nil
			}
			return nil, &net.DNSError{Name: domain, IsNotFound: true}
		},
		Connect: func(_ context.Context, target netip.AddrPort) (*net.TCPConn, error) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.dialed = append(n.dialed, target.String())
			return nil, syscall.ECONNREFUSED
		},
	})
	exit.SetOwnNodes(OwnNodes{Addresses: parseAddresses("198.18.9.9", "127.0.0.1"), PrivateListeners: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7000")}})
	list, err := ParseDenyList(denyList)
	if err != nil {
		t.Fatal(err)
	}
	exit.SetRules(exit.config.AllowedPrefixes, exit.config.DeniedPorts, list)
	return exit
}

func requireDenied(t *testing.T, exit *Exit, network *fakeNetwork, destinations string) {
	t.Helper()
	for destination := range strings.FieldsSeq(destinations) {
		if _, err := exit.Dial(t.Context(), 0, destination); !errors.Is(err, ErrDenied) || len(network.dialed) > 0 {
			t.Fatalf("%s: error %v, dialed %v", destination, err, network.dialed)
		}
	}
}

func requireDialed(t *testing.T, exit *Exit, network *fakeNetwork, expectedByDestination map[string]string) {
	t.Helper()
	for destination, expected := range expectedByDestination {
		network.dialed = nil
		if _, err := exit.Dial(t.Context(), 0, destination); !errors.Is(err, ErrRefused) || !slices.Equal(network.dialed, []string{expected}) {
			t.Errorf("%s: error %v, dialed %v, expected %s", destination, err, network.dialed, expected)
		}
	}
}

func TestDefaultPolicy(t *testing.T) {
	network := &fakeNetwork{}
	exit := network.newExit(t, nil, "")
	requireDenied(t, exit, network, `127.0.0.2:80 0.0.0.0:80 10.1.2.3:80 172.16.0.1:80 192.168.1.1:80 169.254.1.1:80 100.64.0.1:80
		224.0.0.1:80 255.255.255.255:80 [::1]:80 [::]:80 [fe80::1]:80 [fd00::1]:80 [ff02::1]:80 [2001:db8::1%eth0]:80
		[::ffff:10.0.0.1]:80 [::10.0.0.1]:80 [64:ff9b::10.0.0.1]:80 [64:ff9b:1::1]:80 [2002:a00:1::]:80 private.test:80
		198.18.9.9:443 node.test:443 [::ffff:198.18.9.9]:443 [64:ff9b::198.18.9.9]:443 [2002:c612:909::1]:443
		198.18.0.1:25 public.test:025 198.18.0.1:0`)
	requireDialed(t, exit, network, map[string]string{
		"PUBLIC.test.:80": "198.18.0.1:80", "mixed.test:80": "198.18.0.2:80", "[::ffff:198.18.0.1]:80": "198.18.0.1:80", "[2001:db8::1]:80": "[2001:db8::1]:80",
	})
	for _, destination := range []string{"missing.test:80", "public.test", ":80", "a..b:80", "a\nb:80", "public.test:70000", "public.test:smtp"} {
		if _, err := exit.Dial(t.Context(), 0, destination); !errors.Is(err, ErrNameNotFound) {
			t.Errorf("%q: error is %v", destination, err)
		}
	}
}

func TestTestRangesAreDeniedOnTheInternet(t *testing.T) {
	network := &fakeNetwork{isInternet: true}
	requireDenied(t, network.newExit(t, nil, ""), network, `public.test:80 198.19.255.1:80 192.0.2.1:80 198.51.100.1:80 203.0.113.1:80
		[2001:db8::1]:80 [2001:2::1]:80 [3fff::1]:80 [::ffff:198.18.0.1]:80 [64:ff9b::198.18.0.1]:80`)
	requireDialed(t, network.newExit(t, []netip.Prefix{netip.MustParsePrefix("198.18.0.0/24")}, ""), network, map[string]string{"public.test:80": "198.18.0.1:80"})
}

func TestAllowedPrefixesAreNarrow(t *testing.T) {
	network := &fakeNetwork{}
	exit := network.newExit(t, loopbackPrefixes, "127.0.0.9")
	requireDenied(t, exit, network, "127.0.0.1:7000 [::ffff:127.0.0.1]:7000 127.0.0.1:25 127.0.0.9:80 10.0.0.1:80 [64:ff9b::127.0.0.1]:80")
	requireDialed(t, exit, network, map[string]string{"127.0.0.1:80": "127.0.0.1:80"})
}

func TestDenyList(t *testing.T) {
	network := &fakeNetwork{}
	exit := network.newExit(t, nil, "# complaints\r\nBlocked.test # ticket\r\n*.bücher.test\n198.19.0.0/16\n::ffff:198.18.5.5\n2001:db8:bad::/48\nport 22\nport 6881-6889\n")
	requireDenied(t, exit, network, "blocked.test:80 WWW.blocked.TEST.:80 xn--bcher-kva.test:80 public.test:22 public.test:6881 public.test:6889")
	if len(network.resolved) > 0 {
		t.Errorf("resolved denied names %v", network.resolved)
	}
	requireDenied(t, exit, network, "198.19.255.1:80 listed.test:80 [64:ff9b::198.19.0.1]:80 198.18.5.5:80 [2001:db8:bad::1]:80")
	requireDialed(t, exit, network, map[string]string{"notblocked.test:6890": "198.18.0.3:6890"})

	for _, line := range []string{"port 70000", "port 9-1", "port", "a b", "10.0.0.256", "10.0.0.0/33", "443", "https://a.test/", "a.test:80"} {
		if _, err := ParseDenyList("\n" + line); err == nil || !strings.HasPrefix(err.Error(), "line 2:") {
			t.Errorf("%q: error is %v", line, err)
		}
	}
}

func TestDenyListMapsPastedNamesAsABrowserDoes(t *testing.T) {
	for entry, expected := range map[string]string{
		"blocked.test\u200b":                              "blocked.test",
		"\u200cblocked.test":                              "blocked.test",
		"block\u200ded.test":                              "blocked.test",
		"blocked.test\u200c":                              "blocked.test",
		"\u0646\u0627\u0645\u0647\u200c\u0627\u06cc.test": "xn--mgba3gch31f060k.test",
		"block\u00aded.test":                              "blocked.test",
		"\uff42locked\u3002test":                          "blocked.test",
		"Bu\u0308cher.test":                               "xn--bcher-kva.test",
		"xn--bcher-kva.test":                              "xn--bcher-kva.test",
		"stra\u00dfe.test":                                "xn--strae-oqa.test",
		"r3---edge._service.test.":                        "r3---edge._service.test",
	} {
		if list, err := ParseDenyList(entry); err != nil || !list.containsDomain(expected) {
			t.Errorf("%+q does not deny %s; error is %v", entry, expected, err)
		}
	}
	// A direction mark is refused or ignored, depending on the Unicode version.
	if list, err := ParseDenyList("\u200eblocked.test"); err == nil && !list.containsDomain("blocked.test") {
		t.Error("an entry with a direction mark is accepted and denies nothing")
	}
}

func listenLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dialAndAccept(t *testing.T, exit *Exit, listener net.Listener, destination string) net.Conn {
	connection, err := exit.Dial(t.Context(), 0, destination)
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = accepted.Close(), connection.Socket.Close() })
	return accepted
}

func TestNewDenyListResetsOpenConnections(t *testing.T) {
	listener, exit := listenLoopback(t), New(Config{AllowedPrefixes: loopbackPrefixes})
	accepted := dialAndAccept(t, exit, listener, listener.Addr().String())
	list, _ := ParseDenyList("127.0.0.1")
	exit.SetRules(exit.config.AllowedPrefixes, exit.config.DeniedPorts, list)
	if _, err := accepted.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("error is %v, expected a reset", err)
	}
}

func TestSourceAddress(t *testing.T) {
	source := "127.0.0.1"
	if runtime.GOOS == "linux" {
		source = "127.0.0.2" // Other systems configure only one loopback address.
	}
	listener := listenLoopback(t)
	accepted := dialAndAccept(t, New(Config{AllowedPrefixes: loopbackPrefixes, SourceAddresses: parseAddresses(source)}), listener, listener.Addr().String())
	if actual := accepted.RemoteAddr().(*net.TCPAddr).IP.String(); actual != source {
		t.Errorf("source is %s, expected %s", actual, source)
	}
	exit := New(Config{AllowedPrefixes: loopbackPrefixes, SourceAddresses: parseAddresses("::1")})
	if _, err := exit.Dial(t.Context(), 0, listener.Addr().String()); !errors.Is(err, ErrUnreachable) {
		t.Errorf("without a source address of the same IP version the error is %v", err)
	}
}

func TestSilentAddressDoesNotDelayTheNext(t *testing.T) {
	listener := listenLoopback(t)
	working := netip.MustParseAddrPort(listener.Addr().String())
	targets := []netip.AddrPort{working, working, working, working, working}
	for index := range 4 {
		targets[index] = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1))
	}
	socket, target, err := egress.RaceTargets(t.Context(), egress.TargetList{Targets: targets}, func(ctx context.Context, target netip.AddrPort) (*net.TCPConn, error) {
		if target != working {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return egress.DialTarget(ctx, netip.Addr{}, target, splice.PrepareDialer)
	})
	if err != nil || target != working {
		t.Fatalf("target %v, error %v", target, err)
	}
	_ = socket.Close()
}

func TestUpstreamProxyGetsTheCheckedAddress(t *testing.T) {
	listener := listenLoopback(t)
	exit := New(Config{
		AllowedPrefixes: loopbackPrefixes,
		Upstream:        &url.URL{Scheme: "socks5", User: url.UserPassword("u", "p"), Host: listener.Addr().String()},
		Resolve:         func(context.Context, string) ([]netip.Addr, error) { return parseAddresses("127.0.0.7"), nil },
	})
	for replyCode, expectedErr := range map[byte]error{0: nil, 5: ErrRefused, 4: ErrUnreachable, 2: ErrDenied, 6: ErrTimeout} {
		var proxy sync.WaitGroup
		proxy.Go(func() {
			conn, _ := listener.Accept()
			defer conn.Close()
			for _, step := range [][2][]byte{
				{{5, 2, 0, 2}, {5, 2}},
				{{1, 1, 'u', 1, 'p'}, {1, 0}},
				{{5, 1, 0, 1, 127, 0, 0, 7, 0, 80}, {5, replyCode, 0, 1, 0, 0, 0, 0, 0, 0, 'h', 'i'}},
			} {
				actual := make([]byte, len(step[0]))
				_, _ = io.ReadFull(conn, actual)
				if !bytes.Equal(actual, step[0]) {
					t.Errorf("the proxy read %v, expected %v", actual, step[0])
				}
				_, _ = conn.Write(step[1])
			}
		})
		connection, err := exit.Dial(t.Context(), 0, "origin.test:80")
		proxy.Wait()
		if !errors.Is(err, expectedErr) {
			t.Fatalf("reply code %d: error is %v, expected %v", replyCode, err, expectedErr)
		}
		if err == nil {
			if data, _ := io.ReadAll(connection.Socket); string(data) != "hi" {
				t.Errorf("read %q", data)
			}
			_ = connection.Socket.Close()
		}
	}
	_ = listener.Close()
	if _, err := exit.Dial(t.Context(), 0, "origin.test:80"); !errors.Is(err, ErrUnreachable) {
		t.Errorf("with the proxy down the error is %v", err)
	}
}

func FuzzParseDenyList(f *testing.F) {
	f.Add("a.test\n10.0.0.0/8\nport 1-2 # c")
	f.Fuzz(func(t *testing.T, text string) {
		list, err := ParseDenyList(text)
		if err != nil {
			return
		}
		for domain := range list.domains {
			if !list.containsDomain("www." + domain) {
				t.Errorf("a subdomain of %q is allowed", domain)
			}
		}
		for prefix := range list.prefixes {
			if !list.containsAddress(prefix.Addr()) {
				t.Errorf("the first address of %v is allowed", prefix)
			}
		}
	})
}

func FuzzResolveTargets(f *testing.F) {
	f.Add("[::ffff:10.0.0.1]:80")
	f.Add("mixed.test:443")
	f.Fuzz(func(t *testing.T, destination string) {
		resolved, _ := (&fakeNetwork{}).newExit(t, nil, "").resolveTargets(t.Context(), 0, destination)
		for _, target := range resolved.Targets {
			if address := target.Addr().Unmap(); !address.IsGlobalUnicast() || address.IsPrivate() || target.Port() == 25 {
				t.Errorf("%q allows %v", destination, target)
			}
		}
	})
}

func TestCloudHostServiceIsDenied(t *testing.T) {
	for _, address := range parseAddresses("168.63.129.16", "64:ff9b::a83f:8110") {
		if (&policy{denyList: &DenyList{}}).allowsAddress(netip.AddrPortFrom(address, 80)) {
			t.Errorf("the default policy allows %s", address)
		}
	}
}

func TestPrivatePortsAreDeniedOnUnlistedAddresses(t *testing.T) {
	network := &fakeNetwork{}
	exit := network.newExit(t, append(loopbackPrefixes, netip.MustParsePrefix("::/127"), netip.MustParsePrefix("0.0.0.0/32")), "")
	exit.SetOwnNodes(OwnNodes{LinkPorts: []uint16{7000, 443}, LoopbackPorts: []uint16{9100}})
	requireDenied(t, exit, network, "198.18.0.2:7000 public.test:7000 127.0.0.2:7000 127.0.0.2:9100 0.0.0.0:9100 [::1]:9100 [::]:9100")
	requireDialed(t, exit, network, map[string]string{"public.test:443": "198.18.0.1:443", "public.test:9100": "198.18.0.1:9100"})
}

func TestLackOfDescriptorsIsReportedAsLimit(t *testing.T) {
	exit := New(Config{IsTestNetwork: true, Connect: func(context.Context, netip.AddrPort) (*net.TCPConn, error) { return nil, syscall.EMFILE }})
	// Connecting a UDP socket fails with EAGAIN if no port is free.
	exit.nameServers.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EAGAIN }
	for _, destination := range []string{"198.18.0.1:80", "public.test:80"} {
		if _, err := exit.Dial(t.Context(), 0, destination); !errors.Is(err, ErrResourceLimit) {
			t.Errorf("%s: error is %v, expected ErrResourceLimit", destination, err)
		}
	}
}

func TestUnspecifiedAddressIsDeniedDespiteAnException(t *testing.T) {
	network := &fakeNetwork{}
	exit := network.newExit(t, []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}, "")
	exit.SetOwnNodes(OwnNodes{PrivateListeners: []netip.AddrPort{netip.MustParseAddrPort("10.9.0.1:9100")}})
	requireDenied(t, exit, network, "10.9.0.1:9100 0.0.0.0:9100 [::]:9100 [::ffff:0.0.0.0]:9100 0.0.0.0:80")
}
