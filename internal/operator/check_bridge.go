package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
)

// pongTimeout is the longest that a relay waits for a bridge's pong.
const pongTimeout = 5 * time.Second

// checkBridge presents a match token as a relay does. A revoked bridge cannot open it.
func (c *checker) checkBridge(ctx context.Context, bridge directory.Endpoint) (string, error) {
	conn, err := ws.Dial(ctx, bridge.URL, c.roots)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, pongTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	match := token.SignedMatch{Match: token.Match{ID: signaling.MatchID(signaling.NewOfferID())}}
	err = conn.WriteToken(token.NewKeys(c.secrets.BridgeSecret).IssueMatchToken(match, time.Now()))
	carrier.WriteHopSignal(conn, carrier.SignalPing)
	for err == nil {
		var datagrams [][]byte
		datagrams, err = conn.ReadDatagrams()
		switch _, signals := carrier.ExtractHopSignals(datagrams); {
		case signals&carrier.SignalPong != 0:
			return "accepts carriers", nil
		case signals&carrier.SignalEnd != 0:
			return "", errors.New("refuses a valid match token: the URL leads to a bridge that is revoked, or has missed a publish")
		}
	}
	if ctx.Err() != nil {
		return "", fmt.Errorf("does not confirm a match token within %s", pongTimeout)
	}
	return "", fmt.Errorf("closes a carrier with a valid match token, as a revoked bridge does: %w", err)
}

// checkBridgeURL adds to checkBridge the request that a page sends after a failed WebSocket.
func (c *checker) checkBridgeURL(ctx context.Context, bridge directory.Endpoint) (string, error) {
	detail, err := c.checkBridge(ctx, bridge)
	if err != nil || bridge.URL != cmp.Or(bridge.BrowserURL, bridge.URL) {
		return detail, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http"+strings.TrimPrefix(bridge.URL, "ws")+ws.Path, nil)
	if err != nil {
		return "", err
	}
	header, _, err := c.sendRequest(request)
	if err == nil && header.Get("Access-Control-Allow-Origin") != "*" {
		err = errors.New("the reply lacks `Access-Control-Allow-Origin: *`")
	}
	if err != nil {
		return "", fmt.Errorf("HEAD %s fails, so web pages reconnect late; a proxy before the bridge must pass it: %w", ws.Path, err)
	}
	return detail, nil
}

func (c *checker) checkBridgeKernel(ctx context.Context, node cluster.Node) (string, error) {
	own, err := c.fetchSharedSamples(ctx, node)
	if err != nil {
		return "", err
	}
	address, _ := netip.ParseAddrPort(node.LinkAddress)
	return "keeps the receive windows that it has advertised", checkWindowShrinking(own, address.Addr().IsLoopback() || c.deployment.Manifest.Directory.IsTestNetwork)
}

// checkWindowShrinking only warns about a trial deployment, whose host the operator may not control.
func checkWindowShrinking(own samples, isTrial bool) error {
	const problem = "paused downloads from distant destinations stall or are cut: set net.ipv4.tcp_shrink_window=0"
	switch lacks := own.selectMetric("bridge_lacks_window_shrinking"); {
	case len(lacks) == 0:
		return warning("does not report net.ipv4.tcp_shrink_window; upgrade it")
	case lacks.sum() > 0:
		return nil
	case isTrial:
		return warning(problem)
	}
	return errors.New(problem)
}

func (c *checker) checkBridgeExit(ctx context.Context, node cluster.Node) (string, error) {
	own, err := c.fetchSharedSamples(ctx, node)
	if err != nil {
		return "", err
	}
	if own.selectMetric("bridge_exit_canaries").sum() == 0 {
		return "", warning("not monitored: set exit_canaries under [settings.bridge]")
	}
	// An exit counts as healthy until a test has failed.
	if err := checkExit(own); err != nil {
		return "", err
	}
	if err := backoff.Sleep(ctx, time.Until(c.exitCheckTime)); err != nil {
		return "", err
	}
	if own, err = fetchSamples(ctx, c.deployment, node); err != nil {
		return "", err
	}
	return "reaches its canaries", checkExit(own)
}
