//go:build lab

package browser

import (
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// runBackupOutage reports whether a session outlasts an outage of 40 s on a Firefox relay's backup. The client's front stays
// blocked, and its router makes the carrier use the deferred candidate.
func runBackupOutage(t *testing.T, startOutage func(*network.Host) (endOutage func())) error {
	const outageDuration = 40 * time.Second // Firefox loses consent after 30 s.
	b := startTestbed(t, network.Link{}, nil)
	host := b.addHost(network.HostConfig{Routers: []network.RouterType{network.PortCollision}, Link: network.Link{Delay: 20 * time.Millisecond}})
	b.startVolunteer(browser.Firefox, b.addHost(network.HostConfig{Routers: []network.RouterType{network.PortRestricted}}), noLimits)
	connected := b.connectClient(host)
	defer connected.Close()
	time.Sleep(10 * time.Second) // The backup is announced after 2 s and a gathering.
	host.AddFilter(func(packet *network.Packet) bool { return packet.Protocol != network.TCP })
	endOutage := startOutage(host)
	time.Sleep(outageDuration)
	if connected.Status().State == client.StateConnected {
		t.Fatal("the client did not notice the outage")
	}
	endOutage()
	for start := time.Now(); connected.Status().State != client.StateConnected; time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			return errors.New("the session did not continue after the outage")
		}
	}
	return nil
}

func TestFirefoxBackupChecksTheCandidateInUse(t *testing.T) {
	t.Parallel()
	require.NoError(t, runBackupOutage(t, func(host *network.Host) func() {
		return host.AddFilter(func(*network.Packet) bool { return false })
	}))
}
