//go:build lab

package deployment_test

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func (h *host) blockHosts(blocked ...*host) {
	for _, other := range blocked {
		h.addCensorRule(censor.Rule{Match: censor.MatchAddresses(other.ListAddresses()...)})
	}
}

func TestClientsRecoverFromABlockOfTheOnlyFront(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	newFront := s.addFront(t, "front-2", certificateSetting)
	newEntry := s.entries[newFront.name]
	delete(s.entries, newFront.name)
	s.startServers(t)
	oldLink := s.readLink(t)
	firstRelay := s.startRelay(t, s.addHomeHost(t, "relay-1"), "")
	connected, newcomer := s.addHomeHost(t, "connected"), s.addHomeHost(t, "newcomer")
	client := connected.startClient(t, oldLink)
	connected.waitForOrigin(t)

	connected.blockHosts(s.front)
	newcomer.blockHosts(s.front)
	// script gives the client a terminal, into which the test pastes. The client is in a session of its own, so only the parent-death signal is sure to end it.
	command := newcomer.newCommand(context.Background(), "exec script -qfec 'exec setpriv --pdeathsig KILL pathfrost client' output.log")
	terminal, err := command.StdinPipe()
	require.NoError(t, err)
	writeFile(t, newcomer.getPath("output.log"), "")
	started, err := new(process.Group).Start(process.Entry{}, command, nil)
	require.NoError(t, err)
	t.Cleanup(func() { started.Stop(waitTimeout) })
	newcomer.waitForLog(t, "Paste the pathfrost:// link")
	_, err = io.WriteString(terminal, oldLink+"\n")
	require.NoError(t, err)
	newcomer.waitForLog(t, "no front can be reached")

	s.entries[newFront.name] = newEntry
	expectText(t, s.publish(t), "added front-2")
	s.startNode(t, newFront)
	require.WaitUntil(t, waitTimeout, "the connected client has saved the new front", func() bool {
		return strings.Contains(readFile(t, connected.getPath(".config/pathfrost/client/directory.bin")), newFront.getDNSName())
	})
	// The user's only relay goes away, so the next one must come through the new front.
	firstRelay.Stop(0)
	s.startRelay(t, s.addHomeHost(t, "relay-2"), "")
	connected.waitForOrigin(t)
	client.Stop(waitTimeout)
	connected.startClient(t, oldLink)
	connected.waitForOrigin(t)

	newLink := s.readLink(t)
	_, err = io.WriteString(terminal, newLink[:100]+"\n"+newLink[100:]+"\n")
	require.NoError(t, err)
	newcomer.waitForOrigin(t)

	s.operator.runScript(t, "pathfrost web --config pamir/web/config.toml --export site")
	expectText(t, readFile(t, s.operator.getPath("site/deployment.json")), newLink)
}

// A network namespace has no wall clock of its own, so the dates of the certificate and the link
// are moved in place of the client's clock.
func TestCertificateDatesDoNotLockOutAClient(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	// The brokers trust the fronts that exist when they start.
	frontByYearOffset := map[int]*host{-5: s.addHost(t, network.HostConfig{Name: "front-past"}), 5: s.addHost(t, network.HostConfig{Name: "front-future"})}
	s.startServers(t)
	s.startRelay(t, s.addHomeHost(t, "relay"), "")
	for yearOffset, front := range frontByYearOffset {
		user := s.addHomeHost(t, fmt.Sprint("user", yearOffset))
		s.issueCertificate(t, front.getPath("dated"), time.Now().AddDate(yearOffset, 0, 0))
		s.startNginx(t, front, s.getPath("server."), front.getPath("dated."))
		s.addName(s.front.getDNSName(), front.GetAddress())
		expectText(t, user.runScript(t, "! curl -sS https://"+s.front.getDNSName()), "SSL certificate problem")
		if yearOffset < 0 {
			expectText(t, user.runScript(t, "! pathfrost doctor "+s.readLink(t)), "the certificate expired before")
		}
		link, err := directory.ParseLink(s.readLink(t))
		require.NoError(t, err)
		link.Bootstrap.IssueDate = link.Bootstrap.IssueDate.AddDate(yearOffset, 0, 0)
		user.startClient(t, link.String())
		user.waitForOrigin(t)
	}
}

