package cluster

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	revocationRecordContext = "pathfrost revocation v1\x00"
	// maxRevocationsSize bounds an encoded revocationSet, so that it fits in a vote. It exceeds
	// the largest record, whose keys are those of one manifest's History.
	maxRevocationsSize = 128 << 10
)

// revocationRecord is a signed list of revoked keys. It overrides every manifest of its signing
// key, whatever their versions, so that any one node can accept it.
type revocationRecord struct {
	signingKey ed25519.PublicKey
	keyHashes  []Key
	signed     []byte
}

// revocationSet is the union of its records, none of which covers another. It is immutable.
type revocationSet []revocationRecord

// SignRevocations returns the argument of Member.AddRevocations that revokes keyHashes.
func SignRevocations(signer directory.Signer, keyHashes []Key) []byte {
	if len(keyHashes) == 0 {
		return nil
	}
	return revocationSet{{signed: signer.Sign(revocationRecordContext, 0, joinKeys(keyHashes))}}.encode()
}

// parseRevocations stops at the first record that is truncated or not signed under rootKey.
func parseRevocations(rootKey ed25519.PublicKey, encoded []byte) (records revocationSet) {
	var signed cryptobyte.String
	for input := cryptobyte.String(encoded[:min(len(encoded), maxRevocationsSize)]); input.ReadUint24LengthPrefixed(&signed); {
		document, err := directory.Verify(rootKey, revocationRecordContext, signed)
		if err != nil {
			break
		}
		records = append(records, revocationRecord{bytes.Clone(document.SigningKey), splitKeys(document.Payload), bytes.Clone(signed)})
	}
	return records
}

func (s revocationSet) encode() []byte {
	var builder cryptobyte.Builder
	for _, record := range s {
		builder.AddUint24LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(record.signed) })
	}
	return builder.BytesOrPanic() // A record is far below 16 MiB.
}

func (s revocationSet) selectRecords(isSelected func(revocationRecord) bool) revocationSet {
	return slices.DeleteFunc(slices.Clone(s), func(record revocationRecord) bool { return !isSelected(record) })
}

func (s revocationSet) selectSigningKey(signingKey ed25519.PublicKey) revocationSet {
	return s.selectRecords(func(record revocationRecord) bool { return record.signingKey.Equal(signingKey) })
}

// selectNode returns the records that revoke nodeKey.
func (s revocationSet) selectNode(nodeKey ed25519.PublicKey) revocationSet {
	hash := HashKey(nodeKey)
	return s.selectRecords(func(record revocationRecord) bool { return slices.Contains(record.keyHashes, hash) })
}

func (s revocationSet) listKeys() (keyHashes []Key) {
	for _, record := range s {
		keyHashes = append(keyHashes, record.keyHashes...)
	}
	return keyHashes
}

// merge returns the union of s and added, and whether that differs from s.
func (s revocationSet) merge(added revocationSet) (_ revocationSet, isChanged bool) {
	for _, record := range added {
		if len(SubtractKeys(record.keyHashes, s.listKeys())) > 0 {
			uncovered := s.selectRecords(func(other revocationRecord) bool { return len(SubtractKeys(other.keyHashes, record.keyHashes)) > 0 })
			s, isChanged = append(uncovered, record), true
		}
	}
	return s, isChanged
}

// GetRevocations returns the signed revocation records that this node holds.
func (m *Member) GetRevocations() []byte { return m.View().revocations.encode() }

// AddRevocations merges the GetRevocations of another node or process, closes the links of the nodes
// that they revoke, and saves them. It ignores records of another signing key than the manifest's.
func (m *Member) AddRevocations(encoded []byte) {
	if m.adoptRevocations(encoded) {
		m.requestSave()
	}
}

func (m *Member) adoptRevocations(encoded []byte) (isAdopted bool) {
	added := parseRevocations(m.identity.RootKey[:], encoded)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.View()
	merged, isChanged := previous.revocations.merge(added.selectSigningKey(previous.SigningKey))
	if !isChanged {
		return false
	}
	if size := len(merged.encode()); size > maxRevocationsSize {
		m.logger.Error("a revocation was refused: replace the signing key", "size", size, "limit", maxRevocationsSize)
		return false
	}
	m.replaceView(previous.applyRevocations(merged))
	m.logger.Info("adopted a revocation", "node_count", len(m.View().Nodes))
	return true
}

// applyRevocations returns v with records, which its signing key made, and without the other nodes that they revoke.
func (v *View) applyRevocations(records revocationSet) *View {
	applied := &View{
		Manifest: new(*v.complete), Secrets: v.Secrets, Self: v.Self, complete: v.complete,
		revocations: records, changed: make(chan struct{}),
	}
	revokedKeys := applied.revocations.listKeys()
	applied.isSelfRevoked = slices.Contains(revokedKeys, HashKey(v.Self.PublicKey))
	applied.Nodes = slices.DeleteFunc(slices.Clone(applied.Nodes), func(node Node) bool {
		return node.Name != v.Self.Name && slices.Contains(revokedKeys, HashKey(node.PublicKey))
	})
	return applied
}

// listOverriddenNames returns the nodes that the manifest lists although a record revokes them.
func (v *View) listOverriddenNames() (names []string) {
	revokedKeys := v.revocations.listKeys()
	for _, node := range v.complete.Nodes {
		if slices.Contains(revokedKeys, HashKey(node.PublicKey)) {
			names = append(names, node.Name)
		}
	}
	return names
}
