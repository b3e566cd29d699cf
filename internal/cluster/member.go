// Package cluster gives brokers, bridges, probes and gateways their identity, the signed
// membership list, shared secrets and authenticated node-to-node links.
//
// Nodes copy the manifest with the highest version from each other. The operator reserves a version
// at a majority before it signs one, so no manifest replaces a confirmed one that its signer has not seen.
// A node that the newest manifest lacks, or that a signed record names, is revoked: its links are
// closed, and the next manifest replaces the secrets that it held.
package cluster

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// View is a manifest with this node's secrets opened. Nodes omits the other nodes that a
// revocation record names. It is immutable.
type View struct {
	*Manifest
	Secrets
	// Self is this node's entry in Nodes.
	Self Node

	// complete is the manifest with all of its nodes.
	complete      *Manifest
	revocations   revocationSet
	isSelfRevoked bool
	changed       chan struct{}
}

// Member is this process's membership in the cluster. It is safe for concurrent use.
type Member struct {
	identity    Identity
	privateKey  ed25519.PrivateKey
	certificate tls.Certificate
	storage     storage
	logger      *slog.Logger
	view        atomic.Pointer[View]
	// revocation is the newest member list that is known not to list this node.
	revocation atomic.Pointer[MemberList]
	// reservation is the highest that this node has granted or copied. It is stored under mutex.
	reservation atomic.Pointer[reservation]
	// incarnation is Vote.Incarnation.
	incarnation     Key
	catchUpRequests chan struct{}
	// appliedSettings is the last Node.Settings that applySettings accepted.
	appliedSettings atomic.Pointer[string]

	// mutex guards the fields below, and orders updates of view.
	mutex         sync.Mutex
	links         map[*Conn]struct{}
	mismatches    map[linkTarget]mismatchRecord
	applySettings func(*View) error
	settingsError error
	caughtUpSets  []Key
}

// Open reads node.key and manifest.bin from stateDirectory, and then asks the
// other nodes for a newer manifest, so that a node with an old disk catches up
// before it serves. Unreachable nodes delay it by at most a second.
func Open(stateDirectory string, logger *slog.Logger) (*Member, error) {
	member, err := OpenOffline(stateDirectory, logger)
	if err != nil {
		return nil, err
	}
	member.syncBeforeStart()
	return member, nil
}

// OpenOffline is Open without asking the other nodes.
func OpenOffline(stateDirectory string, logger *slog.Logger) (*Member, error) {
	identity, err := ReadIdentity(filepath.Join(stateDirectory, KeyFileName))
	if err != nil {
		return nil, fmt.Errorf("state_directory must be a node directory written by `pathfrost init`: %w", err)
	}
	member := &Member{
		identity: identity, privateKey: identity.getPrivateKey(), logger: logger,
		incarnation: NewKey(), catchUpRequests: make(chan struct{}, 1),
		storage: storage{stateDirectory: stateDirectory, contentByName: map[string]string{}},
		links:   map[*Conn]struct{}{}, mismatches: map[linkTarget]mismatchRecord{},
	}
	if member.certificate, err = NewCertificate(member.privateKey); err != nil {
		return nil, err
	}
	signed, err := member.storage.readFile(ManifestFileName)
	if err != nil {
		return nil, fmt.Errorf("copy %s from the operator directory or another node: %w", ManifestFileName, err)
	}
	view, err := member.openView([]byte(signed))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(stateDirectory, ManifestFileName), err)
	}
	member.view.Store(view)
	if err := member.loadState(); err != nil {
		return nil, err
	}
	return member, nil
}

// Name returns this node's name.
func (m *Member) Name() string { return m.identity.Name }

// PrivateKey returns the key whose public half is in the directory and the manifest.
func (m *Member) PrivateKey() ed25519.PrivateKey { return m.privateKey }

// Certificate returns a self-signed TLS certificate for PrivateKey.
func (m *Member) Certificate() tls.Certificate { return m.certificate }

// View returns the newest view. It costs one atomic load.
func (m *Member) View() *View { return m.view.Load() }

// Changed returns a channel that is closed at the next change of View. Call it
// before View to miss no change.
func (m *Member) Changed() <-chan struct{} { return m.View().changed }

// AdoptManifest adopts a signed manifest if it supersedes the current one, closes the links of
// nodes that it revokes, and saves it. It neither waits for a stalled disk nor reports a failed save.
func (m *Member) AdoptManifest(signed []byte) error {
	view, err := m.openView(signed)
	if err != nil {
		return err
	}
	defer m.requestSave()
	return m.adoptView(view, true)
}

// Update is AdoptManifest, and returns nil only once the manifest is on disk.
func (m *Member) Update(signed []byte) error {
	if err := m.AdoptManifest(signed); err != nil {
		return err
	}
	return m.saveState()
}

// adoptView takes only the revocations of an older view. Of two with one version, the greater digest wins if
// breaksTie is set, so that all nodes choose the same. The operator's publication breaks
// no tie, because another operator may have been told that the current one is saved.
func (m *Member) adoptView(view *View, breaksTie bool) error {
	m.adoptRevocations(view.signedRevocations)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.View()
	if view.Directory.Version < previous.Directory.Version {
		return nil
	}
	if err := view.CheckKeepsRevocations(previous.Manifest, previous.revocations.listKeys()...); err != nil {
		return err
	}
	if view.Directory.Version == previous.Directory.Version && (!breaksTie || CompareKeys(view.GetDigest(), previous.GetDigest()) <= 0) {
		return nil
	}
	m.logger.Info("adopted a new manifest", "version", view.Directory.Version, "node_count", len(view.Nodes))
	// Under a new signing key, the view's own record is the only one.
	revocations, _ := previous.revocations.selectSigningKey(view.SigningKey).merge(parseRevocations(m.identity.RootKey[:], view.signedRevocations))
	m.replaceView(view.applyRevocations(revocations))
	return nil
}

// replaceView closes the links of the nodes that view lacks, and applies its settings. It needs the mutex.
func (m *Member) replaceView(view *View) {
	previous := m.view.Swap(view)
	defer close(previous.changed)
	for link := range m.links {
		if _, isMember := view.findPeer(link.Peer.PublicKey); !isMember {
			_ = link.NetConn().Close()
		}
	}
	if view.isSelfRevoked {
		m.logger.Error("this node must be stopped", "error", m.CheckMembership())
	}
	m.runApplySettings()
}

func (m *Member) openView(signed []byte) (*View, error) {
	manifest, err := ParseManifest(m.identity.RootKey[:], signed)
	if err != nil {
		return nil, err
	}
	self, found := manifest.FindNode(m.Name())
	if !found || !self.PublicKey.Equal(m.privateKey.Public()) {
		return nil, errors.New("manifest does not list the key of node " + m.Name() + ": the node is revoked, or the manifest is older than its key")
	}
	secrets, err := openSecrets(self, m.identity.getSealingKey())
	if err != nil {
		return nil, fmt.Errorf("open the secrets of node %s: %w", m.Name(), err)
	}
	return &View{Manifest: manifest, Secrets: secrets, Self: self, complete: manifest, changed: make(chan struct{})}, nil
}
