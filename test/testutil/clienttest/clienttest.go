// Package clienttest runs a whole deployment on loopback inside a test process, for
// the tests of its clients.
package clienttest

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge"
	"pathfrost.org/pathfrost/internal/broker"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/front"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/probe"
	"pathfrost.org/pathfrost/internal/relay/native"
	"pathfrost.org/pathfrost/internal/telemetry"
)

const (
	// waitTimeout is generous for a loaded two-core host under the race detector.
	waitTimeout = 45 * time.Second
	// drainTimeout bounds the wait for a session whose client could not say that it ended.
	drainTimeout = 20 * time.Second
	pollInterval = 10 * time.Millisecond
)

// Cluster is a front, a broker, a probe, bridges and an echo server. Only the test's
// own goroutine may call its methods.
type Cluster struct {
	*deployment.Deployment
	// EchoAddress returns every byte that it receives, and then the FIN.
	EchoAddress string

	t               testing.TB
	stopByName      map[string]func()
	relayCount      int
	telemetryByName map[string]*telemetry.Telemetry
}

// Start returns a running cluster without relays, which stops when the test ends.
// Its standby is off, because that would hide a broken relay path.
func Start(t testing.TB, bridgeCount int) *Cluster {
	t.Helper()
	return startCluster(t, bridgeCount, false)
}

// StartWithStandby is Start with the standby on.
func StartWithStandby(t testing.TB, bridgeCount int) *Cluster {
	t.Helper()
	return startCluster(t, bridgeCount, true)
}

func startCluster(t testing.TB, bridgeCount int, hasStandby bool) *Cluster {
	t.Helper()
	var ports deployment.PortAllocator
	t.Cleanup(func() { _ = ports.Release() })
	spec := deployment.NewLoopbackSpec(1, bridgeCount, &ports)
	spec.Standby = &hasStandby
	spec.Settings["bridge"]["drain_timeout"] = drainTimeout.String()
	generated, err := deployment.Generate(spec, t.TempDir())
	if err == nil {
		err = ports.Err()
	}
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Deployment: generated, EchoAddress: startEchoServer(t), t: t, stopByName: map[string]func(){}}
	c.telemetryByName = map[string]*telemetry.Telemetry{}
	t.Cleanup(func() {
		var stops sync.WaitGroup
		for _, stop := range c.stopByName {
			stops.Go(stop)
		}
		stops.Wait()
	})
	startServer(c, spec.Brokers[0].Name, broker.DefaultConfig(), broker.Run)
	startServer(c, spec.Probes[0].Name, probe.DefaultConfig(), probe.Run)
	c.StartFront(spec.Fronts[0].Name)
	for _, node := range spec.Bridges {
		c.StartBridge(node.Name)
	}
	return c
}

// StartFront starts the front with the given name.
func (c *Cluster) StartFront(name string) { startServer(c, name, front.DefaultConfig(), front.Run) }

// StartBridge starts the bridge with the given name. Stop drains it.
func (c *Cluster) StartBridge(name string) { startServer(c, name, bridge.DefaultConfig(), bridge.Run) }

// StartRelays starts open relays, each in its own site, and returns their names. They accept no TCP,
// which would hide a fault of UDP.
func (c *Cluster) StartRelays(count int) (names []string) { return c.startRelays(count, true) }

// StartTCPRelays is StartRelays for relays that accept TCP too.
func (c *Cluster) StartTCPRelays(count int) (names []string) { return c.startRelays(count, false) }

func (c *Cluster) startRelays(count int, disablesTCP bool) (names []string) {
	for range count {
		c.relayCount++
		name := fmt.Sprint("relay-", c.relayCount)
		settings := native.DefaultConfig()
		settings.Link, settings.StateDirectory, settings.Site = c.GetLink().String(), c.t.TempDir(), name
		settings.NATClass, settings.AllowPrivateCandidates, settings.DisableTCP = nat.Open, true, disablesTCP
		c.startNode(name, func(ctx context.Context) error { return native.Run(ctx, settings, telemetry.New(nil)) })
		names = append(names, name)
	}
	return names
}

// Stop ends a node as SIGTERM would, and waits for it.
func (c *Cluster) Stop(name string) { c.stopByName[name]() }

// GetStopFunc returns a function that does what Stop does, on any goroutine.
func (c *Cluster) GetStopFunc(name string) func() { return c.stopByName[name] }

// PublishSpec signs Spec and sends the result to the nodes, ignoring stopped ones.
func (c *Cluster) PublishSpec() {
	c.t.Helper()
	if _, err := c.Sign(); err != nil {
		c.t.Fatal(err)
	}
	c.Publish(c.t.Context())
}

func (c *Cluster) startNode(name string, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil {
			c.t.Errorf("%s: %v", name, err)
		}
	}()
	c.stopByName[name] = func() {
		cancel()
		<-done
	}
}

func startServer[C any](c *Cluster, name string, settings C, run func(context.Context, C, *telemetry.Telemetry) error) {
	c.t.Helper()
	if err := config.LoadFile(c.GetConfigPath(name), &settings); err != nil {
		c.t.Fatal(err)
	}
	roleTelemetry := telemetry.New(nil)
	c.startNode(name, func(ctx context.Context) error { return run(ctx, settings, roleTelemetry) })
	c.telemetryByName[name] = roleTelemetry
	c.waitForGauge(name, "pathfrost_ready", 1)
}

// WaitForIdleBridges returns once no bridge reports an overload, as each does for 5 s after a pause of this process.
func (c *Cluster) WaitForIdleBridges() {
	c.t.Helper()
	for _, node := range c.Spec.Bridges {
		c.waitForGauge(node.Name, "pathfrost_bridge_overloaded", 0)
	}
}

func (c *Cluster) waitForGauge(nodeName, gaugeName string, expected float64) {
	c.t.Helper()
	WaitUntil(c.t, fmt.Sprintf("%s of %s is %v", gaugeName, nodeName, expected), func() bool {
		families, _ := c.telemetryByName[nodeName].Registry.Gather()
		for _, family := range families {
			if family.GetName() == gaugeName {
				return family.GetMetric()[0].GetGauge().GetValue() == expected
			}
		}
		return false
	})
}

func startEchoServer(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

// WaitUntil fails the test unless condition becomes true.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s", waitTimeout, description)
		}
	}
}
