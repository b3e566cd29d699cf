//go:build unix

// Package process_test runs the pathfrost binary, one process per node, and
// checks the promises at the application's and the destination's sockets.
package process_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/demo"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/processdir"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// waitTimeout ends a test that hangs. It is not a speed target.
const waitTimeout = 2 * time.Minute

// executable is the binary that TestMain builds.
var executable string

func TestMain(m *testing.M) {
	// These tests mostly wait for timeouts, so the core count is no limit.
	_ = flag.Set("test.parallel", "8")
	buildDirectory, remove, err := processdir.Create("pathfrost-test-")
	if err != nil {
		panic(err)
	}
	defer remove()
	executable = filepath.Join(buildDirectory, "pathfrost")
	if output, err := exec.Command("go", "build", "-trimpath", "-o", executable, "../../cmd/pathfrost").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

func receive[T any](t testing.TB, description string, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		t.Fatalf("timeout waiting for %s", description)
	}
	return value
}

func allocateAddress(t testing.TB) string {
	var ports deployment.PortAllocator
	address := ports.AllocateAddress()
	releasePorts(t, &ports)
	return address
}

// releasePorts keeps concurrent tests off the ports until the test ends.
func releasePorts(t testing.TB, ports *deployment.PortAllocator) {
	t.Cleanup(func() { _ = ports.Release() })
	require.NoError(t, ports.Err())
}

// testCluster is a loopback cluster and the events that its processes logged.
type testCluster struct {
	*demo.Cluster
	t testing.TB
	// signedDirectories are all published directories, concatenated.
	signedDirectories []byte

	mutex  sync.Mutex
	events []demo.Event
}

// startCluster starts the servers. edit, if not nil, changes the spec first.
func startCluster(t testing.TB, brokerCount, bridgeCount int, edit func(*deployment.Spec, *deployment.PortAllocator)) *testCluster {
	var ports deployment.PortAllocator
	spec := deployment.NewLoopbackSpec(brokerCount, bridgeCount, &ports)
	spec.Standby = new(false) // It would hide a broken relay path.
	if edit != nil {
		edit(&spec, &ports)
	}
	stateDirectory, err := os.MkdirTemp("", "pathfrost-test-")
	require.NoError(t, err)
	cluster, err := demo.NewCluster(executable, stateDirectory, spec)
	releasePorts(t, &ports)
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster, t: t, signedDirectories: cluster.Deployment.Manifest.Directory.Signed}
	c.OnEvent = func(event demo.Event) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.events = append(c.events, event)
	}
	t.Cleanup(func() {
		c.Stop()
		checkPrivacy(t, stateDirectory, c.signedDirectories)
		if t.Failed() {
			t.Logf("logs are kept in %s", c.GetLogDirectory())
		} else {
			_ = os.RemoveAll(stateDirectory)
		}
	})
	require.NoError(t, c.StartServers(t.Context()))
	return c
}

func (c *testCluster) listEvents(role, message string) []demo.Event {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var selected []demo.Event
	for _, event := range c.events {
		if event.Source.Role == role && event.Message == message {
			selected = append(selected, event)
		}
	}
	return selected
}

func (c *testCluster) startRelays(count int, arguments ...string) {
	for range count {
		_, err := c.StartRelay(arguments...)
		require.NoError(c.t, err)
	}
}

// startClient returns once the client has a session.
func (c *testCluster) startClient(name string, arguments ...string) *process.Process {
	client, err := c.StartClient(name, allocateAddress(c.t), arguments...)
	require.NoError(c.t, err)
	require.WaitUntil(c.t, waitTimeout, name+" has a session", func() bool {
		return slices.ContainsFunc(c.listEvents("client", "session_created"), func(event demo.Event) bool { return event.Source.Name == name })
	})
	return client
}

func (c *testCluster) listProcesses(role string) []*process.Process {
	return slices.DeleteFunc(c.List(), func(child *process.Process) bool { return child.Role != role })
}

func (c *testCluster) findProcess(name string) *process.Process {
	for _, child := range c.List() {
		if child.Name == name {
			return child
		}
	}
	return nil
}

func (c *testCluster) killRelays() {
	for _, relay := range c.listProcesses("relay") {
		relay.Signal(os.Kill)
	}
}

// waitForCarryingRelay returns the running relay of the oldest path that is still
// attached, other than the excluded relays.
func (c *testCluster) waitForCarryingRelay(excluded map[*process.Process]bool) (relay *process.Process) {
	require.WaitUntil(c.t, waitTimeout, "a live relay carries the session", func() bool {
		relayByMatch := map[string]string{}
		for _, event := range c.listEvents("relay", "match_started") {
			relayByMatch[event.Match] = event.Source.Name
		}
		for _, event := range c.listEvents("client", "match_ended") {
			delete(relayByMatch, event.Match)
		}
		for _, event := range c.listEvents("client", "path_attached") {
			if relay = c.findProcess(relayByMatch[event.Match]); relay != nil && !excluded[relay] {
				return true
			}
		}
		return false
	})
	return relay
}

// listenAsDestination returns a listener and its address by name, so that the
// exit has to resolve it.
func listenAsDestination(t testing.TB) (net.Listener, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, fmt.Sprint(destinationName, ":", listener.Addr().(*net.TCPAddr).Port)
}

func startOrigin(t testing.TB, handler http.HandlerFunc) string {
	listener, address := listenAsDestination(t)
	server := &http.Server{Handler: handler}
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return "http://" + address
}

// socketDialer hands an open socket to the SOCKS5 handshake.
type socketDialer struct{ socket net.Conn }

func (d socketDialer) Dial(string, string) (net.Conn, error) { return d.socket, nil }

func dialThroughProxy(client *process.Process, destination string) (*net.TCPConn, error) {
	socket, err := net.Dial("tcp", client.Address)
	if err != nil {
		return nil, err
	}
	dialer, err := proxy.SOCKS5("tcp", client.Address, nil, socketDialer{socket})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	_, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", destination)
	return socket.(*net.TCPConn), err
}

// openStream returns both ends of one connection through client.
func openStream(t testing.TB, client *process.Process) (application, destination *net.TCPConn) {
	listener, address := listenAsDestination(t)
	application, err := dialThroughProxy(client, address)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = application.Close(), accepted.Close() })
	return application, accepted.(*net.TCPConn)
}

// runAsync runs function in the background and delivers its error.
func runAsync(function func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- function() }()
	return result
}

// expectReset reads conn to its end, which must be a TCP reset.
func expectReset(conn net.Conn) error {
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		return fmt.Errorf("stream ended with error %v, expected a reset", err) //nolint:errorlint // err may be nil.
	}
	return nil
}

// newCurl skips the test where curl is not installed. CI fails on any skip.
func newCurl(t testing.TB, client *process.Process, arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	command := exec.CommandContext(t.Context(), "curl", append([]string{
		"--disable", "--no-progress-meter", "--fail", "--noproxy", "", "--socks5-hostname", client.Address,
	}, arguments...)...)
	command.Stderr = os.Stderr
	return command
}
