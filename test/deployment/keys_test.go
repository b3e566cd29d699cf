//go:build lab

package deployment_test

import (
	"fmt"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestSeizedBrokerIsRevokedWhileItRunsAndTheFrontListsIt(t *testing.T) {
	t.Parallel()
	s := newService(t, 3, 1)
	s.startServers(t)
	oldLink, seized := s.readLink(t), s.brokers[2]
	firstRelay := s.startRelay(t, s.addHomeHost(t, "relay-1"), "")
	user := s.addHomeHost(t, "user")
	user.startClient(t, oldLink+" --max-matches 1")
	user.waitForOrigin(t)

	delete(s.entries, seized.name)
	expectText(t, s.publish(t), "revoked broker-3", "saved on 4 of 4 nodes")
	runSubtests(t, map[string]func(*testing.T){
		"check finds the front's stale entry": func(t *testing.T) {
			// nginx leaves the broker out for 10 s once it has refused a relay, so the routes may pass.
			expectText(t, s.operator.runScript(t, "! pathfrost check pamir"), "FAIL front-1 brokers", "remove the revoked broker broker-3")
		},
		"service continues": func(t *testing.T) {
			lateUser := s.addHomeHost(t, "late-user")
			lateUser.startClient(t, oldLink+" --max-matches 1")
			lateUser.waitForOrigin(t)
			// From here on every party has the new key, so the seized node can open no offer.
			assignmentCount := strings.Count(seized.readLog(t), "poll_handed_out")
			s.startRelay(t, s.addHomeHost(t, "relay-2"), "")
			firstRelay.Stop(0)
			newUser := s.addHomeHost(t, "new-user")
			newUser.startClient(t, s.readLink(t))
			newUser.waitForOrigin(t)
			user.waitForOrigin(t)
			if count := strings.Count(seized.readLog(t), "poll_handed_out") - assignmentCount; count > 0 {
				t.Errorf("the revoked broker matched %d offers", count)
			}
			s.waitForStatus(t, "1 of 1 peers")
		},
	})
}

func TestCheckReachesARevokedBrokerBehindAnIdleFront(t *testing.T) {
	t.Parallel()
	s := newService(t, 3, 1)
	s.startServers(t)
	delete(s.entries, s.brokers[2].name)
	expectText(t, s.publish(t), "revoked broker-3", "saved on 4 of 4 nodes")
	expectText(t, s.operator.runScript(t, "! pathfrost check pamir"), "FAIL front-1.service.test client route a broker behind the front has another key: remove a revoked broker")
}

func TestReplacedSigningKeyLocksOutTheOldOne(t *testing.T) {
	t.Parallel()
	s := newService(t, 2, 1)
	s.startServers(t)
	oldLink := s.readLink(t)
	s.startRelay(t, s.addHomeHost(t, "relay"), "")
	user := s.addHomeHost(t, "user")
	user.startClient(t, oldLink)
	user.waitForOrigin(t)
	// Whoever copied operator/ has published with it.
	s.operator.runScript(t, "mkdir copy; cp -r pamir/operator copy; pathfrost publish copy")
	// The operator's directory is now out of date, as a restored backup would be. No retry may overtake the nodes.
	for range 3 {
		expectText(t, s.operator.runScript(t, "! pathfrost publish pamir"), "replace the signing key")
	}

	expectText(t, s.operator.runScript(t, "pathfrost delegate --serial 2 $SHARED/root.key signing.key; mv signing.key pamir/operator; pathfrost publish pamir"), "saved on 4 of 4 nodes")
	s.waitForStatus(t, "bridge-1 ready")
	expectText(t, s.operator.runScript(t, "! pathfrost status copy"), "4 of 4 nodes are unreachable")
	s.operator.runScript(t, "! pathfrost publish copy")
	user.waitForOrigin(t)
	lateUser := s.addHomeHost(t, "late-user")
	lateUser.startClient(t, oldLink)
	lateUser.waitForOrigin(t)
}

// startPebble runs Let's Encrypt's test authority, which validates each name over the lab's network.
func (s *service) startPebble(t *testing.T) *host {
	authority := s.addHost(t, network.HostConfig{Name: "pebble"})
	writeFile(t, authority.getPath("pebble.json"), fmt.Sprintf(
		`{"pebble": {"listenAddress": ":443", "managementListenAddress": ":15000", "certificate": "%[1]s.crt", "privateKey": "%[1]s.key", "httpPort": 80, "tlsPort": 443}}`, s.getPath("server")))
	authority.startScript(t, fmt.Sprintf("PEBBLE_VA_NOSLEEP=1 PEBBLE_WFE_NONCEREJECT=0 exec pebble -config pebble.json -dnsserver %s:53", s.nameServer.GetAddress()))
	authority.waitForListener(t, 15000)
	authority.waitForListener(t, 443)
	s.operator.runScript(t, fmt.Sprintf("root=$(curl -sSf https://%s:15000/roots/0); echo \"$root\" >> $SHARED/roots.crt", authority.getDNSName()))
	return authority
}

func TestNodesGetCertificatesByACME(t *testing.T) {
	t.Parallel()
	s := newService(t, 1, 1)
	authority := s.startPebble(t)

	front := s.addFront(t, "front-2", certificateSetting+"relay_url = 'https://relays"+serviceDomain+"'\n")
	s.addName("relays"+serviceDomain, front.GetAddress())
	delete(s.entries, s.front.name)
	for name, entry := range s.entries {
		s.entries[name] = strings.Replace(entry, certificateSetting, fmt.Sprintf("settings.tls.acme_directory_url = 'https://%s/dir'\n", authority.getDNSName()), 1) +
			"settings.metrics_listen = '127.0.0.1:9100'\n"
	}
	s.runInit(t)
	// One node at a time, because Pebble 2.4 deadlocks on about 1% of concurrent orders.
	issuedCount := 0
	for index, node := range []*host{s.brokers[0], s.bridges[0], s.probe, front} {
		s.startNode(t, node)
		require.WaitUntil(t, waitTimeout, node.name+" is ready", func() bool {
			_, err := node.tryScript(t, "curl -sf http://127.0.0.1:9100/readyz")
			return err == nil
		})
		// Nobody has visited the node, and it is ready only with a certificate for each name.
		issuedCount += []int{0, 1, 1, 2}[index]
		if count := strings.Count(authority.readLog(t), "Issued certificate"); count != issuedCount {
			t.Fatalf("%s is ready after %d certificates, expected %d; its log:\n%s", node.name, count, issuedCount, node.readLog(t))
		}
	}
	s.operator.runScript(t, "pathfrost check pamir")
	s.startRelay(t, s.addHomeHost(t, "relay"), "")
	user := s.addHomeHost(t, "user")
	user.startClient(t, s.readLink(t))
	user.waitForOrigin(t)
}
