// Package browser starts a web browser whose every packet goes to the local proxy.
//
// A proxy setting alone does not achieve that: WebRTC and WebTransport send UDP
// directly, names in them go to the local resolver, and a browser that is already
// running ignores new flags. Each browser therefore gets a profile of its own.
package browser

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

// The values of Options.Name.
const (
	Firefox = "firefox"
	// Chromium includes Chrome and Edge.
	Chromium = "chromium"
)

// chromiumIgnoresTZ selects timeZonePipe. Elsewhere TZ is better: it has no gaps, and the browser can outlive its parent.
const chromiumIgnoresTZ = runtime.GOOS == "windows"

// ErrNotInstalled reports that no supported browser was found.
var ErrNotInstalled = errors.New("no browser found: install Firefox, Chromium, Chrome or Edge")

// Options configures Start.
type Options struct {
	// Name is Firefox, Chromium, or empty for the first one that is installed.
	Name string
	// Proxy comes from Listen.
	Proxy Proxy
	// StateDirectory gets a subdirectory for the profile.
	StateDirectory string
	// URL is the first page, if any.
	URL string
}

// Process is a browser, or a command that opens a window in a running one.
type Process struct {
	*exec.Cmd
	profileDirectory string
	// downloads is nil for Chromium, and if the directory cannot be watched.
	downloads *downloadWatcher
}

// Wait waits for the process to exit, and then deletes the unsaved downloads unless the browser still runs.
func (p *Process) Wait() error {
	err := p.Cmd.Wait()
	p.stopWatching()
	return errors.Join(err, removeTemporaryFiles(p.profileDirectory))
}

func (p *Process) stopWatching() {
	if p.downloads != nil {
		p.downloads.stop()
	}
}

// Start opens a window. The caller must wait for the returned process.
func Start(options Options) (*Process, error) { return startProcess(options, chromiumIgnoresTZ) }

func startProcess(options Options, ignoresTZ bool) (*Process, error) {
	command, err := newCommand(options)
	if err != nil {
		return nil, err
	}
	if err := disableCoreDumps(); err != nil {
		return nil, fmt.Errorf("disable the browser's core dumps: %w", err)
	}
	reservedFiles, err := reservePort(options.Proxy.Address)
	if err != nil {
		return nil, fmt.Errorf("reserve the browser's proxy port: %w", err)
	}
	for _, file := range reservedFiles {
		defer file.Close()
	}
	if isFirefoxProfile(command.profileDirectory) {
		command.downloads, _ = watchDownloads(command.profileDirectory) // The client tries too, and logs a failure.
	} else if ignoresTZ {
		pipe, err := newTimeZonePipe(command.Cmd)
		if err != nil {
			return nil, fmt.Errorf("create the pipe that hides the time zone: %w", err)
		}
		defer pipe.start() // Without a browser, it ends at once.
	}
	command.ExtraFiles = append(command.ExtraFiles, reservedFiles...)
	if err = command.Start(); err != nil {
		command.stopWatching()
	}
	return command, err
}

// RevealsTimeZone reports whether a site that tries can read the time zone in the browser that Options.Name selects.
func RevealsTimeZone(requestedName string) bool {
	if !chromiumIgnoresTZ {
		return false
	}
	name, _, _ := findExecutable(requestedName)
	return name == Chromium
}

// newCommand also prepares the profile.
func newCommand(options Options) (*Process, error) {
	if options.StateDirectory == "" {
		return nil, errors.New("state_directory: it is empty, and the browser needs a directory for its profile")
	}
	// The browser would take a URL that starts with a hyphen for a flag.
	if options.URL != "" && !strings.HasPrefix(options.URL, "https://") && !strings.HasPrefix(options.URL, "http://") {
		options.URL = "https://" + options.URL
	}
	name, executable, err := findExecutable(options.Name)
	if err != nil {
		return nil, err
	}
	profileName := fmt.Sprintf("%s-%d", name, options.Proxy.ProfileNumber)
	profileDirectory, err := filepath.Abs(filepath.Join(getProfileParent(executable, options.StateDirectory), profileName))
	if err == nil {
		err = prepareTemporaryDirectory(profileDirectory)
	}
	arguments := listChromiumArguments(profileDirectory, options.Proxy.Address)
	if name == Firefox && err == nil {
		// An older Firefox otherwise offers a new profile, which has no proxy.
		arguments = []string{"--profile", profileDirectory, "--allow-downgrade"}
		preferences := appendFirefoxDownloadDirectory(formatFirefoxPreferences(options.Proxy.Address), profileDirectory)
		err = atomicfile.Write(filepath.Join(profileDirectory, "user.js"), preferences)
	} else if err == nil {
		err = prepareChromiumProfile(profileDirectory)
	}
	if err != nil {
		return nil, fmt.Errorf("create the browser's profile: %w", err)
	}
	if options.URL != "" {
		arguments = append(arguments, options.URL)
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), listEnvironmentVariables(profileDirectory, options.Proxy.Address)...)
	return &Process{Cmd: command, profileDirectory: profileDirectory}, nil
}

// getProfileParent avoids hidden directories for a snap package, which cannot read them.
func getProfileParent(executable, stateDirectory string) string {
	if snapName := findSnapName(executable); snapName != "" {
		return filepath.Join(os.Getenv("HOME"), "snap", snapName, "common", "pathfrost")
	}
	return filepath.Join(stateDirectory, "browser")
}

// findSnapName returns the snap package that provides executable, or "".
func findSnapName(executable string) string {
	snapName := strings.TrimSuffix(filepath.Base(executable), "-browser")
	if _, err := os.Stat(filepath.Join("/snap/bin", snapName)); err != nil {
		return ""
	}
	return snapName
}

func findExecutable(requestedName string) (name, executable string, err error) {
	if requestedName != "" && requestedName != Firefox && requestedName != Chromium {
		return "", "", fmt.Errorf("browser is %q, expected %s or %s", requestedName, Firefox, Chromium)
	}
	for _, name := range []string{Firefox, Chromium} {
		for _, candidate := range listExecutables(name) {
			if executable, err := exec.LookPath(candidate); err == nil && (requestedName == "" || requestedName == name) {
				return name, executable, nil
			}
		}
	}
	return "", "", ErrNotInstalled
}

func listExecutables(name string) (candidates []string) {
	switch runtime.GOOS {
	case "windows":
		for _, relativePath := range map[string][]string{
			Firefox:  {`Mozilla Firefox\firefox.exe`},
			Chromium: {`Google\Chrome\Application\chrome.exe`, `Chromium\Application\chrome.exe`, `Microsoft\Edge\Application\msedge.exe`},
		}[name] {
			for _, variable := range []string{"ProgramFiles", "ProgramFiles(x86)", "LocalAppData"} {
				if parent := os.Getenv(variable); parent != "" {
					candidates = append(candidates, filepath.Join(parent, relativePath))
				}
			}
		}
	case "darwin":
		for _, application := range map[string][]string{Firefox: {"firefox"}, Chromium: {"Chromium", "Google Chrome", "Microsoft Edge"}}[name] {
			candidates = append(candidates, fmt.Sprintf("/Applications/%[1]s.app/Contents/MacOS/%[1]s", application))
		}
	default:
		return map[string][]string{
			Firefox:  {"firefox", "firefox-esr"},
			Chromium: {"chromium", "chromium-browser", "google-chrome", "microsoft-edge"},
		}[name]
	}
	return candidates
}
