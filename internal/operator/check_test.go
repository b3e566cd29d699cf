package operator

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// generateDeployment returns a deployment whose nodes do not run.
func generateDeployment(t *testing.T, edit func(*deployment.Spec)) *deployment.Deployment {
	var ports deployment.PortAllocator
	t.Cleanup(func() { _ = ports.Release() })
	spec := deployment.NewLoopbackSpec(1, 2, &ports)
	edit(&spec)
	generated, err := deployment.Generate(spec, t.TempDir())
	require.NoError(t, errors.Join(err, ports.Err()))
	return generated
}

func serveNode(t *testing.T, d *deployment.Deployment, name string, handlers map[string]cluster.Handler) *cluster.Member {
	member, err := cluster.OpenOffline(filepath.Join(d.Path, name), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", member.View().Self.LinkAddress)
	require.NoError(t, err)
	done := make(chan error, 1)
	go func() { done <- member.ServeLinks(t.Context(), listener, handlers) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return member
}

func TestCheckFailsOnAnotherManifestOfTheSameVersion(t *testing.T) {
	d, copyPath := generateDeployment(t, func(*deployment.Spec) {}), t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(d.Path)))
	copied, err := deployment.Open(copyPath)
	require.NoError(t, err)
	_, firstError := d.Sign()
	_, secondError := copied.Sign()
	member := serveNode(t, d, "broker-1", nil)
	require.NoError(t, errors.Join(firstError, secondError, member.Update(copied.Manifest.Signed)))
	for checked, isExpected := range map[*deployment.Deployment]bool{d: true, copied: false} {
		// The other nodes do not run, so there is always an error.
		if _, err := (&checker{deployment: checked}).checkNode(t.Context(), member.View().Self); err == nil || strings.Contains(err.Error(), "another manifest") != isExpected {
			t.Errorf("error is %v; expected to name another manifest: %t", err, isExpected)
		}
	}
}

func TestCheckFailsOnEachDeadBrowserURLAndSignedAddress(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	d := generateDeployment(t, func(spec *deployment.Spec) {
		_, frontPort, _ := deployment.SplitURL(spec.Fronts[0].URL)
		_, stunPort, _ := net.SplitHostPort(spec.Probes[0].STUNListen[0])
		spec.Fronts[0].RelayURL, spec.STUNServers = "https://relays.invalid:"+frontPort, []string{"stun.invalid:" + stunPort}
		loopback := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
		spec.Addresses = map[string][]netip.Addr{"relays.invalid": loopback, "stun.invalid": loopback}
	})
	checks := (&checker{deployment: d, transport: &http.Transport{}}).listChecks()
	for _, expected := range []string{
		"bridge-1 browser_url WebSocket", "probe-1 browser_url prober", "browser_url relay route", "browser_url long poll",
		"relays.invalid signed addresses", d.Spec.STUNServers[0] + " signed addresses",
	} {
		index := slices.IndexFunc(checks, func(c check) bool { return strings.HasSuffix(c.subject+" "+c.name, expected) })
		if index < 0 {
			t.Errorf("there is no check of %s", expected)
		} else if _, err := checks[index].run(t.Context()); getVerdict(err) != verdictFailed {
			t.Errorf("%s: error is %v, expected a failure", expected, err)
		}
	}
}

func TestSignedAddressOfASTUNServerThatAnswersPasses(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	go func() {
		packet := make([]byte, 1500)
		if size, sender, err := server.ReadFrom(packet); err == nil {
			packet[0] = 1 // A binding request becomes its response.
			_, _ = server.WriteTo(packet[:size], sender)
		}
	}()
	require.NoError(t, requestBinding(t.Context(), server.LocalAddr().String()))
}

func TestCheckWaitsForTheFirstTestOfTheCanaries(t *testing.T) {
	// The count of failing addresses is 0 in the first sample, and 1 in the second.
	d := generateDeployment(t, func(*deployment.Spec) {})
	var sampleCount atomic.Int64
	member := serveNode(t, d, "bridge-1", map[string]cluster.Handler{cluster.StatusProtocol: cluster.NewStatusHandler(func(output io.Writer) error {
		_, err := fmt.Fprintf(output, "pathfrost_bridge_exit_canaries 1\npathfrost_bridge_exit_addresses_failing %d\n", sampleCount.Add(1)-1)
		return err
	})})
	c := &checker{deployment: d, exitCheckTime: time.Now().Add(200 * time.Millisecond)}
	if _, err := c.checkBridgeExit(t.Context(), member.View().Self); getVerdict(err) != verdictFailed || time.Now().Before(c.exitCheckTime) {
		t.Errorf("error is %v, expected a failure after exitCheckTime", err)
	}
}

