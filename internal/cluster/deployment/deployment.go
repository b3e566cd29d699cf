package deployment

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// Names inside a deployment directory. Each node has a directory of its own name.
const (
	RootKeyFileName       = "root.key"
	LinkFileName          = "link.txt"
	ConfigFileName        = "config.toml"
	OperatorDirectoryName = "operator"
	// SpecFileName and SigningKeyFileName are in the operator directory.
	SpecFileName       = "deployment.toml"
	SigningKeyFileName = "signing.key"
)

// versionTimeout covers a node's link report, which waits for its unreachable peers.
const versionTimeout = 10 * time.Second

// Deployment is an open deployment directory. It is not safe for concurrent use.
type Deployment struct {
	Path    string
	Spec    Spec
	RootKey ed25519.PublicKey
	// Manifest is the newest signed manifest.
	Manifest *cluster.Manifest
	// Certificate authenticates the operator on node links.
	Certificate tls.Certificate

	signer directory.Signer
}

// Generate creates a deployment in outputDirectory, which must be absent or empty.
func Generate(spec Spec, outputDirectory string) (*Deployment, error) {
	text, err := toml.Marshal(spec)
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", SpecFileName, err)
	}
	return GenerateFromText(string(text), outputDirectory)
}

// GenerateFromText is Generate for the text of a deployment.toml, which it keeps with
// its comments.
func GenerateFromText(text, outputDirectory string) (*Deployment, error) {
	spec, err := ParseSpec(SpecFileName, text)
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and keys are never overwritten: choose another directory, or use `pathfrost publish` to change a deployment", outputDirectory)
	}
	operatorDirectory := filepath.Join(outputDirectory, OperatorDirectoryName)
	if err := writeTOML(outputDirectory, RootKeyFileName, rootKeyFile{FormatVersion: keyFormatVersion, Seed: cluster.NewKey()}); err != nil {
		return nil, err
	}
	if err := Delegate(filepath.Join(outputDirectory, RootKeyFileName), 1, filepath.Join(operatorDirectory, SigningKeyFileName)); err != nil {
		return nil, err
	}
	if err := writeFile(operatorDirectory, SpecFileName, []byte(text)); err != nil {
		return nil, err
	}
	if spec.PrivateCA {
		if err := createAuthority(operatorDirectory); err != nil {
			return nil, err
		}
	}
	deployment, err := openKeys(outputDirectory)
	if err != nil {
		return nil, err
	}
	_, err = deployment.Sign()
	return deployment, err
}

// Open reads the deployment at path. It needs only the operator directory.
func Open(path string) (*Deployment, error) {
	deployment, err := openKeys(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a directory written by `pathfrost init`: %w", path, err)
	} else if err != nil {
		return nil, err
	}
	signed, err := os.ReadFile(filepath.Join(deployment.GetOperatorDirectory(), cluster.ManifestFileName))
	if err != nil {
		return nil, err
	}
	deployment.Manifest, err = cluster.ParseManifest(deployment.RootKey, signed)
	return deployment, err
}

func openKeys(path string) (*Deployment, error) {
	d := &Deployment{Path: path}
	var err error
	if d.Spec, err = ReadSpec(filepath.Join(d.GetOperatorDirectory(), SpecFileName)); err != nil {
		return nil, err
	}
	if d.RootKey, d.signer, err = readSigningKey(filepath.Join(d.GetOperatorDirectory(), SigningKeyFileName)); err != nil {
		return nil, err
	}
	d.Certificate, err = cluster.NewCertificate(d.signer.PrivateKey)
	return d, err
}

// GetOperatorDirectory returns the directory of the spec and the signing key.
func (d *Deployment) GetOperatorDirectory() string {
	return filepath.Join(d.Path, OperatorDirectoryName)
}

// GetConfigPath returns the config.toml of a node, or of "client", "relay" or "web".
func (d *Deployment) GetConfigPath(name string) string {
	return filepath.Join(d.Path, name, ConfigFileName)
}

// GetLink returns the link for the newest manifest.
func (d *Deployment) GetLink() *directory.Link {
	return directory.NewLink(d.RootKey, d.Manifest.Directory)
}

// CheckNodes returns an error if a node has a newer manifest than d, or would ignore its
// settings in plan. Call it before ApplyPlan: publishing from an old backup would readmit
// revoked nodes and bring back their secrets. Unreachable and revoked nodes are ignored.
func (d *Deployment) CheckNodes(ctx context.Context, plan *Plan) error {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	planned := cluster.Manifest{Nodes: plan.nodes}
	problems := d.callNodes(func(node cluster.Node) error {
		next, isKept := planned.FindNode(node.Name)
		if !isKept {
			return nil
		}
		report, err := cluster.FetchLinkReport(ctx, d.Certificate, node)
		if err == nil && report.Version > d.Manifest.Directory.Version {
			return fmt.Errorf("%s has version %d, but %s has only %d: use its newest copy; if there is none, or someone else has published, "+
				"correct %s and replace the signing key with `pathfrost delegate`", node.Name, report.Version, d.GetOperatorDirectory(), d.Manifest.Directory.Version, SpecFileName)
		}
		if err == nil && !report.ReadsSettings && next.Settings != node.Settings {
			return fmt.Errorf("%s runs a release that ignores published settings: upgrade it first", node.Name)
		}
		return nil
	})
	return cmp.Or(problems...)
}

// Publish sends the newest manifest to every node at once. It returns each node's
// error by index in Manifest.Nodes; nil means that the node saved the manifest.
func (d *Deployment) Publish(ctx context.Context) []error {
	return d.callNodes(func(node cluster.Node) error { return cluster.Publish(ctx, d.Certificate, node, d.Manifest) })
}

// callNodes calls function for every node at once, and returns the errors by index.
func (d *Deployment) callNodes(function func(cluster.Node) error) []error {
	results := make([]error, len(d.Manifest.Nodes))
	var calls sync.WaitGroup
	for index, node := range d.Manifest.Nodes {
		calls.Go(func() { results[index] = function(node) })
	}
	calls.Wait()
	return results
}
