//go:build lab

package deployment_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// resolvedRoot holds Debian's systemd-resolved, which .ci/run unpacks. Installing it would
// replace the machine's resolver.
const resolvedRoot = "/opt/systemd-resolved"

// startServiceWithRelay returns the service and its one relay.
func startServiceWithRelay(t *testing.T) (*service, *host) {
	s := newService(t, 1, 1)
	s.startServers(t)
	relay := s.addHomeHost(t, "relay")
	s.startRelay(t, relay, "")
	return s, relay
}

func (h *host) waitForSuccess(t *testing.T, script string) {
	t.Helper()
	require.WaitUntil(t, waitTimeout, script, func() bool {
		_, err := h.tryScript(t, script)
		return err == nil
	})
}

// waitForIPv6LocalRoutes waits for the work queue, shared by all namespaces, that adds the local route of each IPv6 address.
func (h *host) waitForIPv6LocalRoutes(t *testing.T) {
	t.Helper()
	h.waitForSuccess(t, `test "$(ip -6 -oneline address | wc -l)" = "$(ip -6 route show table local type local | wc -l)"`)
}

func TestTUNBlocksWithEitherLayerAndRestoresBoth(t *testing.T) {
	t.Parallel()
	const (
		removeFirewall = "nft flush ruleset"
		removeRules    = "for family in -4 -6; do for priority in $(seq 5090 5095); do while ip $family rule delete priority $priority 2> /dev/null; do :; done; done; done"
		// The order of equal rules does not matter, and the device's link-local address is random.
		printState = "(" + hostStateScript + ") | grep -v fe80:: | sort"
	)
	s, relay := startServiceWithRelay(t)
	target := s.addHost(t, network.HostConfig{Name: "target", IPv6: true})
	target.serveHTTP(t, ":443", http.NotFoundHandler())
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	// A DHCP server can push such routes, which are more specific than the default.
	user.runScript(t, fmt.Sprintf(`ip route add %s $(ip route show default | cut -d' ' -f2-5); ip route add %s $(ip -6 route show default | cut -d' ' -f2-5)`, target.GetAddress(), target.ListAddresses()[1]))
	listLeaks := user.captureLeaks(t, s.front, s.probe, relay)
	client := user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	// The kernel updates the state of a device without a carrier up to a second late.
	user.waitForSuccess(t, "ip -br link show pathfrost1 | grep DOWN")
	user.waitForDevices(t)
	user.waitForIPv6LocalRoutes(t)
	expectedState := user.runScript(t, printState)
	state := expectedState
	defer func() {
		if state != expectedState {
			t.Logf("the host's state is:\n%s\nexpected:\n%s", state, expectedState)
		}
	}()
	expectNoLeak := func(description string) {
		t.Helper()
		user.runScript(t, fmt.Sprintf(`for address in %s [%s] %s $(ip route show default | cut -d' ' -f3); do for option in -s '-s --interface eth0'; do
			for scheme in https tftp; do timeout 0.5 curl -g $option $scheme://$address/a & done; done; done; wait`, target.GetAddress(), target.ListAddresses()[1], s.origin.GetAddress()))
		if leaks := listLeaks(); len(leaks) > 0 {
			t.Fatalf("packets leaked after %s:\n%s", description, strings.Join(leaks, ""))
		}
	}
	for _, damage := range []string{
		removeFirewall, "nft insert rule inet pathfrost output accept", removeRules,
		"ip route flush table 28774; ip -6 route flush table 28774; ip route flush table 28775", "ip link set pathfrost0 down; " + removeFirewall,
	} {
		// A stopped client restores nothing, so the other layer is tested alone.
		client.Signal(syscall.SIGSTOP)
		logSize := len(user.readLog(t))
		user.runScript(t, damage)
		expectNoLeak(damage)
		client.Signal(syscall.SIGCONT)
		require.WaitUntil(t, waitTimeout, "the client undoes and logs "+damage, func() bool {
			state = user.runScript(t, printState)
			return state == expectedState && strings.Contains(user.readLog(t)[logSize:], "has restored")
		})
		expectText(t, user.runScript(t, "curl -sS https://"+originName), originText)
	}

	client.Stop(waitTimeout)
	user.waitForLog(t, "Traffic stays blocked")
	user.runScript(t, removeFirewall)
	expectNoLeak("SIGTERM and a firewall reload")
	user.startTUN(t, "").Stop(0)
	user.runScript(t, removeRules)
	expectNoLeak("a crash and the removal of the routing rules")
	user.runScript(t, removeFirewall+"; curl -ksS https://"+target.GetAddress().String())
	require.WaitUntil(t, waitTimeout, "the capture shows direct traffic without both layers", func() bool { return len(listLeaks()) > 0 })
}

