package cluster

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/config"
)

// ListPublishedKeys returns the configuration keys of a role that the manifest
// can replace. The role applies them through Member.WatchSettings.
func ListPublishedKeys(role Role) []string {
	switch role {
	case RoleBroker:
		return []string{"excluded_countries", "excluded_prefixes", "trusted_fronts"}
	case RoleBridge:
		return []string{"accept_sessions", "allow_destinations", "deny_list", "deny_ports", "exit_canaries", "session_max_mbit"}
	}
	return nil
}

// AcceptsSessions is false for a bridge whose published settings have accept_sessions = false.
func (n Node) AcceptsSessions() bool {
	var settings map[string]any
	return config.DecodeText("settings", n.Settings, &settings) != nil || settings["accept_sessions"] != false
}

// ListClosedBridges returns the names of the nodes for which AcceptsSessions is false.
func (m *Manifest) ListClosedBridges() (names []string) {
	for _, node := range m.Nodes {
		if !node.AcceptsSessions() {
			names = append(names, node.Name)
		}
	}
	return names
}

// ApplySettings returns local, a role's configuration struct, with the keys that the
// manifest sets for this node replaced. It does not modify local.
func ApplySettings[C any](view *View, local C) (C, error) {
	merged, err := config.Overlay(local, view.Self.Settings)
	if err != nil {
		return local, fmt.Errorf("settings in manifest version %d: %w", view.Directory.Version, err)
	}
	return merged, nil
}

// ErrNotApplied reports a node that runs from a manifest but not with its settings.
var ErrNotApplied = errors.New("the node keeps its previous settings")

// WatchSettings calls apply with the current view, and from then on within each Update
// that changes it. The settings must be in force when apply returns nil, since the operator's commands
// report its result. apply must not call Update or open a link.
// If it refuses the current settings, it gets the last ones that it
// accepted, as if the process had not restarted; the result is an error if that fails too.
func (m *Member) WatchSettings(apply func(*View) error) error {
	lastApplied, err := m.readAppliedSettings()
	if err != nil {
		return err
	}
	defer m.requestSave() // It runs after the mutex is released.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applySettings = apply
	if err := apply(m.View()); err != nil {
		if lastApplied == nil {
			return err
		}
		fallback := *m.View()
		if fallback.Self.Settings = *lastApplied; apply(&fallback) != nil {
			return err
		}
	}
	m.runApplySettings()
	return nil
}

// runApplySettings needs the mutex.
func (m *Member) runApplySettings() {
	if m.applySettings == nil {
		return
	}
	if m.settingsError = m.applySettings(m.View()); m.settingsError != nil {
		m.settingsError = fmt.Errorf("%w: %w", ErrNotApplied, m.settingsError)
		m.logger.Error("the new manifest is in use without its settings", "error", m.settingsError)
		return
	}
	m.appliedSettings.Store(new(m.View().Self.Settings))
}

func (m *Member) getSettingsError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.settingsError
}

// addSettings encodes each distinct Node.Settings once, because most nodes of a
// role share theirs, and then one index for each node.
func addSettings(builder *cryptobyte.Builder, nodes []Node) {
	var texts []string
	builder.AddUint24LengthPrefixed(func(builder *cryptobyte.Builder) {
		for _, node := range nodes {
			if !slices.Contains(texts, node.Settings) {
				texts = append(texts, node.Settings)
				builder.AddUint24LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes([]byte(node.Settings)) })
			}
		}
	})
	for _, node := range nodes {
		builder.AddUint16(uint16(slices.Index(texts, node.Settings)))
	}
}

// readSettings accepts a manifest that ends before the settings.
func readSettings(input *cryptobyte.String, nodes []Node) bool {
	if input.Empty() {
		return true
	}
	var list, text cryptobyte.String
	if !input.ReadUint24LengthPrefixed(&list) {
		return false
	}
	var texts []string
	for !list.Empty() {
		if !list.ReadUint24LengthPrefixed(&text) {
			return false
		}
		texts = append(texts, string(text))
	}
	for nodeIndex := range nodes {
		var textIndex uint16
		if !input.ReadUint16(&textIndex) || int(textIndex) >= len(texts) {
			return false
		}
		nodes[nodeIndex].Settings = texts[textIndex]
	}
	return true
}
