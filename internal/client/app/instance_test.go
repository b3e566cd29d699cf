package app

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/client/app/browser"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestBrowserFindsOnlyTheClientOfItsStateDirectory(t *testing.T) {
	// This maps each client's address to its port for browsers.
	proxyByAddress := map[netip.AddrPort]browser.Proxy{}
	startProxy := func(stateDirectory, address string) (_ netip.AddrPort, recordPath string, stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		listener, err := listenForApplications(ctx, address)
		require.NoError(t, err)
		var server sync.WaitGroup
		t.Cleanup(server.Wait)
		proxyAddress := getProxyAddress(listener.Addr())
		server.Go(func() {
			serveRecordedProxy(ctx, newTestConfig(stateDirectory, proxyAddress), listener, &desktop{}, direct.NewRouter(&net.Dialer{}), slog.New(slog.DiscardHandler))
		})
		recordPath = getInstancePath(stateDirectory, strconv.Itoa(int(proxyAddress.Port())))
		var record instance
		require.WaitUntil(t, time.Minute, "the record exists", func() bool {
			content, _ := os.ReadFile(recordPath)
			return json.Unmarshal(content, &record) == nil
		})
		proxyByAddress[proxyAddress] = record.Proxy
		return proxyAddress, recordPath, func() {
			cancel()
			server.Wait()
		}
	}
	stateDirectory := t.TempDir()
	expectProxy := func(description string, configured, expected netip.AddrPort) {
		t.Helper()
		found, err := findRunningProxy(t.Context(), newTestConfig(stateDirectory, configured))
		if found != proxyByAddress[expected] || (err == nil) != expected.IsValid() {
			t.Errorf("%s: found %v with error %v, expected %v", description, found, err, proxyByAddress[expected])
		}
	}

	otherProgram, _, _ := startProxy(t.TempDir(), "127.0.0.1:0")
	expectProxy("another program has the configured port", otherProgram, netip.AddrPort{})
	first, recordPath, stopFirst := startProxy(stateDirectory, "127.0.0.61:0")
	expectProxy("the client has moved to another port", otherProgram, first)
	second, _, stopSecond := startProxy(stateDirectory, "127.0.0.61:0")
	expectProxy("the first of two clients is configured", first, first)
	expectProxy("the second of two clients is configured", second, second)

	record, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	stopFirst()
	stopSecond()
	staleRecord := strings.Replace(string(record), proxyByAddress[first].Address.String(), proxyByAddress[otherProgram].Address.String(), 1)
	require.NoError(t, os.WriteFile(recordPath, []byte(staleRecord), 0o600))
	expectProxy("another program has the port of a crashed client", first, netip.AddrPort{})
}

func TestFailedSaveOfTheInstanceRecordIsRetried(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	listener, err := listenForApplications(ctx, "127.0.0.1:0")
	require.NoError(t, err)
	proxyAddress := getProxyAddress(listener.Addr())
	config := newTestConfig(t.TempDir(), proxyAddress)
	// A directory at recordPath makes each save fail.
	recordPath := getInstancePath(config.StateDirectory, strconv.Itoa(int(proxyAddress.Port())))
	require.NoError(t, os.Mkdir(recordPath, 0o700))
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		serveRecordedProxy(ctx, config, listener, &desktop{}, direct.NewRouter(&net.Dialer{}), slog.New(slog.NewTextHandler(logFile, nil)))
	})
	require.WaitUntil(t, time.Minute, "the failed save is logged", func() bool {
		content, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(content), filepath.Base(recordPath))
	})

	require.NoError(t, os.Remove(recordPath))
	require.WaitUntil(t, time.Minute, "findRunningProxy finds the client", func() bool {
		_, err := findRunningProxy(ctx, config)
		return err == nil
	})
	cancel()
	server.Wait()
	if _, err := os.Stat(recordPath); err == nil {
		t.Error("the record exists after the client has stopped")
	}
}

func TestStalledSaveBlocksNeitherTheStartNorTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallDuration = time.Hour
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		var attemptCount atomic.Int64
		startTime := time.Now()
		err := saveWithRetries(ctx, &workers, func() error {
			attemptCount.Add(1)
			time.Sleep(stallDuration)
			return os.ErrDeadlineExceeded
		})
		if elapsed := time.Since(startTime); elapsed > time.Second || !errors.Is(err, statefile.ErrPending) {
			t.Errorf("saveWithRetries returned %v after %s, expected ErrPending within 1s", err, elapsed)
		}
		time.Sleep(stallDuration + time.Minute)
		cancel()
		startTime = time.Now()
		workers.Wait()
		if elapsed := time.Since(startTime); elapsed > 10*time.Second || attemptCount.Load() != 2 {
			t.Errorf("the exit took %s after %d attempts, expected at most 10s and 2 attempts", elapsed, attemptCount.Load())
		}
		time.Sleep(stallDuration) // synctest.Test requires the second attempt to return.
	})
}

func newTestConfig(stateDirectory string, listen netip.AddrPort) Config {
	config := Config{Listen: listen.String()}
	config.StateDirectory = stateDirectory
	return config
}
