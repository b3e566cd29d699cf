//go:build unix

package process_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// destinationName is the only name by which tests reach a destination.
const destinationName = "localhost"

var (
	// Every peer is on loopback, which the logger does not scrub.
	privatePattern = regexp.MustCompile(`127\.\d+\.\d+\.\d+|::1\b|` + destinationName)
	// A process may log its own listening address.
	listenPattern = regexp.MustCompile(`"\w*listen":("[^"]*"|\[[^\]]*\])`)
	// These files hold the operator's own addresses.
	operatorFileNames = []string{"config.toml", "deployment.toml", "installed.toml", "manifest.bin", "broker-table.bin", "standby-grant.bin", "prometheus-targets.json"}
)

// findLeaks returns each line of a log or state file that holds a peer's address
// or a destination. The addresses in signedDirectories are the operator's own.
func findLeaks(stateDirectory string, signedDirectories []byte) (leaks []string, err error) {
	var replacements []string
	for _, address := range regexp.MustCompile(`127\.0\.0\.1:\d{5}`).FindAllString(string(signedDirectories), -1) {
		replacements = append(replacements, address, "")
	}
	err = filepath.WalkDir(stateDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || slices.Contains(operatorFileNames, entry.Name()) {
			return err
		}
		content, err := os.ReadFile(path)
		text := strings.NewReplacer(replacements...).Replace(listenPattern.ReplaceAllString(string(content), ""))
		for line := range strings.Lines(text) {
			if privatePattern.MatchString(line) {
				leaks = append(leaks, path+": "+line)
			}
		}
		return err
	})
	return leaks, err
}

// checkPrivacy runs after every cluster test, on logs at level debug.
func checkPrivacy(t testing.TB, stateDirectory string, signedDirectories []byte) {
	leaks, err := findLeaks(stateDirectory, signedDirectories)
	if err != nil || len(leaks) > 0 {
		t.Errorf("%d lines hold an address or a destination (error %v): %q", len(leaks), err, leaks[:min(len(leaks), 5)])
	}
}

func TestFindLeaksDetectsAddressesAndDestinations(t *testing.T) {
	stateDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "node.log"), []byte(`{"listen":"127.0.0.1:1080"}
{"error":"read tcp 127.0.0.1:40000: reset"}
{"error":"lookup localhost"}`), 0o600))
	if leaks, err := findLeaks(stateDirectory, nil); err != nil || len(leaks) != 2 {
		t.Fatalf("found %q, %v; expected 2 leaks", leaks, err)
	}
}
