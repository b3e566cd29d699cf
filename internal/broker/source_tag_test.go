package broker

import (
	"net/netip"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// requireSourceTag returns the tag in the signed token of a new match of client.
func (c *testCluster) requireSourceTag(client *testClient, relays []*testRelay) token.SourceTag {
	c.t.Helper()
	answer := client.requireMatch(signaling.KindNew)
	relay := findRelay(relays, answer)
	relay.connect(answer.Match)
	offers := relay.listOffers()
	match, err := token.NewKeys(c.deployment.Secrets.BridgeSecret).VerifyMatchToken(offers[len(offers)-1].MatchToken, time.Now())
	if err != nil || !match.IsSignedByBroker(c.deployment.Manifest) {
		c.t.Fatalf("the token's error is %v, expected a token with a broker's signature", err)
	}
	forged := match
	if forged.Source[len(forged.Source)-1]++; forged.IsSignedByBroker(c.deployment.Manifest) {
		c.t.Fatal("the signature does not cover the source tag")
	}
	return match.Source
}

func TestMatchTokensOfOnePrefixHaveOneSourceTag(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 2}, func(c *testCluster) {
		relays := c.startRelays(2, relayOptions{class: nat.Open, capacity: 4, node: 0})
		// The neighbor's offer reaches the relays by a claim between brokers.
		client, neighbor, stranger, local := c.newClient(nat.Open, 0), c.newClient(nat.Open, 1), c.newClient(nat.Open, 0), c.newClient(nat.Open, 0)
		neighbor.transport.address, local.transport.address = client.transport.address.Next(), netip.MustParseAddr("10.0.0.1")
		tag := c.requireSourceTag(client, relays)
		if other := c.requireSourceTag(neighbor, relays); other != tag || tag == (token.SourceTag{}) {
			c.t.Errorf("one prefix has the tags %x and %x", tag, other)
		}
		if c.requireSourceTag(stranger, relays) == tag {
			c.t.Error("two prefixes have one tag")
		}
		if other := c.requireSourceTag(local, relays); other != (token.SourceTag{}) {
			c.t.Errorf("a private address has the tag %x, expected zero", other)
		}
	})
}

func TestSourceTagChangesDailyAndOpensOnlyAtBrokers(t *testing.T) {
	deployment := clustertest.New(t, clustertest.Options{Brokers: 3, Bridges: 1})
	broker := &Broker{member: deployment.Nodes["broker-1"].Member}
	keys := newKeyring(broker.member.View())
	broker.keys.Store(keys)
	from, now := keys.hashAddress(netip.MustParseAddr("11.0.0.1")), time.Now()
	tag := keys.sealSourceTag(from, "IR", now)
	if next := keys.sealSourceTag(from, "IR", now.Add(24*time.Hour)); [8]byte(next[sourceDaySize:]) == [8]byte(tag[sourceDaySize:]) {
		t.Errorf("the tags of two days are %x and %x", tag, next)
	}
	expectValidity := func(keys *keyring, tag token.SourceTag, expected bool) {
		t.Helper()
		opened, country, isValid := keys.openSourceTag(tag)
		if isValid != expected || isValid && (opened.getPrefixKey() != from.getPrefixKey() || country != "IR") {
			t.Errorf("the tag opens as %+v in %q with validity %v, expected validity %v", opened, country, isValid, expected)
		}
	}
	expectValidity(keys, tag, true)
	expectValidity(&keyring{sourceSecrets: [][32]byte{deployment.Nodes["bridge-1"].Member.View().BrokerSecret, deployment.Secrets.BridgeSecret}}, tag, false)
	for index := range tag {
		changed := tag
		changed[index] ^= 1
		expectValidity(keys, changed, false)
	}
	deployment.Publish(t, "broker-2")
	expectValidity(broker.getKeys(), tag, true)
	deployment.Publish(t)
	expectValidity(broker.getKeys(), tag, true)
	deployment.Publish(t, "broker-3")
	expectValidity(broker.getKeys(), tag, false)
}
