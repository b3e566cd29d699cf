package cluster

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
)

const (
	manifestContext = "pathfrost manifest v1\x00"
	// MaxNodeCount bounds the nodes of one manifest.
	MaxNodeCount = 1024
	// maxManifestSize covers the largest directory, MaxNodeCount nodes and a deny list
	// of about 7,000 entries.
	maxManifestSize = 1 << 20
)

// Role is the job of a cluster node.
type Role string

// The roles that hold keys. Fronts hold none and are not members.
const (
	RoleBroker Role = "broker"
	RoleBridge Role = "bridge"
	RoleProbe  Role = "probe"
	// RoleGateway takes signaling requests over DNS.
	RoleGateway Role = "gateway"
	// RoleOperator is the Peer of a link opened with the delegated signing key.
	RoleOperator Role = "operator"
)

// Node is one member of the cluster.
type Node struct {
	Name      string
	Role      Role
	PublicKey ed25519.PublicKey
	// SealingKey is the X25519 key that the node's secrets are sealed to.
	SealingKey Key
	// LinkAddress is the host:port at which other nodes reach this one.
	LinkAddress string
	// Settings is a TOML document with keys from ListPublishedKeys; see ApplySettings.
	Settings string
	Placement

	sealedSecrets string
}

// Secrets are the symmetric keys that nodes share. Publishing a manifest without
// one of their holders replaces them.
type Secrets struct {
	// BrokerSecret is held by brokers; it is zero on other nodes.
	BrokerSecret [32]byte
	// BridgeSecret is held by brokers and bridges; it is zero on other nodes.
	BridgeSecret [32]byte
}

// Manifest is the signed document that nodes run from: the public directory,
// plus what clients and relays must not learn. It is immutable.
type Manifest struct {
	Directory *directory.Directory
	Nodes     []Node
	// SigningKey is the delegated key that signed the manifest.
	SigningKey ed25519.PublicKey
	// Signed is the document that this value was parsed from.
	Signed []byte
	// History is nil in a manifest of a release before 0.3.0.
	History *History
	// SignedBrokerTable is the input of ParseBrokerTable. A stored manifest may lack it.
	SignedBrokerTable []byte
	// SignedSummary is empty unless Directory exceeds directory.MaxUnsummarizedSize.
	SignedSummary []byte

	// signedMemberList is empty in a manifest of the first release.
	signedMemberList []byte
	// signedRevocations is the record of History.RevokedKeys. A stored manifest may lack it.
	signedRevocations []byte
	// bridgeCredentials has one for each of Directory.Bridges if there is a summary.
	bridgeCredentials [][]byte
}

// FindNode returns the node with the given name.
func (m *Manifest) FindNode(name string) (Node, bool) {
	index := slices.IndexFunc(m.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, false
	}
	return m.Nodes[index], true
}

// ListNodes returns the nodes that have the given role.
func (m *Manifest) ListNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Role != role })
}

// findPeer returns the node or operator that holds publicKey.
func (m *Manifest) findPeer(publicKey ed25519.PublicKey) (Node, bool) {
	if m.SigningKey.Equal(publicKey) {
		return Node{Name: string(RoleOperator), Role: RoleOperator, PublicKey: publicKey}, true
	}
	for _, node := range m.Nodes {
		if node.PublicKey.Equal(publicKey) {
			return node, true
		}
	}
	return Node{}, false
}

