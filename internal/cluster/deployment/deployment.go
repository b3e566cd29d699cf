package deployment

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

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

// Deployment is an open deployment directory. It is not safe for concurrent use.
type Deployment struct {
	Path    string
	Spec    Spec
	RootKey ed25519.PublicKey
	// Manifest is the newest manifest that a majority has confirmed, or the first.
	Manifest *cluster.Manifest
	// Certificate authenticates the operator on node links.
	Certificate tls.Certificate

	signer  directory.Signer
	caller  cluster.Caller
	pending pendingPublish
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
func GenerateFromText(text, outputDirectory string) (_ *Deployment, err error) {
	spec, err := ParseSpec(SpecFileName, text)
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and keys are never overwritten: choose another directory, or use `pathfrost publish` to change a deployment", outputDirectory)
	}
	operatorDirectory := filepath.Join(outputDirectory, OperatorDirectoryName)
	defer func() {
		// No key has left the directory, and whatever stays would make the next attempt fail.
		if err != nil {
			entries, _ := os.ReadDir(outputDirectory)
			for _, entry := range entries {
				if name := strings.TrimPrefix(entry.Name(), stagingPrefix); spec.isGeneratedName(name) {
					_ = os.RemoveAll(filepath.Join(outputDirectory, entry.Name()))
				}
			}
		}
	}()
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

// isGeneratedName reports whether Generate writes name in the deployment directory.
func (s Spec) isGeneratedName(name string) bool {
	return slices.Contains([]string{RootKeyFileName, OperatorDirectoryName, LinkFileName, TargetsFileName}, name) || slices.Contains(userRoles, name) ||
		slices.ContainsFunc(s.listServers(), func(listed server) bool { return listed.Name == name })
}

// Open reads the deployment at path. It needs only the operator directory.
func Open(path string) (*Deployment, error) {
	deployment, err := openKeys(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newNotADeploymentError(path, err)
	} else if err != nil {
		return nil, err
	}
	signed, err := os.ReadFile(filepath.Join(deployment.GetOperatorDirectory(), cluster.ManifestFileName))
	if err != nil {
		return nil, err
	}
	if deployment.Manifest, err = cluster.ParseManifest(deployment.RootKey, signed); err != nil {
		return nil, err
	}
	return deployment, deployment.readPending()
}

func newNotADeploymentError(path string, cause error) error {
	return fmt.Errorf("%s is not a directory written by `pathfrost init`: %w", path, cause)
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
	d.caller = cluster.NewCaller(d.Certificate)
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

// GetLink returns the link for Manifest.
func (d *Deployment) GetLink() *directory.Link {
	return directory.NewLink(d.RootKey, d.Manifest.Directory)
}
