//go:build lab

package front

import (
	"context"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/operator"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The deployment has no relay, so only the standby behind the shipped front.conf can carry the stream.
func TestNginxCarriesTheStandby(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Minute
	binary := filepath.Join(t.TempDir(), "pathfrost")
	if output, err := exec.Command("go", "build", "-trimpath", "-o", binary, "../../cmd/pathfrost").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	site, cluster := newTestSite(t), &launcher.Cluster{Binary: binary, LogDirectory: t.TempDir()}
	var ports deployment.PortAllocator
	t.Cleanup(func() { _ = ports.Release() })
	site.standbyAddress = ports.AllocateAddress()
	require.NoError(t, ports.Err())
	for index, node := range site.Spec.Brokers {
		require.NoError(t, site.brokers[index].Close())
		startServer(t, cluster, launcher.NewNode("broker", node.Name, site.GetConfigPath(node.Name)), strings.TrimPrefix(node.URL, "http://"))
	}
	bridge := site.Spec.Bridges[0]
	startServer(t, cluster, launcher.NewNode("bridge", bridge.Name, site.GetConfigPath(bridge.Name)), bridge.LinkAddress)
	backend := launcher.NewNode("front", "standby", "")
	backend.Arguments = []string{
		"front", "--plain-listen", site.standbyAddress, "--trusted-proxies", "127.0.0.1/32", "--broker-host", site.settings.BrokerHost,
		"--state-directory", t.TempDir(), "--brokers", strings.Join(site.settings.Brokers, ","),
	}
	startServer(t, cluster, backend, site.standbyAddress)
	site.startNginx(t, true)

	origin, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer origin.Close()
	const byteCount = 200_000
	go func() {
		if conn, err := origin.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			_ = conn.Close()
		}
	}()
	user, err := client.New(client.Config{Link: site.GetLink().String()})
	require.NoError(t, err)
	defer user.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	conn, err := user.DialContext(ctx, "tcp", origin.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(timeout)))
	go func() { _, _ = conn.Write(make([]byte, byteCount)) }()
	_, err = io.ReadFull(conn, make([]byte, byteCount))
	require.NoError(t, err)

	var status operator.Status
	require.NoError(t, status.AddStandby(ctx, site.Deployment))
	if row := status.Standby[0]; row.State != frontcheck.StandbyOpen || row.UsedBytes < 2*byteCount || row.ResponsiveBridgeCount != 1 {
		t.Errorf("the front's status is %+v, expected an open standby with one bridge and over %d bytes", row, 2*byteCount)
	}
}