func TestTUNReportsNoConnectionBeforeItsRulesExist(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	// This nft waits until the proxy has carried a request.
	user.startScript(t, `mkdir bin; printf '#!/bin/sh\nuntil test -e carried; do sleep 0.1; done; exec %s "$@"\n' $(command -v nft) > bin/nft; chmod +x bin/nft; PATH=$PWD/bin:$PATH; `+
		mountOwnRun+"exec pathfrost client --tun "+s.readLink(t))
	user.waitForOrigin(t)
	user.runScript(t, "touch carried")
	user.waitForLog(t, "Connected.")
	logBefore, _, _ := strings.Cut(user.readLog(t), "Connected.")
	expectText(t, logBefore, tunReadyText)
}

func TestTUNSurvivesNetworkd(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	// With a read-only /sys, systemd-networkd does not wait for udev.
	user.startScript(t, `mount -t tmpfs -o mode=755 none /run; umask 022; mkdir -p /run/systemd/network; mount -t tmpfs -o mode=755 none /etc/systemd; mount -t sysfs -o ro none /sys
		printf '[Match]\nName=lan0\n[Network]\nAddress=192.168.77.1/24\n' > /run/systemd/network/lan.network; exec /lib/systemd/systemd-networkd`)
	user.waitForLog(t, "Enumeration completed")
	user.startTUN(t, s.readLink(t))
	user.runScript(t, "ip link add lan0 type veth peer name lan1; ip link set lan1 up")
	user.waitForSuccess(t, "ip address show lan0 | grep 192.168.77.1; ip rule | grep 'oif lan0'")
	expectText(t, user.runScript(t, "curl -sS https://"+originName), originText)
	user.runScript(t, "ip link delete lan0")
	user.waitForSuccess(t, "! (ip rule; ip -6 rule) | grep lan0")
}

