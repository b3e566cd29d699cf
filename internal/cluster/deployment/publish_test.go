package deployment

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// serveNode answers the named node's links until the test ends. It does not poll its peers.
func serveNode(t *testing.T, d *Deployment, name string) *cluster.Member {
	member := openMember(t, d, name)
	listener, err := net.Listen("tcp", member.View().Self.LinkAddress)
	require.NoError(t, err)
	done := make(chan error, 1)
	go func() { done <- member.ServeLinks(t.Context(), listener, nil) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return member
}

// generateStoppedDeployment keeps other tests off its ports.
func generateStoppedDeployment(t *testing.T) *Deployment {
	var ports PortAllocator
	t.Cleanup(func() { _ = ports.Release() })
	d, err := Generate(NewLoopbackSpec(2, 3, &ports), t.TempDir())
	require.NoError(t, errors.Join(err, ports.Err()))
	return d
}

func generateServedDeployment(t *testing.T) (*Deployment, *cluster.Member) {
	d := generateStoppedDeployment(t)
	return d, serveNode(t, d, "broker-1")
}

func copyOperatorDirectory(t *testing.T, d *Deployment) *Deployment {
	path := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(path, OperatorDirectoryName), os.DirFS(d.GetOperatorDirectory())))
	copied, err := Open(path)
	require.NoError(t, err)
	return copied
}

func replaceSigningKey(t *testing.T, d *Deployment, rootDirectory string, serial uint32) *Deployment {
	path := filepath.Join(d.GetOperatorDirectory(), SigningKeyFileName)
	require.NoError(t, errors.Join(os.Remove(path), Delegate(filepath.Join(rootDirectory, RootKeyFileName), serial, path)))
	replaced, err := Open(d.Path)
	require.NoError(t, err)
	return replaced
}

func publishTo(t *testing.T, d *Deployment, member *cluster.Member) {
	_, err := d.Sign()
	require.NoError(t, err)
	require.NoError(t, member.Update(d.Manifest.Signed))
}

func checkNodes(ctx context.Context, d *Deployment, readmittedNames ...string) (*Plan, error) {
	plan, err := makePlan(d)
	if err != nil {
		return nil, err
	}
	return plan, d.CheckNodes(ctx, plan, readmittedNames)
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func TestOldCopyIsRefusedAfterAnyNumberOfAttempts(t *testing.T) {
	d, member := generateServedDeployment(t)
	old := copyOperatorDirectory(t, d)
	publishTo(t, d, member)
	for range 3 {
		plan, err := checkNodes(t.Context(), old)
		expectError(t, err, "which this copy did not sign")
		require.NoError(t, old.StagePlan(plan))
	}
}

func TestCopiesThatRevokeDifferentNodesAreRefused(t *testing.T) {
	d, member := generateServedDeployment(t)
	other := copyOperatorDirectory(t, d)
	d.Spec.Bridges, other.Spec.Bridges = d.Spec.Bridges[1:], other.Spec.Bridges[:1]
	publishTo(t, d, member)
	for range 2 {
		_, err := other.Sign()
		require.NoError(t, err)
	}
	_, err := checkNodes(t.Context(), other)
	expectError(t, err, "a revocation that this copy lacks")
	if d.Manifest.History.Epochs == other.Manifest.History.Epochs {
		t.Error("both copies chose the same new secret")
	}
}

func TestInterruptedOrUnansweredCheckFails(t *testing.T) {
	d, _ := generateServedDeployment(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := checkNodes(ctx, d); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected the context's", err)
	}
	d.Spec.Brokers = d.Spec.Brokers[1:]
	if _, err := checkNodes(t.Context(), d); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("error is %v, expected ErrNoAnswer", err)
	}
}

func TestReplacedKeyAndReusedSerialAreRefused(t *testing.T) {
	d, member := generateServedDeployment(t)
	old := copyOperatorDirectory(t, d)
	publishTo(t, replaceSigningKey(t, d, d.Path, 2), member)
	_, err := checkNodes(t.Context(), old)
	expectError(t, err, "a serial above 2")
	old = replaceSigningKey(t, old, d.Path, 2)
	_, err = checkNodes(t.Context(), old)
	expectError(t, err, "a serial above 2")
	for range 2 {
		_, err = old.Sign()
		require.NoError(t, err)
	}
	if err := member.Update(old.Manifest.Signed); !errors.Is(err, cluster.ErrOutdated) {
		t.Errorf("the node's error for a second key of serial 2 is %v, expected ErrOutdated", err)
	}
}

func TestRequestWithAReplacedKeyAlwaysNamesTheKey(t *testing.T) {
	t.Parallel()
	d, member := generateServedDeployment(t)
	publishTo(t, replaceSigningKey(t, d, d.Path, 2), member)
	for range 200 {
		_, err := cluster.FetchLinkReport(t.Context(), d.Certificate, member.View().Self)
		expectError(t, err, "does not accept this signing key")
	}
}

func TestRecoveryNamesWhatANewerCopyRevokedAndAdded(t *testing.T) {
	d, member := generateServedDeployment(t)
	old := copyOperatorDirectory(t, d)
	d.Spec.Bridges[2].Name = "bridge-9"
	publishTo(t, d, member)
	old = replaceSigningKey(t, old, d.Path, 2)
	_, err := checkNodes(t.Context(), old)
	expectError(t, err, "--readmit bridge-3")
	plan, err := checkNodes(t.Context(), old, "bridge-3")
	require.NoError(t, err)
	expectLines(t, "revoked nodes", plan.Revoked, "bridge-9")
}

