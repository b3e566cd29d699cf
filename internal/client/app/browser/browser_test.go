//go:build linux

package browser

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// runFakeBrowser returns the arguments, the environment and the core dump limit that a browser gets, one on each line.
func runFakeBrowser(t *testing.T, name, stateDirectory string) []string {
	directory := t.TempDir()
	script := "#!/bin/sh\n{ printf '%s\\n' \"$@\"; /usr/bin/env; echo core=$(ulimit -c); } > $0.txt\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(script), 0o700))
	t.Setenv("PATH", directory)
	command, err := Start(Options{Name: name, StateDirectory: stateDirectory, Proxy: Proxy{netip.MustParseAddrPort("127.0.0.1:0"), 1080}})
	require.NoError(t, err)
	require.NoError(t, command.Wait())
	output, err := os.ReadFile(filepath.Join(directory, name+".txt"))
	require.NoError(t, err)
	return strings.Split(string(output), "\n")
}

func TestFirefoxHasNoCrashReporterAndKeepsItsProfile(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_CORE, &limit))
	limit.Cur = limit.Max
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_CORE, &limit))
	t.Setenv("no_proxy", "*")
	lines := runFakeBrowser(t, Firefox, t.TempDir())
	for _, expected := range []string{"--allow-downgrade", "MOZ_CRASHREPORTER_DISABLE=1", "core=0", "https_proxy=http://127.0.0.1:0", "no_proxy="} {
		if !slices.Contains(lines, expected) {
			t.Errorf("the browser did not get %q", expected)
		}
	}
}

func TestFirefoxDownloadLockIsSticky(t *testing.T) {
	const expected = `MOZ_DEFAULT_PREFS=pref("browser.download.folderList", 2, locked, sticky);`
	if !slices.Contains(runFakeBrowser(t, Firefox, t.TempDir()), expected) {
		t.Errorf("the browser did not get %q", expected)
	}
}

func TestChromiumProfileIsForcedPrivateAndKeepsItsPreferences(t *testing.T) {
	const kept = `"kept":{"time":13400000000000000001}`
	for _, existing := range []string{"{" + kept + `,"incognito":{"mode_availability":[0]}}`, "null", "damaged"} {
		stateDirectory := t.TempDir()
		profileDirectory := filepath.Join(stateDirectory, "browser", "chromium-1080")
		path := filepath.Join(profileDirectory, "Default", "Preferences")
		require.NoError(t, writeProfileFile(path, []byte(existing)))
		if lines := runFakeBrowser(t, Chromium, stateDirectory); !slices.Contains(lines, "XDG_CACHE_HOME="+profileDirectory+"/cache") {
			t.Error("XDG_CACHE_HOME is not in the profile")
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if !strings.Contains(string(content), `"incognito":{"mode_availability":2}`) || strings.Contains(string(content), kept) != strings.Contains(existing, kept) {
			t.Errorf("the preferences %s became %s", existing, content)
		}
	}
}

func TestExistingChromiumProfileLosesItsURLBlocklist(t *testing.T) {
	profileDirectory := t.TempDir()
	path := filepath.Join(profileDirectory, "Default", "Preferences")
	require.NoError(t, writeProfileFile(path, []byte(`{"policy":{"kept":1,"url_blocklist":["mailto:*"]}}`)))
	require.NoError(t, prepareChromiumProfile(profileDirectory))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, expected := range []string{`"policy":{"kept":1}`, `"protocol":"mailto"`} {
		if !strings.Contains(string(content), expected) {
			t.Errorf("the preferences are %s, expected them to contain %s", content, expected)
		}
	}
}
