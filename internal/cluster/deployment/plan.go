package deployment

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
)

// Changes lists the node names that a new manifest adds and revokes.
type Changes struct {
	Added, Revoked []string
}

// Plan is what publishing Spec would do, including the changes of an unfinished publish.
// Making one writes nothing.
type Plan struct {
	Changes
	// Differences describes each change that the manifest makes, one a line.
	Differences []string
	// UnappliedEdits describes each edit that needs a change on a host.
	UnappliedEdits []string
	// ManualSteps are steps on hosts that complete a change which is applied.
	ManualSteps []string
	// SkippedNames are the nodes without whose answers the operator has chosen to publish. The caller sets it.
	SkippedNames []string

	previous  *cluster.Manifest
	history   cluster.History
	authority *tls.Certificate
	public    directory.Directory
	nodes     []cluster.Node
	added     []newNode
	revoked   []cluster.Node
	// foreignRevokedKeys are those that another copy has revoked, and that previous neither lists nor revokes.
	foreignRevokedKeys []cluster.Key
	// states and allVotes have the answers that CheckNodes last got, by index in nodes. An unreachable node's are zero.
	states   []cluster.NodeState
	allVotes []*cluster.Vote
	// votes are those of allVotes that are on disk, and grants those that have reserved sequence.
	votes, grants votesByKey
	// sequence is 0 until PublishPlan has chosen it.
	sequence uint32
	// isInterim is set by makeInterimPlan.
	isInterim bool
	// recertified are the known servers that need a new certificate from authority.
	recertified []server
	// installed is the content of installedFileName once the edits are made on the hosts.
	installed map[string]flatSettings
	// unapplied and settingChanges group equal lines by their nodes.
	unapplied, settingChanges lineGroups
}

// newNode is a server that needs a directory. A front has no identity.
type newNode struct {
	server
	identity *cluster.Identity
}

// MakePlan compares Spec with the newest manifest and the installed config.toml files.
// With defaultsByRole, as for Spec.ValidateSettings, it also validates the settings that
// the manifest will carry, and a published key that was removed returns to its default.
func (d *Deployment) MakePlan(defaultsByRole map[string]any) (_ *Plan, err error) {
	p := &Plan{previous: cmp.Or(d.GetNewestManifest(), &cluster.Manifest{Directory: &directory.Directory{}}), installed: map[string]flatSettings{}}
	if err := errors.Join(d.Spec.Validate(), d.Spec.checkRelayURLs(p.previous.Directory.Fronts)); err != nil {
		return nil, err
	}
	serial, previousSerial := d.signer.Delegation.Serial(), cluster.GetSerial(p.previous.Directory.Version)
	if serial <= previousSerial && !p.previous.SigningKey.Equal(d.signer.PrivateKey.Public()) {
		return nil, fmt.Errorf("%s has serial %d, but a new signing key needs a serial above %d", SigningKeyFileName, serial, previousSerial)
	}
	if p.history, err = d.readHistory(p.previous); err != nil {
		return nil, err
	}
	if d.Spec.PrivateCA {
		if p.authority, err = readAuthority(d.GetOperatorDirectory()); err != nil {
			return nil, err
		}
	}
	installed, hasRecord, err := d.readInstalled()
	if err != nil {
		return nil, err
	}
	for _, server := range d.Spec.listServers() {
		if err := d.planServer(p, server, installed[server.Name], hasRecord, defaultsByRole[string(server.role)]); err != nil {
			return nil, err
		}
	}
	if closed := (&cluster.Manifest{Nodes: p.nodes}).ListClosedBridges(); len(closed) > 0 && len(closed) == len(d.Spec.Bridges) {
		return nil, errors.New("accept_sessions is false for every bridge, so no user could connect")
	}
	for _, role := range userRoles {
		if p.installed[role], err = flattenSettings(d.Spec.Settings[role]); err != nil {
			return nil, fmt.Errorf("settings.%s.%w", role, err)
		}
		if previous, isKnown := installed[role]; isKnown {
			p.compareLocalSettings(role, previous)
		}
	}
	for _, node := range p.previous.Nodes {
		if !slices.ContainsFunc(p.nodes, func(kept cluster.Node) bool { return kept.Name == node.Name }) {
			p.revoked, p.Revoked = append(p.revoked, node), append(p.Revoked, node.Name)
		}
	}
	p.planRevokedBrokers(d.Spec.Fronts, installed)
	p.public = d.buildDirectory(p.nodes, p.authority)
	p.describeChanges(serial > previousSerial)
	p.includePending(d.pending)
	return p, nil
}

// includePending puts the changes of an unfinished publish before those of p.
func (p *Plan) includePending(pending pendingPublish) {
	stillListed := slices.DeleteFunc(slices.Clone(pending.Added), func(name string) bool { return p.installed[name].getSettings() == nil })
	p.Added, p.Revoked = slices.Concat(stillListed, p.Added), slices.Concat(pending.Revoked, p.Revoked)
	p.Differences = slices.Concat(pending.Differences, p.Differences)
}

