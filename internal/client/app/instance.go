package app

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/client/app/browser"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
)

const (
	// challengeSuffix follows a nonce in the destination that asks a proxy for its proof.
	// It names no software, because another program may receive it and look it up.
	challengeSuffix      = ".invalid:1"
	challengeTimeout     = 3 * time.Second
	maxChallengeResponse = 4 << 10
)

// instance is a running client's record in the state directory. Only its user can read
// Secret, and after a crash any program may hold Address.
type instance struct {
	browser.Proxy
	Secret string `json:"secret"`
}

func getInstancePath(stateDirectory, port string) string {
	return filepath.Join(stateDirectory, "proxy-"+port+".json")
}

func (i instance) computeProof(nonce string) string {
	mac := hmac.New(sha256.New, []byte(i.Secret))
	mac.Write([]byte(strings.ToLower(nonce)))
	return hex.EncodeToString(mac.Sum(nil))
}

// serveRecordedProxy serves the proxy on listener, and without routes on a port for browsers that findRunningProxy can find.
// It deletes the unsaved downloads of browsers that have exited.
func serveRecordedProxy(ctx context.Context, config Config, listener *net.TCPListener, running Tunnel, routes *direct.Router, logger *slog.Logger) {
	var browserProxy sync.WaitGroup
	defer browserProxy.Wait()
	browserProxy.Go(func() { routes.Run(ctx) })
	if config.StateDirectory != "" {
		browserProxy.Go(func() { browser.WatchDownloads(ctx, config.StateDirectory, logger) })
		browserProxy.Go(func() { browser.RunCleanup(ctx, config.StateDirectory, logger) })
		browserProxy.Go(func() {
			if err := serveBrowserProxy(ctx, config, listener.Addr().(*net.TCPAddr).Port, running, logger); err != nil {
				logger.Warn("`pathfrost browser` will not find this client.", "error", err)
			}
		})
	}
	proxy.Serve(ctx, listener, newUserTunnel(config, running, routes), logger)
}

func serveBrowserProxy(ctx context.Context, config Config, clientPort int, running Tunnel, logger *slog.Logger) error {
	stateDirectory, err := filepath.Abs(config.StateDirectory)
	if err != nil {
		return err
	}
	// The profile follows the configured port, because clientPort differs while another program has that one.
	_, portText, _ := net.SplitHostPort(config.Listen)
	configuredPort, _ := strconv.Atoi(portText)
	listener, browserProxy, err := browser.Listen(ctx, stateDirectory, configuredPort)
	if err != nil {
		return err
	}
	defer listener.Close()
	record, path := instance{browserProxy, rand.Text()}, getInstancePath(stateDirectory, fmt.Sprint(clientPort))
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	saveRecord := func() error {
		return errors.Join(atomicfile.MakeStateDirectory(stateDirectory), atomicfile.Write(path, content))
	}
	var retries sync.WaitGroup
	defer retries.Wait()
	if err := saveWithRetries(ctx, &retries, saveRecord); err != nil {
		logger.Warn("`pathfrost browser` will not find this client until its record is saved. Pathfrost keeps trying.", "error", err)
	}
	// A site could use a direct route to learn the user's address. A browser shows an error page for a reset as for a refusal.
	proxy.Serve(ctx, listener, newOptimisticTunnel(provingTunnel{running, record}), logger)
	return nil
}

// provingTunnel answers a challenge with an error, whose text the proxy sends in its HTTP response.
type provingTunnel struct {
	Tunnel
	record instance
}

func (t provingTunnel) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if nonce, isChallenge := strings.CutSuffix(address, challengeSuffix); isChallenge {
		return nil, errors.New(t.record.computeProof(nonce))
	}
	return t.Tunnel.DialContext(ctx, network, address)
}

// findRunningProxy returns the browser port of a client that runs with config.StateDirectory.
// Of several, it prefers the one with the port of config.Listen.
func findRunningProxy(ctx context.Context, config Config) (found browser.Proxy, _ error) {
	_, preferredPort, _ := net.SplitHostPort(config.Listen)
	entries, _ := os.ReadDir(config.StateDirectory) // Without the directory there is no client.
	for _, entry := range entries {
		if isRecord, _ := filepath.Match(getInstancePath("", "*"), entry.Name()); !isRecord {
			continue
		}
		var record instance
		content, err := os.ReadFile(filepath.Join(config.StateDirectory, entry.Name()))
		if err != nil || json.Unmarshal(content, &record) != nil {
			continue
		}
		isPreferred := !found.Address.IsValid() || entry.Name() == getInstancePath("", preferredPort)
		if isPreferred && record.isRunning(ctx) {
			found = record.Proxy
		}
	}
	if !found.Address.IsValid() {
		return found, fmt.Errorf("no client is running with the state directory %q: start `pathfrost client` as the same user, with the same --state-directory", config.StateDirectory)
	}
	return found, nil
}

// isRunning reports whether the program at Address knows Secret.
func (i instance) isRunning(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", i.Address.String())
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	nonce := rand.Text()
	// After an error in either direction, the response lacks the proof.
	_, _ = fmt.Fprintf(conn, "CONNECT %[1]s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", nonce+challengeSuffix)
	response, _ := io.ReadAll(io.LimitReader(conn, maxChallengeResponse))
	return strings.Contains(string(response), i.computeProof(nonce))
}
