package cluster_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startCluster(t *testing.T) *clustertest.Cluster {
	c := clustertest.New(t, clustertest.Options{Brokers: 2, Bridges: 1, Probes: 1})
	serveNodes(t, c)
	return c
}

func serveNodes(t *testing.T, c *clustertest.Cluster) {
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, node := range c.Nodes {
		servers.Go(func() {
			_ = node.Member.Serve(t.Context(), node.Listener, map[string]cluster.Handler{
				"echo": func(_ context.Context, conn *cluster.Conn) { _, _ = io.Copy(conn, conn) },
				cluster.StatusProtocol: cluster.NewStatusHandler(func(output io.Writer) error {
					_, err := io.WriteString(output, "metrics")
					return err
				}),
			})
		})
	}
}

func exchangeEcho(conn *cluster.Conn) error {
	_, writeError := conn.Write([]byte{1})
	_, readError := io.ReadFull(conn, make([]byte, 1))
	return errors.Join(writeError, readError)
}

func TestEachRoleHoldsOnlyItsSecrets(t *testing.T) {
	c := startCluster(t)
	for name, expected := range map[string]cluster.Secrets{"broker-1": c.Secrets, "bridge-1": {BridgeSecret: c.Secrets.BridgeSecret}, "probe-1": {}} {
		if c.Nodes[name].Member.View().Secrets != expected {
			t.Errorf("%s holds the wrong secrets", name)
		}
	}
}

func TestRevocationClosesLinksAndRefusesNewOnes(t *testing.T) {
	c := startCluster(t)
	revoked := c.Nodes["bridge-1"].Member
	existing, err := revoked.Dial(t.Context(), "broker-1", "echo")
	if err != nil || exchangeEcho(existing) != nil {
		t.Fatalf("link before revocation: %v", err)
	}
	defer existing.Close()
	c.Publish(t, "bridge-1")
	if exchangeEcho(existing) == nil {
		t.Error("an existing link survived revocation")
	}
	if conn, err := revoked.Dial(t.Context(), "broker-1", "echo"); err == nil {
		defer conn.Close()
		if exchangeEcho(conn) == nil {
			t.Error("a revoked node opened a link")
		}
	}
	if _, err := c.Nodes["broker-1"].Member.Dial(t.Context(), "bridge-1", "echo"); !errors.Is(err, cluster.ErrNotMember) {
		t.Errorf("dial of a revoked node: %v, expected ErrNotMember", err)
	}
}

func TestPublicationToOneNodeReachesAllAndCannotBeRolledBack(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t)
	certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	previous := c.Manifest
	c.Sign(t)
	if err := cluster.NewCaller(certificate).Publish(t.Context(), c.Nodes["probe-1"].Node, c.Manifest); err != nil {
		t.Fatal(err)
	}
	if cluster.NewCaller(certificate).Publish(t.Context(), c.Nodes["probe-1"].Node, previous) == nil {
		t.Error("an older manifest was reported as saved")
	}
	restarted, err := cluster.Open(c.Nodes["broker-2"].StateDirectory, slog.New(slog.DiscardHandler))
	if err != nil || restarted.View().Directory.Version != c.Manifest.Directory.Version {
		t.Errorf("a node with an old disk did not catch up: %v", err)
	}
	for name, node := range c.Nodes {
		for changed := node.Member.Changed(); node.Member.View().Directory.Version != c.Manifest.Directory.Version; {
			select {
			case <-changed:
			case <-time.After(3 * time.Minute):
				t.Fatalf("%s did not fetch the manifest", name)
			}
		}
	}
}

func TestForeignOperatorIsRefused(t *testing.T) {
	c, foreign := startCluster(t), clustertest.New(t, clustertest.Options{Brokers: 1})
	foreign.Sign(t)
	broker := c.Nodes["broker-1"]
	if cluster.NewCaller(foreign.Nodes["broker-1"].Member.Certificate()).Publish(t.Context(), broker.Node, foreign.Manifest) == nil {
		t.Error("a manifest under another root was accepted")
	}
	impostor := broker.Node
	impostor.LinkAddress = c.Nodes["broker-2"].LinkAddress
	if _, err := cluster.DialNode(t.Context(), broker.Member.Certificate(), impostor, "echo"); err == nil {
		t.Error("a node with another key was accepted")
	}
}

