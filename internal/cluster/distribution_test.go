package cluster_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// signFork signs nodes as another copy of the operator directory would.
func signFork(t *testing.T, c *clustertest.Cluster, sequence uint32, nodes []cluster.Node) *cluster.Manifest {
	signed, err := cluster.SignManifest(c.Signer, sequence, directory.Directory{Fronts: c.Manifest.Directory.Fronts}, nodes, c.Secrets, cluster.History{})
	require.NoError(t, err)
	manifest, err := cluster.ParseManifest(c.RootKey, signed)
	require.NoError(t, err)
	return manifest
}

func publishTo(t *testing.T, node *clustertest.Node, manifest *cluster.Manifest) error {
	return cluster.NewCaller(node.Member.Certificate()).Publish(t.Context(), node.Node, manifest)
}

func waitForSavedManifest(t *testing.T, node *clustertest.Node, expected *cluster.Manifest) {
	require.WaitUntil(t, 3*time.Minute, node.Name+" has saved the manifest", func() bool {
		saved, _ := os.ReadFile(filepath.Join(node.StateDirectory, cluster.ManifestFileName))
		return bytes.Equal(saved, expected.Signed)
	})
}

func TestHigherVersionDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	fork := signFork(t, c, 9, c.Manifest.Nodes)
	c.Publish(t, "bridge-1")
	broker := c.Nodes["broker-1"]
	require.NoError(t, publishTo(t, broker, fork))
	restarted, err := cluster.OpenOffline(broker.StateDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for _, member := range []*cluster.Member{broker.Member, restarted} {
		if _, isListed := member.View().FindNode("bridge-1"); isListed {
			t.Errorf("version %#x has readmitted bridge-1", member.View().Directory.Version)
		}
	}
}

func TestTwoManifestsOfOneVersionConverge(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Brokers: 2})
	first, second := signFork(t, c, 2, c.Manifest.Nodes), signFork(t, c, 2, c.Manifest.Nodes)
	if firstDigest, secondDigest := first.GetDigest(), second.GetDigest(); bytes.Compare(firstDigest[:], secondDigest[:]) > 0 {
		first, second = second, first
	}
	require.NoError(t, errors.Join(c.Nodes["broker-1"].Member.Update(first.Signed), c.Nodes["broker-2"].Member.Update(second.Signed)))
	serveNodes(t, c)
	for _, node := range c.Nodes {
		waitForSavedManifest(t, node, second)
	}
	if err := publishTo(t, c.Nodes["broker-1"], first); !errors.Is(err, cluster.ErrOutdated) {
		t.Errorf("publishing the other manifest gives %v, expected ErrOutdated", err)
	}
}

func TestRevocationRecordSpreadsFromOneNodeAndClosesLinks(t *testing.T) {
	t.Parallel()
	c, foreign := startCluster(t), clustertest.New(t, clustertest.Options{Brokers: 1})
	revoked, probe := c.Nodes["bridge-1"], c.Nodes["probe-1"].Member
	link, err := revoked.Member.Dial(t.Context(), "broker-1", "echo")
	require.NoError(t, err)
	defer link.Close()
	keys := []cluster.Key{cluster.HashKey(revoked.PublicKey)}
	if probe.AddRevocations(cluster.SignRevocations(foreign.Signer, keys)); len(probe.View().Nodes) != len(c.Nodes) || exchangeEcho(link) != nil {
		t.Fatal("a record under another root key was accepted, or the link does not work")
	}
	probe.AddRevocations(cluster.SignRevocations(c.Signer, keys))
	require.WaitUntil(t, 3*time.Minute, "the link is closed and the node knows that it is revoked", func() bool {
		return exchangeEcho(link) != nil && revoked.Member.IsRevoked()
	})
	certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
	require.NoError(t, err)
	if report, err := cluster.FetchLinkReport(t.Context(), certificate, probe.View().Self); err != nil || strings.Join(report.RevokedNames, ",") != revoked.Name {
		t.Errorf("report is %+v with error %v, expected %s in RevokedNames", report, err, revoked.Name)
	}
}

func TestServingNodesCatchUp(t *testing.T) {
	t.Parallel()
	for name, node := range startCluster(t).Nodes {
		require.WaitUntil(t, 3*time.Minute, name+" has caught up", node.Member.IsCaughtUp)
	}
}

func TestQuorumOverlapsEveryMajorityAfterAMinorityLosesItsDisks(t *testing.T) {
	for _, test := range []struct {
		voterCount, answerCount, unverifiedCount int
		expected                                 bool
	}{
		{1, 1, 1, true}, {2, 1, 0, false}, {3, 2, 0, true}, {3, 2, 1, false}, {3, 3, 3, true}, {4, 2, 0, false},
		{4, 3, 3, true}, {5, 3, 0, true}, {5, 3, 1, false}, {5, 4, 1, true}, {5, 4, 2, false}, {5, 5, 5, true},
	} {
		if cluster.HasQuorum(test.voterCount, test.answerCount, test.unverifiedCount) != test.expected {
			t.Errorf("HasQuorum is wrong for %+v", test)
		}
	}
}

