//go:build lab

package deployment_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/ipv6"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	deviceIPv4, deviceIPv6 = "172.29.254.1", "fd70:6672:6f73::1"
	// linkLocalScript gives lan0 only link-local addresses, with the host number %[1]d, and default routes through %[2]d.
	linkLocalScript = `ip address flush dev eth0; ip link set lan0 address 02:00:00:00:00:0%[1]d up
		echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter /proc/sys/net/ipv4/conf/*/arp_ignore /proc/sys/net/ipv6/conf/*/disable_ipv6
		ip address add 169.254.3.%[1]d/24 dev lan0 scope link; ip address add fe80::%[1]d/64 dev lan0 nodad
		for gateway in 169.254.3.%[2]d fe80::%[2]d; do
			ip neighbour add $gateway dev lan0 lladdr 02:00:00:00:00:0%[2]d; ip route replace default via $gateway dev lan0
		done`
	// countSourcesScript counts the packets that arrive from the device's addresses, and solicited neighbour advertisements.
	countSourcesScript = `nft 'add table netdev test; add chain netdev test received { type filter hook ingress device lan0 priority 0; }
		add rule netdev test received ip saddr ` + deviceIPv4 + ` counter
		add rule netdev test received ip6 saddr ` + deviceIPv6 + ` counter
		add rule netdev test received icmpv6 type nd-neighbor-advert ip6 daddr fe80::1 counter
		add rule netdev test received arp saddr ip ` + deviceIPv4 + ` counter'`
)

// addLinkLocalHosts returns two hosts that are set up by linkLocalScript. neighbour has the counters of countSourcesScript.
func (s *service) addLinkLocalHosts(t *testing.T, name string) (user, neighbour *host) {
	user, neighbour = s.addHost(t, network.HostConfig{Name: name}), s.addHost(t, network.HostConfig{Name: name + "-peer"})
	user.runScript(t, "mkdir bin; ip link add lan0 type veth peer name lan0 netns "+neighbour.GetPath()+"; "+fmt.Sprintf(linkLocalScript, 2, 1))
	neighbour.runScript(t, fmt.Sprintf(linkLocalScript, 1, 2)+"; "+countSourcesScript)
	user.waitForDevices(t)
	neighbour.waitForDevices(t)
	return user, neighbour
}

func TestTUNKeepsItsAddressesOffTheLink(t *testing.T) {
	t.Parallel()
	const (
		removeAllButFirewall = `ip xfrm policy flush; echo 0 > /proc/sys/net/ipv4/conf/all/arp_ignore
			for family in -4 -6; do ip $family rule flush; ip $family rule add priority 32766 table main; done`
		rejectARPFamily = `printf '#!/bin/sh\nscript=$(cat); case $script in *"table arp"*) exit 1; esac; echo "$script" | %s "$@"\n' $(command -v nft) > bin/nft; chmod +x bin/nft`
		addMasquerade   = "nft 'add chain inet pathfrost test { type nat hook postrouting priority 100; }; add rule inet pathfrost test ip daddr 203.0.113.2 masquerade'; "
		commandPrefix   = mountOwnRun + "PATH=$PWD/bin:$PATH; exec pathfrost "
		printState      = "nft list ruleset; ip xfrm policy; cat /proc/sys/net/ipv4/conf/all/arp_ignore"
	)
	s := newService(t, 1, 1)
	s.runInit(t)
	subtests := map[string]func(*testing.T){}
	for name, testCase := range map[string]struct {
		beforeStart, afterCrash string
		lacksFirewall           bool
	}{
		"firewall":    {afterCrash: addMasquerade + removeAllButFirewall},
		"no-firewall": {afterCrash: "nft flush ruleset", lacksFirewall: true},
		"no-arp":      {beforeStart: rejectARPFamily},
	} {
		subtests[name] = func(t *testing.T) {
			user, neighbour := s.addLinkLocalHosts(t, name)
			initialState := user.runScript(t, testCase.beforeStart+"\n"+printState)
			client := user.startScript(t, commandPrefix+"client --tun "+s.readLink(t))
			user.waitForLog(t, tunReadyText)
			expectNoDeviceSource(t, user, neighbour)
			expectNoDeviceDestination(t, user, neighbour)

			client.Stop(0)
			user.waitForSuccess(t, "! ip link show pathfrost0")
			user.runScript(t, testCase.afterCrash)
			expectNoDeviceSource(t, user, neighbour)
			if !testCase.lacksFirewall {
				expectNoDeviceDestination(t, user, neighbour)
			}
			user.runScript(t, commandPrefix+"reset-tun")
			if state := user.runScript(t, printState); state != initialState {
				t.Errorf("the state is %q after reset-tun, expected %q", state, initialState)
			}
		}
	}
	runSubtests(t, subtests)
}

