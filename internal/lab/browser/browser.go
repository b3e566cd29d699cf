//go:build linux

// Package browser drives headless Chromium and Firefox, and runs the volunteer
// page in them as a relay of the lab.
//
// The browsers keep their normal background throttling, accept any certificate
// and contact their vendors at start, so run them only in closed namespaces.
package browser

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// The supported values of Options.Name.
const (
	Chromium = "chromium"
	Firefox  = "firefox"
)

const (
	// launchTimeout allows for dozens of browsers that start together.
	launchTimeout = 90 * time.Second
	// exitTimeout is how long a browser may take to obey SIGTERM.
	exitTimeout = 5 * time.Second
	// pollInterval is the period of Tab.WaitUntil.
	pollInterval = 50 * time.Millisecond
)

var endpointPattern = regexp.MustCompile(`listening on (ws://\S+)`)

// Options configures Launch.
type Options struct {
	Name string
	// ProfileDirectory must exist. The caller removes it.
	ProfileDirectory string
	// Namespace is where the browser runs, in a process group of its own. nil means the caller's namespace and group.
	Namespace *network.Namespace
	// Extension, if set, is installed in the profile, in place of an earlier version.
	Extension *Extension
	// OnConsole receives each console message and uncaught exception of any tab. It may be nil.
	OnConsole func(text string)
}

// driver is what differs between the browsers.
type driver interface {
	// prepareCommand writes the profile and returns the command line.
	prepareCommand(profileDirectory string, extension *Extension) ([]string, error)
	connect(ctx context.Context, client *http.Client, url string, onConsole func(string)) (*connection, error)
	openTab(ctx context.Context, c *connection) (tabDriver, error)
}

// tabDriver is the browser-specific part of a Tab.
type tabDriver interface {
	// Navigate returns once the navigation is committed.
	Navigate(ctx context.Context, url string) error
	// Close closes the tab as a user would, so pagehide fires.
	Close(ctx context.Context) error
	// CallDevTools sends a DevTools command to the tab; only Chromium supports it.
	CallDevTools(ctx context.Context, method string, parameters Parameters, result any) error
	// evaluateString evaluates a promise of a string, in the page or its first iframe.
	evaluateString(ctx context.Context, expression string, isInFrame bool) (string, error)
}

// Browser is a running browser.
type Browser struct {
	driver     driver
	connection *connection
	command    *exec.Cmd
	stop       context.CancelFunc
	exited     chan struct{}
	// lastLine is the last line of standard error.
	lastLine atomic.Value
}

// Launch starts a browser. ctx bounds the start.
func Launch(ctx context.Context, options Options) (*Browser, error) {
	selected, isKnown := map[string]driver{Chromium: chromiumDriver{}, Firefox: firefoxDriver{}}[options.Name]
	if !isKnown {
		return nil, fmt.Errorf("browser %q is neither %s nor %s", options.Name, Chromium, Firefox)
	}
	if options.OnConsole == nil {
		options.OnConsole = func(string) {}
	}
	arguments, err := selected.prepareCommand(options.ProfileDirectory, options.Extension)
	if err != nil {
		return nil, err
	}
	if options.Namespace != nil {
		err = options.Namespace.Do(func() error { return network.WaitForDevices(ctx) })
	} else {
		err = network.WaitForDevices(ctx)
	}
	if err != nil {
		return nil, err
	}
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	command := exec.CommandContext(lifetime, arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	transport := &http.Transport{}
	if options.Namespace != nil {
		command = options.Namespace.Command(lifetime, arguments[0], arguments[1:]...)
		// If the caller's group became orphaned while it held a stopped browser, the kernel would send all its members SIGHUP.
		command.SysProcAttr.Setpgid = true
		transport.DialContext = options.Namespace.DialContext
	}
	command.Env = append(os.Environ(), "HOME="+options.ProfileDirectory)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = exitTimeout
	browser := &Browser{driver: selected, command: command, stop: stop, exited: make(chan struct{})}
	output, err := command.StderrPipe()
	if err == nil {
		err = browser.startProcess()
	}
	if err != nil {
		stop()
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, stop)() // Stopping the browser ends readEndpoint.
	url, err := readEndpoint(output, &browser.lastLine)
	if err == nil {
		browser.connection, err = selected.connect(ctx, &http.Client{Transport: transport}, url, options.OnConsole)
	}
	if err != nil {
		browser.Close()
		return nil, fmt.Errorf("start %s: %w; last output: %q", options.Name, errors.Join(err, context.Cause(ctx)), browser.lastLine.Load())
	}
	return browser, nil
}

// startProcess keeps the forking thread until the browser exits, because the
// parent-death signal follows the thread and not the process.
func (b *Browser) startProcess() error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(b.exited)
		started <- b.command.Start()
		_ = b.command.Wait() // It reports the signal that stop sent.
	}()
	return <-started
}

// readEndpoint returns the URL that the browser prints, and goes on storing each line in lastLine.
func readEndpoint(output io.Reader, lastLine *atomic.Value) (string, error) {
	urls := make(chan string, 1)
	go func() {
		defer close(urls)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			lastLine.Store(scanner.Text())
			if match := endpointPattern.FindStringSubmatch(scanner.Text()); match != nil && len(urls) == 0 {
				urls <- match[1]
			}
		}
		_, _ = io.Copy(io.Discard, output) // A line was too long.
	}()
	if url := <-urls; url != "" {
		return url, nil
	}
	return "", errors.New("it exited without a debugging endpoint")
}

// GetPID returns the ID of the browser's main process.
func (b *Browser) GetPID() int { return b.command.Process.Pid }

// GetExitError describes how the main process has ended, or returns nil while it runs.
func (b *Browser) GetExitError() error {
	select {
	case <-b.exited:
		return fmt.Errorf("the browser has exited (%v); last output: %q", b.command.ProcessState, b.lastLine.Load())
	default:
		return nil
	}
}

// Done is closed when the browser has gone.
func (b *Browser) Done() <-chan struct{} { return b.connection.done }

// Close ends the browser and waits for it.
func (b *Browser) Close() {
	b.stop()
	<-b.exited
	if b.connection != nil {
		_ = b.connection.socket.CloseNow()
	}
}

// OpenTab opens url in a new foreground tab, which hides the others.
func (b *Browser) OpenTab(ctx context.Context, url string) (*Tab, error) {
	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	opened, err := b.driver.openTab(ctx, b.connection)
	if err != nil {
		return nil, err
	}
	return &Tab{tabDriver: opened}, opened.Navigate(ctx, url)
}

// Tab is one page.
type Tab struct {
	tabDriver
	isInFrame bool
}

// GetFrame returns a Tab that evaluates in the page's first iframe.
func (t *Tab) GetFrame() *Tab { return &Tab{tabDriver: t.tabDriver, isInFrame: true} }

// Evaluate awaits a JavaScript expression and decodes its JSON form into result,
// unless that is nil.
func (t *Tab) Evaluate(ctx context.Context, expression string, result any) error {
	encoded, err := t.evaluateString(ctx, "(async () => JSON.stringify(await ("+expression+")) ?? 'null')()", t.isInFrame)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal([]byte(encoded), result)
}

// WaitUntil evaluates condition until it is truthy. An exception counts as false.
func (t *Tab) WaitUntil(ctx context.Context, condition string) error {
	for {
		var isTrue bool
		err := t.Evaluate(ctx, "Boolean("+condition+")", &isTrue)
		if isTrue {
			return nil
		}
		if cause := backoff.Sleep(ctx, pollInterval); cause != nil {
			return fmt.Errorf("wait until %s: %w", condition, errors.Join(cause, err))
		}
	}
}
