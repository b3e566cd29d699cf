package deployment

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// restoreAfterPublish publishes edit to broker-1 and broker-2, and returns an earlier copy with a new signing key.
func restoreAfterPublish(t *testing.T, edit func(*Spec)) *Deployment {
	d, member := generateServedDeployment(t)
	old := copyOperatorDirectory(t, d)
	edit(&d.Spec)
	publishTo(t, d, member)
	require.NoError(t, serveNode(t, d, "broker-2").Update(d.Manifest.Signed))
	return replaceSigningKey(t, old, d.Path, 2)
}

func TestRecoveryListsEachRevertedChangeOnce(t *testing.T) {
	t.Parallel()
	edit := func(spec *Spec) {
		spec.Fronts = append(spec.Fronts, Front{Node: Node{Name: "front-2", URL: "https://front.example"}, External: true})
		spec.PacedPunching = new(false)
		spec.Settings["bridge"]["deny_list"], spec.TrustedFronts = []string{"denied.example"}, []string{"127.0.0.1/32"}
	}
	old := restoreAfterPublish(t, edit)
	plan, err := checkNodes(t.Context(), old)
	require.NoError(t, errors.Join(err, old.CheckNodes(t.Context(), plan, nil)))
	expectLines(t, "differences", plan.Differences[1:],
		"remove front https://front.example with host front.example and for relays https://front.example", "remove paced_punching = false",
		"change trusted_fronts from ['127.0.0.1/32'] to ['127.0.0.0/8'] on broker-1, broker-2",
		"change deny_list from ['denied.example'] to (not set) on bridge-1, bridge-2, bridge-3")

	edit(&old.Spec)
	plan, err = makePlan(old)
	require.NoError(t, err)
	expected := slices.Clone(plan.Differences)
	require.NoError(t, old.CheckNodes(t.Context(), plan, nil))
	expectLines(t, "differences of the corrected spec", plan.Differences, expected...)
}

func TestRecoveryRefusesARemovedFrontURL(t *testing.T) {
	t.Parallel()
	for _, edit := range []func(*Spec){
		func(spec *Spec) { spec.Fronts[0].URL = "https://front.example" },
		func(spec *Spec) { spec.Fronts[0].BrowserURL = "" },
	} {
		old := restoreAfterPublish(t, edit)
		_, err := checkNodes(t.Context(), old)
		expectError(t, err, "--readmit front-1")
		plan, err := checkNodes(t.Context(), old, "front-1")
		require.NoError(t, err)
		if expected := "add front " + old.Spec.Fronts[0].URL; !strings.Contains(strings.Join(plan.Differences, "\n"), expected) {
			t.Errorf("differences are %q, expected one with %q", plan.Differences, expected)
		}
		edit(&old.Spec)
		_, err = checkNodes(t.Context(), old)
		require.NoError(t, err)
	}
}

// recoverAtAHigherVersion signs two versions with one bridge in other, and then replaces its signing key.
func recoverAtAHigherVersion(t *testing.T, other *Deployment, rootDirectory string) *Deployment {
	other.Spec.Bridges = other.Spec.Bridges[:1]
	_, err := other.Sign()
	require.NoError(t, err)
	_, err = other.Sign()
	require.NoError(t, err)
	other = replaceSigningKey(t, other, rootDirectory, 2)
	other.Spec.Bridges = other.Spec.Bridges[:1]
	return other
}

func TestRecoveryComparesALowerVersionOfAnotherCopy(t *testing.T) {
	t.Parallel()
	d, member := generateServedDeployment(t)
	other := copyOperatorDirectory(t, d)
	d.Spec.Bridges[2].Name, d.Spec.BirthdayPunching = "bridge-9", true
	publishTo(t, d, member)
	other = recoverAtAHigherVersion(t, other, d.Path)
	plan, err := checkNodes(t.Context(), other)
	require.NoError(t, err)
	expectLines(t, "revoked nodes", plan.Revoked, "bridge-2", "bridge-9")
	expectLines(t, "last differences", plan.Differences[len(plan.Differences)-1:], "remove birthday_punching = true")
}

func TestRecoveryWithoutAHistoryComparesALowerVersion(t *testing.T) {
	t.Parallel()
	d, member := generateServedDeployment(t)
	other := copyOperatorDirectory(t, d)
	d.Spec.Bridges[2].Name = "bridge-9"
	publishTo(t, d, member)
	other = recoverAtAHigherVersion(t, other, d.Path)
	plan, err := makePlan(other)
	require.NoError(t, err)
	other.Manifest.History, d.Manifest.History = nil, nil
	require.NoError(t, other.planRecovery(plan, cluster.NodeState{MemberList: d.Manifest.GetMemberList(), Manifest: d.Manifest}, nil))
	expectLines(t, "revoked nodes", plan.Revoked, "bridge-2", "bridge-9")
}

