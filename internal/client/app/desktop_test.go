package app

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/client/app/browser"
	"pathfrost.org/pathfrost/internal/client/app/page"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newDesktopConfig has a port that another program holds, and leaves no default browser to open.
func newDesktopConfig(t *testing.T) Config {
	t.Setenv("PATH", "")
	occupant, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = occupant.Close() })
	return newTestConfig(t.TempDir(), getProxyAddress(occupant.Addr()))
}

func runDesktop(ctx context.Context, config Config) error {
	console, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer console.Close()
	return RunDesktop(ctx, config, slog.New(slog.DiscardHandler), console)
}

// startDesktop returns once the page and the browser's proxy are served.
func startDesktop(t *testing.T, config Config) (proxy browser.Proxy, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- runDesktop(ctx, config) }()
	require.WaitUntil(t, time.Minute, "the desktop runs", func() bool {
		_, isRunning := page.FindRunningURL(ctx, filepath.Join(config.StateDirectory, launchFileName))
		proxy, _ = findRunningProxy(ctx, config)
		return isRunning && proxy.Address.IsValid()
	})
	return proxy, func() {
		cancel()
		require.NoError(t, <-result)
	}
}

func TestBrowserKeepsItsProfileWhileTheConfiguredPortIsTaken(t *testing.T) {
	config := newDesktopConfig(t)
	first, stop := startDesktop(t, config)
	stop()
	// The second start gets yet another port. An error means that the first could not have this one either.
	if occupant, err := net.Listen("tcp", fallbackAddress); err == nil {
		defer occupant.Close()
	}
	second, stop := startDesktop(t, config)
	stop()
	if first != second {
		t.Errorf("the browser's proxy was %+v and then %+v", first, second)
	}
}

func TestSimultaneousStartsLeaveOneDesktop(t *testing.T) {
	const startCount = 8
	config, results := newDesktopConfig(t), make(chan error, startCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range startCount {
		go func() { results <- runDesktop(ctx, config) }()
	}
	for range startCount - 1 {
		require.NoError(t, <-results)
	}
	if ctx.Err() != nil || len(results) > 0 {
		t.Fatal("the number of desktops that kept running is not 1")
	}
	cancel()
	require.NoError(t, <-results)
}

func formatLink(operator byte, version uint64) string {
	bootstrap := &directory.Directory{Fronts: []directory.Front{{URL: "https://127.0.0.1:1"}}}
	return (&directory.Link{RootKey: slices.Repeat([]byte{operator}, 32), MinVersion: version, Bootstrap: bootstrap}).String()
}

func TestLinkOfASecondStartReachesTheRunningDesktop(t *testing.T) {
	config := newDesktopConfig(t)
	_, stop := startDesktop(t, config)
	defer stop()
	for index, step := range []struct{ link, expectedDefault, expectedError string }{
		{formatLink(1, 1), formatLink(1, 1), ""},
		{formatLink(1, 3), formatLink(1, 3), ""},
		{formatLink(1, 2), formatLink(1, 3), ""},
		{formatLink(2, 4), formatLink(1, 3), "another operator"},
		{formatLink(1, 4)[:40], formatLink(1, 3), "incomplete"},
	} {
		config.Link = step.link
		err := runDesktop(t.Context(), config)
		if (err == nil) != (step.expectedError == "") || !strings.Contains(fmt.Sprint(err), step.expectedError) {
			t.Errorf("step %d returned %v, expected %q", index, err, step.expectedError)
		}
		if links := state.ListLinks(config.StateDirectory); len(links) == 0 || links[0].Link != step.expectedDefault {
			t.Fatalf("after step %d the links are %+v, expected the default %s", index, links, step.expectedDefault)
		}
	}
}

func TestSwitchOfTheOperatorSelectsItsNewestLink(t *testing.T) {
	makeLink := func(operator byte, version uint64) *directory.Link {
		link, err := directory.ParseLink(formatLink(operator, version))
		require.NoError(t, err)
		return link
	}
	d := &desktop{config: newDesktopConfig(t), logger: slog.New(slog.DiscardHandler)}
	defer d.replaceClient(nil)
	for _, link := range []*directory.Link{makeLink(1, 2), makeLink(2, 1), makeLink(1, 1)} {
		require.NoError(t, d.UseLink(link))
	}
	if links := d.ListLinks(); links[0].Link != formatLink(1, 2) {
		t.Errorf("the links are %+v, expected the default %s", links, formatLink(1, 2))
	}
}

func TestDesktopRunsWhileItsLaunchFileCannotBeSaved(t *testing.T) {
	config := newDesktopConfig(t)
	launchFile := filepath.Join(config.StateDirectory, launchFileName)
	require.NoError(t, os.Mkdir(launchFile, 0o700))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- runDesktop(ctx, config) }()
	defer func() {
		cancel()
		require.NoError(t, <-result)
	}()
	require.WaitUntil(t, time.Minute, "the proxy runs", func() bool {
		_, err := findRunningProxy(ctx, config)
		return err == nil
	})
	require.NoError(t, os.Remove(launchFile))
	require.WaitUntil(t, time.Minute, "the launch file opens the page", func() bool {
		_, isRunning := page.FindRunningURL(ctx, launchFile)
		return isRunning
	})
}
