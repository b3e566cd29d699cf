//go:build lab

package browser

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/web"
	"pathfrost.org/pathfrost/test/testutil/processdir"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	// waitTimeout bounds each wait. It allows for a loaded two-core host.
	waitTimeout  = 90 * time.Second
	proxyAddress = "127.0.0.1:1080"
	// maxParallelTestCount leaves CPU time and process IDs for the packages that run beside this one.
	maxParallelTestCount = 10
)

var (
	browserNames = flag.String("browsers", browser.Chromium, "comma-separated browsers to test")
	binaryPath   string
)

func TestMain(m *testing.M) {
	// -parallel overrides it.
	_ = flag.Set("test.parallel", strconv.Itoa(min(maxParallelTestCount, runtime.GOMAXPROCS(0))))
	binaryDirectory, remove, err := processdir.Create("pathfrost-browser-test")
	if err == nil {
		defer remove()
		err = web.CheckCore()
	}
	if err == nil {
		binaryPath = filepath.Join(binaryDirectory, "pathfrost")
		build := exec.Command("go", "build", "-trimpath", "-o", binaryPath, "pathfrost.org/pathfrost/cmd/pathfrost")
		build.Stderr = os.Stderr
		err = build.Run()
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// runInBrowsers runs test in parallel for each browser of -browsers.
func runInBrowsers(t *testing.T, test func(t *testing.T, browserName string)) {
	runInEach(t, strings.Split(*browserNames, ","), test)
}

// runInBothBrowsers is for a short test of something that the browsers do differently.
func runInBothBrowsers(t *testing.T, test func(t *testing.T, browserName string)) {
	runInEach(t, []string{browser.Chromium, browser.Firefox}, test)
}

func runInEach(t *testing.T, names []string, test func(t *testing.T, browserName string)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, name)
		})
	}
}

// testbed is a deployment without relays or clients, on a network of its own.
type testbed struct {
	t          testing.TB
	network    *network.Network
	servers    *network.Host
	deployment *deployment.Deployment
	processes  launcher.Cluster
	origin     *traffic.Origin
	pageURL    string
	hostCount  int
}

// startTestbed starts the servers. settings are added to the roles' configuration.
func startTestbed(t testing.TB, serverLink network.Link, settings map[string]deployment.Settings) *testbed {
	return startTestbedWithSpec(t, serverLink, func(_ *testbed, spec *deployment.Spec) { spec.Settings = settings })
}

// startTestbedWithSpec lets editSpec change the deployment before it is generated.
func startTestbedWithSpec(t testing.TB, serverLink network.Link, editSpec func(*testbed, *deployment.Spec)) *testbed {
	b := &testbed{t: t, network: network.New(1)}
	t.Cleanup(b.network.Close)
	b.servers = b.addHost(network.HostConfig{Link: serverLink, ExtraAddressCount: 1})
	addresses := b.servers.ListAddresses()
	at := func(port int) string { return netip.AddrPortFrom(addresses[0], uint16(port)).String() }
	spec := deployment.Spec{
		PrivateCA: true, TestNetwork: true, Standby: new(false), TrustedFronts: []string{"127.0.0.0/8"},
		Fronts:  []deployment.Front{{Node: deployment.Node{Name: "front", URL: "https://" + at(443)}, Host: "broker.invalid"}},
		Brokers: []deployment.Node{{Name: "broker", URL: "http://127.0.0.1:8000", LinkAddress: "127.0.0.1:7000"}},
		Bridges: []deployment.Node{
			{Name: "bridge-1", URL: "wss://" + at(8001), LinkAddress: "127.0.0.1:7001"},
			{Name: "bridge-2", URL: "wss://" + at(8002), LinkAddress: "127.0.0.1:7002"},
		},
		Probes: []deployment.Probe{{
			Node:       deployment.Node{Name: "probe", URL: "https://" + at(8003), LinkAddress: "127.0.0.1:7003"},
			STUNListen: []string{at(3478)}, ProbeAddresses: []string{addresses[0].String(), addresses[1].String()},
		}},
	}
	editSpec(b, &spec)
	var err error
	b.deployment, err = deployment.Generate(spec, t.TempDir())
	require.NoError(t, err)
	b.processes.LogDirectory = t.TempDir()
	t.Cleanup(func() { b.processes.Stop(0) })
	for _, name := range []string{"bridge-1", "bridge-2", "probe", "broker", "front"} {
		b.startRole(b.servers, name)
	}
	frontDirectory := filepath.Dir(b.deployment.GetConfigPath("front"))
	b.startRole(b.servers, "web", "--listen", at(8443),
		"--tls-certificate-file", filepath.Join(frontDirectory, "tls.crt"), "--tls-key-file", filepath.Join(frontDirectory, "tls.key"))
	b.pageURL = "https://" + at(8443) + "/"
	for _, address := range []string{at(443), at(8001), at(8002), at(8003), at(8443), "127.0.0.1:8000"} {
		b.waitForListener(b.servers, address)
	}

	originHost := b.addHost(network.HostConfig{})
	listener, err := originHost.Listen("tcp", netip.AddrPortFrom(originHost.GetAddress(), 80).String())
	require.NoError(t, err)
	b.origin = traffic.NewOrigin(listener)
	t.Cleanup(func() { b.origin.Close() })
	return b
}