func FuzzVoteRequest(f *testing.F) {
	c := clustertest.New(f, clustertest.Options{Brokers: 2})
	member, peerKey := c.Nodes["broker-1"].Member, c.Nodes["broker-2"].PublicKey
	f.Add(cluster.SignRevocations(c.Signer, []cluster.Key{{}}), cluster.SignReservation(c.Signer, 2))
	f.Fuzz(func(t *testing.T, revocations, reservation []byte) {
		request, err := json.Marshal(map[string][]byte{"Revocations": revocations, "Reservation": reservation})
		require.NoError(t, err)
		member.HandleRequest(peerKey, "pathfrost-vote/1", revocations)
		var vote cluster.Vote
		require.NoError(t, json.Unmarshal(member.HandleRequest(peerKey, "pathfrost-vote/1", request), &vote))
		if vote.IsGranted || vote.Reservation != nil || len(member.View().Nodes) != 2 {
			t.Fatalf("a peer has reserved a version or revoked a node: %+v", vote)
		}
	})
}

func TestManifestSpreadsFromANodeThatNoPeerKnows(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Brokers: 2})
	require.NoError(t, c.Nodes["broker-1"].Member.Update(signFork(t, c, 2, c.Manifest.Nodes[:1]).Signed))
	expected := signFork(t, c, 3, c.Manifest.Nodes)
	require.NoError(t, c.Nodes["broker-2"].Member.Update(expected.Signed))
	serveNodes(t, c)
	waitForSavedManifest(t, c.Nodes["broker-1"], expected)
}

func TestFailedSaveIsReportedAndRetried(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Brokers: 1})
	serveNodes(t, c)
	node := c.Nodes["broker-1"]
	path := filepath.Join(node.StateDirectory, cluster.ManifestFileName)
	require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	c.Sign(t)
	for range 2 {
		if err := publishTo(t, node, c.Manifest); err == nil || node.Member.View().GetDigest() != c.Manifest.GetDigest() {
			t.Errorf("error is %v, expected a failed save of a manifest that is in use", err)
		}
	}
	certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
	require.NoError(t, err)
	if report, err := cluster.FetchLinkReport(t.Context(), certificate, node.Node); err != nil || report.SaveError == "" {
		t.Errorf("report is %+v with error %v, expected a SaveError", report, err)
	}
	require.NoError(t, os.Remove(path))
	waitForSavedManifest(t, node, c.Manifest)
}

func TestRefusedSettingsDoNotStopARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	node := c.Nodes["broker-1"]
	newApply := func(applied *string, refusedText string) func(*cluster.View) error {
		return func(view *cluster.View) error {
			if strings.Contains(view.Self.Settings, refusedText) {
				return errors.New("private detail")
			}
			*applied = view.Self.Settings
			return nil
		}
	}
	require.NoError(t, node.Member.WatchSettings(newApply(new(string), "UK")))
	c.SetSettings(cluster.RoleBroker, "country = 'GB'")
	c.Publish(t)
	previous := c.Manifest
	c.SetSettings(cluster.RoleBroker, "country = 'UK'")
	c.Publish(t)
	conn, err := cluster.DialNode(t.Context(), node.Member.Certificate(), node.Node, "pathfrost-publish/2")
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(previous.Signed)
	var reply bytes.Buffer
	require.NoError(t, errors.Join(err, conn.CloseWrite()))
	if _, _ = reply.ReadFrom(conn); reply.Len() == 0 || strings.Contains(reply.String(), "private detail") {
		t.Errorf("the sender of an old manifest got the reply %q", &reply)
	}

	restarted, err := cluster.OpenOffline(node.StateDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var applied string
	if err := restarted.WatchSettings(newApply(&applied, "UK")); err != nil || applied != "country = 'GB'" {
		t.Errorf("the node starts with %q and error %v, expected the last settings that it accepted", applied, err)
	}
	if restarted.WatchSettings(newApply(&applied, "country")) == nil {
		t.Error("the node starts although neither the current nor the last settings can be applied")
	}
}

func TestNodesCatchUpOnceASilentMajorityAnswers(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{Brokers: 2})
	// broker-2 answers but never dials, and closes its first connections.
	early, late := c.Nodes["broker-1"], c.Nodes["broker-2"]
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	servers.Go(func() { _ = early.Member.Serve(t.Context(), early.Listener, nil) })
	for range 6 {
		conn, err := late.Listener.Accept()
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	if early.Member.IsCaughtUp() {
		t.Fatal("broker-1 has caught up without an answer")
	}
	servers.Go(func() { _ = late.Member.ServeLinks(t.Context(), late.Listener, nil) })
	require.WaitUntil(t, time.Minute, "broker-1 has caught up", early.Member.IsCaughtUp)
}
