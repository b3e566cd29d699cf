package deployment

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newTwoCopies returns a network of broker-1, bridge-1 to bridge-3 and probe-1, with the copies "first" and "second".
func newTwoCopies(t *testing.T) (n *testNetwork, first, second *Deployment) {
	t.Parallel()
	n, first = newTestNetwork(t, 1, 3)
	return n, first, n.connectCopy("second", copyOperatorDirectory(t, first))
}

func denyName(d *Deployment, name string) { d.Spec.Settings["bridge"]["deny_list"] = []string{name} }

func expectPublished(t *testing.T, d *Deployment, skippedNames ...string) Outcome {
	t.Helper()
	outcome, err := publishSpec(t.Context(), d, skippedNames...)
	require.NoError(t, err)
	return outcome
}

func expectRefused(t *testing.T, d *Deployment, expected string, skippedNames ...string) {
	t.Helper()
	_, err := publishSpec(t.Context(), d, skippedNames...)
	expectError(t, err, expected)
}

// expectConvergence heals the network, and checks that the named nodes have one manifest that denies deniedName, and no other peers.
func (n *testNetwork) expectConvergence(deniedName string, names ...string) {
	n.t.Helper()
	n.setPartition()
	n.syncAllNodes()
	for _, name := range n.listNodeNames() {
		node, expected := n.getNode(name), n.getNode(names[0]).View()
		if _, isListed := expected.FindNode(name); isListed == node.IsRevoked() {
			n.t.Errorf("%s is listed: %t, and knows that it is revoked: %t", name, isListed, node.IsRevoked())
		}
	}
	for _, name := range names {
		view := n.getNode(name).View()
		if view.GetDigest() != n.getNode(names[0]).View().GetDigest() || len(view.Nodes) != len(names) || !strings.Contains(getBridgeSettings(view.Manifest), deniedName) {
			n.t.Errorf("%s has version %#x with %d nodes and the settings %q", name, view.Directory.Version, len(view.Nodes), getBridgeSettings(view.Manifest))
		}
	}
}

func TestNodesConvergeAfterTwoCopiesRevokeDuringAPartition(t *testing.T) {
	n, first, second := newTwoCopies(t)
	n.setPartition([]string{"first", "broker-1"}, []string{"second", "probe-1"})
	removeBridge(first, "bridge-2")
	removeBridge(second, "bridge-3")
	secretBefore := n.getNode("broker-1").View().BridgeSecret
	for _, d := range []*Deployment{first, second} {
		if outcome := expectPublished(t, d); outcome.IsConfirmed || len(outcome.Revoked) != 1 || !errors.Is(outcome.QuorumError, ErrNoQuorum) {
			t.Fatalf("outcome is %+v, expected one revocation without a quorum", outcome)
		}
	}
	if view := n.getNode("broker-1").View(); view.BridgeSecret == secretBefore || len(view.Directory.Bridges) != 2 {
		t.Error("one node did not suffice to replace the bridge secret and the directory")
	}
	n.expectConvergence("", "broker-1", "bridge-1", "probe-1")

	// The copy whose manifest has won finishes both revocations.
	winner, loser, missedName := first, second, "bridge-3"
	if n.getNode("broker-1").View().GetDigest() != first.GetNewestManifest().GetDigest() {
		winner, loser, missedName = second, first, "bridge-2"
	}
	expectRefused(t, loser, "use the newest copy")
	expectRefused(t, winner, "remove "+missedName)
	secretBefore = n.getNode("broker-1").View().BridgeSecret
	removeBridge(winner, missedName)
	if !expectPublished(t, winner).IsConfirmed || n.getNode("broker-1").View().BridgeSecret == secretBefore {
		t.Error("the second revocation is not confirmed, or kept the bridge secret")
	}
}

func TestOldCopyKeepsAChangeThatItMissesDuringAPartition(t *testing.T) {
	n, first, second := newTwoCopies(t)
	n.setPartition([]string{"second", "probe-1", "bridge-3"})
	denyName(first, "first.example")
	expectPublished(t, first)
	denyName(second, "second.example")
	expectRefused(t, second, "nothing was published: too few nodes answered")
	removeBridge(second, "bridge-2")
	expectRefused(t, second, "only the revocation is confirmed")
	n.expectConvergence("first.example", "broker-1", "bridge-1", "bridge-3", "probe-1")
}

