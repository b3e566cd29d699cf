// Package linkkeys derives the keys that whoever has a deployment's link knows. Clients import it,
// so it depends on no server code.
package linkkeys

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// Keys are those of one link. A front gets only Access, so neither it nor its CDN can read the
// directory that it passes on.
type Keys struct {
	Access    standby.AccessKey
	Directory signaling.Cipher
}

// DeriveKeys takes the root key of the link.
func DeriveKeys(rootKey ed25519.PublicKey) Keys {
	var access, directory [32]byte
	for purpose, key := range map[string][]byte{"access": access[:], "directory": directory[:]} {
		derived, _ := hkdf.Expand(sha256.New, rootKey, "pathfrost v1 standby "+purpose, len(key)) // Only a longer output fails.
		copy(key, derived)
	}
	return Keys{Access: access, Directory: signaling.NewCipher(directory)}
}
