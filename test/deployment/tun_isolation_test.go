//go:build lab

package deployment_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// hasDatagram reports whether socket receives one within timeout.
func hasDatagram(t *testing.T, socket net.PacketConn, timeout time.Duration) bool {
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(timeout)))
	_, _, err := socket.ReadFrom(make([]byte, 100))
	return err == nil
}

func TestTUNAdmitsNothingFromOutside(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user, remote := s.addHost(t, network.HostConfig{Name: "user", IPv6: true}), s.addHost(t, network.HostConfig{Name: "remote", IPv6: true})
	user.runScript(t, `echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter; echo 1 > /proc/sys/net/ipv4/ip_forward
		ip link add lan0 type veth peer name lan1; ip address add 192.168.77.1/24 dev lan0; ip link set lan0 up`)
	application, sender := user.listenUDP(t, ":5000"), remote.listenUDP(t, ":5000")
	expectDatagrams := func(isExpected bool, timeout time.Duration) {
		t.Helper()
		for _, address := range user.ListAddresses() {
			_, err := sender.WriteTo([]byte("datagram"), net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 5000)))
			require.NoError(t, err)
			if hasDatagram(t, application, timeout) != isExpected {
				t.Errorf("a datagram to %v arrived: %t", address, !isExpected)
			}
		}
	}
	expectDatagrams(true, waitTimeout)
	client := user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	expectDatagrams(false, time.Second)

	// The script's status is 28 after curl's timeout, and another if the neighbour's setup fails.
	neighbourScript := fmt.Sprintf(`unshare --net sh -ec 'nsenter -t $PPID -n ip link set lan1 netns $$
		ip address add 192.168.77.2/24 dev lan1; ip link set lan1 up; ip route add default via 192.168.77.1
		curl -ks --max-time 3 https://%s || echo status $?; ip link set lan1 netns $PPID'; true`, s.origin.GetAddress())
	expectText(t, user.runScript(t, neighbourScript), "status 28")
	client.Signal(syscall.SIGSTOP)
	user.runScript(t, "nft flush ruleset; ! ip route get "+s.origin.GetAddress().String()+" from 192.168.77.2 iif lan0")
}

func TestTUNGivesNoBypassWithAReleasedPort(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user, remote := s.addHost(t, network.HostConfig{Name: "user"}), s.addHost(t, network.HostConfig{Name: "remote"})
	server := remote.listenUDP(t, netip.AddrPortFrom(remote.GetAddress(), 5000).String())
	user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	// With the client's mark the socket stands for one of the client's, and then for another that has its port.
	socket := user.listenUDP(t, netip.AddrPortFrom(user.GetAddress(), 5000).String())
	for _, mark := range []int{clientMark, 0} {
		setSocketMark(t, socket.(syscall.Conn), mark)
		_, err := socket.WriteTo([]byte("datagram"), server.LocalAddr())
		require.NoError(t, errors.Join(err, server.SetReadDeadline(time.Now().Add(waitTimeout))))
		_, source, err := server.ReadFrom(make([]byte, 100))
		require.NoError(t, err)
		if isDirect := source.(*net.UDPAddr).AddrPort().Addr().Unmap() == user.GetAddress(); isDirect != (mark != 0) {
			t.Errorf("the datagram with mark %d came from %v", mark, source)
		}
	}
}

func TestTUNAnswersALinkLocalNameServer(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	for _, transport := range []string{"+notcp", "+tcp"} {
		expectText(t, user.runScript(t, "dig +short "+transport+" @fe80::1%eth0 "+originName), s.origin.GetAddress().String())
	}
}

func TestTUNResetsConnectionsAfterACrash(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user, target := s.addHomeHost(t, "user"), s.addHost(t, network.HostConfig{Name: "target"})
	client := user.startTUN(t, s.readLink(t))
	sending, _ := user.dialThroughTUN(t, target)
	idle, _ := user.dialThroughTUN(t, target)
	require.NoError(t, idle.SetKeepAlive(false))
	client.Signal(syscall.SIGKILL)
	user.waitForSuccess(t, "! ip link show pathfrost0")
	// A keepalive may have drawn the reset already.
	if _, err := io.WriteString(sending, "message"); !errors.Is(err, syscall.ECONNRESET) {
		expectReset(t, "after a send", sending)
	}
	user.runScript(t, mountOwnRun+"pathfrost reset-tun")
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
		t.Errorf("after reset-tun a read returned %v, expected an aborted connection", err)
	}
}