// planServer keeps the keys of a known node and generates keys for a new one.
// record is its entry in installedFileName, and hasRecord is false without that file.
func (d *Deployment) planServer(p *Plan, server server, record flatSettings, hasRecord bool, defaults any) error {
	installed := record.getSettings()
	expected, err := flattenSettings(server.getSettings(d.Spec))
	if err != nil {
		return fmt.Errorf("%s.settings.%w", server.key, err)
	}
	_, statError := os.Stat(filepath.Join(d.Path, server.Name))
	hasDirectory := statError == nil
	node, isKnown := p.previous.FindNode(server.Name)
	isListedFront := slices.ContainsFunc(p.previous.Directory.Fronts, func(front directory.Front) bool { return front.URL == trimURL(server.URL) })
	added := newNode{server: server}
	switch {
	case isKnown && node.Role != server.role:
		return fmt.Errorf("%s.name: %q is a %s; a node cannot change its role", server.key, server.Name, node.Role)
	case server.isExternal:
		return nil
	case isKnown || server.role == roleFront && (installed != nil || !hasRecord && isListedFront):
		p.installed[server.Name] = expected
		if installed == nil {
			p.ManualSteps = append(p.ManualSteps, server.Name+": its config.toml is not on record, so it is assumed to match "+SpecFileName)
		}
		if isKnown {
			if node.Settings, err = p.planPublishedSettings(node, installed, defaults); err != nil {
				return fmt.Errorf("%s (%s): %w", server.key, server.Name, err)
			}
			node.LinkAddress, node.Placement = server.LinkAddress, p.planPlacement(d.Spec, server)
			p.nodes = append(p.nodes, node)
		}
		if installed != nil {
			p.compareLocalSettings(server.Name, installed)
		}
		d.planCertificate(p, server, record)
		return nil
	case hasDirectory:
		return fmt.Errorf("%s.name: new node %q needs new keys, but its directory exists in %s: choose another name or remove it", server.key, server.Name, d.Path)
	case server.role != roleFront:
		added.identity = new(cluster.NewIdentity(server.Name, d.RootKey))
		node = added.identity.GetNode(server.role, server.LinkAddress)
		node.Placement = p.planPlacement(d.Spec, server)
		if value := expected[acceptSessionsKey]; isAlwaysPublished(acceptSessionsKey, value) {
			node.Settings = flatSettings{acceptSessionsKey: value}.format()
		}
		p.nodes = append(p.nodes, node)
	}
	recordCertificateHosts(expected, server)
	p.installed[server.Name], p.added, p.Added = expected, append(p.added, added), append(p.Added, server.Name)
	return nil
}

const acceptSessionsKey = "accept_sessions"

// isAlwaysPublished is true for a setting that other nodes read from the manifest.
func isAlwaysPublished(key, value string) bool { return key == acceptSessionsKey && value == "false" }

// planPublishedSettings returns the node's Settings in the next manifest. A key enters
// the manifest when it first differs from config.toml, and then stays. Until then the
// host's own file, flags and variables decide.
func (p *Plan) planPublishedSettings(node cluster.Node, installed flatSettings, defaults any) (string, error) {
	expected, previous, published := p.installed[node.Name], parseFlatSettings(node.Settings), flatSettings{}
	current := installed.merge(previous)
	var unknownKeys []string
	for _, key := range cluster.ListPublishedKeys(node.Role) {
		value := expected[key]
		if value == "" && current[key] != "" && defaults != nil {
			flat, err := flattenSettings(Settings{key: config.GetValue(defaults, key)})
			if err != nil {
				return "", err
			}
			value = flat[key]
		}
		if value == "" && installed == nil {
			unknownKeys = append(unknownKeys, key)
		}
		if value == "" {
			continue
		}
		if previous[key] != "" || value != current[key] || isAlwaysPublished(key, value) {
			published[key] = value
		}
		if value != current[key] {
			p.settingChanges.add(describeEdit(key, current[key], value), node.Name)
		}
		// The record keeps what the file says, which the manifest overrides.
		delete(expected, key)
		if installed[key] != "" {
			expected[key] = installed[key]
		}
	}
	if len(unknownKeys) > 0 {
		// Publishing their defaults could as well discard a restriction that was set on the host.
		p.unapplied.add("the removal of any of "+strings.Join(unknownKeys, ", ")+", since config.toml is not on record and keeps its values", node.Name)
	}
	if len(published) == 0 || defaults == nil {
		return published.format(), nil
	}
	return published.format(), validateEdit(installed, expected.merge(published), defaults)
}

// compareLocalSettings reports where the config.toml of name differs from what Spec would generate.
func (p *Plan) compareLocalSettings(name string, installed flatSettings) {
	expected := p.installed[name]
	for _, key := range installed.listDifferentKeys(expected) {
		switch {
		case key == frontBrokersKey && p.areInBrokerTable(parseFrontBrokers(installed[key])):
			expected[key] = installed[key]
		case key == frontBrokersKey:
			p.ManualSteps = append(p.ManualSteps, fmt.Sprintf("%s: set %s = %s in its config.toml and restart it", name, key, expected[key]))
		default:
			p.unapplied.add(describeEdit(key, installed[key], expected[key]), name)
		}
	}
}

// CheckIsApplicable returns an error that names each of UnappliedEdits.
func (p *Plan) CheckIsApplicable() error {
	if len(p.UnappliedEdits) == 0 {
		return nil
	}
	return errors.New("these edits cannot be applied by publishing, so nothing was published:\n  " + strings.Join(p.UnappliedEdits, "\n  ") +
		"\nUndo them; or make them in each config.toml, restart those nodes, and publish with --edited-on-hosts")
}
