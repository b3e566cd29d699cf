//go:build linux

package process_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestInitCanBeRepeatedAfterAFailedWrite(t *testing.T) {
	t.Parallel()
	var ports deployment.PortAllocator
	template, err := deployment.Generate(deployment.NewLoopbackSpec(3, 3, &ports), t.TempDir())
	require.NoError(t, err)
	require.NoError(t, ports.Release())
	specPath, path := filepath.Join(template.GetOperatorDirectory(), deployment.SpecFileName), t.TempDir()
	// The limit, in blocks of 512 bytes, lets the nodes' directories through, but not the record that lists them.
	const script = `ulimit -f $(($(wc -c < "$1") / 512 + 2)); shift; exec "$0" init --spec "$@"`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, executable, filepath.Join(template.GetOperatorDirectory(), "manifest.bin"), specPath, path).CombinedOutput()
	if entries, _ := os.ReadDir(path); err == nil || len(entries) > 0 {
		t.Fatalf("init left %v and returned %v, expected an error and no file:\n%s", entries, err, output)
	}
	if output, err := exec.CommandContext(t.Context(), executable, "init", "--spec", specPath, path).CombinedOutput(); err != nil {
		t.Errorf("the second init: %v\n%s", err, output)
	}
}
