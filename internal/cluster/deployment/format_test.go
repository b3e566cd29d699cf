package deployment

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func openReleasedDeployment(t *testing.T) *Deployment {
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, os.DirFS("testdata/format-1")))
	opened, err := Open(path)
	require.NoError(t, err)
	return opened
}

func TestReleasedDirectoryAndLinkOpenWhole(t *testing.T) {
	d := openReleasedDeployment(t)
	actual := d.Manifest.Directory
	authority, err := readAuthority(d.GetOperatorDirectory())
	require.NoError(t, err)
	secrets, err := d.ReadSecrets()
	require.NoError(t, err)
	expected := d.buildDirectory(d.Manifest.Nodes, authority)
	expected.Version, expected.Signed, expected.ProofServers = 1<<32|1, actual.Signed, nil
	expected.BrokerKey = [32]byte(cluster.DeriveBrokerKey(secrets.BrokerSecret).PublicKey().Bytes())
	if !reflect.DeepEqual(*actual, expected) || len(actual.Bridges) != 2 || len(d.Manifest.Nodes) != 5 {
		t.Errorf("directory is %+v, expected %+v", actual, expected)
	}
	text, err := os.ReadFile(filepath.Join(d.Path, LinkFileName))
	require.NoError(t, err)
	link, err := directory.ParseLink(string(text))
	require.NoError(t, err)
	if !reflect.DeepEqual(link, d.GetLink()) || link.String() != strings.TrimSpace(string(text)) {
		t.Errorf("link is %+v, expected %+v with the same text", link, d.GetLink())
	}
}

func TestReleasedKeysSignAndOpenTheNextManifest(t *testing.T) {
	d := openReleasedDeployment(t)
	expected, err := d.ReadSecrets()
	require.NoError(t, err)
	_, err = d.Sign()
	require.NoError(t, err)
	for name, expectedSecrets := range map[string]cluster.Secrets{"broker-1": expected, "bridge-1": {BridgeSecret: expected.BridgeSecret}, "probe-1": {}} {
		member, err := cluster.OpenOffline(filepath.Join(d.Path, name), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		releasedSecrets := member.View().Secrets
		require.NoError(t, member.Update(d.Manifest.Signed))
		if releasedSecrets != expectedSecrets || member.View().Secrets != expectedSecrets || member.View().Directory.Version != 1<<32|2 {
			t.Errorf("%s has other secrets than the operator, or did not adopt version 2", name)
		}
	}
	signingKeyPath := filepath.Join(t.TempDir(), SigningKeyFileName)
	require.NoError(t, Delegate(filepath.Join(d.Path, RootKeyFileName), 2, signingKeyPath))
	if rootKey, _, err := readSigningKey(signingKeyPath); err != nil || !rootKey.Equal(d.RootKey) {
		t.Errorf("root.key delegated for root key %x with error %v, expected %x", rootKey, err, d.RootKey)
	}
}

func TestReleasedUnfinishedPublishIsFinished(t *testing.T) {
	d, err := Open(copyDirectory(t, "testdata/unfinished-publish"))
	require.NoError(t, err)
	n := &testNetwork{t: t, nodes: map[string]*testNode{}}
	names := []string{"bridge-1", "bridge-3", "broker-1", "probe-1"}
	for _, name := range names {
		n.startNode(filepath.Join(d.Path, name))
	}
	denyName(d, "denied.example")
	if outcome := expectPublished(t, n.connectCopy("first", d)); !outcome.IsConfirmed || len(outcome.Manifest.ListRevokedKeys()) != 1 {
		t.Errorf("outcome is %+v, expected a confirmed manifest that keeps the revocation of bridge-2", outcome)
	}
	n.expectConvergence("denied.example", names...)
}

func TestReleasedRevocationIsNotUndoneByAHigherVersion(t *testing.T) {
	d, err := Open(copyDirectory(t, "testdata/unfinished-publish"))
	require.NoError(t, err)
	stale := openMember(t, d, "probe-1").View()
	signed, err := cluster.SignManifest(d.signer, 1<<20, *stale.Directory, stale.Nodes, cluster.Secrets{}, *stale.History)
	require.NoError(t, err)
	expectError(t, openMember(t, d, "broker-1").Update(signed), "lacks a revocation")
}

func TestReleasedClientStateOpensWhole(t *testing.T) {
	d := openReleasedDeployment(t)
	stateDirectory := filepath.Join(d.Path, "client")
	stored, err := state.Open(stateDirectory, "")
	require.NoError(t, err)
	if !bytes.Equal(stored.Current().Signed, d.Manifest.Directory.Signed) {
		t.Fatalf("the client has directory version %#x, expected the saved one", stored.Current().Version)
	}
	d.Spec.Fronts = append([]Front{{Node: Node{Name: "front-2", URL: "https://new.invalid"}, Host: "new.invalid"}}, d.Spec.Fronts...)
	_, err = d.Sign()
	require.NoError(t, err)
	_, err = stored.Update(d.Manifest.Directory.Signed)
	require.NoError(t, err)
	fronts := transport.NewClient(stored.Store, transport.Options{StateDirectory: stateDirectory})
	defer fronts.Close()
	if name := fronts.CurrentFront(); name != "127.0.0.1:16780" {
		t.Errorf("the first front is %s, expected the one in last-front", name)
	}
}
