//go:build lab

// Package release_test installs Pathfrost outside the checkout and runs its demo.
package release_test

import (
	"crypto/sha256"
	"debug/elf"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/demo"
	"pathfrost.org/pathfrost/internal/lab/demo/demotest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
}

// checkDemo downloads the demo's file, and requires the volunteer page.
func checkDemo(t *testing.T, executable string) {
	var ports deployment.PortAllocator
	address := ports.AllocateAddress()
	t.Cleanup(func() { _ = ports.Release() })
	require.NoError(t, ports.Err())
	running := demotest.Start(t, executable, nil, "--socks", address)
	if len(running.ListEntries("web")) == 0 {
		t.Error("the demo has no volunteer page")
	}
	response, err := demo.NewProxyClient(address).Get(running.ListEntries("origin")[0].URL)
	require.NoError(t, err)
	defer response.Body.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, response.Body)
	if _, expected := demo.NewOrigin(); err != nil || fmt.Sprintf("%x", digest.Sum(nil)) != expected {
		t.Errorf("download: checksum %x and error %v, expected %s", digest.Sum(nil), err, expected)
	}
}

// The clone holds the last commit, and keeps `make` away from this checkout's
// generated files, which other tests use.
func TestDemoRunsFromAGitCloneAndFromItsPackage(t *testing.T) {
	source, err := filepath.Abs("../..")
	require.NoError(t, err)
	clone, root := t.TempDir(), t.TempDir()
	runCommand(t, "git", "clone", "--quiet", "file://"+source, clone)
	runCommand(t, "make", "-C", clone, "build")
	checkDemo(t, filepath.Join(clone, "bin/pathfrost"))

	runCommand(t, "make", "-C", clone, "release", "VERSION=9.9.9")
	for _, name := range []string{"pathfrost-9.9.9-darwin-arm64", "pathfrost-9.9.9-windows-amd64.exe", "pathfrost-site-9.9.9.tar.gz"} {
		runCommand(t, "grep", name, filepath.Join(clone, "dist/SHA256SUMS"))
	}
	runCommand(t, "dpkg-deb", "--extract", filepath.Join(clone, "dist/pathfrost_9.9.9_amd64.deb"), root)
	runCommand(t, "grep", "tcp_shrink_window = 0", filepath.Join(root, "usr/lib/sysctl.d/60-pathfrost.conf"))
	installed := filepath.Join(root, "usr/bin/pathfrost")
	binary, err := elf.Open(installed)
	require.NoError(t, err)
	defer binary.Close()
	if binary.Section(".interp") != nil {
		t.Error("the packaged binary is not static")
	}
	runCommand(t, installed, "init", "--spec", filepath.Join(root, "usr/share/pathfrost/deployment.toml"), t.TempDir())
	checkDemo(t, installed)
}
