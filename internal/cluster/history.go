package cluster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// ErrOutdated reports a manifest that must not replace the one that a node has.
var ErrOutdated = errors.New("the operator directory is out of date")

// Epochs select the shared secrets, which the operator derives from the signing key.
// Each changes when a holder of its secret is revoked.
type Epochs struct{ Broker, Bridge uint32 }

// History is what a manifest inherits from the earlier ones of its signing key.
type History struct {
	Epochs Epochs
	// RevokedKeys has the HashKey of every node that was revoked under this signing key, in order.
	// A revocation also adds the zero key, for GetVoterSetID.
	RevokedKeys []Key
}

// HashKey identifies a node in a member list and in History.RevokedKeys.
func HashKey(key ed25519.PublicKey) Key { return sha256.Sum256(key) }

// GetSerial returns the serial number of the signing key in a document's version.
func GetSerial(version uint64) uint32 { return uint32(version >> 32) }

// GetDigest identifies the content of the manifest.
func (m *Manifest) GetDigest() Key { return sha256.Sum256(m.Signed) }

// ListRevokedKeys returns History.RevokedKeys, or nil without a History.
func (m *Manifest) ListRevokedKeys() []Key {
	if m.History == nil {
		return nil
	}
	return m.History.RevokedKeys
}

// CheckKeepsRevocations returns an ErrOutdated if replacing previous with m would change the signing key, or undo
// a revocation that is not in recordedKeys. Only a higher serial may do either.
func (m *Manifest) CheckKeepsRevocations(previous *Manifest, recordedKeys ...Key) error {
	serial := GetSerial(previous.Directory.Version)
	switch {
	case GetSerial(m.Directory.Version) > serial:
		return nil
	case !m.SigningKey.Equal(previous.SigningKey):
		return fmt.Errorf("%w: another signing key has serial %d", ErrOutdated, serial)
	case len(SubtractKeys(previous.ListRevokedKeys(), slices.Concat(m.ListRevokedKeys(), recordedKeys))) > 0:
		return fmt.Errorf("%w: version %d lacks a revocation of version %d", ErrOutdated, m.Directory.Version, previous.Directory.Version)
	}
	return nil
}

// unusedCondition stands between the history and its revocation record. Stored manifests may have a
// condition there: a version and up to two lists. These values make one that always holds.
const unusedCondition = "\xff\xff\xff\xff\xff\xff\xff\xff" + "\x00\x00" + "\x00\x00"

// addHistory repeats the revoked keys in a record, so that no node has the manifest without it.
// Without revoked keys it omits the record, unless isFollowed by further fields.
func addHistory(builder *cryptobyte.Builder, signer directory.Signer, history History) {
	builder.AddUint32(history.Epochs.Broker)
	builder.AddUint32(history.Epochs.Bridge)
	directory.AddList(builder, history.RevokedKeys, func(builder *cryptobyte.Builder, key Key) { builder.AddBytes(key[:]) })
	builder.AddBytes([]byte(unusedCondition))
	builder.AddUint24LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(SignRevocations(signer, history.RevokedKeys)) })
}

// readHistory accepts a manifest that ends before the history or its record.
func readHistory(input *cryptobyte.String, manifest *Manifest) bool {
	if input.Empty() {
		return true
	}
	history := &History{}
	manifest.History = history
	readKey := func(input *cryptobyte.String, key *Key) bool { return input.CopyBytes(key[:]) }
	if !input.ReadUint32(&history.Epochs.Broker) || !input.ReadUint32(&history.Epochs.Bridge) || !directory.ReadList(input, &history.RevokedKeys, readKey) {
		return false
	}
	var ignored cryptobyte.String
	if input.Skip(versionSize) && input.ReadUint16LengthPrefixed(&ignored) && input.ReadUint16LengthPrefixed(&ignored) && !input.Empty() {
		return input.ReadUint24LengthPrefixed((*cryptobyte.String)(&manifest.signedRevocations))
	}
	return true
}
