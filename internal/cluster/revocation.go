package cluster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// A member list is a signed list of the hashes of all members' keys. A revoked node gets
// it in place of the manifest: it proves the revocation, which a seized peer could
// otherwise claim, and reveals no name, address or setting.
const memberListContext = "pathfrost member list v1\x00"

func signMemberList(signer directory.Signer, sequence uint32, nodes []Node) []byte {
	var hashes []byte
	for _, node := range nodes {
		hashes = append(hashes, hashKey(node.PublicKey)...)
	}
	return signer.Sign(memberListContext, sequence, hashes)
}

func hashKey(key ed25519.PublicKey) []byte {
	digest := sha256.Sum256(key)
	return digest[:]
}

// serveMemberList answers the fetch of a peer that is not a member.
func (m *Member) serveMemberList(conn *tls.Conn) {
	defer conn.Close()
	if _, err := io.Copy(io.Discard, io.LimitReader(conn, maxPublishReplySize)); err == nil {
		_, _ = conn.Write(m.View().signedMemberList)
	}
}

// readMemberList reports whether signed is a member list, and records this node's absence from it.
func (m *Member) readMemberList(signed []byte) (isMemberList bool) {
	memberList, err := directory.Verify(m.identity.RootKey[:], memberListContext, signed)
	if err != nil {
		return false
	}
	ownHash := hashKey(GetPublicKey(m.privateKey))
	if slices.ContainsFunc(slices.Collect(slices.Chunk([]byte(memberList.Payload), sha256.Size)), func(hash []byte) bool { return bytes.Equal(hash, ownHash) }) {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if memberList.Version > max(m.View().Directory.Version, m.revokedVersion.Load()) {
		m.revokedVersion.Store(memberList.Version)
		m.logger.Error("this node must be stopped", "error", m.CheckMembership())
	}
	return true
}

// CheckMembership returns an error once a peer has proved that this node is revoked.
// It costs two atomic loads.
func (m *Member) CheckMembership() error {
	if version := m.revokedVersion.Load(); version > m.View().Directory.Version {
		return fmt.Errorf("node %s is revoked: version %d of the operator's manifest does not list it", m.Name(), version)
	}
	return nil
}
