//go:build unix

package bridge

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/bridgetest"
	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// revokedSequence follows that of a test cluster's first manifest.
const revokedSequence = 2

// revokeBridge gives only that node the proof, as a peer would.
func (c *testCluster) revokeBridge(name string) {
	var keyHashes []byte
	for _, node := range c.Manifest.Nodes {
		if hash := cluster.HashKey(node.PublicKey); node.Name != name {
			keyHashes = append(keyHashes, hash[:]...)
		}
	}
	c.nodes[name].member.AddRevocationProof(c.Signer.Sign("pathfrost member list v1\x00", revokedSequence, keyHashes))
}

// signManifest returns a manifest with every node that is newer than the revocation.
func (c *testCluster) signManifest() []byte {
	signed, err := cluster.SignManifest(c.Signer, revokedSequence+1, *c.Manifest.Directory, c.Manifest.Nodes, c.Secrets, cluster.History{})
	require.NoError(c.t, err)
	return signed
}

func (c *testClient) waitForNoPath() {
	c.cluster.t.Helper()
	require.WaitUntil(c.cluster.t, waitTimeout, "the client has no path", func() bool { return len(c.Stats().Paths) == 0 })
}

func TestNoGenerationOfARevokedBridgeServesUntilItIsReadmitted(t *testing.T) {
	fulltier.Require(t)
	c := startUpgradableCluster(t, 1, nil)
	oldClient, oldStream := c.startChat("bridge-1")
	old := c.upgradeNode("bridge-1")
	newClient, newStream := c.startChat("bridge-1")
	newest := c.nodes["bridge-1"]
	c.revokeBridge("bridge-1")
	oldClient.waitForNoPath()
	newClient.waitForNoPath()
	require.WaitUntil(t, waitTimeout, "no carrier is left", func() bool { return old.ingress.carriers.countCarriers()+newest.ingress.carriers.countCarriers() == 0 })
	if hop, err := bridgetest.DialCarrier(t.Context(), newest.url, nil, c.issueToken()); err == nil {
		_ = hop.Close()
		t.Fatal("the revoked bridge accepted a WebSocket")
	}

	require.NoError(t, newest.member.Update(c.signManifest()))
	require.WaitUntil(t, waitTimeout, "the old generation is readmitted", func() bool { return !old.member.IsRevoked() })
	oldClient.addPath("bridge-1")
	newClient.addPath("bridge-1")
	startEcho(t, oldStream, 1000)()
	startEcho(t, newStream, 1000)()
}

func TestRevocationRecordStopsEveryGeneration(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	oldClient, _ := c.startChat("bridge-1")
	c.upgradeNode("bridge-1")
	newClient, _ := c.startChat("bridge-1")
	c.nodes["bridge-1"].member.AddRevocations(cluster.SignRevocations(c.Signer, []cluster.Key{cluster.HashKey(c.Nodes["bridge-1"].PublicKey)}))
	oldClient.waitForNoPath()
	newClient.waitForNoPath()
}

func TestRevokedBridgeClosesCarriersWithoutTheEndSignal(t *testing.T) {
	c := startCluster(t, 1, nil)
	hop := c.dialHop("bridge-1", c.issueToken())
	c.waitForMetrics(c.nodes["bridge-1"], "bridge_carriers 1")
	c.revokeBridge("bridge-1")
	c.waitForMetrics(c.nodes["bridge-1"], "bridge_carriers 0")
	for datagrams, err := hop.ReadDatagrams(); err == nil; datagrams, err = hop.ReadDatagrams() {
		if _, signals := carrier.ExtractHopSignals(datagrams); signals&carrier.SignalEnd != 0 {
			t.Fatal("the relay got SignalEnd, expected only a close")
		}
	}
}

func TestLaggingBridgeServesButReachesNoRevokedOwner(t *testing.T) {
	c := startCluster(t, 2, nil)
	forwarded := c.newClient()
	forwarded.addPath("bridge-2", "bridge-2")
	_, localStream := c.startChat("bridge-2")
	spare := c.dialCarrier("bridge-2")
	c.revokeBridge("bridge-1")
	// This list is newer than the manifest of bridge-2, and contains it.
	c.nodes["bridge-2"].member.AddRevocationProof(c.nodes["bridge-1"].member.GetRevocationProof())
	forwarded.waitForNoPath()
	if _, err := forwarded.connect(spare); err == nil {
		t.Error("the revoked owner accepted a forwarded path")
	}
	c.nodes["bridge-2"].enforceRevocation()
	startEcho(t, localStream, 1000)()
}

func TestRevokedBridgeStaysRevokedAfterARestartWithoutPeers(t *testing.T) {
	c := startCluster(t, 1, nil)
	reopenMember := func() *cluster.Member {
		member, err := cluster.OpenOffline(c.Nodes["bridge-1"].StateDirectory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return member
	}
	c.revokeBridge("bridge-1")
	restarted := reopenMember()
	if !restarted.IsRevoked() {
		t.Fatal("IsRevoked is false after a restart, expected the stored proof to apply")
	}
	require.NoError(t, restarted.Update(c.signManifest()))
	if reopenMember().IsRevoked() {
		t.Error("IsRevoked is true after a readmission and a restart")
	}
}

func TestRevokedBridgeStopsAnOldProcessThatIgnoresTheProof(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	newest := c.nodes["bridge-1"]
	conn, err := newest.member.DialSelf(t.Context(), newest.generation.GetAddress(), generation.ReportProtocol)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	decoder := json.NewDecoder(conn)
	fetchDrainDeadline := func() *time.Time {
		var directive generation.Directive
		require.NoError(t, errors.Join(json.NewEncoder(conn).Encode(generation.Report{}), decoder.Decode(&directive)))
		return directive.DrainDeadline
	}
	if deadline := fetchDrainDeadline(); deadline != nil {
		t.Fatalf("DrainDeadline is %v before the revocation, expected nil", deadline)
	}
	c.revokeBridge("bridge-1")
	if deadline := fetchDrainDeadline(); !hasPassed(deadline) {
		t.Fatalf("DrainDeadline is %v, expected a time in the past", deadline)
	}
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the link stays open, expected the close that stops a draining process")
	}
}
