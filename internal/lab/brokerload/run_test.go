package brokerload

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
)

func buildBinaries(t *testing.T) Options {
	outputDirectory := t.TempDir()
	if output, err := exec.Command("go", "build", "-trimpath", "-o", outputDirectory, "../../../cmd/pathfrost", "../../../cmd/pathfrost-lab").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return Options{Binary: filepath.Join(outputDirectory, "pathfrost"), LabBinary: filepath.Join(outputDirectory, "pathfrost-lab")}
}

// runScenarios runs the scenario files that match pattern side by side. They
// expect counts and kept promises, never speeds.
func runScenarios(t *testing.T, pattern string) {
	t.Parallel()
	binaries := buildBinaries(t)
	for path, text := range readScenarioFiles(t, pattern) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			options := binaries
			options.StateDirectory, options.Output = t.TempDir(), t.Output()
			result, err := Run(t.Context(), text, options)
			if err != nil {
				t.Fatal(err)
			}
			scenario, _ := ParseScenario(text)
			result.CheckExpectations(scenario.Expect)
			if !result.IsPassed() {
				var summary strings.Builder
				_ = result.WriteSummary(&summary)
				t.Error(summary.String())
			}
		})
	}
}

func TestSmallScenarios(t *testing.T) {
	fulltier.Require(t)
	runScenarios(t, "testdata/loopback/*.yaml")
}
