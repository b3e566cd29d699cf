//go:build unix

package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// runCommand runs an operator's command on the cluster's deployment directory.
func (c *testCluster) runCommand(name string, flags ...string) (string, error) {
	output, err := exec.CommandContext(c.t.Context(), executable, append([]string{name, c.Deployment.Path}, flags...)...).CombinedOutput()
	return string(output), err
}

// publish edits deployment.toml and runs `pathfrost publish`.
func (c *testCluster) publish(edit func(spec *deployment.Spec, unused deployment.Spec), flags ...string) {
	var ports deployment.PortAllocator
	edit(&c.Deployment.Spec, deployment.NewLoopbackSpec(1, 1, &ports))
	releasePorts(c.t, &ports)
	text, err := toml.Marshal(c.Deployment.Spec)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.Deployment.GetOperatorDirectory(), deployment.SpecFileName), text, 0o600))
	if output, err := c.runCommand("publish", flags...); err != nil {
		c.t.Fatalf("publish: %v\n%s", err, output)
	}
	published, err := deployment.Open(c.Deployment.Path)
	require.NoError(c.t, err)
	c.signedDirectories = slices.Concat(c.signedDirectories, published.Manifest.Directory.Signed)
}

func (c *testCluster) startServer(role, name string) {
	_, err := c.StartServer(c.t.Context(), role, name)
	require.NoError(c.t, err)
}

func (c *testCluster) listOwners(clientName string) (owners []string) {
	for _, event := range c.listEvents("client", "session_created") {
		if event.Source.Name == clientName {
			owners = append(owners, event.Owner)
		}
	}
	return owners
}

func TestPublishedFrontReachesAClientThroughItsSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, nil)
	c.startRelays(2)
	client := c.startClient("client")
	parts := newGate(2)
	result := startDuplexTransfer(t, client, parts, 2_000_000)
	parts.release(0)

	c.findProcess("front-1").Stop(0)
	c.publish(func(spec *deployment.Spec, unused deployment.Spec) {
		spec.Fronts = unused.Fronts
		spec.Fronts[0].Name = "front-2"
	})
	c.startServer("front", "front-2")
	require.WaitUntil(t, waitTimeout, "the client has saved the new directory", func() bool {
		saved, _ := os.ReadFile(filepath.Join(c.Deployment.Path, "client", "directory.bin"))
		return strings.Contains(string(saved), c.Deployment.Spec.Fronts[0].URL)
	})

	// Only the new front can now give the client a relay, also after a restart with the old link.
	c.killRelays()
	link, err := os.ReadFile(filepath.Join(c.Deployment.Path, deployment.LinkFileName))
	require.NoError(t, err)
	c.startRelays(2, "--link", string(link))
	parts.release(1)
	require.NoError(t, receive(t, "the transfer", result))
	client.Stop(waitTimeout)
	restarted, err := c.StartClient("client", client.Address)
	require.NoError(t, err)
	require.WaitUntil(t, waitTimeout, "the restarted client has a session", func() bool { return len(c.listOwners("client")) == 2 })
	checkTransfer(t, restarted)
}

// The revoked nodes keep running, as seized ones would.
func TestRevokedNodesAreRefusedAndANewBridgeTakesOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, nil)
	c.startRelays(4)
	client := c.startClient("client")
	application, _ := startEndlessStream(t, client)
	c.publish(func(spec *deployment.Spec, unused deployment.Spec) {
		spec.Brokers, spec.Bridges = spec.Brokers[:1], unused.Bridges
		spec.Bridges[0].Name = "bridge-2"
	}, "--skip-unreachable", "bridge-1,broker-2") // They are half of the nodes.
	c.startServer("bridge", "bridge-2")
	// The operator takes the seized broker out of the front, as the runbook says.
	c.findProcess("broker-2").Stop(0)

	// A client with the old link learns the new broker key and uses only the new bridge.
	checkTransfer(t, c.startClient("late-client"))
	if owners := c.listOwners("late-client"); !slices.Equal(owners, []string{"bridge-2"}) {
		t.Errorf("a new client's owners are %v, expected bridge-2", owners)
	}
	// The running client leaves the revoked bridge without a relay change to prompt it.
	require.NoError(t, receive(t, "the reset of the stream on the revoked bridge", runAsync(func() error { return expectReset(application) })))
	checkTransfer(t, client)
	if owners := c.listOwners("client"); !slices.Equal(owners, []string{"bridge-1", "bridge-2"}) {
		t.Errorf("the running client's owners are %v, expected bridge-1 and then bridge-2", owners)
	}
}

func TestRollingRestartBreaksNoStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, nil)
	c.startRelays(10)
	var transferCount atomic.Int64
	var isFinished atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isFinished.Store(true)
	for index := range 6 {
		client := c.startClient(fmt.Sprint("client-", index))
		workers.Go(func() {
			for !isFinished.Load() {
				parts := newGate(2)
				result := startDuplexTransfer(t, client, parts, 400_000)
				parts.release(0)
				time.Sleep(time.Duration(index+1) * 100 * time.Millisecond)
				parts.release(1)
				if err := <-result; err != nil {
					t.Errorf("%s: %v", client.Name, err)
				}
				transferCount.Add(1)
			}
		})
	}
	for _, node := range c.Deployment.Manifest.Nodes {
		child := c.findProcess(node.Name)
		child.Signal(syscall.SIGTERM)
		drainStart := time.Now()
		require.NoError(t, receive(t, node.Name+" to drain", runAsync(child.Wait)))
		t.Logf("%s drained in %s", node.Name, time.Since(drainStart).Round(time.Millisecond))
		c.startServer(child.Role, child.Name)
		expected := transferCount.Load() + 12
		require.WaitUntil(t, waitTimeout, "more transfers are complete", func() bool { return transferCount.Load() >= expected })
	}
	if len(c.listOwners("client-0")) < 2 {
		t.Error("the session did not move, although every bridge restarted")
	}
}

func TestStatusAndCheckReportAStoppedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 2, nil)
	c.startRelays(2)
	checkTransfer(t, c.startClient("client"))
	for _, command := range []string{"check", "status"} {
		if output, err := c.runCommand(command); err != nil || !strings.Contains(output, "bridge-2") {
			t.Errorf("%s on a healthy cluster: %v\n%s", command, err, output)
		}
	}
	c.findProcess("bridge-2").Stop(0)
	c.findProcess("front-1").Stop(0)
	for command, expected := range map[string]string{"check": "cannot reach bridge-2", "status": "unreachable"} {
		if output, err := c.runCommand(command); err == nil || !strings.Contains(output, expected) {
			t.Errorf("%s with bridge-2 stopped: error %v, expected %q in\n%s", command, err, expected, output)
		}
	}
}
