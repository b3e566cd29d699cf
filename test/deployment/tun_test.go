//go:build lab

package deployment_test

import (
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	tunReadyText = "now goes through Pathfrost"
	// mountOwnRun keeps a host away from this machine's /run, and from its systemd-resolved.
	mountOwnRun = "mkdir -p run; mount --bind run /run; "
	// hostStateScript prints everything that --tun changes.
	hostStateScript = `ip -br address; ip rule; ip -6 rule; ip route show table all; ip -6 route show table all; nft --terse list ruleset
		cat /etc/resolv.conf /proc/sys/net/ipv4/conf/all/src_valid_mark`
)

// addDualStackBridge adds a bridge that also reaches IPv6 destinations.
func (s *service) addDualStackBridge(t testing.TB) *host {
	bridge := s.addHost(t, network.HostConfig{Name: "bridge-dual", IPv6: true})
	s.entries[bridge.name] = fmt.Sprintf("[[bridges]]\nname = '%s'\nlink_address = '%s:7000'\nurl = 'wss://%s'\n%s", bridge.name, bridge.GetAddress(), bridge.getDNSName(), certificateSetting)
	s.bridges = append(s.bridges, bridge)
	return bridge
}

// startTUN starts a client that takes the whole host, and waits until it does.
func (h *host) startTUN(t testing.TB, link string) *process.Process {
	startCount := strings.Count(h.runScript(t, "touch output.log; cat output.log"), tunReadyText)
	started := h.startScript(t, mountOwnRun+"exec pathfrost client --tun "+link)
	require.WaitUntil(t, waitTimeout, "the TUN device is ready", func() bool { return strings.Count(h.readLog(t), tunReadyText) > startCount })
	return started
}

// dialThroughTUN returns a connection from the host to a listener on server, and the accepted end.
func (h *host) dialThroughTUN(t testing.TB, server *host) (client, accepted *net.TCPConn) {
	listener, err := server.Listen("tcp", netip.AddrPortFrom(server.GetAddress(), 0).String())
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := h.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	for _, end := range []net.Conn{dialed, conn} {
		require.NoError(t, end.SetDeadline(time.Now().Add(waitTimeout)))
		t.Cleanup(func() { _ = end.Close() })
	}
	return dialed.(*net.TCPConn), conn.(*net.TCPConn)
}

func expectReset(t testing.TB, description string, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("%s: reading ended with %v, expected a reset", description, err)
	}
}

func TestTUNTakesTheWholeHostAndNeverLeaks(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 0)
	bridge := s.addDualStackBridge(t)
	s.startServers(t)
	relay := s.addHomeHost(t, "relay")
	s.startRelay(t, relay, "")
	target := s.addHost(t, network.HostConfig{Name: "target", IPv6: true})
	s.addName("ipv6"+destinationDomain, target.ListAddresses()[1])
	target.serveHTTP(t, ":443", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.RemoteAddr) }))
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	user.runScript(t, "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter")
	user.waitForDevices(t)
	initialState := user.runScript(t, hostStateScript)
	listLeaks := user.captureLeaks(t, s.front, s.probe, relay)
	client := user.startTUN(t, s.readLink(t))

	var isPageFinished atomic.Bool
	s.originRoutes.HandleFunc("/finished", func(http.ResponseWriter, *http.Request) { isPageFinished.Store(true) })
	s.originRoutes.HandleFunc("/leaks", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, leakPage, destinationDomain, target.GetAddress(), target.ListAddresses()[1])
	})
	// This browser has no settings, and keeps trying to leak until the test ends.
	user.startBrowser(t, "chromium --no-first-run https://"+originName+"/leaks")
	runSubtests(t, map[string]func(*testing.T){
		"chromium": func(t *testing.T) { require.WaitUntil(t, waitTimeout, "the page has run", isPageFinished.Load) },
		"curl": func(t *testing.T) {
			expectText(t, user.runScript(t, "curl -sS https://"+originName), originText)
			expectText(t, user.runScript(t, "curl -sS https://ipv6"+destinationDomain), bridge.ListAddresses()[1].String())
			user.runScript(t, "! curl -sS --max-time 5 --interface eth0 https://"+target.GetAddress().String())
			output, _ := user.tryScript(t, "curl -sS http://"+originName+":81")
			expectText(t, output, "(7) Failed to connect")
		},
		"dig": func(t *testing.T) {
			for _, options := range []string{"", "+tcp", "@$(ip route show default | cut -d' ' -f3)", "@" + target.ListAddresses()[1].String()} {
				expectText(t, user.runScript(t, "dig +short "+options+" "+originName), s.origin.GetAddress().String())
			}
			expectText(t, user.runScript(t, "dig absent"+destinationDomain), "NXDOMAIN", "EDNS: version: 0")
		},
		"zone transfer": func(t *testing.T) {
			target.startZoneServer(t)
			expectText(t, user.runScript(t, fmt.Sprintf("dig @%s zone.test AXFR", target.GetAddress())), "XFR size: 3 records (messages 3,")
		},
		"ssh": func(t *testing.T) {
			s.origin.startSSHServer(t)
			user.runScript(t, "head -c 2000000 /dev/urandom > sent; ssh "+sshOptions+originName+" cat < sent > received; cmp sent received")
		},
		"endings": func(t *testing.T) {
			application, destination := user.dialThroughTUN(t, target)
			_, _ = io.WriteString(application, "request")
			require.NoError(t, application.CloseWrite())
			if received, err := io.ReadAll(destination); err != nil || string(received) != "request" {
				t.Errorf("before a half-close the destination read %q, error %v", received, err)
			}
			_, _ = io.WriteString(destination, "partial")
			require.NoError(t, errors.Join(destination.SetLinger(0), destination.Close()))
			expectReset(t, "after the destination's reset", application)
			application, destination = user.dialThroughTUN(t, target)
			require.NoError(t, errors.Join(application.SetLinger(0), application.Close()))
			expectReset(t, "after the application's reset", destination)
		},
		"second client": func(t *testing.T) {
			expectText(t, user.runScript(t, mountOwnRun+"! pathfrost client --tun --listen 127.0.0.1:0 --state-directory '' "+s.readLink(t)+"; ! pathfrost reset-tun"), "in use by another", "stop it")
		},
	})

	tryDirectAccess := fmt.Sprintf("! curl -sS --max-time 2 https://%s && ! curl -gsS --max-time 2 https://[%s] && ! dig +time=1 +tries=1 %s", target.GetAddress(), target.ListAddresses()[1], originName)
	restoreRelay := relay.AddFilter(func(*network.Packet) bool { return false })
	user.runScript(t, tryDirectAccess)
	restoreRelay()
	client.Stop(0)
	user.runScript(t, tryDirectAccess)
	client = user.startTUN(t, "")
	expectText(t, user.runScript(t, "curl -sS --max-time 20 https://"+originName), originText)
	application, _ := user.dialThroughTUN(t, target)
	if leaks := listLeaks(); len(leaks) > 0 {
		t.Errorf("%d packets leaked, starting with:\n%s", len(leaks), strings.Join(leaks[:min(len(leaks), 20)], ""))
	}

	expectRestored := func(description string) {
		if state := user.runScript(t, hostStateScript); state != initialState {
			t.Errorf("%s the host has:\n%s\nexpected:\n%s", description, state, initialState)
		}
		expectText(t, user.runScript(t, "curl -sS https://ipv6"+destinationDomain), user.ListAddresses()[1].String())
	}
	client.Signal(syscall.SIGINT)
	user.waitForLog(t, "Traffic goes directly to the network again")
	require.NoError(t, client.Wait())
	expectReset(t, "after the client's stop", application)
	expectRestored("after Ctrl-C")
	user.startTUN(t, "").Stop(0)
	user.runScript(t, mountOwnRun+tryDirectAccess+" && pathfrost reset-tun")
	expectRestored("after a reset")
	require.WaitUntil(t, waitTimeout, "the capture shows the direct traffic", func() bool { return len(listLeaks()) > 0 })
}

