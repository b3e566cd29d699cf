//go:build lab

package command

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/test/testutil/processdir"
)

const (
	repositoryRoot = "../../.."
	// parallelLabCount exceeds the cores of a small machine because labs mostly wait.
	parallelLabCount = 6
)

// binaryDirectory holds pathfrost and pathfrost-lab. Only TestMain writes it.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	var remove func()
	if binaryDirectory, remove, err = processdir.Create("pathfrost-lab-test-"); err == nil {
		defer remove()
		err = buildCommands(binaryDirectory, "./cmd/pathfrost", "./cmd/pathfrost-lab")
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// buildCommands runs at the lowest priority, because timed scenarios run meanwhile.
func buildCommands(outputDirectory string, arguments ...string) error {
	command := exec.Command("nice", append([]string{"-n", "19", "go", "build", "-trimpath", "-o", outputDirectory}, arguments...)...)
	command.Dir = repositoryRoot
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w: %s", err, output)
	}
	return nil
}

// newLabCommand returns `pathfrost-lab verb` for a shipped scenario with overrides. The standby
// would hide a broken relay path, so it is off unless an override turns it on.
func newLabCommand(t *testing.T, verb, scenarioName, stateDirectory string, assignments ...string) *exec.Cmd {
	arguments := []string{verb, filepath.Join(repositoryRoot, "lab/scenarios", scenarioName+".yaml"), "--state-dir", stateDirectory, "--set", "deployment.standby=false"}
	for _, assignment := range assignments {
		arguments = append(arguments, "--set", assignment)
	}
	return exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "pathfrost-lab"), arguments...)
}

// runScenario returns the report, and fails the test unless the exit status equals isPassExpected.
func runScenario(t *testing.T, isPassExpected bool, scenarioName string, assignments ...string) report.Report {
	t.Helper()
	result, failure := executeScenario(t, scenarioName, assignments...)
	if (failure == nil) != isPassExpected {
		t.Fatalf("expected a pass: %v; result: %v", isPassExpected, failure)
	}
	return result
}

// executeScenario returns the report, and an error if the run did not pass. It fails the test if there is no report.
func executeScenario(t *testing.T, scenarioName string, assignments ...string) (report.Report, error) {
	t.Helper()
	reportPath := filepath.Join(t.TempDir(), "report.json")
	command := newLabCommand(t, "run", scenarioName, t.TempDir(), assignments...)
	command.Args = append(command.Args, "--report", reportPath)
	output, runError := command.CombinedOutput()
	var result report.Report
	content, err := os.ReadFile(reportPath)
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil {
		t.Fatalf("exit status %v; report error %v; output:\n%s", runError, err, output)
	} else if runError != nil {
		return result, fmt.Errorf("problems %q at %v%% host CPU; %w; output:\n%s", result.ListProblems(), result.Figures["host.cpu_mean_percent"], runError, output)
	}
	return result, nil
}

// runSubtests runs parallelLabCount subtests at a time, whatever -parallel is.
func runSubtests[T any](t *testing.T, tests map[string]T, run func(*testing.T, T)) {
	runInOrder(t, parallelLabCount, slices.Collect(maps.Keys(tests)), func(t *testing.T, name string) { run(t, tests[name]) })
}

// runInOrder starts a subtest for each of names in turn, with at most parallelCount running.
func runInOrder(t *testing.T, parallelCount int, names []string, run func(t *testing.T, name string)) {
	var group errgroup.Group
	group.SetLimit(parallelCount)
	for _, name := range names {
		group.Go(func() error {
			t.Run(name, func(t *testing.T) { run(t, name) })
			return nil
		})
	}
	_ = group.Wait()
}
