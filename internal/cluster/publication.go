package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// publishProtocol: the dialer sends a manifest and half-closes. The peer sends
	// the version that it then has (8 bytes) and the text of any error, then closes.
	publishProtocol = "pathfrost-publish/2"
	// maxPublishReplySize covers the version and one error text.
	maxPublishReplySize = 1024
	// keyProofContext is that of an empty signed document, by which a new signing key shows its serial.
	keyProofContext = "pathfrost key proof v1\x00"
)

func (m *Member) handlePublication(signed []byte) []byte {
	err := m.acceptPublication(signed)
	reply := binary.BigEndian.AppendUint64(nil, m.View().Directory.Version)
	if err != nil {
		reply = append(reply, err.Error()...)
	}
	return reply
}

// acceptPublication returns nil only if signed is in use and on disk. Anyone may call it,
// so only a sender of the current manifest is told of the node's own errors.
func (m *Member) acceptPublication(signed []byte) error {
	view, err := m.openView(signed)
	if err != nil {
		return err
	}
	if err := m.adoptView(view, false); err != nil {
		return err
	}
	if err := m.CheckMembership(); err != nil {
		return fmt.Errorf("%w: %w", ErrOutdated, err)
	}
	if current := m.View(); !bytes.Equal(current.Signed, signed) {
		return fmt.Errorf("%w: another manifest has version %d", ErrOutdated, current.Directory.Version)
	}
	if err := m.saveState(); err != nil {
		return err
	}
	return m.getSettingsError()
}

// Publish sends manifest to node and returns nil once the node has saved and applied it.
// After ErrNotApplied it is saved; after ErrOutdated the node keeps another.
func (c Caller) Publish(ctx context.Context, node Node, manifest *Manifest) error {
	reply, err := c(ctx, node, publishProtocol, manifest.Signed)
	if err != nil {
		return err
	} else if len(reply) < versionSize {
		return errors.New("node closed the link without a reply")
	}
	version, text := binary.BigEndian.Uint64(reply), string(reply[versionSize:min(len(reply), maxPublishReplySize)])
	if version > manifest.Directory.Version {
		return fmt.Errorf("%w: the node has version %d, which is newer than %d", ErrOutdated, version, manifest.Directory.Version)
	}
	for _, known := range []error{ErrNotApplied, ErrOutdated} {
		if before, after, isFound := strings.Cut(text, known.Error()); isFound {
			return fmt.Errorf("%w: %q", known, strings.Trim(before+after, ": "))
		}
	}
	if text != "" || version != manifest.Directory.Version {
		return fmt.Errorf("node has version %d and reports: %q", version, text)
	}
	return nil
}

// NodeState is the newest signed document that a node knows. A seized node cannot forge it.
type NodeState struct {
	*MemberList
	// Manifest is nil if the node is revoked, or does not accept the signing key.
	Manifest *Manifest
}

// FetchNodeState asks node as the holder of signer, whose key is also that of c.
func (c Caller) FetchNodeState(ctx context.Context, rootKey ed25519.PublicKey, signer directory.Signer, node Node) (NodeState, error) {
	reply, err := c(ctx, node, fetchProtocol, append(make([]byte, fetchHeaderSize), signKeyProof(signer)...))
	if err != nil {
		return NodeState{}, err
	}
	if list := parseMemberList(rootKey, reply); list != nil {
		return NodeState{MemberList: list}, nil
	}
	manifest, err := ParseManifest(rootKey, reply)
	if err != nil {
		return NodeState{}, err
	}
	return NodeState{MemberList: manifest.GetMemberList(), Manifest: manifest}, nil
}

func signKeyProof(signer directory.Signer) []byte { return signer.Sign(keyProofContext, 0, nil) }

// isNewerSigningKey reports whether proof shows that peerKey has a serial above that of the manifest.
func (m *Member) isNewerSigningKey(peerKey ed25519.PublicKey, proof []byte) bool {
	document, err := directory.Verify(m.identity.RootKey[:], keyProofContext, proof)
	return err == nil && document.SigningKey.Equal(peerKey) && GetSerial(document.Version) > GetSerial(m.View().Directory.Version)
}
