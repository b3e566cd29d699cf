//go:build lab

package deployment_test

import "testing"

func TestTUNAnswersServerFailureIfTheNameServerOfTheExitIsSilent(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	s.startServers(t)
	relay, user := s.addHomeHost(t, "relay"), s.addHomeHost(t, "user")
	s.startRelay(t, relay, "")
	user.startTUN(t, s.readLink(t))
	user.waitForSuccess(t, "curl -sS https://"+originName)
	s.nameServer.runScript(t, `nft 'add table inet test; add chain inet test input { type filter hook input priority 0; }; add rule inet test input udp dport 53 drop'`)
	for _, transport := range []string{"+notcp", "+tcp"} {
		expectText(t, user.runScript(t, "dig +tries=1 +time=30 "+transport+" silent"+destinationDomain+" || true"), "status: SERVFAIL")
	}
}