func TestPendingRevocationLeavesALaggingNodeAnAncestor(t *testing.T) {
	t.Parallel()
	d, _ := generateServedDeployment(t)
	d.Spec.Fronts = append(d.Spec.Fronts, Front{Node: Node{Name: "front-2", URL: "https://front.example"}, External: true})
	_, err := d.Sign()
	require.NoError(t, err)
	d.Spec.Bridges = d.Spec.Bridges[:2]
	plan, err := makePlan(d)
	require.NoError(t, err)
	require.NoError(t, d.StagePlan(plan))
	replaced := replaceSigningKey(t, d, d.Path, 2)
	replaced.Spec = d.Spec
	_, err = checkNodes(t.Context(), replaced)
	require.NoError(t, err)
}

func TestRevocationWithoutAHistoryLeavesALaggingNodeAnAncestor(t *testing.T) {
	t.Parallel()
	d, _ := generateServedDeployment(t)
	d.Spec.Fronts = append(d.Spec.Fronts, Front{Node: Node{Name: "front-2", URL: "https://front.example"}, External: true})
	d.Spec.Bridges = d.Spec.Bridges[:2]
	publishTo(t, d, serveNode(t, d, "broker-2"))
	replaced := replaceSigningKey(t, d, d.Path, 2)
	replaced.Spec, replaced.Manifest.History = d.Spec, nil
	plan, err := checkNodes(t.Context(), replaced)
	require.NoError(t, err)
	expectLines(t, "revoked nodes", plan.Revoked)

	// A later publish by 0.3.0 starts a History that lacks the revocation.
	lagging := plan.states[0]
	replaced.Manifest.History, lagging.Manifest.History = &cluster.History{}, nil
	require.NoError(t, replaced.planRecovery(plan, lagging, nil))
}

func TestNewSigningKeyKeepsARevocationThatItMissesDuringAPartition(t *testing.T) {
	t.Parallel()
	d := generateStoppedDeployment(t)
	for _, name := range []string{"broker-1", "bridge-1", "bridge-2", "bridge-3", "probe-1"} {
		serveNode(t, d, name)
	}
	old := replaceSigningKey(t, copyOperatorDirectory(t, d), d.Path, 2)
	d.Spec.Bridges = d.Spec.Bridges[:2]
	plan, err := checkNodes(t.Context(), d)
	require.NoError(t, errors.Join(err, d.CheckKeyReplacement(plan)))
	publishTo(t, d, openMember(t, d, "broker-2"))

	plan, err = checkNodes(t.Context(), old)
	require.NoError(t, err)
	expectError(t, old.CheckKeyReplacement(plan), "--skip-unreachable broker-2 if")
	plan.SkippedNames = []string{"bridge-1"}
	expectError(t, old.CheckKeyReplacement(plan), "no answer from broker-2, and")
	plan.SkippedNames = []string{"broker-2"}
	require.NoError(t, old.CheckKeyReplacement(plan))

	serveNode(t, d, "broker-2")
	_, err = checkNodes(t.Context(), old)
	expectError(t, err, "--readmit bridge-3")
}

func TestNewSigningKeyNeedsAnAnswerFromAPendingNodeThatAMemberLists(t *testing.T) {
	t.Parallel()
	d, member := generateServedDeployment(t)
	d.Spec.Brokers[1].Name = "broker-9"
	staged, err := makePlan(d)
	require.NoError(t, errors.Join(err, d.StagePlan(staged)))
	replaced := replaceSigningKey(t, d, d.Path, 2)
	replaced.Spec = d.Spec
	checkReplacement := func() error {
		plan, err := checkNodes(t.Context(), replaced)
		require.NoError(t, err)
		plan.SkippedNames = []string{"bridge-1", "bridge-2", "bridge-3", "probe-1"}
		return replaced.CheckKeyReplacement(plan)
	}
	require.NoError(t, checkReplacement())
	require.NoError(t, member.Update(d.GetNewestManifest().Signed))
	expectError(t, checkReplacement(), "no answer from broker-9, and")
}

func TestRecoveryEscapesTheTextOfAnotherSigner(t *testing.T) {
	t.Parallel()
	const controlText = "\x1b[2J\xff"
	d, member := generateServedDeployment(t)
	old := replaceSigningKey(t, copyOperatorDirectory(t, d), d.Path, 2)
	d.Spec.Brokers[1].Name = "broker-9"
	plan, err := makePlan(d)
	require.NoError(t, err)
	plan.nodes[1].Name, plan.nodes[2].Settings = controlText, "deny_list = "+controlText
	require.NoError(t, d.StagePlan(plan))
	require.NoError(t, member.Update(d.GetNewestManifest().Signed))

	plan, err = checkNodes(t.Context(), old, "broker-2")
	require.NoError(t, errors.Join(err, old.StagePlan(plan)))
	if text := strings.Join(slices.Concat(plan.Differences, plan.Revoked, plan.ManualSteps), "\n"); strings.Contains(text, "\x1b") || !utf8.ValidString(text) {
		t.Errorf("the plan has unescaped bytes: %q", text)
	}
	_, err = Open(old.Path)
	require.NoError(t, err)
}
