package deployment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
)

// epochsFileName is read only for a manifest without a History. It is kept current, because
// a release that reads an outdated one would restore a revoked node's secrets.
const epochsFileName = "epochs.toml"

type epochsFile struct {
	Broker *uint32 `toml:"broker_epoch"`
	Bridge *uint32 `toml:"bridge_epoch"`
}

// ReadSecrets returns the secrets that Manifest seals to the nodes.
func (d *Deployment) ReadSecrets() (cluster.Secrets, error) {
	history, err := d.readHistory(d.Manifest)
	return d.deriveSecrets(history.Epochs), err
}

// readHistory returns what the successor of manifest inherits, which is nothing under a new signing key.
func (d *Deployment) readHistory(manifest *cluster.Manifest) (history cluster.History, err error) {
	if !manifest.SigningKey.Equal(d.signer.PrivateKey.Public()) {
		return history, nil
	} else if manifest.History != nil {
		return *manifest.History, nil
	}
	path := filepath.Join(d.GetOperatorDirectory(), epochsFileName)
	var file epochsFile
	if err := config.ReadFile(path, &file); err != nil {
		return history, err
	}
	if file.Broker != nil && file.Bridge != nil {
		history.Epochs = cluster.Epochs{Broker: *file.Broker, Bridge: *file.Bridge}
		if bytes.Equal(cluster.DeriveBrokerKey(d.deriveSecrets(history.Epochs).BrokerSecret).PublicKey().Bytes(), manifest.Directory.BrokerKey[:]) {
			return history, nil
		}
	}
	return history, fmt.Errorf("%s is truncated or does not belong to %s: restore both from one backup, or replace the signing key", path, cluster.ManifestFileName)
}

func (d *Deployment) writeEpochs() error {
	epochs := d.Manifest.History.Epochs
	return writeTOML(d.GetOperatorDirectory(), epochsFileName, epochsFile{Broker: &epochs.Broker, Bridge: &epochs.Bridge})
}

func (d *Deployment) deriveSecrets(epochs cluster.Epochs) cluster.Secrets {
	seed := [32]byte(d.signer.PrivateKey.Seed())
	return cluster.Secrets{
		BrokerSecret: cluster.DeriveKey(seed, fmt.Sprint("broker secret ", epochs.Broker)),
		BridgeSecret: cluster.DeriveKey(seed, fmt.Sprint("bridge secret ", epochs.Bridge)),
	}
}

// addForeignRevocations takes the keys that a node knows as revoked under the current signing key.
func (p *Plan) addForeignRevocations(revokedKeys []cluster.Key) {
	for _, key := range cluster.SubtractKeys(revokedKeys, slices.Concat(p.history.RevokedKeys, cluster.HashNodeKeys(p.revoked), []cluster.Key{{}})) {
		if !slices.Contains(p.foreignRevokedKeys, key) {
			p.foreignRevokedKeys = append(p.foreignRevokedKeys, key)
		}
	}
}

// getNextHistory returns history with the keys that p revokes, and new epochs for the secrets that they held.
// An epoch is a hash of the revoked keys, so two copies that revoke different nodes share no new secret.
func (p *Plan) getNextHistory() cluster.History {
	history := p.history
	history.RevokedKeys = slices.Concat(history.RevokedKeys, cluster.HashNodeKeys(p.revoked), p.foreignRevokedKeys)
	// Without the zero key, revoking the greatest key would move it to the start of this list, and leave GetVoterSetID unchanged.
	if len(history.RevokedKeys) > len(p.history.RevokedKeys) && !slices.Contains(history.RevokedKeys, cluster.Key{}) {
		history.RevokedKeys = append(history.RevokedKeys, cluster.Key{})
	}
	slices.SortFunc(history.RevokedKeys, cluster.CompareKeys)
	hash := sha256.New()
	for _, key := range history.RevokedKeys {
		hash.Write(key[:])
	}
	epoch := binary.BigEndian.Uint32(hash.Sum(nil))
	if len(p.foreignRevokedKeys) > 0 { // Their roles are unknown.
		history.Epochs = cluster.Epochs{Broker: epoch, Bridge: epoch}
	}
	for _, node := range p.revoked {
		switch node.Role {
		case cluster.RoleBroker:
			history.Epochs = cluster.Epochs{Broker: epoch, Bridge: epoch}
		case cluster.RoleBridge:
			history.Epochs.Bridge = epoch
		}
	}
	return history
}
