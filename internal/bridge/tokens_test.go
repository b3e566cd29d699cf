package bridge

import (
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func (c *testCluster) issueSignedToken(signerName string, issueTime time.Time) []byte {
	keys := token.NewKeys(c.Secrets.BridgeSecret)
	match, _ := bridgetest.IssueToken(keys)
	return keys.IssueMatchToken(token.SignMatch(match, c.Nodes[signerName].Member.PrivateKey()), issueTime)
}

// pingBridge returns the reply, or 0 if hop closes first, and the last token that precedes it.
func pingBridge(hop carrier.Conn) (reply carrier.HopSignal, renewed []byte) {
	carrier.WriteHopSignal(hop, carrier.SignalPing)
	for reply == 0 {
		datagrams, err := hop.ReadDatagrams()
		if err != nil {
			break
		}
		datagrams, received := carrier.ExtractRenewedToken(datagrams)
		if received != nil {
			renewed = received
		}
		_, reply = carrier.ExtractHopSignals(datagrams)
	}
	return reply, renewed
}

func (c *testCluster) dialAdmittedHop(ingress string, matchToken []byte) carrier.Conn {
	c.t.Helper()
	hop := c.dialHop(ingress, matchToken)
	if reply, _ := pingBridge(hop); reply != carrier.SignalPong {
		c.t.Fatalf("%s answers the token with signal %d, expected %d", ingress, reply, carrier.SignalPong)
	}
	return hop
}

func waitForRenewedToken(t *testing.T, hop carrier.Conn) (renewed []byte) {
	t.Helper()
	require.WaitUntil(t, waitTimeout, "the token is renewed", func() bool {
		_, renewed = pingBridge(hop)
		return renewed != nil
	})
	return renewed
}

func TestMatchCanRedialAfterEachRevocation(t *testing.T) {
	c := newCluster(t, 4)
	c.startNode("bridge-1")
	c.startNode("bridge-2")
	hop := c.dialAdmittedHop("bridge-1", c.issueSignedToken("broker-1", time.Now()))
	c.Publish(t, "bridge-3")
	hop = c.dialAdmittedHop("bridge-2", waitForRenewedToken(t, hop))
	c.Publish(t, "bridge-4")
	_, err := c.newClient().connect(path.NewMux(c.dialAdmittedHop("bridge-1", waitForRenewedToken(t, hop))))
	require.NoError(t, err)
}

func TestTokenThatARevokedNodeCouldForgeIsNotRenewed(t *testing.T) {
	for _, revokedName := range []string{"broker-1", "bridge-2"} {
		t.Run(revokedName, func(t *testing.T) {
			c := newCluster(t, 2)
			ingress, keys := c.startNode("bridge-1"), token.NewKeys(c.Secrets.BridgeSecret)
			altered, err := keys.VerifyMatchToken(c.issueSignedToken("broker-1", time.Now()), time.Now())
			require.NoError(t, err)
			altered.ID[0]++
			hops := map[string]carrier.Conn{
				"its own signature":         c.dialAdmittedHop("bridge-1", c.issueSignedToken(revokedName, time.Now())),
				"no signature":              c.dialAdmittedHop("bridge-1", c.issueToken()),
				"another match's signature": c.dialAdmittedHop("bridge-1", keys.IssueMatchToken(altered, time.Now())),
			}
			c.Publish(t, revokedName)
			for _, delay := range []time.Duration{0, 2 * maxRenewalInterval} {
				ingress.ingress.renewTokens(time.Now().Add(delay))
			}
			for name, hop := range hops {
				if reply, renewed := pingBridge(hop); reply != carrier.SignalPong || renewed != nil {
					t.Errorf("the token with %s got signal %d and a token of %d bytes, expected only a pong", name, reply, len(renewed))
				}
			}
		})
	}
}

func TestTokenIsRenewedOnlyOnACarrierThatStaysOpen(t *testing.T) {
	c := startCluster(t, 1, nil)
	hop := c.dialAdmittedHop("bridge-1", c.issueSignedToken("broker-1", time.Now().Add(-token.Lifetime/2)))
	c.nodes["bridge-1"].ingress.renewTokens(time.Now().Add(maxRenewalInterval / 2))
	if _, renewed := pingBridge(hop); renewed != nil {
		t.Fatalf("the token was renewed before %v", maxRenewalInterval)
	}
	c.nodes["bridge-1"].ingress.renewTokens(time.Now().Add(maxRenewalInterval))
	_, err := token.NewKeys(c.Secrets.BridgeSecret).VerifyMatchToken(waitForRenewedToken(t, hop), time.Now().Add(token.Lifetime))
	require.NoError(t, err)
}

func TestRenewalOfAVoidTokenIsRepeated(t *testing.T) {
	c := newCluster(t, 2)
	ingress := c.startNode("bridge-1")
	hop := c.dialAdmittedHop("bridge-1", c.issueSignedToken("broker-1", time.Now()))
	c.Publish(t, "bridge-2")
	waitForRenewedToken(t, hop)
	ingress.ingress.renewTokens(time.Now().Add(maxRenewalInterval / 10))
	c.dialAdmittedHop("bridge-1", waitForRenewedToken(t, hop))
}

// waitForRedialSignal returns the last token that precedes the signal.
func waitForRedialSignal(t *testing.T, hop carrier.Conn) (renewed []byte) {
	t.Helper()
	defer time.AfterFunc(waitTimeout, func() { _ = hop.Close() }).Stop()
	for signals := carrier.HopSignal(0); signals&carrier.SignalRedial == 0; {
		datagrams, err := hop.ReadDatagrams()
		require.NoError(t, err)
		datagrams, received := carrier.ExtractRenewedToken(datagrams)
		if received != nil {
			renewed = received
		}
		_, signals = carrier.ExtractHopSignals(datagrams)
	}
	return renewed
}

func TestMatchWithAVoidTokenLeavesAnOldProcess(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	hop := c.dialAdmittedHop("bridge-1", c.issueSignedToken("broker-1", time.Now()))
	c.Publish(t, "broker-1")
	for range 2 {
		old := c.upgradeNode("bridge-1")
		handoverToken := waitForRedialSignal(t, hop)
		next := c.dialAdmittedHop("bridge-1", handoverToken)
		require.NoError(t, hop.Close())
		c.waitForExit(old)
		hop = next
		if _, err := token.NewKeys(c.Secrets.BridgeSecret).VerifyMatchToken(handoverToken, time.Now().Add(handoverTokenLifetime+time.Second)); !errors.Is(err, token.ErrExpired) {
			t.Fatalf("after %v the token gives error %v, expected %v", handoverTokenLifetime, err, token.ErrExpired)
		}
	}
	c.nodes["bridge-1"].ingress.renewTokens(time.Now().Add(2 * maxRenewalInterval))
	if _, renewed := pingBridge(hop); renewed != nil {
		t.Error("the handover token was renewed")
	}
}
