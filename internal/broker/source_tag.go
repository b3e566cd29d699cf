package broker

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"strconv"
	"time"

	"pathfrost.org/pathfrost/internal/signaling/token"
)

// A token.SourceTag is a day number (2) and one AES block under that day's key:
//
//	source.clientKey (8) | country code (2) | zeros (6)
//
// The block is deterministic, so that a bridge can count the sessions of one prefix. It is reversible,
// so that a broker can charge a request that a session carries to that prefix. The zeros authenticate it.
const (
	sourceDaySize       = 2
	sourceCountryOffset = 8
	sourceZerosOffset   = 10
)

func deriveSourceBlock(secret [32]byte, day uint16) cipher.Block {
	return deriveBlock(secret, "source tag "+strconv.Itoa(int(day)))
}

// sealSourceTag returns the zero tag for an address that is not public.
func (k *keyring) sealSourceTag(from source, country string, now time.Time) (tag token.SourceTag) {
	if !from.isPublic {
		return tag
	}
	day, block := uint16(now.Sub(time.Unix(0, 0))/(24*time.Hour)), tag[sourceDaySize:]
	binary.BigEndian.PutUint16(tag[:], day)
	binary.BigEndian.PutUint64(block, from.clientKey)
	copy(block[sourceCountryOffset:sourceZerosOffset], country)
	deriveSourceBlock(k.view.BrokerSecret, day).Encrypt(block, block)
	return tag
}

// openSourceTag accepts a tag of any day, because a session that reaches no front can get no newer one otherwise.
func (k *keyring) openSourceTag(tag token.SourceTag) (from source, country string, isValid bool) {
	for _, secret := range k.sourceSecrets {
		var block [aes.BlockSize]byte
		deriveSourceBlock(secret, binary.BigEndian.Uint16(tag[:])).Decrypt(block[:], tag[sourceDaySize:])
		if [6]byte(block[sourceZerosOffset:]) == [6]byte{} {
			return source{clientKey: binary.BigEndian.Uint64(block[:]), isPublic: true}, string(block[sourceCountryOffset:sourceZerosOffset]), true
		}
	}
	return source{}, "", false
}