const sshOptions = "-F none -i $SHARED/ssh -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null "

// startSSHServer accepts the key in sshOptions. A session that outlives the network ends by its keepalives.
func (h *host) startSSHServer(t testing.TB) {
	h.runScript(t, "test -e $SHARED/ssh || ssh-keygen -q -t ed25519 -N '' -f $SHARED/ssh")
	h.startScript(t, `mount -t tmpfs -o mode=755 none /run; mkdir /run/sshd
		exec $(command -v sshd) -D -e -f /dev/null -h $SHARED/ssh -o AuthorizedKeysFile=$SHARED/ssh.pub -o StrictModes=no -o UsePAM=yes -o ClientAliveInterval=30`)
	h.waitForListener(t, 22)
}

var (
	goodputRunCount  = flag.Int("goodput-runs", 1, "downloads by SOCKS and by TUN, for each link")
	goodputRelayMbit = flag.Int("goodput-relay-mbit", 50, "the relay's limit during those downloads; 0 for none")
	goodputMegabytes = flag.Int("goodput-megabytes", 1, "size of each of those downloads")
)

// The figures are only logged, because they depend on the load of the host.
func TestTUNAndSOCKSDeliverTheSameFile(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	s.startRelay(t, s.addHomeHost(t, "relay"), fmt.Sprint("--max-mbit ", *goodputRelayMbit))
	content := make([]byte, *goodputMegabytes*1e6)
	_, _ = rand.Read(content)
	s.originRoutes.HandleFunc("/file", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(content) })
	user := s.addHomeHost(t, "user")
	writeFile(t, user.getPath("expected"), string(content))
	user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	for _, link := range []network.Link{{Delay: 2 * time.Millisecond}, {Delay: 81 * time.Millisecond}} {
		user.SetLink(link)
		rates := map[string][]string{}
		for range *goodputRunCount {
			for _, command := range []string{curlCommand, "curl -sS "} {
				output := user.runScript(t, command+"-o file -w '%{speed_download}' https://"+originName+"/file; cmp file expected")
				bytesPerSecond, err := strconv.ParseFloat(output, 64)
				require.NoError(t, err)
				rates[command] = append(rates[command], fmt.Sprintf("%.1f", bytesPerSecond*8/1e6))
			}
		}
		t.Logf("delay %v each way: SOCKS %v Mbit/s, TUN %v Mbit/s", link.Delay, rates[curlCommand], rates["curl -sS "])
	}
}