func TestTUNOpensTheNetworkAfterItsOutputPipeHasClosed(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	user.runScript(t, "mkfifo pipe")
	client := user.startScript(t, mountOwnRun+"exec pathfrost client --tun "+s.readLink(t)+" > pipe 2>&1")
	reader, err := os.Open(user.getPath("pipe"))
	require.NoError(t, err)
	for output, buffer := "", make([]byte, 1000); !strings.Contains(output, "Connected."); {
		size, err := reader.Read(buffer)
		require.NoError(t, err)
		output += string(buffer[:size])
	}
	require.NoError(t, reader.Close())
	client.Signal(syscall.SIGINT)
	require.NoError(t, client.Wait())
	user.runScript(t, "! nft list table inet pathfrost")
}

func TestTUNAcceptsASourcePortAgainAtOnce(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user, target := s.addHomeHost(t, "user"), s.addHost(t, network.HostConfig{Name: "target"})
	user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	listener, err := target.Listen("tcp", netip.AddrPortFrom(target.GetAddress(), 0).String())
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	}()
	// The destination closes first, so the application's port is free once its FIN is acknowledged.
	for range 3 {
		user.waitForSuccess(t, "! ss -Htn state all sport 5000 | grep .")
		require.NoError(t, user.Do(func() error {
			conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{Port: 5000}, Timeout: 20 * time.Second}).Dial("tcp4", listener.Addr().String())
			if err != nil {
				return err
			}
			_, err = io.ReadAll(conn)
			return errors.Join(err, conn.Close())
		}))
	}
}

func TestTUNInterruptedDuringItsStartLeavesNoRules(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	user := s.addHomeHost(t, "user")
	// After its first run, this nft sends what a terminal does to its foreground process group.
	writeFile(t, user.getPath("nft.sh"), `#!/bin/sh
		"$REAL_NFT" "$@" || exit; test -e interrupted || ! "$REAL_NFT" list table inet pathfrost > /dev/null 2>&1 || { touch interrupted; kill -INT -$PPID; sleep 0.2; }`)
	user.runScript(t, mountOwnRun+`mkdir bin; install nft.sh bin/nft
		REAL_NFT=$(command -v nft) PATH=$PWD/bin:$PATH setsid --wait pathfrost client --tun `+s.readLink(t)+"; test -e interrupted; ! nft list table inet pathfrost")
}

func TestTUNDeliversTheEndOfAResponseToAReaderThatWrites(t *testing.T) {
	t.Parallel()
	const size = 600_000
	s, _ := startServiceWithRelay(t)
	user, target := s.addHomeHost(t, "user"), s.addHost(t, network.HostConfig{Name: "target"})
	user.startTUN(t, s.readLink(t))
	application, destination := user.dialThroughTUN(t, target)
	go func() {
		_, _ = destination.Write(make([]byte, size))
		// Like a direct connection's, this close must follow the delivery, or the next heartbeat would discard the rest.
		_ = destination.CloseWrite()
		waitUntilAcknowledged(destination)
		_ = destination.Close()
	}()
	receivedCount, buffer := 0, make([]byte, 4000)
	for {
		count, err := application.Read(buffer)
		if receivedCount += count; err != nil {
			if receivedCount != size {
				t.Errorf("reading ended with %v after %d of %d bytes", err, receivedCount, size)
			}
			return
		}
		time.Sleep(40 * time.Millisecond)
		if receivedCount > size/2 {
			_, _ = io.WriteString(application, "beat")
		}
	}
}

func waitUntilAcknowledged(conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	for queuedBytes := 1; err == nil && queuedBytes > 0; time.Sleep(10 * time.Millisecond) {
		err = sockopt.Apply(raw, func(descriptor uintptr) (err error) {
			queuedBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			return err
		})
	}
}

func TestTUNEndsTheStreamOfAClosedSocket(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user, target := s.addHomeHost(t, "user"), s.addHost(t, network.HostConfig{Name: "target"})
	user.runScript(t, "echo 1 > /proc/sys/net/ipv4/tcp_fin_timeout")
	user.startTUN(t, s.readLink(t))
	application, destination := user.dialThroughTUN(t, target)
	require.NoError(t, application.Close())
	s.bridges[0].waitForSuccess(t, "! ss -Htn state connected dst "+destination.LocalAddr().String()+" | grep .")
}

