package architecture_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// `make test-lab` runs lab/scenarios/regression, and `make bench` must run the rest of
// lab/scenarios. Those in lab/scale need several machines, so a page of figures must name them.
func TestEveryScenarioIsRun(t *testing.T) {
	commands, err := exec.Command("make", "--dry-run", "-C", moduleRoot, "bench", "TRACE_DIRECTORY=traces", "SNOWFLAKE_DIRECTORY=snowflake").CombinedOutput()
	if err != nil {
		t.Fatalf("make --dry-run bench: %v\n%s", err, commands)
	}
	root := os.DirFS(moduleRoot)
	pagePaths, err := fs.Glob(root, "docs/performance/*.md")
	require.NoError(t, err)
	var pages string
	for _, pagePath := range pagePaths {
		page, err := fs.ReadFile(root, pagePath)
		require.NoError(t, err)
		pages += string(page)
	}
	require.NoError(t, fs.WalkDir(root, "lab", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		isRegression, _ := path.Match("lab/scenarios/regression/*.yaml", name)
		isStandbyRegression, _ := path.Match("lab/scenarios/regression/standby/*.yaml", name)
		isNamed := strings.Contains(pages, name) || strings.Contains(pages, "`"+strings.TrimSuffix(entry.Name(), ".yaml")+"`")
		switch {
		case isRegression || isStandbyRegression || strings.Contains(string(commands), name):
		case !strings.HasPrefix(name, "lab/scale/"):
			t.Errorf("%s is run by neither make test-lab nor make bench", name)
		case !isNamed:
			t.Errorf("%s is named by no page in docs/performance", name)
		}
		return nil
	}))
}