func (b *testbed) addHost(config network.HostConfig) *network.Host {
	b.hostCount++
	config.Name = fmt.Sprint("host-", b.hostCount)
	host, err := b.network.AddHost(config)
	require.NoError(b.t, err)
	return host
}

func (b *testbed) addHomeHost(router network.RouterType) *network.Host {
	return b.addHost(network.HostConfig{Routers: []network.RouterType{router}, Link: network.Link{Delay: 2 * time.Millisecond}})
}

// startRole runs the node, or the user role, with the given name.
func (b *testbed) startRole(host *network.Host, name string, arguments ...string) *process.Process {
	role, _, _ := strings.Cut(name, "-")
	node := launcher.NewNode(role, name, b.deployment.GetConfigPath(name), arguments...)
	node.Binary, node.Namespace = binaryPath, host
	started, err := b.processes.StartNode(node)
	require.NoError(b.t, err)
	b.t.Cleanup(func() {
		started.Stop(0)
		if output, _ := os.ReadFile(b.processes.GetLogPath(name)); b.t.Failed() && (role == "client" || strings.Contains(string(output), "ERROR")) {
			fmt.Fprintf(b.t.Output(), "%s:\n%s\n", name, output[max(0, len(output)-4000):])
		}
	})
	return started
}

// signalRoles signals every process of the given roles.
func (b *testbed) signalRoles(signal os.Signal, roles ...string) {
	for _, started := range b.processes.List() {
		if slices.Contains(roles, started.Role) {
			started.Signal(signal)
		}
	}
}

func (b *testbed) waitForListener(host *network.Host, address string) {
	require.WaitUntil(b.t, waitTimeout, "a listener on "+address, func() bool {
		conn, err := host.DialContext(b.t.Context(), "tcp", address)
		return err == nil && conn.Close() == nil
	})
}

// startApplication starts `pathfrost client` on host.
func (b *testbed) startApplication(host *network.Host, arguments ...string) *traffic.Application {
	b.startRole(host, "client", append([]string{"--listen", proxyAddress, "--state-directory", b.t.TempDir()}, arguments...)...)
	b.waitForListener(host, proxyAddress)
	return &traffic.Application{Client: "client", Origin: b.origin, Dial: host.DialContext, ProxyAddress: proxyAddress}
}

// download fails the test unless every byte arrives and is right.
func download(t testing.TB, application *traffic.Application, size int64) {
	t.Helper()
	if !application.RunStream(newWaitContext(t), traffic.NewDownload("download", size, 0)) {
		t.Fatalf("the download of %d bytes did not complete", size)
	}
}

// startClient starts a client with one match inside the test process.
func (b *testbed) startClient(host *network.Host) *client.Client {
	started, err := client.New(client.Config{
		Link: b.deployment.GetLink().String(), MaxMatches: 1, Network: hostNetwork{host: host}, DialFront: host.DialContext,
	})
	require.NoError(b.t, err)
	return started
}

// connectClient returns a client that has a session.
func (b *testbed) connectClient(host *network.Host) *client.Client {
	started := b.startClient(host)
	ctx, cancel := context.WithTimeout(b.t.Context(), waitTimeout)
	defer cancel()
	for status := started.Status(); status.State != client.StateConnected; status = started.Status() {
		select {
		case <-status.Changed:
		case <-ctx.Done():
			_ = started.Close()
			b.t.Fatalf("the client did not connect: %s", status.Message)
		}
	}
	return started
}

// hostNetwork opens a client's UDP sockets on a lab host.
type hostNetwork struct {
	stunsocket.HostNetwork
	host *network.Host
}

func (n hostNetwork) ListenPacket(network, address string) (net.PacketConn, error) {
	return n.host.ListenPacket(network, address)
}

func (n hostNetwork) Dial(network, address string) (net.Conn, error) {
	return n.host.DialContext(context.Background(), network, address)
}

func newWaitContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}
