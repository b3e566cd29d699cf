package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// serveMetrics starts a cluster whose nodes answer with metricsByNode, in which each
// "%d" is the number of the request times 100.
func serveMetrics(t *testing.T, metricsByNode map[string]string) *deployment.Deployment {
	c := clustertest.New(t, clustertest.Options{Brokers: 1, Bridges: 2})
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for name, node := range c.Nodes {
		var requestCount atomic.Int64
		handler := cluster.NewStatusHandler(func(output io.Writer) error {
			_, err := io.WriteString(output, strings.ReplaceAll("pathfrost_ready 1\n"+metricsByNode[name], "%d", fmt.Sprint(100*requestCount.Add(1))))
			return err
		})
		servers.Go(func() {
			_ = node.Member.Serve(t.Context(), node.Listener, map[string]cluster.Handler{cluster.StatusProtocol: handler})
		})
	}
	certificate, err := cluster.NewCertificate(c.Signer.PrivateKey)
	require.NoError(t, err)
	return &deployment.Deployment{Manifest: c.Manifest, Certificate: certificate}
}

func TestStatusHasRatesVersionsUsersAndExitHealth(t *testing.T) {
	d := serveMetrics(t, map[string]string{
		"broker-1": `pathfrost_build_info{version="0.2.0"} 1
pathfrost_broker_offers_total{kind="new",result="matched"} %d
pathfrost_broker_offers_total{kind="new",result="no_relay"} 7
pathfrost_broker_daily_users{country="XA"} 31
`,
		"bridge-1": "pathfrost_bridge_exit_healthy 1\npathfrost_bridge_exit_canaries 2\n",
		"bridge-2": "pathfrost_bridge_exit_healthy 0\npathfrost_bridge_exit_canaries 2\n",
	})
	const window = 100 * time.Millisecond
	startTime := time.Now()
	status, err := FetchStatus(t.Context(), d, window)
	require.NoError(t, err)
	matched, refused := status.Requests[0], status.Requests[1]
	if matched.Total != 200 || matched.PerSecond > 100/window.Seconds() || matched.PerSecond < math.Floor(100/time.Since(startTime).Seconds()) || refused.Counter != (Counter{Total: 7}) {
		t.Errorf("requests are %+v, expected 100 matches and no refusal within the window", status.Requests)
	}
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	encoded, err := json.Marshal(status)
	require.NoError(t, err)
	for _, expected := range []string{"broker-1 ready 0s 0.2.0", "bridge-1 ready", "bridge-2 exit failing", "XA 31", `"daily_users":{"XA":31}`} {
		if output := strings.Join(strings.Fields(text.String()), " ") + string(encoded); !strings.Contains(output, expected) {
			t.Errorf("expected %q in %s", expected, output)
		}
	}
	if err := status.CheckNodes(); err == nil || !strings.Contains(err.Error(), "exit of 1") {
		t.Errorf("CheckNodes returned %v, expected a failing exit", err)
	}
}

func TestCheckTellsAnUnmonitoredExitFromAFailingOne(t *testing.T) {
	c := &checker{deployment: serveMetrics(t, map[string]string{
		"bridge-1": "pathfrost_bridge_exit_healthy 1\npathfrost_bridge_exit_canaries 0\n",
		"bridge-2": "pathfrost_bridge_exit_healthy 0\npathfrost_bridge_exit_canaries 2\n",
	})}
	for name, expected := range map[string]string{"bridge-1": "warn", "bridge-2": "FAIL"} {
		node, _ := c.deployment.Manifest.FindNode(name)
		if _, err := c.checkBridgeExit(context.Background(), node); getVerdict(err) != expected {
			t.Errorf("%s: error %v, expected the verdict %s", name, err, expected)
		}
	}
}

func TestStatusNamesOutdatedSidesAndClosedBridges(t *testing.T) {
	status, err := FetchStatus(t.Context(), serveMetrics(t, map[string]string{
		"bridge-1": `pathfrost_link_version_mismatch{outdated="broker-1",current="bridge-1",protocol="pathfrost-feedback"} 1
pathfrost_bridge_other_version_requests_total{requester="older"} 5
pathfrost_bridge_accept_sessions 0
pathfrost_bridge_streams 17
pathfrost_bridge_old_processes 2
`,
		"bridge-2": "pathfrost_bridge_other_version_requests_total{requester=\"newer\"} 3\n",
	}), 0)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	for _, expected := range []string{
		"broker-1 must be updated: bridge-1 has a newer", "bridge-2 must be updated: it refused 3 ", "clients or relays must be updated: nodes refused 5 ",
		"bridge-1 no new sessions", "17 streams", "2 old processes", "bridge-2 ready",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), expected) {
			t.Errorf("expected %q in %s", expected, text.String())
		}
	}
}

func TestStatusListsRefusedRelays(t *testing.T) {
	d := serveMetrics(t, map[string]string{"broker-1": "pathfrost_broker_relay_refusals_total{reason=\"overloaded\"} 7\n"})
	status, err := FetchStatus(t.Context(), d, time.Millisecond)
	require.NoError(t, err)
	if expected := (RequestRow{"relay", "overloaded", Counter{Total: 7}}); len(status.Requests) != 1 || status.Requests[0] != expected {
		t.Errorf("requests are %+v, expected only %+v", status.Requests, expected)
	}
}

func TestStatusShowsTheShortfallOfTCPSlots(t *testing.T) {
	status, err := FetchStatus(t.Context(), serveMetrics(t, map[string]string{
		"broker-1": "pathfrost_broker_tcp_relays 3\npathfrost_broker_tcp_slots 12\npathfrost_broker_tcp_free_slots 0\npathfrost_broker_tcp_waiting_clients 41\n",
	}), 0)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	if expected := "open, with TCP 3 12 0 41 clients without UDP wait"; !strings.Contains(strings.Join(strings.Fields(text.String()), " "), expected) {
		t.Errorf("expected %q in %s", expected, text.String())
	}
}
