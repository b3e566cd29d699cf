//go:build lab

package deployment_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/dns"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const gatewayZone = "t.signaling.test"

// startUnbound returns a host whose resolver knows only gatewayZone, over UDP, TCP and HTTPS.
func (s *service) startUnbound(t *testing.T, gateway *host) *host {
	recursor := s.addHost(t, network.HostConfig{Name: "recursor"})
	command, err := dns.Unbound{
		Directory: recursor.directory, Address: recursor.GetAddress(), ServerByZone: map[string]netip.Addr{gatewayZone: gateway.GetAddress()},
		CertificateFile: s.getPath("server.crt"), KeyFile: s.getPath("server.key"),
	}.NewCommand()
	require.NoError(t, err)
	recursor.startScript(t, "exec "+command.String())
	recursor.waitForLog(t, "start of service")
	return recursor
}

// useResolver returns the start of a script that makes recursor the host's name server.
func (h *host) useResolver(t *testing.T, recursor *host) string {
	writeFile(t, h.getPath("resolv.conf"), fmt.Sprintln("nameserver", recursor.GetAddress()))
	return "mount --bind resolv.conf /etc/resolv.conf; "
}

func TestClientsThatReachNoFrontConnectThroughUnbound(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	gateway := s.addNode(t, "gateway", 1)
	s.entries[gateway.name] += fmt.Sprintf("zone = '%s'\ndns_listen = ['%s:53']\n", gatewayZone, gateway.GetAddress())
	recursor := s.startUnbound(t, gateway)
	s.entries[""] = fmt.Sprintf("doh_servers = ['https://%s/dns-query']\naddresses = {'%[1]s' = ['%s']}\n", recursor.getDNSName(), recursor.GetAddress())
	s.startServers(t)
	s.startNode(t, gateway)
	gateway.waitForLog(t, "gateway started")
	for _, name := range []string{"relay-1", "relay-2", "relay-3"} {
		s.startRelay(t, s.addHomeHost(t, name), "")
	}
	// newCase blocks the front, and the given ports of the resolver.
	newCase := func(name, expectedSource, expectedKind string, blockedRules ...censor.Rule) func(*testing.T) {
		user := s.addHomeHost(t, name)
		return func(t *testing.T) {
			user.blockHosts(s.front)
			for _, rule := range blockedRules {
				user.addCensorRule(rule)
			}
			plainCount := user.countPackets(func(packet *network.Packet) bool {
				return packet.GetRemote().Port() == 53 && strings.Contains(string(packet.Payload), "signaling")
			})
			user.startScript(t, user.useResolver(t, recursor)+"exec pathfrost client "+s.readLink(t))
			user.waitForOrigin(t)
			user.waitForLog(t, "through "+expectedKind+" DNS queries")
			report := user.runScript(t, user.useResolver(t, recursor)+"pathfrost doctor "+s.readLink(t))
			expectText(t, report, "FAILED front 1 of 1", "ok DNS signaling "+expectedSource+": a broker answers", "Pathfrost works")
			if strings.Contains(report, ".test") || (plainCount.Load() > 0) != (expectedKind == "plain") {
				t.Errorf("%d packets showed the zone, or the report has a name:\n%s", plainCount.Load(), report)
			}
		}
	}
	noHTTPS := censor.Rule{Match: func(remote netip.AddrPort) bool { return remote.Port() == 443 }}
	noUDP := censor.Rule{Protocol: network.UDP, Match: func(remote netip.AddrPort) bool { return remote.Port() == 53 }}
	runSubtests(t, map[string]func(*testing.T){
		"HTTPS": newCase("https", "DNS over HTTPS", "encrypted"),
		"UDP":   newCase("udp", "system DNS", "plain", noHTTPS),
		"TCP":   newCase("tcp", "system DNS over TCP", "plain", noHTTPS, noUDP),
		"operator": func(t *testing.T) {
			// The operator's own resolver lacks the delegation, and Unbound lacks every other name.
			report, _ := s.operator.tryScript(t, "pathfrost check pamir")
			expectText(t, report, "ok gateway-1 node links", "FAIL gateway-1 DNS signaling no gateway answers for the zone", "an NS record")
			report, _ = s.operator.tryScript(t, s.operator.useResolver(t, recursor)+"pathfrost check pamir")
			expectText(t, report, "ok gateway-1 DNS signaling a broker answers")
			s.waitForStatus(t, "gateway-1 ready", "requests over DNS")
		},
	})
}
