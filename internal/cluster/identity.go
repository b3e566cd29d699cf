package cluster

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/config"
)

// Files in a node's state directory.
const (
	KeyFileName      = "node.key"
	ManifestFileName = "manifest.bin"
)

// keyFileVersion is the format version of node.key.
const keyFileVersion = 1

// Key is 32 bytes of key material, written as hexadecimal text.
type Key [32]byte

// NewKey returns a random key.
func NewKey() (key Key) {
	rand.Read(key[:])
	return key
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("expected a key of %d hexadecimal digits", 2*len(k))
	}
	*k = Key(decoded)
	return nil
}

// CompareKeys orders keys by their bytes.
func CompareKeys(left, right Key) int { return bytes.Compare(left[:], right[:]) }

// SubtractKeys returns those of keys that removed lacks.
func SubtractKeys(keys, removed []Key) []Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key Key) bool { return slices.Contains(removed, key) })
}

func joinKeys(keys []Key) (joined []byte) {
	for _, key := range keys {
		joined = append(joined, key[:]...)
	}
	return joined
}

// splitKeys is the inverse of joinKeys, and ignores an incomplete key at the end.
func splitKeys(joined cryptobyte.String) (keys []Key) {
	for key := (Key{}); joined.CopyBytes(key[:]); {
		keys = append(keys, key)
	}
	return keys
}

// DeriveBrokerKey returns the private half of Directory.BrokerKey.
func DeriveBrokerKey(brokerSecret [32]byte) *ecdh.PrivateKey {
	return deriveX25519Key(brokerSecret, "broker key")
}

func deriveX25519Key(secret [32]byte, purpose string) *ecdh.PrivateKey {
	scalar := DeriveKey(secret, purpose)
	key, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		panic(err) // Any 32 bytes are an X25519 key.
	}
	return key
}

// Identity is the content of node.key: one node's name and secret, and the root
// key that it trusts.
type Identity struct {
	FormatVersion int    `toml:"format_version"`
	Name          string `toml:"name"`
	RootKey       Key    `toml:"root_key"`
	Seed          Key    `toml:"seed"`
}

// NewIdentity generates a node's keys.
func NewIdentity(name string, rootKey ed25519.PublicKey) Identity {
	return Identity{FormatVersion: keyFileVersion, Name: name, RootKey: Key(rootKey), Seed: NewKey()}
}

// ReadIdentity reads a node.key file.
func ReadIdentity(path string) (Identity, error) {
	var identity Identity
	if err := config.ReadFile(path, &identity); err != nil {
		return identity, err
	}
	if identity.FormatVersion != keyFileVersion {
		return identity, fmt.Errorf("%s: format_version is %d; this release reads %d", path, identity.FormatVersion, keyFileVersion)
	}
	if identity.Seed == (Key{}) {
		return identity, fmt.Errorf("%s has no seed: the file is truncated", path)
	}
	return identity, nil
}

// Marshal returns the text of node.key.
func (i Identity) Marshal() ([]byte, error) { return toml.Marshal(i) }

// GetNode returns the public entry for this identity.
func (i Identity) GetNode(role Role, linkAddress string) Node {
	return Node{
		Name: i.Name, Role: role, LinkAddress: linkAddress,
		PublicKey:  GetPublicKey(i.getPrivateKey()),
		SealingKey: Key(i.getSealingKey().PublicKey().Bytes()),
	}
}

func (i Identity) getPrivateKey() ed25519.PrivateKey {
	seed := DeriveKey(i.Seed, "node signing key")
	return ed25519.NewKeyFromSeed(seed[:])
}

func (i Identity) getSealingKey() *ecdh.PrivateKey {
	return deriveX25519Key(i.Seed, "node sealing key")
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

// NewCertificate wraps key in a self-signed certificate for TLS. Peers compare
// only the public key with the signed directory or manifest.
func NewCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create node certificate: %w", err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
