//go:build unix

package process_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestInitRefusesMistakesInSettings(t *testing.T) {
	t.Parallel()
	example, err := os.ReadFile("../../deploy/deployment.toml")
	require.NoError(t, err)
	specPath, outputDirectory := filepath.Join(t.TempDir(), "deployment.toml"), filepath.Join(t.TempDir(), "output")
	for _, testCase := range []struct{ oldText, newText, expectedError string }{
		{"drain_timeout =", "drain_timout =", "settings.bridge.drain_timout: unknown key"},
		{`"10m"`, "600", "settings.bridge.drain_timeout: expected a duration"},
		{"settings.metrics_listen", "settings.tls.acme_mail", "fronts[0].settings.tls.acme_mail: unknown key"},
		{"[settings.bridge]", "[settings.client]", "settings.client.drain_timeout: unknown key"},
	} {
		require.NoError(t, os.WriteFile(specPath, []byte(strings.Replace(string(example), testCase.oldText, testCase.newText, 1)), 0o600))
		output, err := exec.Command(executable, "init", "--spec", specPath, outputDirectory).CombinedOutput()
		if err == nil || !strings.Contains(string(output), testCase.expectedError) {
			t.Errorf("init with %s: error %v and output %q, expected %q", testCase.newText, err, output, testCase.expectedError)
		}
	}
	if _, err := os.Stat(outputDirectory); err == nil {
		t.Error("a refused init wrote files")
	}
}