func TestUnconfirmedPublishKeepsTheLinkAndIsShownAgain(t *testing.T) {
	n, d := newTestNetwork(t, 2, 3)
	linkBefore := readTree(t, filepath.Join(d.Path, LinkFileName))
	d.Spec.Bridges[2].Name = "bridge-9"
	plan, err := checkNodes(t.Context(), d)
	require.NoError(t, errors.Join(err, d.reserveSequence(t.Context(), plan), d.StagePlan(plan)))
	n.startNode(filepath.Join(d.Path, "bridge-9"))
	n.setPartition([]string{"first", "bridge-9"})
	if _, err := publishSpec(t.Context(), d); !errors.Is(err, ErrNoQuorum) || readTree(t, filepath.Join(d.Path, LinkFileName)) != linkBefore {
		t.Errorf("error is %v, expected ErrNoQuorum and an unchanged link", err)
	}
	n.setPartition()
	if n.syncAllNodes(); n.getNode("broker-1").View().GetDigest() != d.GetNewestManifest().GetDigest() {
		t.Error("the new node did not pass the manifest to a member")
	}

	// The file on disk still lists bridge-3, as after an undo of the edit.
	reopened, err := Open(d.Path)
	require.NoError(t, errors.Join(err, os.RemoveAll(filepath.Join(d.Path, "bridge-3"))))
	plan, err = checkNodes(t.Context(), n.connectCopy("first", reopened))
	require.NoError(t, err)
	expectLines(t, "revoked nodes", plan.Revoked, "bridge-3", "bridge-9")
	expectLines(t, "added nodes", plan.Added, "bridge-3")
}

func openMember(t *testing.T, d *Deployment, name string) *cluster.Member {
	member, err := cluster.OpenOffline(filepath.Join(d.Path, name), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return member
}

func TestPendingPublishOfAnotherCopyIsIgnoredAfterARestore(t *testing.T) {
	d, member := generateServedDeployment(t)
	old := copyOperatorDirectory(t, d)
	publishTo(t, d, member)
	old.Spec.Bridges = old.Spec.Bridges[1:]
	plan, err := makePlan(old)
	require.NoError(t, errors.Join(err, old.StagePlan(plan)))
	record, err := os.ReadFile(filepath.Join(old.GetOperatorDirectory(), pendingFileName))
	require.NoError(t, errors.Join(err, writeFile(d.GetOperatorDirectory(), pendingFileName, record)))
	plan, err = checkNodes(t.Context(), copyOperatorDirectory(t, d))
	require.NoError(t, err)
	expectLines(t, "differences", plan.Differences)
}

func TestBrokerThatARecoveryRevokesIsReportedForTheFronts(t *testing.T) {
	d, member := generateServedDeployment(t)
	old := copyOperatorDirectory(t, d)
	d.Spec.Brokers = append(d.Spec.Brokers, d.Spec.Brokers[1])
	d.Spec.Brokers[2].Name, d.Spec.Brokers[2].LinkAddress = "broker-9", "127.0.0.1:1"
	publishTo(t, d, member)
	old = replaceSigningKey(t, old, d.Path, 2)
	plan, err := checkNodes(t.Context(), old)
	require.NoError(t, err)
	// The command checks again after the operator's confirmation.
	require.NoError(t, errors.Join(old.CheckNodes(t.Context(), plan, nil), old.ApplyPlan(plan)))
	expectLines(t, "manual steps", plan.ManualSteps, "front-1: "+describeRevokedBrokers([]string{"broker-9"}))
	expectError(t, old.CheckFrontBrokers("front-1"), "broker-9")
}

func TestLockExcludesASecondPublisher(t *testing.T) {
	d := generateDeployment(t)
	unlock, err := Lock(d.Path)
	require.NoError(t, err)
	_, err = Lock(d.Path)
	expectError(t, err, "another publish is running")
	require.NoError(t, unlock())
}

func TestTruncatedFilesRestoreNoSecret(t *testing.T) {
	d := generateDeployment(t)
	d.Spec.Brokers = d.Spec.Brokers[:1]
	_, err := d.Sign()
	expected := d.Manifest.Directory.BrokerKey
	require.NoError(t, errors.Join(err, writeFile(d.GetOperatorDirectory(), epochsFileName, nil)))
	if _, err := d.Sign(); err != nil || d.Manifest.Directory.BrokerKey != expected {
		t.Errorf("the broker key changed with an empty %s; error %v", epochsFileName, err)
	}
	released := openReleasedDeployment(t)
	for _, text := range []string{"", "broker_epoch = 0\n", "broker_epoch = 1\nbridge_epoch = 1\n"} {
		require.NoError(t, writeFile(released.GetOperatorDirectory(), epochsFileName, []byte(text)))
		_, err := released.Sign()
		expectError(t, err, epochsFileName)
	}
	require.NoError(t, writeFile(d.Path, RootKeyFileName, []byte("format_version = 1\n")))
	expectError(t, Delegate(filepath.Join(d.Path, RootKeyFileName), 2, filepath.Join(d.Path, SigningKeyFileName)), "truncated")
}