func TestTUNAnswersARPFromEverySender(t *testing.T) {
	t.Parallel()
	const controlAddress = "172.29.253.1"
	s := newService(t, 1, 1)
	s.runInit(t)
	user, neighbour := s.addLinkLocalHosts(t, "user")
	user.startTUN(t, s.readLink(t))
	for _, sender := range []string{deviceIPv4, controlAddress} {
		neighbour.runScript(t, fmt.Sprintf(`echo 0 | tee /proc/sys/net/ipv4/conf/*/arp_announce; ip address add %[1]s dev lan0
			ip -4 neighbour flush dev lan0 nud all; nft add rule netdev test received arp daddr ip %[1]s counter`, sender))
		socket := neighbour.listenUDP(t, sender+":0")
		require.WaitUntil(t, waitTimeout, "the ARP request from "+controlAddress+" has a reply", func() bool {
			_, err := socket.WriteTo([]byte("datagram"), &net.UDPAddr{IP: net.ParseIP("169.254.3.2"), Port: 9})
			require.NoError(t, err)
			return sender != controlAddress || neighbour.hasARPReply(t, sender)
		})
	}
	knownbug.ExpectFailure(t, "tun-forged-arp-sender", func() error {
		if !neighbour.hasARPReply(t, deviceIPv4) {
			return fmt.Errorf("the ARP request from %s has no reply, unlike the later one from %s", deviceIPv4, controlAddress)
		}
		return nil
	})
}

// hasARPReply reads the counter for ARP packets to address.
func (h *host) hasARPReply(t *testing.T, address string) bool {
	return !strings.Contains(h.runScript(t, "nft list table netdev test"), "arp daddr ip "+address+" counter packets 0 ")
}

// expectNoDeviceSource sends DHCP and marked packets from user, and address resolution requests from neighbour, whose counters must stay at 0.
func expectNoDeviceSource(t *testing.T, user, neighbour *host) {
	t.Helper()
	for _, family := range []struct {
		source, destination            string
		dhcpClientPort, dhcpServerPort int
	}{{deviceIPv4, "203.0.113.1", 68, 67}, {deviceIPv6, "2001:db8:ffff::1", 546, 547}} {
		for _, source := range []net.IP{nil, net.ParseIP(family.source)} {
			destination := &net.UDPAddr{IP: net.ParseIP(family.destination), Port: family.dhcpServerPort}
			for mark, port := range map[int]int{clientMark: 0, 0: family.dhcpClientPort} {
				socket := user.listenWithMark(t, &net.UDPAddr{IP: source, Port: port}, mark)
				_, _ = socket.WriteTo([]byte("datagram"), destination)
			}
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Timeout: waitTimeout, Control: newMarkControl(clientMark)}
			err := user.Do(func() error {
				_, err := dialer.Dial("tcp", destination.String())
				return err
			})
			if !errors.Is(err, syscall.EPERM) && !errors.Is(err, syscall.ECONNREFUSED) {
				t.Fatalf("a marked dial from %v to %v returned %v, expected a local refusal", source, destination, err)
			}
		}
	}
	// Only masquerading gives this datagram the source deviceIPv4.
	_, _ = user.listenWithMark(t, &net.UDPAddr{IP: net.ParseIP("169.254.3.2")}, clientMark).WriteTo([]byte("datagram"), &net.UDPAddr{IP: net.ParseIP("203.0.113.2"), Port: 9})
	solicitor, err := neighbour.ListenPacket("ip6:58", "::")
	require.NoError(t, err)
	defer solicitor.Close()
	require.NoError(t, ipv6.NewPacketConn(solicitor).SetHopLimit(255))
	solicitation := append([]byte{byte(ipv6.ICMPTypeNeighborSolicitation), 7: 0}, net.ParseIP("fe80::2")...)
	_, err = solicitor.WriteTo(solicitation, &net.IPAddr{IP: net.ParseIP(deviceIPv6)})
	require.NoError(t, err)
	// The reply for the interface's own address would follow one for deviceIPv4.
	neighbour.runScript(t, "ip route replace "+deviceIPv4+" dev lan0; ip -4 neighbour flush dev lan0 nud all")
	neighbour.waitForSuccess(t, "bash -c 'echo > /dev/udp/"+deviceIPv4+"/9; echo > /dev/udp/169.254.3.2/9'; ip neighbour show to 169.254.3.2 | grep lladdr")
	if counters := neighbour.runScript(t, "ip route delete "+deviceIPv4+"; nft list table netdev test"); strings.Count(counters, "packets 0 ") != 4 {
		t.Errorf("packets that reveal the device's addresses reached the link:\n%s", counters)
	}
}

