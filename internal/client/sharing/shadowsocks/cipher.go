// Package shadowsocks serves the AEAD protocol of Shadowsocks with chacha20-ietf-poly1305, which every phone
// app supports. A peer without the password gets no response.
//
//	TCP, each direction   salt | sealed length (2) | sealed payload | sealed length (2) | ...
//	UDP                   salt | sealed (address | payload)
//
// A client's TCP payload starts with the destination. Addresses have the format of package udp.
package shadowsocks

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base64"
	"encoding/binary"
	"net/netip"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	methodName = "chacha20-ietf-poly1305"
	saltSize   = chacha20poly1305.KeySize
	tagSize    = chacha20poly1305.Overhead
	// maxSalts is how many salts of connections, and of datagrams, are refused when they are replayed or reflected.
	maxSalts = 1 << 16
)

type salt = [saltSize]byte

// FormatAccessKey returns the ss:// URI that apps import.
func FormatAccessKey(password string, server netip.AddrPort) string {
	return "ss://" + base64.RawURLEncoding.EncodeToString([]byte(methodName+":"+password)) + "@" + server.String() + "#Home"
}

// keyring derives the ciphers of one password, for TCP or for UDP.
type keyring struct {
	key []byte
	// ownSalts are those of responses, which must not evict the clients'.
	usedSalts, ownSalts *lru.Cache[salt, struct{}]
}

func newKeyring(password string) *keyring {
	first := md5.Sum([]byte(password))
	second := md5.Sum(append(first[:], password...))
	usedSalts, _ := lru.New[salt, struct{}](maxSalts) // It fails only for a size below 1.
	ownSalts, _ := lru.New[salt, struct{}](maxSalts)
	return &keyring{append(first[:], second[:]...), usedSalts, ownSalts}
}

func (k *keyring) deriveCipher(value salt) *countingCipher {
	subkey, _ := hkdf.Key(sha1.New, k.key, value[:], "ss-subkey", chacha20poly1305.KeySize) // Both fail only for other sizes.
	aead, _ := chacha20poly1305.New(subkey)
	return &countingCipher{aead: aead}
}

// claimSalt reports whether value is new. The caller must have authenticated it, so that a prober cannot evict others.
func (k *keyring) claimSalt(value salt) bool {
	if k.ownSalts.Contains(value) {
		return false
	}
	wasUsed, _ := k.usedSalts.ContainsOrAdd(value, struct{}{})
	return !wasUsed
}

func (k *keyring) createSalt() (value salt) {
	rand.Read(value[:])
	k.ownSalts.Add(value, struct{}{})
	return value
}

// countingCipher uses a little-endian counter as the nonce.
type countingCipher struct {
	aead     cipher.AEAD
	useCount uint64
	nonce    [chacha20poly1305.NonceSize]byte
}

func (c *countingCipher) takeNonce() []byte {
	binary.LittleEndian.PutUint64(c.nonce[:], c.useCount)
	c.useCount++
	return c.nonce[:]
}

// seal appends to output. plaintext may start at the end of output.
func (c *countingCipher) seal(output, plaintext []byte) []byte {
	return c.aead.Seal(output, c.takeNonce(), plaintext, nil)
}

// open decrypts in place.
func (c *countingCipher) open(sealed []byte) ([]byte, error) {
	return c.aead.Open(sealed[:0], c.takeNonce(), sealed, nil)
}
