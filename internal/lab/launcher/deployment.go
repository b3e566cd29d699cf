// Package launcher creates a deployment and runs its nodes as processes, for the
// demo, the lab and tests.
package launcher

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
)

// Deployment is a directory that `pathfrost init` wrote.
type Deployment struct {
	Path string
	// Link is what users and volunteers receive.
	Link string
}

// Initialize writes spec as TOML beside outputDirectory, and runs command, which
// is pathfrost without arguments, to create a deployment from it. That works for
// any release, whatever its file formats.
func Initialize(command *exec.Cmd, spec any, outputDirectory string) (*Deployment, error) {
	content, err := toml.Marshal(spec)
	if err != nil {
		return nil, err
	}
	specPath := filepath.Clean(outputDirectory) + ".toml"
	if err := os.WriteFile(specPath, content, 0o600); err != nil {
		return nil, err
	}
	command.Args = append(command.Args, "init", "--spec", specPath, outputDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("pathfrost init: %w: %s", err, output)
	}
	return Open(outputDirectory)
}

// Open reads the link of an existing deployment.
func Open(path string) (*Deployment, error) {
	link, err := os.ReadFile(filepath.Join(path, deployment.LinkFileName))
	if err != nil {
		return nil, err
	}
	return &Deployment{Path: path, Link: strings.TrimSpace(string(link))}, nil
}

// GetConfigPath returns the config.toml of a node, or of "client", "relay" or "web".
func (d *Deployment) GetConfigPath(name string) string {
	return filepath.Join(d.Path, name, deployment.ConfigFileName)
}
