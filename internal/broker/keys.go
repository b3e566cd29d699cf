package broker

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated as not post-quantum; signaling protects only short-lived data.

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// keyring holds what is derived from one cluster.View. Every node derives the
// same keys, so any node can serve any request. It is immutable.
type keyring struct {
	view        *cluster.View
	brokerCount int
	keyID       signaling.KeyID
	privateKey  hpke.PrivateKey
	credentials signaling.Cipher
	tokens      *token.Keys
	// matchIDs and prefixes are AES as a pseudorandom permutation of one block.
	matchIDs, prefixes cipher.Block
	siteKey            signaling.Key
}

func newKeyring(view *cluster.View) *keyring {
	brokerKey := cluster.DeriveBrokerKey(view.BrokerSecret)
	privateKey, err := hpke.NewDHKEMPrivateKey(&keyExchanger{brokerKey, x25519.Key(brokerKey.Bytes())})
	if err != nil {
		panic(err) // Only an unsupported curve fails.
	}
	newBlock := func(purpose string) cipher.Block {
		key := signaling.DeriveKey(view.BrokerSecret, purpose)
		block, err := aes.NewCipher(key[:])
		if err != nil {
			panic(err) // Only a wrong key size fails.
		}
		return block
	}
	return &keyring{
		view: view, brokerCount: len(view.ListNodes(cluster.RoleBroker)),
		keyID: signaling.GetKeyID(view.Directory.BrokerKey), privateKey: privateKey,
		credentials: signaling.NewCipher(signaling.DeriveKey(view.BrokerSecret, "relay credential")),
		tokens:      token.NewKeys(view.BridgeSecret),
		matchIDs:    newBlock("match ID"), prefixes: newBlock("address prefix"),
		siteKey: signaling.DeriveKey(view.BrokerSecret, "site"),
	}
}

// keyExchanger does X25519 with CIRCL, whose assembly takes 55% of the time of
// crypto/ecdh. The exchange is the largest cost of a match.
type keyExchanger struct {
	*ecdh.PrivateKey
	secret x25519.Key
}

// ECDH implements ecdh.KeyExchanger.
func (k *keyExchanger) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, &k.secret, (*x25519.Key)(remote.Bytes())) {
		return nil, errors.New("X25519 public key has low order")
	}
	return shared[:], nil
}

// getNewerDirectory returns the signed directory if knownVersion is older.
func (k *keyring) getNewerDirectory(knownVersion uint64) []byte {
	if knownVersion < k.view.Directory.Version {
		return k.view.Directory.Signed
	}
	return nil
}

// source is a requester's address reduced to keyed hashes of its prefix. A
// non-public address is hashed whole, and is exempt from per-prefix limits: it
// is a closed network, or a front that is missing from trusted_fronts.
type source struct {
	// clientKey never leaves the brokers; relayPrefix is disclosed in a Domain.
	clientKey   uint64
	relayPrefix uint32
	isPublic    bool
}

func (k *keyring) hashAddress(address netip.Addr) source {
	isPublic := netpolicy.IsPublic(address)
	if isPublic {
		address = netpolicy.GetPrefix(netpolicy.Normalize(address)).Addr()
	}
	block := address.As16()
	k.prefixes.Encrypt(block[:], block[:])
	return source{binary.BigEndian.Uint64(block[:]), binary.BigEndian.Uint32(block[8:]), isPublic}
}

// hashSite returns 0 only for the empty site.
func (k *keyring) hashSite(site string) uint32 {
	if site == "" {
		return 0
	}
	mac := hmac.New(sha256.New, k.siteKey[:])
	mac.Write([]byte(site))
	return max(binary.BigEndian.Uint32(mac.Sum(nil)), 1)
}

// relayID identifies a relay process or page for as long as it runs.
type relayID uint64

func getRelayID(secret [16]byte) relayID {
	digest := sha256.Sum256(secret[:])
	return relayID(binary.BigEndian.Uint64(digest[:]))
}

// matchRecord is the content of a MatchID. Encrypting it lets any node attribute
// an answer or an outcome without having seen the match.
type matchRecord struct {
	relay relayID
	// clientTag distinguishes client prefixes.
	clientTag uint16
	// offerTag is the first two bytes of the offer's ID.
	offerTag uint16
	// clientClass is Unknown if the client's own history contradicts its class.
	clientClass, relayClass nat.Class
	// hasMoreSlots means that the poll had free slots after this match.
	hasMoreSlots bool
}

// matchCheckBits are zero in a genuine matchRecord. They reject most IDs from
// before a key rotation; a forger would still have to guess the relay's 64 bits.
const matchCheckBits = 0xe0

// encodeMatchID makes the ID unique with 24 bits of the time in milliseconds.
func (k *keyring) encodeMatchID(record matchRecord, now instant) (id signaling.MatchID) {
	flags := uint32(record.clientClass) | uint32(record.relayClass)<<2
	if record.hasMoreSlots {
		flags |= 1 << 4
	}
	binary.BigEndian.PutUint64(id[:], uint64(record.relay))
	binary.BigEndian.PutUint16(id[8:], record.clientTag)
	binary.BigEndian.PutUint16(id[10:], record.offerTag)
	binary.BigEndian.PutUint32(id[12:], uint32(now/time.Millisecond)<<8|flags)
	k.matchIDs.Encrypt(id[:], id[:])
	return id
}

func (k *keyring) decodeMatchID(id signaling.MatchID) (record matchRecord, isValid bool) {
	k.matchIDs.Decrypt(id[:], id[:])
	flags := id[15]
	return matchRecord{
		relay:     relayID(binary.BigEndian.Uint64(id[:])),
		clientTag: binary.BigEndian.Uint16(id[8:]), offerTag: binary.BigEndian.Uint16(id[10:]),
		clientClass: nat.Class(flags & 3), relayClass: nat.Class(flags >> 2 & 3), hasMoreSlots: flags&(1<<4) != 0,
	}, flags&matchCheckBits == 0
}

func getOfferTag(id signaling.OfferID) uint16 { return binary.BigEndian.Uint16(id[:]) }

// mixBits is the finalizer of SplitMix64, for hashing values that are already
// random or secret.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