func TestDoctorNamesTheFailingStageAndIsSafeToShare(t *testing.T) {
	t.Parallel()
	// Each case has a service of its own, so that failures teach no broker anything about another case.
	newCase := func(induceFailure func(t *testing.T, s *service, user, relay *host), expectedTexts ...string) func(*testing.T) {
		return func(t *testing.T) {
			s := newService(t, 1, 1)
			s.startServers(t)
			user, relay := s.addHomeHost(t, "user"), s.addHomeHost(t, "relay")
			induceFailure(t, s, user, relay)
			report, err := user.tryScript(t, "pathfrost doctor "+s.readLink(t))
			expectText(t, report, expectedTexts...)
			if (err == nil) != strings.Contains(report, "Pathfrost works") {
				t.Errorf("doctor's exit status (%v) contradicts its report", err)
			}
			for word := range strings.FieldsFuncSeq(report, func(character rune) bool { return strings.ContainsRune(" \n:/,()\"", character) }) {
				if _, err := netip.ParseAddr(word); err == nil || strings.Contains(word, ".test") || len(word) > 30 {
					t.Errorf("the report holds %q, which is an address, a name or a link", word)
				}
			}
		}
	}
	withRelay := func(induceFailure func(s *service, user, relay *host), expectedTexts ...string) func(*testing.T) {
		return newCase(func(t *testing.T, s *service, user, relay *host) {
			s.startRelay(t, relay, "")
			induceFailure(s, user, relay)
		}, expectedTexts...)
	}
	runSubtests(t, map[string]func(*testing.T){
		"healthy":       withRelay(func(*service, *host, *host) {}, "ok bridge", "Pathfrost works"),
		"front blocked": withRelay(func(s *service, user, _ *host) { user.blockHosts(s.front) }, "FAILED front 1 of 1", "fresh link", "the front stage failed"),
		"front name poisoned": withRelay(func(s *service, _, _ *host) { s.addName(s.front.getDNSName(), s.origin.GetAddress()) },
			"FAILED front", "fresh link", "the front stage failed"),
		"brokers down": withRelay(func(s *service, _, _ *host) { s.processByName["broker-1"].Stop(0) }, "no broker behind it", "the broker stage failed"),
		"no relay":     newCase(func(*testing.T, *service, *host, *host) {}, "no volunteer relay", "the broker stage failed"),
		"UDP blocked": withRelay(func(_ *service, user, _ *host) {
			user.addCensorRule(censor.Rule{Protocol: network.UDP, Match: isNotDNS})
		}, "FAILED STUN", "Most relays need UDP"),
		"only the standby works": func(t *testing.T) {
			s := newService(t, 1, 1)
			s.hasStandby = true
			front := s.addFront(t, "front-2", certificateSetting) // nginx alone has no standby.
			s.startServers(t)
			s.startNode(t, front)
			front.waitForListener(t, 443)
			report, _ := s.addHomeHost(t, "user").tryScript(t, "pathfrost doctor "+s.readLink(t))
			expectText(t, report, "no volunteer relay", "ok standby", "takes the standby")
		},
		"UDP blocked, with a TCP relay": newCase(func(t *testing.T, s *service, user, _ *host) {
			s.startRelay(t, s.addHost(t, network.HostConfig{Name: "open-relay"}), "")
			user.addCensorRule(censor.Rule{Protocol: network.UDP, Match: isNotDNS})
		}, "FAILED STUN", "accepts TCP", "ok bridge", "Pathfrost works"),
		"relay blocked": withRelay(func(_ *service, user, relay *host) { user.blockHosts(relay) },
			"ok STUN", "ok broker", "FAILED hole punching"),
		"bridge unreachable": withRelay(func(s *service, _, relay *host) { relay.blockHosts(s.bridges...) }, "ok hole punching", "FAILED bridge"),
	})
}

func isNotDNS(remote netip.AddrPort) bool { return remote.Port() != 53 }