// SignManifest signs public, with its BrokerKey derived from secrets, and wraps
// it in a signed manifest that seals to each node the secrets of its role.
func SignManifest(signer directory.Signer, sequence uint32, public directory.Directory, nodes []Node, secrets Secrets, history History) ([]byte, error) {
	if err := checkListSizes(nodes, history); err != nil {
		return nil, err
	}
	public.BrokerKey = [32]byte(DeriveBrokerKey(secrets.BrokerSecret).PublicKey().Bytes())
	signedDirectory, err := public.Sign(signer, sequence)
	if err != nil {
		return nil, err
	}
	var builder cryptobyte.Builder
	builder.AddBytes(lengthprefix.AppendLong(nil, signedDirectory))
	directory.AddList(&builder, nodes, func(builder *cryptobyte.Builder, node Node) {
		sealed, err := sealSecrets(node, secrets)
		if err != nil {
			builder.SetError(fmt.Errorf("seal secrets to %s: %w", node.Name, err))
		}
		directory.AddStrings(builder, node.Name, string(node.Role), node.LinkAddress, string(sealed))
		builder.AddBytes(node.PublicKey)
		builder.AddBytes(node.SealingKey[:])
	})
	addSettings(&builder, nodes)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(signMemberList(signer, sequence, nodes)) })
	addHistory(&builder, signer, history)
	addPlacements(&builder, signer, sequence, nodes)
	if len(signedDirectory) > directory.MaxUnsummarizedSize {
		addSummary(&builder, signer, sequence, &public)
	}
	payload, err := builder.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode manifest: %w", err)
	}
	signed := signer.Sign(manifestContext, sequence, payload)
	if len(signed) > maxManifestSize {
		return nil, fmt.Errorf("manifest of %d bytes exceeds the limit of %d: move a long deny_list to deny_list_file", len(signed), maxManifestSize)
	}
	return signed, nil
}

// checkListSizes names the limit that nodes or history exceeds.
func checkListSizes(nodes []Node, history History) error {
	if len(nodes) > MaxNodeCount {
		return fmt.Errorf("%d brokers, bridges, probes and gateways exceed the manifest's limit, which is %d", len(nodes), MaxNodeCount)
	}
	if maxCount := math.MaxUint16 / len(Key{}); len(history.RevokedKeys) > maxCount {
		return fmt.Errorf("one signing key can revoke at most %d nodes: replace the signing key", maxCount)
	}
	return nil
}

// ParseManifest verifies a signed manifest against rootKey and decodes it.
func ParseManifest(rootKey ed25519.PublicKey, signed []byte) (*Manifest, error) {
	signed = bytes.Clone(signed)
	document, err := directory.Verify(rootKey, manifestContext, signed)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	manifest := &Manifest{SigningKey: document.SigningKey, Signed: signed}
	var signedDirectory []byte
	if !lengthprefix.ReadLong(&document.Payload, &signedDirectory) || !directory.ReadList(&document.Payload, &manifest.Nodes, readNode) ||
		!readSettings(&document.Payload, manifest.Nodes) ||
		!document.Payload.Empty() && !document.Payload.ReadUint16LengthPrefixed((*cryptobyte.String)(&manifest.signedMemberList)) ||
		!readHistory(&document.Payload, manifest) || !readPlacements(&document.Payload, manifest) || !readSummary(&document.Payload, manifest) {
		return nil, errors.New("manifest: payload is malformed")
	}
	if manifest.Directory, err = directory.Parse(rootKey, signedDirectory); err != nil {
		return nil, err
	}
	// A revoked signing key could otherwise wrap a newer directory in its own node list.
	if manifest.Directory.Version != document.Version {
		return nil, fmt.Errorf("manifest: version %d differs from its directory's version %d", document.Version, manifest.Directory.Version)
	}
	return manifest, nil
}

func readNode(input *cryptobyte.String, node *Node) bool {
	return directory.ReadStrings(input, &node.Name, (*string)(&node.Role), &node.LinkAddress, &node.sealedSecrets) &&
		input.ReadBytes((*[]byte)(&node.PublicKey), ed25519.PublicKeySize) && input.CopyBytes(node.SealingKey[:])
}

func sealSecrets(node Node, secrets Secrets) ([]byte, error) {
	if node.Role != RoleBroker {
		clear(secrets.BrokerSecret[:])
		if node.Role != RoleBridge {
			clear(secrets.BridgeSecret[:])
		}
	}
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(node.SealingKey[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(manifestContext), slices.Concat(secrets.BrokerSecret[:], secrets.BridgeSecret[:]))
}

func openSecrets(node Node, sealingKey *ecdh.PrivateKey) (secrets Secrets, err error) {
	key, err := hpke.NewDHKEMPrivateKey(sealingKey)
	if err != nil {
		return secrets, err
	}
	plaintext, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(manifestContext), []byte(node.sealedSecrets))
	if err != nil {
		return secrets, err
	}
	if input := cryptobyte.String(plaintext); !input.CopyBytes(secrets.BrokerSecret[:]) || !input.CopyBytes(secrets.BridgeSecret[:]) {
		return secrets, fmt.Errorf("secrets are truncated at %d bytes", len(plaintext))
	}
	return secrets, nil
}