func TestOnlyTheOperatorReadsStatus(t *testing.T) {
	c := startCluster(t)
	certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	if status, err := cluster.FetchStatus(t.Context(), certificate, c.Nodes["broker-1"].Node); err != nil || string(status) != "metrics" {
		t.Errorf("operator read %q, %v", status, err)
	}
	if status, _ := cluster.FetchStatus(t.Context(), c.Nodes["bridge-1"].Member.Certificate(), c.Nodes["broker-1"].Node); len(status) > 0 {
		t.Errorf("a bridge read %q", status)
	}
}

func FuzzParseManifest(f *testing.F) {
	c := clustertest.New(f, clustertest.Options{Brokers: 1})
	const headerSize, signatureSize = 105, 64
	f.Add(c.Manifest.Signed[headerSize : len(c.Manifest.Signed)-signatureSize])
	f.Fuzz(func(t *testing.T, payload []byte) {
		manifest, err := cluster.ParseManifest(c.RootKey, c.Signer.Sign("pathfrost manifest v1\x00", 1, payload))
		if err == nil && manifest.Directory.BrokerKey != c.Manifest.Directory.BrokerKey {
			t.Fatal("a directory that the operator did not sign was accepted")
		}
	})
}

func TestSilentConnectionsDoNotBlockPublication(t *testing.T) {
	c := startCluster(t)
	node := c.Nodes["broker-1"].Node
	for range 1100 {
		conn, err := net.Dial("tcp", node.LinkAddress)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	c.Sign(t, "bridge-1")
	if err := cluster.NewCaller(certificate).Publish(t.Context(), node, c.Manifest); err != nil {
		t.Fatal(err)
	}
}

func TestOneMemberHoldsBoundedLinks(t *testing.T) {
	c := startCluster(t)
	openLink := func(name string) error {
		conn, err := c.Nodes[name].Member.Dial(t.Context(), "broker-1", "echo")
		if err != nil {
			return err
		}
		t.Cleanup(func() { _ = conn.Close() })
		return exchangeEcho(conn)
	}
	linkCount := 0
	for linkCount < 300 && openLink("probe-1") == nil {
		linkCount++
	}
	if err := openLink("bridge-1"); linkCount > 128 || err != nil {
		t.Fatalf("one member held %d links, expected at most 128; link of another member: %v", linkCount, err)
	}
}

func TestRevokedNodeLearnsOfItButNotTheManifest(t *testing.T) {
	c := startCluster(t)
	revoked, previousVersion := c.Nodes["bridge-1"], c.Manifest.Directory.Version
	require.NoError(t, revoked.Member.CheckMembership())
	c.Publish(t, "bridge-1")
	require.WaitUntil(t, 3*time.Minute, "the node knows that it is revoked", func() bool { return revoked.Member.CheckMembership() != nil })
	restarted, err := cluster.Open(revoked.StateDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	if err := restarted.CheckMembership(); err == nil || !strings.Contains(err.Error(), "bridge-1 is revoked") || restarted.View().Directory.Version != previousVersion {
		t.Errorf("after a restart the error is %v and the version %#x", err, restarted.View().Directory.Version)
	}
	require.NoError(t, c.Nodes["broker-1"].Member.CheckMembership())
}

func TestPublishReportsSettingsThatANodeCannotApply(t *testing.T) {
	c := startCluster(t)
	node := c.Nodes["broker-1"]
	require.NoError(t, node.Member.WatchSettings(func(view *cluster.View) error {
		_, err := cluster.ApplySettings(view, struct{}{})
		return err
	}))
	c.SetSettings(cluster.RoleBroker, "later_key = 1")
	c.Sign(t)
	if err := cluster.NewCaller(node.Member.Certificate()).Publish(t.Context(), node.Node, c.Manifest); !errors.Is(err, cluster.ErrNotApplied) || !strings.Contains(err.Error(), "later_key") {
		t.Errorf("error is %v, expected ErrNotApplied with the key", err)
	}
}
