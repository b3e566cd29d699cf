package architecture_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestEveryKnownBugHasAReportAndARowInTheKnownIssues(t *testing.T) {
	root := os.DirFS(moduleRoot)
	knownIssues, err := fs.ReadFile(root, "docs/known-issues.md")
	require.NoError(t, err)
	marker, markedCount := regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+, "([^"]+)"`), 0
	require.NoError(t, fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		for function := range strings.SplitSeq(string(source), "\nfunc ") {
			testName, _, _ := strings.Cut(function, "(")
			for _, match := range marker.FindAllStringSubmatch(function, -1) {
				markedCount++
				if _, err := fs.Stat(root, "journal/bugs/"+match[1]+".md"); err != nil {
					t.Errorf("%s: %v", testName, err)
				}
				if !strings.Contains(string(knownIssues), "`"+testName+"`") {
					t.Errorf("docs/known-issues.md does not name %s", testName)
				}
			}
		}
		return err
	}))
	t.Logf("%d tests are expected to fail", markedCount)
}