func TestCheckReportsCanariesThatFailInTheirFirstTest(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	// A bridge starts a test within 5 s, and one that gets no answer takes 8 s.
	d, failureTime := generateDeployment(t, func(*deployment.Spec) {}), time.Now().Add(13*time.Second)
	serveNode(t, d, "bridge-1", map[string]cluster.Handler{cluster.StatusProtocol: cluster.NewStatusHandler(func(output io.Writer) error {
		failingCount := 0
		if time.Now().After(failureTime) {
			failingCount = 1
		}
		_, err := fmt.Fprintf(output, "pathfrost_bridge_exit_canaries 1\npathfrost_bridge_exit_addresses_failing %d\n", failingCount)
		return err
	})})
	var output strings.Builder
	_ = Check(t.Context(), d, nil, &output) // The other nodes do not run, so there is always an error.
	if !regexp.MustCompile(`FAIL +bridge-1 +exit .*canar`).MatchString(output.String()) {
		t.Errorf("the output lacks a failure of the canaries of bridge-1:\n%s", &output)
	}
}

func TestStatusFailsForANodeThatIsNotReady(t *testing.T) {
	d, roleTelemetry, readyTelemetry := generateDeployment(t, func(*deployment.Spec) {}), telemetry.New(nil), telemetry.New(nil)
	readyTelemetry.SetReady(true)
	serveNode(t, d, "bridge-2", map[string]cluster.Handler{cluster.StatusProtocol: cluster.NewStatusHandler(readyTelemetry.WriteMetrics)})
	serveNode(t, d, "bridge-1", map[string]cluster.Handler{cluster.StatusProtocol: cluster.NewStatusHandler(roleTelemetry.WriteMetrics)})
	fetchStatus := func() *Status {
		status, err := FetchStatus(t.Context(), d, 0)
		require.NoError(t, err)
		status.Nodes = slices.DeleteFunc(status.Nodes, func(node NodeStatus) bool { return node.Role != cluster.RoleBridge })
		return status
	}
	if status := fetchStatus(); status.Nodes[0].State != stateDraining || status.CheckNodes() != nil {
		t.Errorf("a draining node is %+v, and the error %v", status.Nodes[0], status.CheckNodes())
	}
	roleTelemetry.SetReady(true)
	roleTelemetry.AddReadinessCheck(func() error { return errors.New("no certificate") })
	if status := fetchStatus(); status.Nodes[0].State != stateNotReady || status.Nodes[0].Error != "no certificate" || !strings.Contains(fmt.Sprint(status.CheckNodes()), "are not ready") {
		t.Errorf("a node without a certificate is %+v", status.Nodes[0])
	}
}

func TestStatusAndCheckFailWhenNoBridgeTakesSessions(t *testing.T) {
	const closed = "pathfrost_bridge_accept_sessions 0\n"
	for secondBridge, isFailure := range map[string]bool{closed: true, "": false} {
		d := serveMetrics(t, map[string]string{"bridge-1": closed, "bridge-2": secondBridge})
		status, err := FetchStatus(t.Context(), d, 0)
		require.NoError(t, err)
		if _, err := (&checker{deployment: d}).checkOpenBridges(t.Context()); (err != nil) != isFailure || (status.CheckNodes() != nil) != isFailure {
			t.Errorf("check gives %v and status %v; expected a failure: %t", err, status.CheckNodes(), isFailure)
		}
	}
}

func TestCheckWarnsOfRemovedSettingsAndEditsThatNeedAHost(t *testing.T) {
	d := generateDeployment(t, func(spec *deployment.Spec) {
		spec.Settings = map[string]deployment.Settings{"bridge": {"allow_destinations": []string{"127.0.0.0/8"}}}
	})
	c := &checker{deployment: d, defaultsByRole: map[string]any{"bridge": bridge.DefaultConfig()}}
	_, err := c.checkPublication()
	require.NoError(t, err)
	d.Spec.Settings["bridge"] = deployment.Settings{"deny_list_file": "deny.txt"}
	_, err = c.checkPublication()
	if getVerdict(err) != "warn" || !strings.Contains(err.Error(), "change allow_destinations") || !strings.Contains(err.Error(), "deny_list_file") {
		t.Errorf("error is %v, expected a warning that names both settings", err)
	}
}