func TestTUNResetsConnectionsAfterACrashIfRoutesNeedACarrier(t *testing.T) {
	t.Parallel()
	const requireCarrier = "echo 1 > /proc/sys/net/ipv4/conf/all/ignore_routes_with_linkdown"
	s, _ := startServiceWithRelay(t)
	target := s.addHost(t, network.HostConfig{Name: "target"})
	for name, isSetBeforeStart := range map[string]bool{"before-start": true, "after-start": false} {
		user := s.addHomeHost(t, name)
		if isSetBeforeStart {
			user.runScript(t, requireCarrier)
		}
		client := user.startTUN(t, s.readLink(t))
		application, _ := user.dialThroughTUN(t, target)
		// The new route makes the client check the host at once.
		user.runScript(t, requireCarrier+"; ip route add blackhole 192.0.2.1")
		user.waitForSuccess(t, "ip link show pathfrost1 | grep LOWER_UP && ip route show table 28774 | grep pathfrost1")
		client.Signal(syscall.SIGKILL)
		user.waitForSuccess(t, "! ip link show pathfrost0")
		require.NoError(t, application.SetDeadline(time.Now().Add(3*time.Second)))
		_, writeErr := io.WriteString(application, "message")
		if _, err := application.Read(make([]byte, 1)); !errors.Is(errors.Join(writeErr, err), syscall.ECONNRESET) {
			t.Errorf("%s: a read after a send returned %v, expected a reset", name, err)
		}
	}
}

func TestTUNAnswersALinkLocalQueryOfAnUnconnectedSocket(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	user.startScript(t, "exec dnsmasq -k -C /dev/null -x '' -u root -R -h -z -a 127.0.0.1 -S fe80::1%eth0")
	user.waitForListener(t, 53)
	expectText(t, user.runScript(t, "dig +short +tries=1 @127.0.0.1 "+originName), s.origin.GetAddress().String())
}

func TestTUNAsksALinkLocalRouterForItsFronts(t *testing.T) {
	t.Parallel()
	expectQueryAtLinkLocalRouter(t, "via fe80::1 dev eth0")
}

func TestTUNAsksTheRoutersOfAMultipathRouteForItsFronts(t *testing.T) {
	t.Parallel()
	expectQueryAtLinkLocalRouter(t, "nexthop via fe80::1 dev eth0 nexthop via fe80::3 dev eth0")
}

// expectQueryAtLinkLocalRouter starts a client whose IPv6 default route has nextHops, and waits for its query at fe80::1.
func expectQueryAtLinkLocalRouter(t *testing.T, nextHops string) {
	s := newService(t, 1, 1)
	s.runInit(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	gateway := strings.TrimSpace(user.runScript(t, "ip route show default | cut -d' ' -f3"))
	addAddress := "ip address replace fe80::1/64 nodad dev $(ip -o address show to " + gateway + " | cut -d' ' -f2)"
	require.NoError(t, user.GetRouter(0).Do(exec.CommandContext(t.Context(), "sh", "-c", addAddress).Run))
	server, err := user.GetRouter(0).ListenPacket("udp6", "[::]:53")
	require.NoError(t, err)
	defer server.Close()
	user.runScript(t, "ip address replace fe80::2/64 nodad dev eth0; ip -6 route replace default "+nextHops+"; echo nameserver 127.0.0.1 > resolv.conf")
	user.startScript(t, "mount --bind resolv.conf /etc/resolv.conf; "+mountOwnRun+"exec pathfrost client --tun "+s.readLink(t))
	require.NoError(t, server.SetDeadline(time.Now().Add(waitTimeout)))
	for query := make([]byte, 512); !strings.Contains(string(query), s.front.name); {
		_, _, err := server.ReadFrom(query)
		require.NoError(t, err)
	}
}

func TestTUNAdmitsRepliesToTheClientsEarlierConnections(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	user, remote := s.addHomeHost(t, "user"), s.addHost(t, network.HostConfig{Name: "remote"})
	// Without a device this connection is direct. With the mark it stands for one to a front.
	own, front := user.dialThroughTUN(t, remote)
	require.NoError(t, own.SetKeepAlive(false))
	setSocketMark(t, own, clientMark)
	user.startTUN(t, s.readLink(t))
	_, err := io.WriteString(front, "x")
	require.NoError(t, err)
	_, err = own.Read(make([]byte, 1))
	require.NoError(t, err)
}

const clientMark = 28774

func setSocketMark(t *testing.T, socket syscall.Conn, mark int) {
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, sockopt.Apply(raw, func(descriptor uintptr) error {
		return unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, mark)
	}))
}