func TestRevocationSurvivesARestartWithoutPeers(t *testing.T) {
	n, first, second := newTwoCopies(t)
	n.setPartition([]string{"second", "probe-1"})
	removeBridge(second, "bridge-2")
	expectPublished(t, second)
	expectPublished(t, first)
	n.expectConvergence("", "broker-1", "bridge-1", "bridge-3", "probe-1")
	for _, name := range n.listNodeNames() {
		n.startNode(n.getNode(name).directory)
	}
	if _, isListed := n.getNode("broker-1").View().FindNode("bridge-2"); isListed || n.getNode("bridge-2").CheckMembership() == nil {
		t.Error("bridge-2 is a member again")
	}
	// Only a new signing key can readmit the node.
	first = n.connectCopy("first", replaceSigningKey(t, first, first.Path, 2))
	expectRefused(t, first, "--readmit bridge-2")
	plan, err := checkNodes(t.Context(), first, "bridge-2")
	require.NoError(t, err)
	_, err = first.PublishPlan(t.Context(), plan)
	require.NoError(t, errors.Join(err, n.getNode("bridge-2").CheckMembership()))
}

func TestNodeWithAnOldDiskCatchesUpBeforeItVotes(t *testing.T) {
	n, first, second := newTwoCopies(t)
	n.setPartition([]string{"bridge-2", "bridge-3"})
	denyName(first, "first.example")
	expectPublished(t, first)
	n.setPartition([]string{"second", "probe-1", "bridge-2", "bridge-3"})
	n.startNode(filepath.Join(first.Path, "probe-1"))
	n.syncAllNodes()
	expectRefused(t, second, "probe-1 may have an old disk")

	n.setPartition([]string{"broker-1"})
	n.syncAllNodes()
	n.setPartition([]string{"broker-1", "bridge-1"})
	expectRefused(t, second, "use the newest copy")
	expectPublished(t, first)
}

func TestGrantOfANodeThatThenLosesItsDiskDoesNotCount(t *testing.T) {
	n, first, _ := newTwoCopies(t)
	n.setPartition([]string{"bridge-2", "bridge-3"})
	plan, err := checkNodes(t.Context(), first)
	require.NoError(t, err)
	// Each reservation reaches probe-1 first, which then catches up from peers that have not received it.
	caller, restarts := first.caller, make(chan struct{}, 2)
	first.caller = func(ctx context.Context, node cluster.Node, protocol string, request []byte) ([]byte, error) {
		isReservation := bytes.Contains(request, []byte("Reservation"))
		if isReservation && node.Name != "probe-1" {
			<-restarts
		}
		reply, err := caller(ctx, node, protocol, request)
		if isReservation && node.Name == "probe-1" {
			n.setPartition()
			n.startNode(filepath.Join(first.Path, "probe-1"))
			n.syncAllNodes()
			n.setPartition([]string{"bridge-2", "bridge-3"})
			for range cap(restarts) {
				restarts <- struct{}{}
			}
		}
		return reply, err
	}
	if err := first.reserveSequence(t.Context(), plan); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("error is %v, expected ErrNoQuorum, since only two nodes hold the reservation", err)
	}
}

func TestReservationSurvivesARestartOfEveryNode(t *testing.T) {
	n, first, second := newTwoCopies(t)
	plan, err := checkNodes(t.Context(), second)
	require.NoError(t, errors.Join(err, second.reserveSequence(t.Context(), plan)))
	for _, name := range n.listNodeNames() {
		n.startNode(n.getNode(name).directory)
	}
	denyName(first, "first.example")
	expectPublished(t, first)
	require.NoError(t, second.StagePlan(plan))
	second.Publish(t.Context())
	n.expectConvergence("first.example", n.listNodeNames()...)
}

func TestPublishIsNotConfirmedAfterAHigherReservation(t *testing.T) {
	_, first, second := newTwoCopies(t)
	var plans []*Plan
	for _, d := range []*Deployment{first, second} {
		plan, err := checkNodes(t.Context(), d)
		require.NoError(t, errors.Join(err, d.reserveSequence(t.Context(), plan), d.StagePlan(plan)))
		plans = append(plans, plan)
	}
	for index, d := range []*Deployment{first, second} {
		outcome, votes := d.sendPending(t.Context(), plans[index])
		if err := d.checkConfirmation(d.listVoterSets(), plans[index], outcome, votes); (err == nil) != (d == second) {
			t.Errorf("copy %d has the error %v, expected one only for the lower version", index, err)
		}
	}
}

func TestHigherReservationSupersedesAnUnconfirmedManifest(t *testing.T) {
	n, first, second := newTwoCopies(t)
	for _, d := range []*Deployment{first, second} {
		plan, err := checkNodes(t.Context(), d)
		require.NoError(t, errors.Join(err, d.reserveSequence(t.Context(), plan), d.StagePlan(plan)))
	}
	first.Publish(t.Context())
	denyName(second, "second.example")
	expectPublished(t, second)
	n.expectConvergence("second.example", n.listNodeNames()...)
}

