package cluster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const memberListContext = "pathfrost member list v1\x00"

// MemberList is a signed list of the hashes of all members' keys. A revoked node gets
// it in place of the manifest: it proves the revocation, which a seized peer could
// otherwise claim, and reveals no name, address or setting.
type MemberList struct {
	Version    uint64
	SigningKey ed25519.PublicKey

	keyHashes []Key
	signed    []byte
}

// Contains reports whether key is a member's.
func (l *MemberList) Contains(key ed25519.PublicKey) bool {
	return slices.Contains(l.keyHashes, HashKey(key))
}

// GetMemberList returns the members of m, without a signature.
func (m *Manifest) GetMemberList() *MemberList {
	list := &MemberList{Version: m.Directory.Version, SigningKey: m.SigningKey}
	for _, node := range m.Nodes {
		list.keyHashes = append(list.keyHashes, HashKey(node.PublicKey))
	}
	return list
}

func signMemberList(signer directory.Signer, sequence uint32, nodes []Node) []byte {
	var hashes []byte
	for _, node := range nodes {
		hash := HashKey(node.PublicKey)
		hashes = append(hashes, hash[:]...)
	}
	return signer.Sign(memberListContext, sequence, hashes)
}

// parseMemberList returns nil unless signed is a member list under rootKey.
func parseMemberList(rootKey ed25519.PublicKey, signed []byte) *MemberList {
	document, err := directory.Verify(rootKey, memberListContext, signed)
	if err != nil {
		return nil
	}
	list := &MemberList{Version: document.Version, SigningKey: document.SigningKey, signed: signed}
	for hash := (Key{}); document.Payload.CopyBytes(hash[:]); {
		list.keyHashes = append(list.keyHashes, hash)
	}
	return list
}

// recordRevocation keeps and saves list if it is the newest proof that this node is revoked.
func (m *Member) recordRevocation(list *MemberList) {
	if m.adoptRevocation(list) {
		_ = m.saveState() // It logs a failure, and pollPeers retries it.
	}
}

// loadRevocation restores the saved proof, since a restarted node may reach no peer. It writes no file.
func (m *Member) loadRevocation() error {
	signed, err := m.storage.readFile(revocationFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The list is nil if the directory was used under another root key.
	if list := parseMemberList(m.identity.RootKey[:], []byte(signed)); list != nil {
		m.adoptRevocation(list)
	}
	return err
}

func (m *Member) adoptRevocation(list *MemberList) (isAdopted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known := m.getRevocation()
	if !list.Contains(GetPublicKey(m.privateKey)) && list.Version > m.View().Directory.Version && (known == nil || list.Version > known.Version) {
		m.revocation.Store(list)
		m.logger.Error("this node must be stopped", "error", m.CheckMembership())
		return true
	}
	return false
}

// getRevocation returns nil unless a member list that is newer than the manifest lacks this node.
func (m *Member) getRevocation() *MemberList {
	if list := m.revocation.Load(); list != nil && list.Version > m.View().Directory.Version {
		return list
	}
	return nil
}

// IsRevoked reports whether this node has a proof of its revocation. A newer manifest that lists it undoes that.
func (m *Member) IsRevoked() bool { return m.getRevocation() != nil }

// GetRevocationProof returns the signed member list that revokes this node, or nil.
func (m *Member) GetRevocationProof() []byte {
	if list := m.getRevocation(); list != nil {
		return list.signed
	}
	return nil
}

// AddRevocationProof takes the GetRevocationProof of another process. It ignores signed unless that revokes this node.
func (m *Member) AddRevocationProof(signed []byte) {
	if list := parseMemberList(m.identity.RootKey[:], signed); list != nil {
		m.recordRevocation(list)
	}
}

// CheckMembership returns an error while this node must serve no client: it is revoked, or an
// outdated copy of the operator directory may have added it. It takes no lock.
func (m *Member) CheckMembership() error { return cmp.Or(m.checkRejection(), m.checkJoin()) }

// checkRejection returns an error once a peer has proved that this node is revoked, or
// that an outdated copy of the operator directory signed its manifest.
func (m *Member) checkRejection() error {
	if list := m.getRevocation(); list != nil {
		return fmt.Errorf("node %s is revoked: version %d of the operator's manifest does not list it", m.Name(), list.Version)
	}
	return m.checkRefusal(m.refusal.Load())
}
