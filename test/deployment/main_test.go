//go:build lab

// Package deployment_test follows the operator's and the user's guides: it installs
// the Debian package, and runs its commands on separate lab hosts behind nginx.
// It needs root, because nginx and sshd change their user.
package deployment_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/processdir"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// waitTimeout bounds each wait and command. It allows for a loaded two-core host.
const waitTimeout = 90 * time.Second

const minParallelTestCount = 4

// packageRoot is the directory into which TestMain extracts the package.
var packageRoot string

var binaryPath = flag.String("binary", "", "absolute path of a pathfrost executable that benchmarks run in place of the package")

func TestMain(m *testing.M) {
	// The tests mostly wait, so even two cores run this many at once. -parallel overrides it.
	_ = flag.Set("test.parallel", strconv.Itoa(max(minParallelTestCount, runtime.GOMAXPROCS(0))))
	flag.Parse()
	var err error
	var remove func()
	if packageRoot, remove, err = processdir.Create("pathfrost-package"); err == nil {
		defer remove()
		err = installPackage()
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func installPackage() error {
	command := exec.Command("sh", "-c", `deploy/release.sh 0.0.0 "$0/dist" && dpkg -x "$0"/dist/*.deb "$0"`, packageRoot)
	if *binaryPath != "" {
		command = exec.Command("sh", "-c", `install -D "$1" "$0/usr/bin/pathfrost" && install -D -t "$0/usr/share/pathfrost/nginx" deploy/nginx/*`, packageRoot, *binaryPath)
	}
	command.Dir, command.Env = "../..", append(os.Environ(), "PLATFORMS=linux/arm linux/"+runtime.GOARCH, "ROUTER_PLATFORMS=linux/arm linux/mips")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build and extract the package (run `make build` first): %w\n%s", err, output)
	}
	return nil
}

// createHomeDirectory returns a directory that TestMain removes. A browser's child
// processes may write for a moment after it exits, which would fail the cleanup of t.TempDir.
func createHomeDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(packageRoot, "home")
	require.NoError(t, err)
	return directory
}

func readFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// writeFile replaces the file atomically, creates its directory, and returns path.
func writeFile(t testing.TB, path, content string) string {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path+".new", []byte(content), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	return path
}

// replaceAll applies pairs of old and new text, and fails if an old text is absent.
func replaceAll(t testing.TB, text string, pairs ...string) string {
	t.Helper()
	for index := 0; index < len(pairs); index += 2 {
		if !strings.Contains(text, pairs[index]) {
			t.Fatalf("%q is not in:\n%s", pairs[index], text)
		}
		text = strings.ReplaceAll(text, pairs[index], pairs[index+1])
	}
	return text
}

// containsText is strings.Contains, with each run of white space in text as one space.
func containsText(text, expected string) bool {
	return strings.Contains(strings.Join(strings.Fields(text), " "), expected)
}

func expectText(t testing.TB, text string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !containsText(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

// runSubtests runs all subtests at once, whatever -parallel is: they mostly wait.
func runSubtests(t *testing.T, subtests map[string]func(*testing.T)) {
	var running sync.WaitGroup
	for name, subtest := range subtests {
		running.Go(func() { t.Run(name, subtest) })
	}
	running.Wait()
}
