package deployment

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

const (
	// pendingFileName is the write-ahead record of a publish. It is written before the manifest
	// is sent, and removed after a majority has saved it and the other files are updated.
	pendingFileName = "pending.toml"
	lockFileName    = "publish.lock"
	// stagingPrefix marks a node's directory until pendingFileName lists the node.
	stagingPrefix = ".staging-"
)

// pendingPublish is a signed manifest that any node may have, although no majority has confirmed it.
// It cannot be withdrawn, so the next plan starts from it.
type pendingPublish struct {
	Signed string `toml:"manifest"`
	// BaseDigest is the digest of the confirmed manifest that Signed descends from.
	BaseDigest cluster.Key `toml:"base_digest"`
	// Digests are those of every manifest that was signed since the last confirmed one.
	Digests []cluster.Key `toml:"digests"`
	// IsReserved is set if a quorum has granted the version of one of Digests.
	IsReserved bool `toml:"is_reserved,omitempty"`
	// VoterSets are those of the manifests in Digests that had a reserved version, without repetitions.
	VoterSets []voterSet `toml:"voter_sets,omitempty"`
	// Added, Revoked and Differences also count from the last confirmed manifest.
	Added       []string                `toml:"added"`
	Revoked     []string                `toml:"revoked"`
	Differences []string                `toml:"differences"`
	Installed   map[string]flatSettings `toml:"installed"`

	manifest *cluster.Manifest
}

// Lock excludes other publishers from the deployment at path until unlock is called or the process ends.
func Lock(path string) (unlock func() error, err error) {
	lock := flock.New(filepath.Join(path, OperatorDirectoryName, lockFileName))
	switch isLocked, err := lock.TryLock(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, newNotADeploymentError(path, err)
	case err != nil:
		return nil, err
	case !isLocked:
		return nil, fmt.Errorf("another publish is running in %s, so nothing was published", path)
	}
	return lock.Unlock, nil
}

// HasPendingPublish reports whether a publish has signed a manifest and did not finish.
func (d *Deployment) HasPendingPublish() bool { return d.pending.manifest != nil }

// GetNewestManifest returns the manifest of an unfinished publish, or else Manifest.
func (d *Deployment) GetNewestManifest() *cluster.Manifest {
	if d.HasPendingPublish() {
		return d.pending.manifest
	}
	return d.Manifest
}

// getVerifiedVersion returns a version below which d lacks no confirmed change. A quorum
// has shown that when it granted the version, and has confirmed no lower one since.
func (d *Deployment) getVerifiedVersion() uint64 {
	if !d.pending.IsReserved {
		return d.Manifest.Directory.Version
	}
	version := d.pending.manifest.Directory.Version
	return version - version%sequenceStep
}

// readPending ignores a record that belongs to another manifest than Manifest, as after a restore over the directory.
func (d *Deployment) readPending() error {
	path := filepath.Join(d.GetOperatorDirectory(), pendingFileName)
	var pending pendingPublish
	if err := config.ReadFile(path, &pending); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	signed, err := hex.DecodeString(pending.Signed)
	if err == nil {
		pending.manifest, err = cluster.ParseManifest(d.RootKey, signed)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if pending.BaseDigest == d.Manifest.GetDigest() || bytes.Equal(signed, d.Manifest.Signed) {
		d.pending = pending
	}
	return nil
}

// StagePlan signs the next manifest and records it as pending. A new node gets a directory
// with its keys and config.toml, and the secrets that a revoked node held are replaced.
// Plan.UnappliedEdits count as made from now on.
func (d *Deployment) StagePlan(plan *Plan) error {
	manifest, err := d.signManifest(plan)
	if err != nil {
		return err
	}
	// Keys are written before the manifest that lists them.
	for _, node := range plan.added {
		stagingDirectory := filepath.Join(d.Path, stagingPrefix+node.Name)
		if err := os.RemoveAll(stagingDirectory); err != nil {
			return err
		}
		if err := d.writeNode(stagingDirectory, node, plan.authority, manifest.Signed); err != nil {
			return err
		}
	}
	for _, node := range plan.recertified {
		if err := issueCertificate(filepath.Join(d.Path, node.Name), plan.authority, node.listTLSHosts()); err != nil {
			return err
		}
	}
	pending := pendingPublish{
		Signed: hex.EncodeToString(manifest.Signed), Digests: append(slices.Clone(d.pending.Digests), manifest.GetDigest()),
		Added: plan.Added, Revoked: plan.Revoked, Differences: plan.Differences, Installed: plan.installed, manifest: manifest,
	}
	if d.Manifest != nil {
		pending.BaseDigest, pending.VoterSets = d.Manifest.GetDigest(), slices.Clone(d.pending.VoterSets)
		pending.IsReserved = d.pending.IsReserved || plan.grants != nil
		added := newVoterSet(manifest)
		if !plan.isInterim && !slices.ContainsFunc(d.listVoterSets(), func(set voterSet) bool { return set.ID == added.ID }) {
			pending.VoterSets = append(pending.VoterSets, added)
		}
	}
	if err := writeTOML(d.GetOperatorDirectory(), pendingFileName, pending); err != nil {
		return err
	}
	d.pending = pending
	return d.renameStagedNodes()
}

// renameStagedNodes also removes the directories of a publish that stopped before its record.
func (d *Deployment) renameStagedNodes() error {
	entries, err := os.ReadDir(d.Path)
	for _, entry := range entries {
		path := filepath.Join(d.Path, entry.Name())
		if name, isStaged := strings.CutPrefix(entry.Name(), stagingPrefix); isStaged && slices.Contains(d.pending.Added, name) {
			err = errors.Join(err, atomicfile.Rename(path, filepath.Join(d.Path, name)))
		} else if isStaged {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// CommitPending makes the pending manifest Manifest, and writes its link.
func (d *Deployment) CommitPending() error {
	operatorDirectory, isNewDeployment := d.GetOperatorDirectory(), d.Manifest == nil
	if err := writeFile(operatorDirectory, cluster.ManifestFileName, d.pending.manifest.Signed); err != nil {
		return err
	}
	d.Manifest = d.pending.manifest
	if err := errors.Join(d.writeEpochs(), writeTOML(operatorDirectory, installedFileName, d.pending.Installed), d.writeLink(isNewDeployment), d.writeTargets()); err != nil {
		return err
	}
	d.pending = pendingPublish{}
	return os.Remove(filepath.Join(operatorDirectory, pendingFileName))
}