func TestTUNAnswersTheARPRequestsOfAnOnlinkGateway(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	user := s.addHomeHost(t, "user")
	gateway := strings.TrimSpace(user.runScript(t, "ip route show default | cut -d' ' -f3"))
	address := strings.TrimSpace(user.runScript(t, `ip -4 address show dev eth0 | grep -oP 'inet \K[0-9.]+'`))
	user.runScript(t, fmt.Sprintf(`echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter; ip -4 address flush dev eth0
		ip address add %s/32 dev eth0; ip route add default via 192.168.77.1 dev eth0 onlink`, address))
	initialRules := user.runScript(t, "ip rule")
	client := user.startTUN(t, s.readLink(t))
	user.runScript(t, "ip route replace default via "+gateway+" dev eth0 onlink")
	user.waitForSuccess(t, "! ip rule | grep 192.168.77.1")
	// Only a reply makes the router's entry REACHABLE.
	script := fmt.Sprintf("ip neighbour flush to %[1]s; echo > /dev/udp/%[1]s/9; sleep 0.1; ip neighbour show to %[1]s | grep REACHABLE", address)
	require.WaitUntil(t, waitTimeout, "the host answers the router's ARP request", func() bool {
		return user.GetRouter(0).Do(exec.CommandContext(t.Context(), "bash", "-c", script).Run) == nil
	})
	user.runScript(t, "ip route get "+gateway+" ipproto tcp | grep pathfrost0")
	client.Signal(syscall.SIGINT)
	require.NoError(t, client.Wait())
	if rules := user.runScript(t, "ip rule"); rules != initialRules {
		t.Errorf("the rules are %q after the stop, expected %q", rules, initialRules)
	}
}

func TestTUNRulesAloneBlockASocketWithDontRoute(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	user := s.addHomeHost(t, "user")
	gateway := net.ParseIP(strings.TrimSpace(user.runScript(t, "ip route show default | cut -d' ' -f3")))
	user.startTUN(t, s.readLink(t)).Signal(syscall.SIGKILL)
	user.waitForSuccess(t, "! ip link show pathfrost0")
	user.runScript(t, "nft flush ruleset")
	socket := user.listenUDP(t, ":5000")
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, sockopt.Apply(raw, func(descriptor uintptr) error {
		return unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DONTROUTE, 1)
	}))
	if _, err := socket.WriteTo([]byte("datagram"), &net.UDPAddr{IP: gateway, Port: 9}); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("sending to the gateway returned %v, expected EHOSTUNREACH", err)
	}
}

func TestResetTUNSendsNothingToAnIPv6Destination(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	user.runScript(t, "nft 'add table ip6 test; add chain ip6 test sent { type filter hook postrouting priority 0; }; add rule ip6 test sent oifname eth0 ip6 daddr 2001:db8:ffff::1 counter drop'")
	client := user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	// The device accepts port 53 itself, so the exit needs no IPv6.
	application, err := user.DialContext(t.Context(), "tcp", "[2001:db8:ffff::1]:53")
	require.NoError(t, err)
	defer application.Close()
	flow, err := user.DialContext(t.Context(), "udp", "[2001:db8:ffff::1]:443")
	require.NoError(t, err)
	defer flow.Close()
	boundSocket, err := user.ListenPacket("udp", "[fd70:6672:6f73::1]:0")
	require.NoError(t, err)
	defer boundSocket.Close()
	client.Signal(syscall.SIGKILL)
	user.waitForSuccess(t, "! ip link show pathfrost0")
	user.runScript(t, mountOwnRun+"pathfrost reset-tun")
	for range 2 {
		_, _ = flow.Write([]byte("datagram"))
	}
	expectText(t, user.runScript(t, "nft list table ip6 test"), "packets 0 ")

	_, _ = boundSocket.WriteTo([]byte("datagram"), flow.RemoteAddr())
	expectText(t, user.runScript(t, "nft list table ip6 test"), "packets 0 ")
}