// expectNoDeviceDestination checks that a socket of the client receives from neighbour only at the interface's own addresses.
func expectNoDeviceDestination(t *testing.T, user, neighbour *host) {
	t.Helper()
	receiver, sender := user.listenWithMark(t, &net.UDPAddr{}, clientMark), neighbour.listenUDP(t, ":0")
	require.NoError(t, receiver.SetDeadline(time.Now().Add(waitTimeout)))
	// Go caches interface names across network namespaces, so the zone is an index.
	zone := strings.TrimSpace(neighbour.runScript(t, "ip -o link show lan0 | cut -d: -f1"))
	for deviceAddress, interfaceAddress := range map[string]string{deviceIPv4: "169.254.3.2", deviceIPv6: "fe80::2%" + zone} {
		for _, address := range []string{deviceAddress, interfaceAddress} {
			destination := netip.AddrPortFrom(netip.MustParseAddr(address), receiver.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			_, err := sender.WriteTo([]byte(address), net.UDPAddrFromAddrPort(destination))
			require.NoError(t, err)
		}
		buffer := make([]byte, 100)
		size, _, err := receiver.ReadFrom(buffer)
		require.NoError(t, err)
		if address := string(buffer[:size]); address != interfaceAddress {
			t.Fatalf("a datagram to %s arrived from the link", address)
		}
	}
}

// listenWithMark returns a socket that is open until the test ends.
func (h *host) listenWithMark(t *testing.T, address *net.UDPAddr, mark int) (socket net.PacketConn) {
	require.NoError(t, h.Do(func() (err error) {
		socket, err = (&net.ListenConfig{Control: newMarkControl(mark)}).ListenPacket(t.Context(), "udp", address.String())
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// newMarkControl returns a net.Dialer.Control that sets SO_MARK to mark, and SO_REUSEADDR unless the port is 0.
func newMarkControl(mark int) func(string, string, syscall.RawConn) error {
	return func(_, address string, socket syscall.RawConn) error {
		return sockopt.Apply(socket, func(descriptor uintptr) (err error) {
			if !strings.HasSuffix(address, ":0") {
				err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
			}
			return errors.Join(err, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_MARK, mark))
		})
	}
}

// dhcpcd renews its lease through a raw UDP socket, and receives the reply at the interface's address.
func TestTUNLetsARawSocketRenewADHCPLease(t *testing.T) {
	t.Parallel()
	const serverIP, clientAddress = "192.168.77.1", "192.168.77.2:68"
	s := newService(t, 1, 1)
	s.runInit(t)
	user, neighbour := s.addLinkLocalHosts(t, "user")
	user.runScript(t, "ip address add 192.168.77.2/24 dev lan0")
	neighbour.runScript(t, "ip address add "+serverIP+"/24 dev lan0")
	user.startTUN(t, s.readLink(t))
	server, receiver := neighbour.listenUDP(t, ":67"), user.listenUDP(t, clientAddress)
	deadline := time.Now().Add(waitTimeout)
	require.NoError(t, errors.Join(server.SetDeadline(deadline), receiver.SetDeadline(deadline)))
	sender, err := user.ListenPacket("ip4:17", "0.0.0.0")
	require.NoError(t, err)
	defer sender.Close()
	_, err = sender.WriteTo([]byte{0, 68, 0, 67, 0, 9, 0, 0, 'x'}, &net.IPAddr{IP: net.ParseIP(serverIP)})
	require.NoError(t, err)
	buffer := make([]byte, 100)
	_, source, err := server.ReadFrom(buffer)
	require.NoError(t, err)
	if source.String() != clientAddress {
		t.Fatalf("the request's source is %v, expected %s", source, clientAddress)
	}
	_, err = server.WriteTo([]byte("reply"), source)
	require.NoError(t, err)
	_, _, err = receiver.ReadFrom(buffer)
	require.NoError(t, err)
}

func TestTUNAnswersARPForTheSourceOfAnUnnumberedRoute(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	subtests := map[string]func(*testing.T){}
	for name, routeScript := range map[string]string{
		"source":    "ip route add 192.168.77.0/24 dev lan0 src 192.168.77.2",
		"table":     "ip route add 192.168.77.0/24 dev lan0 src 192.168.77.2 table 7",
		"no-source": "ip -4 address flush dev lan0; ip route add 192.168.77.0/24 dev lan0; ip route replace default via 192.168.77.1",
	} {
		subtests[name] = func(t *testing.T) {
			user, neighbour := s.addLinkLocalHosts(t, name)
			user.runScript(t, "ip address add 192.168.77.2/32 dev lo; "+routeScript)
			neighbour.runScript(t, "ip address add 192.168.77.1/24 dev lan0; nft add rule netdev test received arp operation reply arp daddr ip 192.168.77.1 counter")
			user.startTUN(t, s.readLink(t))
			socket := neighbour.listenUDP(t, "192.168.77.1:0")
			require.WaitUntil(t, waitTimeout, "the ARP request has a reply", func() bool {
				_, err := socket.WriteTo([]byte("datagram"), &net.UDPAddr{IP: net.ParseIP("192.168.77.2"), Port: 9})
				require.NoError(t, err)
				return neighbour.hasARPReply(t, "192.168.77.1")
			})
		}
	}
	runSubtests(t, subtests)
}

func TestResetTUNSucceedsAfterAStartWithReadOnlySysctls(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.runInit(t)
	user, _ := s.addLinkLocalHosts(t, "user")
	user.runScript(t, mountOwnRun+"mount --bind -o ro /proc/sys /proc/sys && ! pathfrost client --tun "+s.readLink(t)+" && pathfrost reset-tun")
}

// systemd-networkd renews through a UDP socket, and a host's firewall may accept the reply only by its tracking state.
func TestTUNLetsADHCPReplyPassAStatefulFirewall(t *testing.T) {
	t.Parallel()
	const serverIP = "192.168.77.1"
	s := newService(t, 1, 1)
	s.runInit(t)
	user, neighbour := s.addLinkLocalHosts(t, "user")
	user.runScript(t, `ip address add 192.168.77.2/24 dev lan0 && nft 'add table ip host
		add chain ip host input { type filter hook input priority 10; }
		add rule ip host input udp dport 68 ct state != established drop'`)
	neighbour.runScript(t, "ip address add "+serverIP+"/24 dev lan0")
	user.startTUN(t, s.readLink(t))
	server, client := neighbour.listenUDP(t, ":67"), user.listenUDP(t, "192.168.77.2:68")
	deadline := time.Now().Add(waitTimeout)
	require.NoError(t, errors.Join(server.SetDeadline(deadline), client.SetDeadline(deadline)))
	_, err := client.WriteTo([]byte("request"), &net.UDPAddr{IP: net.ParseIP(serverIP), Port: 67})
	require.NoError(t, err)
	buffer := make([]byte, 100)
	_, source, err := server.ReadFrom(buffer)
	require.NoError(t, err)
	_, err = server.WriteTo([]byte("reply"), source)
	require.NoError(t, err)
	_, _, err = client.ReadFrom(buffer)
	require.NoError(t, err)
}
