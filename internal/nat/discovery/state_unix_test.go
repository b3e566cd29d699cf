//go:build unix

package discovery_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// GuardSave blocks the write, as a stalled disk does, until diskResumed is closed.
func TestStalledStateFileDelaysOneGathering(t *testing.T) {
	t.Parallel()
	internet, stateDirectory := nattest.New(t, time.Millisecond), t.TempDir()
	host, servers := internet.AddHost(nat.PortRestricted), internet.AddProbe(false).ListSTUNServers()
	internet.Start()
	statePath, diskResumed := filepath.Join(stateDirectory, "stun-servers.txt"), make(chan struct{})
	discoverer := discovery.New(discovery.Config{
		Network: host, StateDirectory: stateDirectory, GetServers: func() []string { return servers[:1] },
		GuardSave: func(write func() error) error {
			<-diskResumed
			return write()
		},
	})
	socket, err := discoverer.OpenSocket()
	require.NoError(t, err)
	defer socket.Close()
	gathered := make(chan struct{})
	go func() {
		defer close(gathered)
		for t.Context().Err() == nil && !discoverer.Gather(t.Context(), socket).Mapped.IsValid() {
			t.Log("no STUN response in time")
		}
	}()
	select {
	case <-gathered:
	case <-time.After(20 * time.Second):
		t.Error("Gather waits for the state file")
	}
	if _, err := os.Stat(statePath); err == nil {
		t.Error("the state file exists before diskResumed is closed, so GuardSave did not block its write")
	}
	close(diskResumed)
	discoverer.FlushState()
	if saved, err := os.ReadFile(statePath); string(saved) != servers[0]+"\n" {
		t.Errorf("the state file got %q and %v, expected %q", saved, err, servers[0])
	}
	<-gathered
}
