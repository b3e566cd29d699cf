package deployment

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// CheckKeyReplacement returns an error if plan replaces the signing key and keeps a member that did not
// answer CheckNodes, unless it is in plan.SkippedNames. One node confirms a revocation, so any member may
// be the only one that knows of it, and the new key would seal its secrets to the revoked node.
func (d *Deployment) CheckKeyReplacement(plan *Plan) error {
	signingKey := d.signer.PrivateKey.Public()
	if d.Manifest.SigningKey.Equal(signingKey) {
		return nil
	}
	var names []string
	for index, node := range plan.nodes {
		// Another copy may have finished the publish that is pending in this one.
		isMember := d.Manifest.GetMemberList().Contains(node.PublicKey) || slices.ContainsFunc(plan.states, func(state cluster.NodeState) bool {
			return state.MemberList != nil && !state.SigningKey.Equal(signingKey) && state.Contains(node.PublicKey)
		})
		if isMember && plan.allVotes[index] == nil && !slices.Contains(plan.SkippedNames, node.Name) {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("no answer from %s, and the new signing key would undo a revocation that is saved only there: publish when every node answers, "+
		"or with --skip-unreachable %s if %s lists no node that was revoked or seized", strings.Join(names, ", "), strings.Join(sortUniqueNames(names, plan.SkippedNames), ","), SpecFileName)
}

// planRecovery compares plan, which replaces the signing key, with what another copy has published.
// It takes no key from state, because a thief may have signed it.
func (d *Deployment) planRecovery(plan *Plan, state cluster.NodeState, readmittedNames []string) error {
	for _, node := range plan.nodes {
		isRemovedSince := func(own *cluster.Manifest) bool {
			return state.Version > own.Directory.Version && own.GetMemberList().Contains(node.PublicKey) && !state.Contains(node.PublicKey)
		}
		if (isRemovedSince(d.Manifest) || isRemovedSince(plan.previous)) && !slices.Contains(readmittedNames, node.Name) {
			return newReadmissionError(fmt.Sprintf("knows of version %d, which revokes", state.Version), node.Name)
		}
	}
	if state.Manifest == nil {
		return nil
	}
	members := plan.previous.GetMemberList()
	unlistedNodes := slices.DeleteFunc(slices.Clone(state.Manifest.Nodes), func(node cluster.Node) bool { return members.Contains(node.PublicKey) })
	hasUnknownNode := slices.ContainsFunc(unlistedNodes, func(node cluster.Node) bool {
		return !d.Manifest.GetMemberList().Contains(node.PublicKey) && !slices.Contains(d.Manifest.ListRevokedKeys(), cluster.HashKey(node.PublicKey))
	})
	// 0.2.0 signed no History, so an unknown node may be one that it revoked. If a peer has Manifest,
	// that replaces the lower version whichever copy signed it, and plan reverts nothing more.
	if (state.Manifest.History == nil || d.Manifest.History == nil) && slices.ContainsFunc(plan.states, d.isCurrentState) {
		hasUnknownNode = false
	}
	// A lower version counts as an ancestor of Manifest, unless it has a node or a revocation that Manifest never had.
	if state.Version < d.Manifest.Directory.Version && !hasUnknownNode && d.Manifest.CheckKeepsRevocations(state.Manifest) == nil {
		return nil
	}
	if err := d.checkRemovedFronts(plan, state.Manifest, readmittedNames); err != nil {
		return err
	}
	d.revokeUnlistedNodes(plan, unlistedNodes)
	plan.describeRevertedChanges(state.Manifest)
	return nil
}

func newReadmissionError(evidence, name string) error {
	return fmt.Errorf("%s %[2]s: remove %[2]s from %[3]s, or publish with --readmit %[2]s if its keys are safe", evidence, name, SpecFileName)
}

// checkRemovedFronts returns an error if plan lists a front URL again that published has removed. A version
// below that of Manifest removes nothing, because Manifest replaces it on every node.
func (d *Deployment) checkRemovedFronts(plan *Plan, published *cluster.Manifest, readmittedNames []string) error {
	if published.Directory.Version < d.Manifest.Directory.Version {
		return nil
	}
	knownURLs := listFrontURLs(d.Manifest.Directory.Fronts...)
	if published.Directory.Version > plan.previous.Directory.Version {
		knownURLs = append(knownURLs, listFrontURLs(plan.previous.Directory.Fronts...)...)
	}
	removedURLs := subtractItems(knownURLs, listFrontURLs(published.Directory.Fronts...))
	for index, front := range d.Spec.Fronts {
		for _, url := range listFrontURLs(plan.public.Fronts[index]) {
			if slices.Contains(removedURLs, url) && !slices.Contains(readmittedNames, front.Name) {
				return fmt.Errorf("knows of version %d, which removes the front URL %s: remove or correct %[3]s in %[4]s, or publish with --readmit %[3]s if that URL is still yours",
					published.Directory.Version, url, front.Name, SpecFileName)
			}
		}
	}
	return nil
}

func listFrontURLs(fronts ...directory.Front) (urls []string) {
	for _, front := range fronts {
		urls = append(urls, front.URL, front.RelayURL, front.BrowserURL)
	}
	return subtractItems(urls, []string{""})
}

// revokeUnlistedNodes adds to plan.Revoked the nodes that only another copy lists.
func (d *Deployment) revokeUnlistedNodes(plan *Plan, nodes []cluster.Node) {
	for _, node := range nodes {
		name := escapeText(node.Name)
		if slices.Contains(plan.Revoked, name) {
			continue
		}
		plan.Revoked = append(plan.Revoked, name)
		plan.Differences = append(plan.Differences, fmt.Sprintf("revoke the %q that a newer copy of the operator directory added, at once and without a drain", node.Name))
		if node.Role == cluster.RoleBroker {
			for _, front := range d.Spec.Fronts {
				plan.addRevokedBrokers(front.Name, []string{name})
			}
		}
	}
}

// describeRevertedChanges adds to Differences each change from published to p that it lacks.
func (p *Plan) describeRevertedChanges(published *cluster.Manifest) {
	var settingChanges lineGroups
	for _, node := range p.nodes {
		publishedNode, _ := published.FindNode(node.Name)
		if !node.PublicKey.Equal(publishedNode.PublicKey) {
			continue
		}
		installed := p.installed[node.Name]
		current, next := installed.merge(parseFlatSettings(publishedNode.Settings)), installed.merge(parseFlatSettings(node.Settings))
		for _, key := range cluster.ListPublishedKeys(node.Role) {
			if current[key] != next[key] {
				settingChanges.add(describeEdit(key, current[key], next[key]), node.Name)
			}
		}
	}
	for _, line := range p.listContentChanges(published, settingChanges) {
		if line = escapeText(line); !slices.Contains(p.Differences, line) {
			p.Differences = append(p.Differences, line)
		}
	}
}

// escapeText makes text from another signer's manifest safe for a terminal and for a TOML file.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
