package cluster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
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
	// Digest is the SHA-256 of the signed list, or of the manifest that it was taken from.
	Digest Key

	keyHashes []Key
	signed    []byte
}

// Contains reports whether key is a member's.
func (l *MemberList) Contains(key ed25519.PublicKey) bool {
	return slices.Contains(l.keyHashes, HashKey(key))
}

// GetMemberList returns the members of m, without a signature.
func (m *Manifest) GetMemberList() *MemberList {
	return &MemberList{Version: m.Directory.Version, SigningKey: m.SigningKey, Digest: m.GetDigest(), keyHashes: HashNodeKeys(m.Nodes)}
}

// HashNodeKeys returns the HashKey of each of nodes.
func HashNodeKeys(nodes []Node) (keyHashes []Key) {
	for _, node := range nodes {
		keyHashes = append(keyHashes, HashKey(node.PublicKey))
	}
	return keyHashes
}

func signMemberList(signer directory.Signer, sequence uint32, nodes []Node) []byte {
	return signer.Sign(memberListContext, sequence, joinKeys(HashNodeKeys(nodes)))
}

// parseMemberList returns nil unless signed is a member list under rootKey.
func parseMemberList(rootKey ed25519.PublicKey, signed []byte) *MemberList {
	document, err := directory.Verify(rootKey, memberListContext, signed)
	if err != nil {
		return nil
	}
	return &MemberList{Version: document.Version, SigningKey: document.SigningKey, Digest: sha256.Sum256(signed), keyHashes: splitKeys(document.Payload), signed: signed}
}

// recordRevocation keeps and saves list if it is the newest proof that this node is revoked.
func (m *Member) recordRevocation(list *MemberList) {
	if m.adoptRevocation(list) {
		m.requestSave()
	}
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

// IsRevoked reports whether this node has a proof of its revocation. A newer manifest that lists it
// undoes a member list, and only a new signing key undoes a revocation record.
func (m *Member) IsRevoked() bool { return m.View().isSelfRevoked || m.getRevocation() != nil }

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

// CheckMembership returns an error if IsRevoked, in which case this node must serve no client. It takes no lock.
func (m *Member) CheckMembership() error {
	if list := m.getRevocation(); list != nil {
		return fmt.Errorf("node %s is revoked: version %d of the operator's manifest does not list it", m.Name(), list.Version)
	}
	if m.View().isSelfRevoked {
		return fmt.Errorf("node %s is revoked: the operator has signed a record of that", m.Name())
	}
	return nil
}