func TestBoundSocketSendsNothingAfterResetTUN(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	source := &unix.SockaddrInet6{Addr: netip.MustParseAddr("fd70:6672:6f73::1").As16()}
	subtests := map[string]func(*testing.T){}
	for name, testCase := range map[string]struct{ socketType, protocol, port int }{
		"udp":  {unix.SOCK_DGRAM, unix.IPPROTO_UDP, 443},
		"ping": {unix.SOCK_DGRAM, unix.IPPROTO_ICMPV6, 0},
		"raw":  {unix.SOCK_RAW, unix.IPPROTO_ICMPV6, 0},
		"tcp":  {unix.SOCK_STREAM, unix.IPPROTO_TCP, 443},
	} {
		subtests[name] = func(t *testing.T) {
			user := s.addHost(t, network.HostConfig{Name: name, Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
			initialRules := user.runScript(t, `echo 0 0 > /proc/sys/net/ipv4/ping_group_range; ip -6 rule
				nft 'add table ip6 test; add chain ip6 test sent { type filter hook postrouting priority 0; }; add rule ip6 test sent oifname eth0 ip6 saddr fd70:6672:6f73::1 counter drop'`)
			client := user.startTUN(t, s.readLink(t))
			var descriptor int
			require.NoError(t, user.Do(func() (err error) {
				descriptor, err = unix.Socket(unix.AF_INET6, testCase.socketType|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, testCase.protocol)
				return err
			}))
			socket := os.NewFile(uintptr(descriptor), name)
			defer socket.Close()
			require.NoError(t, unix.Bind(descriptor, source))
			client.Signal(syscall.SIGKILL)
			user.waitForSuccess(t, "! ip link show pathfrost0")
			user.runScript(t, mountOwnRun+"pathfrost reset-tun")

			const echoRequest = "\x80\x00\x00\x00\x00\x00\x00\x00"
			_ = unix.Sendto(descriptor, []byte(echoRequest), unix.MSG_NOSIGNAL, &unix.SockaddrInet6{Addr: netip.MustParseAddr("ff05::1").As16(), Port: testCase.port})
			_ = unix.Connect(descriptor, &unix.SockaddrInet6{Addr: netip.MustParseAddr("2001:db8:ffff::1").As16(), Port: testCase.port})
			_, _ = unix.Write(descriptor, []byte(echoRequest))
			expectText(t, user.runScript(t, "nft list table ip6 test"), "packets 0 ")
			user.runScript(t, "ip route get 2001:db8:ffff::1 | grep eth0; ! nft list ruleset | grep 'policy drop'")
			// A UDP socket needs no rules, and the others need them only until they are closed.
			if testCase.protocol != unix.IPPROTO_UDP {
				require.NoError(t, socket.Close())
				user.waitForSuccess(t, mountOwnRun+"pathfrost reset-tun; ! ip -6 rule | grep unreachable")
			}
			user.runScript(t, "! nft list table inet pathfrost")
			if rules := user.runScript(t, "ip -6 rule"); rules != initialRules {
				t.Errorf("the rules are %q after reset-tun, expected %q", rules, initialRules)
			}
		}
	}
	runSubtests(t, subtests)
}

func TestUnprivilegedResetTUNDisablesNoSocket(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	client := user.startTUN(t, s.readLink(t))
	var descriptor int
	require.NoError(t, user.Do(func() (err error) {
		descriptor, err = unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		return err
	}))
	defer unix.Close(descriptor)
	require.NoError(t, unix.Connect(descriptor, &unix.SockaddrInet6{Addr: netip.MustParseAddr("2001:db8:ffff::1").As16(), Port: 443}))
	client.Signal(syscall.SIGKILL)
	user.waitForSuccess(t, "! ip link show pathfrost0")
	user.runScript(t, mountOwnRun+"! setpriv --bounding-set -net_admin --inh-caps -net_admin pathfrost reset-tun")
	user.runScript(t, mountOwnRun+"pathfrost reset-tun")

	_, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR) // This clears the error of the abort.
	require.NoError(t, unix.Sendto(descriptor, []byte("datagram"), 0, &unix.SockaddrInet6{Addr: netip.IPv6Loopback().As16(), Port: 443}))
}

func TestStopKeepsAnIPv4FlowOffTheHostsAddress(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}})
	client := user.startTUN(t, s.readLink(t))
	destinations := map[int]syscall.Sockaddr{}
	for family, destination := range map[int]syscall.Sockaddr{
		syscall.AF_INET:  &syscall.SockaddrInet4{Addr: s.origin.GetAddress().As4(), Port: 443},
		syscall.AF_INET6: &syscall.SockaddrInet6{Addr: s.origin.GetAddress().As16(), Port: 443},
	} {
		var descriptor int
		require.NoError(t, user.Do(func() (err error) {
			descriptor, err = syscall.Socket(family, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
			return err
		}))
		t.Cleanup(func() { _ = syscall.Close(descriptor) })
		require.NoError(t, syscall.Connect(descriptor, destination))
		destinations[descriptor] = destination
	}
	client.Signal(syscall.SIGINT)
	require.NoError(t, client.Wait())
	for descriptor, destination := range destinations {
		for range 2 {
			if syscall.Sendto(descriptor, []byte("datagram"), 0, destination) == nil {
				t.Errorf("the flow to a %T sent a datagram after the stop", destination)
			}
		}
	}
}
