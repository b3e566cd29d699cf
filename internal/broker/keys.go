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
	"slices"
	"time"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated as not post-quantum; signaling protects only short-lived data.

	"pathfrost.org/pathfrost/internal/broker/admission"
	"pathfrost.org/pathfrost/internal/broker/matching"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/broker/timing"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// ticketGracePeriod covers the resume window of a session whose last path ends with a
// revocation. Its owner cannot send it tickets under the new secret.
const ticketGracePeriod = 75 * time.Second

// retiredTicketKeys are the keys of a replaced bridge secret. They apply only to resume tickets.
type retiredTicketKeys struct {
	keys      *token.Keys
	retiredAt timing.Instant
}

func (r retiredTicketKeys) isExpired(now timing.Instant) bool {
	return now.Sub(r.retiredAt) >= ticketGracePeriod
}

// keyring holds what is derived from one cluster.View. Every node derives the
// same keys, so any node can serve any request. It is immutable.
type keyring struct {
	view    *cluster.View
	cluster matching.Cluster
	// cellSize is the number of brokers over which fronts spread the requests of a prefix.
	cellSize                 int
	keyID                    signaling.KeyID
	privateKey               hpke.PrivateKey
	credentials, waitTickets signaling.Cipher
	tokens                   *token.Keys
	retiredKeys              []retiredTicketKeys
	// sourceSecrets are the broker secret and the one that it replaced, if this process has held that.
	sourceSecrets [][32]byte
	// prefixes is AES as a pseudorandom permutation of one block.
	prefixes cipher.Block
	siteKey  signaling.Key
}

func newKeyring(view *cluster.View) *keyring {
	brokerKey := cluster.DeriveBrokerKey(view.BrokerSecret)
	privateKey, err := hpke.NewDHKEMPrivateKey(&keyExchanger{brokerKey, x25519.Key(brokerKey.Bytes())})
	if err != nil {
		panic(err) // Only an unsupported curve fails.
	}
	nodes := matching.Cluster{
		GuessPolicy: nat.GetGuessPolicy(view.Directory), Matches: matching.MatchCodec{Block: deriveBlock(view.BrokerSecret, "match ID")}, DirectoryVersion: view.Directory.Version,
		Cells: map[string]cell.Number{}, Regions: map[string]string{}, RegionsByNumber: map[uint8]string{},
	}
	for _, node := range view.Nodes {
		nodes.Regions[node.Name] = node.Region
	}
	cellSize := 0
	for _, node := range view.ListNodes(cluster.RoleBroker) {
		nodes.Brokers, nodes.Cells[node.Name] = append(nodes.Brokers, node.Name), node.Cell
		if node.Cell == view.Self.Cell {
			cellSize++
		}
	}
	for _, bridge := range view.Directory.Bridges {
		nodes.Bridges = append(nodes.Bridges, bridge.Name)
		if bridge.RegionNumber != 0 {
			nodes.RegionsByNumber[bridge.RegionNumber] = nodes.Regions[bridge.Name]
		}
	}
	return &keyring{
		view: view, cluster: nodes, cellSize: cellSize, sourceSecrets: [][32]byte{view.BrokerSecret},
		waitTickets: signaling.NewCipher(cluster.DeriveKey(view.BrokerSecret, "wait ticket")),
		keyID:       signaling.GetKeyID(view.Directory.BrokerKey), privateKey: privateKey,
		credentials: signaling.NewCipher(cluster.DeriveKey(view.BrokerSecret, "relay credential")),
		tokens:      token.NewKeys(view.BridgeSecret),
		prefixes:    deriveBlock(view.BrokerSecret, "address prefix"),
		siteKey:     cluster.DeriveKey(view.BrokerSecret, "site"),
	}
}

func deriveBlock(secret [32]byte, purpose string) cipher.Block {
	key := cluster.DeriveKey(secret, purpose)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // Only a wrong key size fails.
	}
	return block
}

// inheritKeys sets retiredKeys and sourceSecrets from the keyring that k replaces, before k is shared.
func (k *keyring) inheritKeys(previous *keyring, now timing.Instant) {
	k.retiredKeys = slices.DeleteFunc(slices.Clone(previous.retiredKeys), func(r retiredTicketKeys) bool { return r.isExpired(now) })
	if k.view.BridgeSecret != previous.view.BridgeSecret {
		k.retiredKeys = append(k.retiredKeys, retiredTicketKeys{previous.tokens, now})
	}
	if index := slices.IndexFunc(previous.sourceSecrets, func(secret [32]byte) bool { return secret != k.view.BrokerSecret }); index >= 0 {
		k.sourceSecrets = append(k.sourceSecrets, previous.sourceSecrets[index])
	}
}

// readClaim sets the priority of job, and returns the keys that must seal the replacement of its ticket.
// A ticket that a revoked node may have forged is thus never exchanged for one under the current secret.
func (k *keyring) readClaim(job *admission.Job, envelope *signaling.Envelope) *token.Keys {
	job.ReadClaim(envelope, k.tokens, time.Now())
	for _, retired := range k.retiredKeys {
		if job.Priority == admission.PriorityNew && !retired.isExpired(job.ArrivedAt) {
			if job.ReadClaim(envelope, retired.keys, time.Now()); job.Priority != admission.PriorityNew {
				return retired.keys
			}
		}
	}
	return k.tokens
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

// maxTunneledDirectorySize leaves room for an answer in a session's control message of 64 KiB.
const maxTunneledDirectorySize = 56 << 10

// selectDirectory returns the signed directory, or its summary if that suffices or only that fits the requester's route.
func (k *keyring) selectDirectory(from requester, isSummarySufficient bool) []byte {
	if signed := k.view.Directory.Signed; !isSummarySufficient && (from.address.IsValid() || len(signed) <= maxTunneledDirectorySize) {
		return signed
	}
	return k.view.GetShortestDirectory()
}

// source is a requester's address reduced to keyed hashes of its prefix. A
// non-public address is hashed whole.
type source struct {
	// clientKey never leaves the brokers in the clear; relayPrefix is disclosed in a Domain.
	clientKey   uint64
	relayPrefix uint32
	isPublic    bool
}

// getPrefixKey returns the value of admission.Requester.PrefixKey.
func (s source) getPrefixKey() uint64 {
	if !s.isPublic {
		return 0
	}
	return s.clientKey
}

func (k *keyring) hashAddress(address netip.Addr) source {
	isPublic := netpolicy.IsPublic(address)
	if isPublic {
		address = netpolicy.GetPrefix(netpolicy.Normalize(address)).Addr()
	}
	block := address.As16()
	k.prefixes.Encrypt(block[:], block[:])
	return source{binary.BigEndian.Uint64(block[:]) | 1, binary.BigEndian.Uint32(block[8:]), isPublic}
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

func getRelayID(secret [16]byte) pool.RelayID {
	digest := sha256.Sum256(secret[:])
	return pool.RelayID(binary.BigEndian.Uint64(digest[:]))
}
