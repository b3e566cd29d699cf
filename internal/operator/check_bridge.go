package operator

import (
	"context"
	"errors"
	"fmt"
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
		return "", warning(fmt.Sprintf("does not confirm a match token within %s, which is expected only of release 0.2.0", pongTimeout))
	}
	return "", fmt.Errorf("closes a carrier with a valid match token, as a revoked bridge does: %w", err)
}

func (c *checker) checkDenyList(ctx context.Context, node cluster.Node) (string, error) {
	own, err := fetchSamples(ctx, c.deployment, node)
	if err == nil && own.selectMetric("bridge_deny_list_invalid").sum() > 0 {
		err = errors.New("deny_list_file cannot be loaded, so its changes are not in force and the bridge would not start again: see its log")
	}
	return "has no load error", err
}

func (c *checker) checkBridgeExit(ctx context.Context, node cluster.Node) (string, error) {
	own, err := fetchSamples(ctx, c.deployment, node)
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
