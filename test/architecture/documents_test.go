package architecture_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// readProse returns the Markdown file name without its code blocks.
func readProse(t *testing.T, name string) string {
	content, err := fs.ReadFile(os.DirFS(moduleRoot), name)
	require.NoError(t, err)
	return regexp.MustCompile("(?ms)^ *```.*?^ *```").ReplaceAllString(string(content), "")
}

// listAnchors returns the fragments that GitHub gives to the headings of prose.
func listAnchors(prose string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\pL\pM\pN _-]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func listFiles(t *testing.T, patterns ...string) (names []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(os.DirFS(moduleRoot), pattern)
		require.NoError(t, err)
		names = append(names, matches...)
	}
	return names
}

func TestLinksInDocumentsResolve(t *testing.T) {
	link, codeSpan := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`), regexp.MustCompile("`[^`\n]*`")
	for _, name := range listFiles(t, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md") {
		for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(readProse(t, name), ""), -1) {
			target, anchor := name, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			if _, err := fs.Stat(os.DirFS(moduleRoot), target); err != nil {
				t.Errorf("%s: %v", name, err)
			} else if anchor != "" && !slices.Contains(listAnchors(readProse(t, target)), anchor) {
				t.Errorf("%s: %s has no heading for #%s", name, target, anchor)
			}
		}
	}
}

func TestJournalIndexListsEveryDecision(t *testing.T) {
	const indexName = "journal/README.md"
	index := readProse(t, indexName)
	for _, name := range listFiles(t, "journal/*.md") {
		if name != indexName && !strings.Contains(index, "]("+path.Base(name)+")") {
			t.Errorf("%s has no link to %s", indexName, name)
		}
	}
}
