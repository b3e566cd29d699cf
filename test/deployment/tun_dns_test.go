//go:build lab

package deployment_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestTUNAnswersServerFailureIfTheNameServerOfTheExitIsSilent(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	relay, user := s.addHomeHost(t, "relay"), s.addHomeHost(t, "user")
	s.startRelay(t, relay, "")
	user.startTUN(t, s.readLink(t))
	user.waitForSuccess(t, "curl -sS https://"+originName)
	s.checkPreconnects(t, user)
	s.nameServer.runScript(t, `nft 'add table inet test; add chain inet test input { type filter hook input priority 0; }; add rule inet test input udp dport 53 drop'`)
	for _, transport := range []string{"+notcp", "+tcp"} {
		expectText(t, user.runScript(t, "dig +tries=1 +time=30 "+transport+" silent"+destinationDomain+" || true"), "status: SERVFAIL")
	}
}

// checkPreconnects needs a user behind --tun who has made an HTTPS connection.
func (s *service) checkPreconnects(t *testing.T, user *host) {
	listening, refusing := s.addHost(t, network.HostConfig{Name: "listening"}), s.addHost(t, network.HostConfig{Name: "refusing"})
	listener, err := listening.Listen("tcp", ":443")
	require.NoError(t, err)
	defer listener.Close()
	// The name server's TTL is 0, so no lookup is cached.
	expectText(t, user.runScript(t, "dig +short "+listening.getDNSName()), listening.GetAddress().String())
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(waitTimeout)))
	unclaimed, err := listener.Accept()
	require.NoError(t, err)
	defer unclaimed.Close()
	require.NoError(t, unclaimed.SetDeadline(time.Now().Add(waitTimeout)))
	expectReset(t, "a preconnect that no application claims", unclaimed)

	expectText(t, user.runScript(t, fmt.Sprintf("curl -sS https://%[1]s; curl -sS https://%[1]s", originName)), originText+originText)
	expectText(t, user.runScript(t, "! curl -sS https://"+refusing.getDNSName()), "(7) Failed to connect")
	expectText(t, user.runScript(t, "! curl -sS https://absent"+destinationDomain), "(6) Could not resolve")
}
