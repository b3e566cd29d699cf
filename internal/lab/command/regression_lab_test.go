//go:build lab

package command

import (
	"cmp"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// A directory runs one lab for each coresPerLab cores, between parallelLabCount and maxDirectoryLabCount.
const coresPerLab, maxDirectoryLabCount = 3, 10

// runDirectory requires each scenario in a directory of lab/scenarios to keep the promises and meet its own expectations.
// The longest start first, so that none is left running alone at the end.
func runDirectory(t *testing.T, directory string, assignments ...string) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "lab/scenarios", directory, "*.yaml"))
	if len(paths) == 0 {
		t.Fatalf("no scenario was found in %s: %v", directory, err)
	}
	durations := map[string]time.Duration{}
	for _, path := range paths {
		content, _, err := readScenario(path, nil)
		require.NoError(t, err)
		parsed, err := scenario.Parse(content)
		require.NoError(t, err)
		durations[strings.TrimSuffix(filepath.Base(path), ".yaml")] = parsed.Duration
	}
	names := slices.SortedFunc(maps.Keys(durations), func(a, b string) int { return cmp.Compare(durations[b], durations[a]) })
	labCount := min(max(runtime.GOMAXPROCS(0)/coresPerLab, parallelLabCount), maxDirectoryLabCount)
	runInOrder(t, labCount, names, func(t *testing.T, name string) { runScenario(t, true, directory+"/"+name, assignments...) })
}

func TestRegressionScenarios(t *testing.T) { runDirectory(t, "regression") }

func TestStandbyUnderFaultsOfItsFronts(t *testing.T) {
	runDirectory(t, "regression/standby", "deployment.standby=true")
}