func TestTUNWorksWithLoopbackResolvers(t *testing.T) {
	t.Parallel()
	const (
		dnsmasq     = "exec dnsmasq -k -C /dev/null -x '' -u root -R -h -z "
		useLoopback = "echo nameserver 127.0.0.1 > resolv.$$; mount --bind resolv.$$ /etc/resolv.conf; "
	)
	// startClient runs a forwarder with the given options on the user's loopback.
	startClient := func(t *testing.T, s *service, user *host, options string) {
		user.startScript(t, dnsmasq+"-a 127.0.0.1 "+options)
		user.waitForListener(t, 53)
		// The first run blocks the network, so that no lookup of the second can precede its rules.
		user.startTUN(t, "--state-directory '' "+s.readLink(t)).Stop(waitTimeout)
		user.startScript(t, useLoopback+mountOwnRun+"exec pathfrost client --tun "+s.readLink(t))
		user.waitForOrigin(t)
	}
	runSubtests(t, map[string]func(*testing.T){
		"forwarder": func(t *testing.T) {
			s, _ := startServiceWithRelay(t)
			user := s.addHomeHost(t, "user")
			startClient(t, s, user, fmt.Sprint("-S ", s.nameServer.GetAddress()))
			expectText(t, user.runScript(t, useLoopback+"curl -sS https://"+originName), originText)

			const ownAnswer = "192.0.2.77"
			server := s.addHost(t, network.HostConfig{Name: "other-dns"})
			server.startScript(t, dnsmasq+"--address=/#/"+ownAnswer)
			server.waitForListener(t, 53)
			exitAnswer := s.origin.GetAddress().String()
			// Only a resolver that iterates or validates reaches the server that it asks.
			for _, query := range [][2]string{
				{"+dnssec", exitAnswer}, {"+norecurse", ownAnswer}, {"+norecurse +tcp", ownAnswer}, {"-t DNSKEY", ""}, {"+dnssec", ownAnswer}, {"", exitAnswer},
			} {
				expectText(t, user.runScript(t, fmt.Sprintf("dig +short @%s %s %s", server.GetAddress(), query[0], originName)), query[1])
			}
		},
		"every user stays in the tunnel": func(t *testing.T) {
			// Without a relay, every answer has come directly.
			s := newService(t, 1, 1)
			s.startServers(t)
			user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
			server := s.addHost(t, network.HostConfig{Name: "other-dns", IPv6: true})
			// No front listens at this address, so the client repeats its lookup.
			answer := server.GetAddress().String()
			server.startScript(t, fmt.Sprintf("%s-q -8 - --address=/#/%s --address=/#/%s", dnsmasq, answer, server.ListAddresses()[1]))
			server.waitForListener(t, 53)
			// This forwarder binds its socket as root, and then changes its user. Only its IPv6 upstream answers.
			user.startScript(t, strings.Replace(dnsmasq, "-u root", "-u nobody", 1)+fmt.Sprintf("-a 127.0.0.1 -S %s -S %s", s.origin.GetAddress(), server.ListAddresses()[1]))
			user.waitForListener(t, 53)
			user.startScript(t, useLoopback+mountOwnRun+"exec pathfrost client --tun "+s.readLink(t))
			server.waitForLog(t, "query[A] "+s.front.getDNSName())
			// dig needs a readable /etc/resolv.conf.
			const runAsUser = "umask 022; " + useLoopback + "setpriv --reuid "
			for _, address := range server.ListAddresses() {
				for _, transport := range []string{"+notcp", "+tcp"} {
					query := fmt.Sprintf("dig +short +tries=1 +time=1 %s @%s %s", transport, address, s.front.getDNSName())
					for _, userName := range []string{"nobody ", "1234 "} {
						// dig exits with status 9 if no server replies.
						expectText(t, user.runScript(t, runAsUser+userName+query+" > /dev/null 2>&1 && echo answered || echo $?"), "9")
					}
				}
			}
			if log := server.readLog(t); strings.Contains(log, "."+s.front.getDNSName()) {
				t.Errorf("a probe for the forwarder's upstream has left the host:\n%s", log)
			}
		},
		"upstream on another port": func(t *testing.T) {
			// Like a forwarder that uses TLS, this one has no answer until the tunnel works.
			s, _ := startServiceWithRelay(t)
			user := s.addHomeHost(t, "user")
			user.runScript(t, "mkdir -p run/NetworkManager; cp /etc/resolv.conf run/NetworkManager/no-stub-resolv.conf")
			startClient(t, s, user, fmt.Sprintf("-S %s#853", s.nameServer.GetAddress()))
		},
	})
}

func TestTUNWorksWithResolved(t *testing.T) {
	t.Parallel()
	subtests := map[string]func(*testing.T){}
	for _, setting := range []string{"DNSOverTLS=no", "DNSOverTLS=yes", "DNSSEC=yes"} {
		subtests[strings.ReplaceAll(setting, "=", "-")] = func(t *testing.T) {
			s, _ := startServiceWithRelay(t)
			user := s.addHomeHost(t, "user")
			// systemd-resolved does not validate names below "test".
			s.addName("www.example.org", s.origin.GetAddress())
			environment, _ := s.startResolved(t, user, setting)
			user.startScript(t, environment+"exec pathfrost client --tun "+s.readLink(t))
			user.waitForLog(t, tunReadyText)
			user.waitForOrigin(t)
			expectText(t, user.runScript(t, environment+"curl -sS http://www.example.org"), originText)
		}
	}
	runSubtests(t, subtests)
}

func TestTUNLetsADHCPClientAddRoutes(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHost(t, network.HostConfig{Name: "user", Routers: []network.RouterType{network.PortRestricted}, IPv6: true})
	user.runScript(t, "ip address add fd00:77::2/64 dev eth0 nodad")
	user.startTUN(t, s.readLink(t))
	user.waitForOrigin(t)
	user.runScript(t, `gateway=$(ip route show default | cut -d' ' -f3); ip route flush default; ip route add default via $gateway dev eth0
		ip route get 192.0.2.1 mark 28774 | grep "via $gateway"`)
	user.runScript(t, "ip route add 2001:db8:77::/64 via fd00:77::1 dev eth0; ip route get 2001:db8:77::1 mark 28774 | grep 'via fd00:77::1'")
	expectText(t, user.runScript(t, "curl -sS https://"+originName), originText)
}