func TestManifestThatAppearsAfterTheCheckStopsThePublish(t *testing.T) {
	n, first, second := newTwoCopies(t)
	plan, err := checkNodes(t.Context(), second)
	require.NoError(t, err)
	denyName(first, "first.example")
	expectPublished(t, first)
	_, err = second.PublishPlan(t.Context(), plan)
	expectError(t, err, "changed during this publish")
	n.expectConvergence("first.example", n.listNodeNames()...)
}

func TestCopyOfAPendingPublishNeedsAQuorumOfItsNodes(t *testing.T) {
	n, first, _ := newTwoCopies(t)
	addedNames := []string{"bridge-4", "bridge-5", "bridge-6", "bridge-7"}
	for index := range addedNames {
		addBridge(first, 4+index)
	}
	plan, err := checkNodes(t.Context(), first)
	require.NoError(t, errors.Join(err, first.reserveSequence(t.Context(), plan), first.StagePlan(plan)))
	second := n.connectCopy("second", copyOperatorDirectory(t, first))
	second.Spec.Bridges = first.Spec.Bridges
	first.sendPending(t.Context(), plan)
	require.NoError(t, first.CommitPending())
	for _, name := range addedNames {
		n.startNode(filepath.Join(first.Path, name))
	}
	n.syncAllNodes()

	// The second copy has a majority of the five earlier nodes, and the first one of all nine.
	n.setPartition([]string{"second", "bridge-2", "bridge-3", "probe-1"})
	denyName(first, "first.example")
	expectPublished(t, first)
	expectRefused(t, second, "too few nodes answered")
}

func TestNodeThatCannotSaveDoesNotVote(t *testing.T) {
	n, first, _ := newTwoCopies(t)
	n.setPartition([]string{"bridge-2", "bridge-3"})
	require.NoError(t, os.Mkdir(filepath.Join(n.getNode("probe-1").directory, "reservation.bin"), 0o700))
	expectRefused(t, first, "no vote from bridge-2, bridge-3, probe-1")
}

func TestOperatorRecoversFromTheLossOfMostNodesByNamingThem(t *testing.T) {
	n, first, second := newTwoCopies(t)
	lostNames := []string{"bridge-2", "bridge-3", "probe-1"}
	n.setPartition(append([]string{"second"}, lostNames...))
	for range 3 {
		expectPublished(t, second)
	}
	denyName(first, "first.example")
	expectRefused(t, first, "--skip-unreachable bridge-2,bridge-3,probe-1,")
	expectRefused(t, first, "too few nodes answered", lostNames[:2]...)
	expectPublished(t, first, lostNames...)
	n.expectConvergence("first.example", n.listNodeNames()...)
}

func TestOperatorRecoversFromTheLossOfEveryNode(t *testing.T) {
	n, first, _ := newTwoCopies(t)
	lostNames := n.listNodeNames()
	n.setPartition(lostNames)
	first.Spec.Bridges = first.Spec.Bridges[:1]
	first.Spec.Brokers[0].Name, first.Spec.Bridges[0].Name, first.Spec.Probes[0].Name = "broker-9", "bridge-9", "probe-9"
	expectRefused(t, first, "nothing was published")
	expectRefused(t, first, "start a node that it adds", lostNames...)
	for _, name := range []string{"broker-9", "bridge-9", "probe-9"} {
		n.startNode(filepath.Join(first.Path, name))
	}
	expectPublished(t, first, lostNames...)
	n.setPartition(append(lostNames, "probe-9"))
	expectPublished(t, first)
}

func TestAbandonedKeyReplacementIsNamedToTheOldKey(t *testing.T) {
	n, first, second := newTwoCopies(t)
	second = n.connectCopy("second", replaceSigningKey(t, second, first.Path, 2))
	plan, err := checkNodes(t.Context(), second)
	require.NoError(t, errors.Join(err, second.reserveSequence(t.Context(), plan)))
	expectRefused(t, first, "a serial above 2")
}

func TestLaggingNodeIsAnAncestorWithoutACurrentMember(t *testing.T) {
	d := generateStoppedDeployment(t)
	lagging := cluster.NodeState{MemberList: d.Manifest.GetMemberList(), Manifest: d.Manifest}
	d.Spec.Fronts = append(d.Spec.Fronts, Front{Node: Node{Name: "front-2", URL: "https://front.example"}, External: true})
	d.Spec.Bridges = d.Spec.Bridges[:2]
	_, err := d.Sign()
	require.NoError(t, err)
	replaced := replaceSigningKey(t, d, d.Path, 2)
	replaced.Spec = d.Spec
	plan, err := makePlan(replaced)
	require.NoError(t, err)
	replaced.Manifest.History = nil
	require.NoError(t, replaced.planRecovery(plan, lagging, nil))
}
