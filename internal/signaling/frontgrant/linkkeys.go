package frontgrant

import (
	"crypto/ed25519"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// LinkKeys are known to whoever has the deployment's link. A front gets only Access, so neither it
// nor its CDN can read the directory that it passes on.
type LinkKeys struct {
	Access    standby.AccessKey
	Directory signaling.Cipher
}

// DeriveLinkKeys takes the root key of the link.
func DeriveLinkKeys(rootKey ed25519.PublicKey) LinkKeys {
	return LinkKeys{
		Access:    cluster.DeriveKey([32]byte(rootKey), "standby access"),
		Directory: signaling.NewCipher(cluster.DeriveKey([32]byte(rootKey), "standby directory")),
	}
}
