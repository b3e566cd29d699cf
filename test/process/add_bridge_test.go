//go:build linux

package process_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// mockHost stands in for ssh, sudo and systemctl. The remote command runs here, with /var/lib below directory.
// As with the unit's Type=simple, a start succeeds once the bridge is forked.
type mockHost struct{ directory string }

// mockSystemctl passes a lock to the bridge, so that stop can wait for its end.
const mockSystemctl = `cd "$MOCK_HOST"; ! test -e "fail-$1" || exit 1
directory=var/lib/pathfrost/bridge
case $1 in
  enable) test -e crash || { exec 9>lock; flock 9; "$MOCK_EXECUTABLE" bridge --config $directory/config.toml </dev/null >log 2>&1 & echo $! >pid; } ;;
  stop) ! test -e pid || { kill -KILL "$(cat pid)"; rm pid; flock lock true; } ;;
esac`

func (h mockHost) runSystemctl(t *testing.T, action string) {
	command := exec.Command(filepath.Join(h.directory, "systemctl"), action)
	command.Env = h.getEnvironment()
	require.NoError(t, command.Run())
}

func (h mockHost) getEnvironment() []string {
	return append(os.Environ(), "MOCK_HOST="+h.directory, "MOCK_EXECUTABLE="+executable, "PATH="+h.directory+":"+os.Getenv("PATH"))
}

func newMockHost(t *testing.T) mockHost {
	host := mockHost{t.TempDir()}
	for name, script := range map[string]string{
		"ssh":       `exec sh -c "$(printf %s "$3" | sed "s|/var/lib|$MOCK_HOST/var/lib|g")"`,
		"sudo":      `shift; exec "$@"`,
		"systemctl": mockSystemctl,
	} {
		// A file that this process has open for writing cannot be executed while another test forks.
		output, err := exec.Command("sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" > "$0"; chmod +x "$0"`, filepath.Join(host.directory, name), script).CombinedOutput()
		if err != nil {
			t.Fatalf("write %s: %v\n%s", name, err, output)
		}
	}
	t.Cleanup(func() { host.runSystemctl(t, "stop") })
	return host
}

func (h mockHost) addBridge(c *testCluster, bridge deployment.Node, flags ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), executable, slices.Concat([]string{
		"add-bridge", c.Deployment.Path, bridge.Name, "--url", bridge.URL, "--link-address", bridge.LinkAddress, "--ssh", "host.invalid",
	}, flags)...)
	command.Env = h.getEnvironment()
	output, err := command.CombinedOutput()
	published, openErr := deployment.Open(c.Deployment.Path)
	require.NoError(c.t, openErr)
	c.signedDirectories = slices.Concat(c.signedDirectories, published.Manifest.Directory.Signed)
	return string(output), err
}

func TestOneCommandAddsAndReplacesABridge(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	c, host := startCluster(t, 3, 1, nil), newMockHost(t)
	installedDirectory, specPath := filepath.Join(host.directory, "var/lib/pathfrost/bridge"), filepath.Join(c.Deployment.GetOperatorDirectory(), deployment.SpecFileName)
	bridge := deployment.Node{Name: "bridge-2", URL: "wss://" + allocateAddress(t), LinkAddress: allocateAddress(t)}
	expectResult := func(isSuccess bool, expected string, flags ...string) {
		t.Helper()
		if output, err := host.addBridge(c, bridge, flags...); (err == nil) != isSuccess || !strings.Contains(output, expected) {
			t.Fatalf("add-bridge %s %v: %v, expected %q in:\n%s", bridge.Name, flags, err, expected, output)
		}
	}
	failurePath := filepath.Join(host.directory, "fail-enable")
	require.NoError(t, os.WriteFile(failurePath, nil, 0o600))
	expectResult(false, "bridge-2 is published but not installed")
	require.NoError(t, os.Remove(failurePath))
	expectResult(true, "bridge-2 is installed and started")
	expectResult(true, "have already left")

	bridge.Name = "bridge-3"
	other := bridge
	bridge.LinkAddress = allocateAddress(t)
	expectResult(false, "already runs another bridge")
	if spec, err := os.ReadFile(specPath); err != nil || strings.Contains(string(spec), bridge.Name) {
		t.Fatalf("a refused command has changed %s (error: %v)", deployment.SpecFileName, err)
	}
	bridge = other
	expectResult(true, "revoked bridge-2", "--replace", "bridge-2")

	host.runSystemctl(t, "stop")

	// The installed directory is all that the bridge needs, and the operator's machine has no copy.
	if info, err := os.Stat(filepath.Join(installedDirectory, "node.key")); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the installed key has error %v or can be read by others", err)
	}
	configPath := filepath.Join(installedDirectory, "config.toml")
	settings, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, "metrics_listen = %q\n%s", allocateAddress(t), settings), 0o600))
	require.NoError(t, os.Rename(installedDirectory, filepath.Join(c.Deployment.Path, bridge.Name)))
	c.findProcess("bridge-1").Signal(os.Kill)
	c.startServer("bridge", bridge.Name)
	c.startRelays(2)
	checkTransfer(t, c.startClient("client"))
}

func TestAddBridgeSucceedsOnlyOnceTheBridgeRunsWithItsFiles(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	sharedPath := filepath.Join(t.TempDir(), "deny.txt")
	require.NoError(t, os.WriteFile(sharedPath, nil, 0o600))
	c, host := startCluster(t, 3, 1, func(spec *deployment.Spec, _ *deployment.PortAllocator) {
		spec.Settings["bridge"]["deny_list_file"] = "lists/deny.txt"
		spec.Bridges[0].Settings["deny_list_file"] = sharedPath
	}), newMockHost(t)
	bridge := deployment.Node{Name: "bridge-2", URL: "wss://" + allocateAddress(t), LinkAddress: allocateAddress(t)}
	expectResult := func(isSuccess bool, expected string, flags ...string) {
		t.Helper()
		if output, err := host.addBridge(c, bridge, flags...); (err == nil) != isSuccess || !strings.Contains(output, expected) {
			t.Fatalf("add-bridge %s %v: %v, expected %q in:\n%s", bridge.Name, flags, err, expected, output)
		}
	}
	expectResult(false, "lists/deny.txt: create it on this host first")
	denyPath, crashPath := filepath.Join(host.directory, "var/lib/pathfrost/bridge/lists/deny.txt"), filepath.Join(host.directory, "crash")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(denyPath), 0o700), os.WriteFile(denyPath, []byte("abuse.example"), 0o600), os.WriteFile(crashPath, nil, 0o600)))
	expectResult(false, "does not answer at its link_address")
	require.NoError(t, os.Remove(crashPath))
	host.runSystemctl(t, "enable")
	expectResult(true, "bridge-2 is installed and started")
	bridge.Name = "bridge-3"
	expectResult(true, "bridge-3 is installed and started", "--replace", "bridge-2")
	if content, err := os.ReadFile(denyPath); string(content) != "abuse.example" {
		t.Errorf("the deny list is %q (%v) after the replacement", content, err)
	}
}
