//go:build lab && linux

package discovery_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/internal/probe/nattest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestHintThatRootSavesBelongsToTheOwnerOfItsDirectory(t *testing.T) {
	const userID = 1234
	internet, stateDirectory := nattest.New(t, time.Millisecond), t.TempDir()
	require.NoError(t, os.Chown(stateDirectory, userID, userID))
	host, servers := internet.AddHost(nat.PortRestricted), internet.AddProbe(false).ListSTUNServers()
	internet.Start()
	discoverer := newDiscoverer(host, stateDirectory, servers[:1])
	socket, err := discoverer.OpenSocket()
	require.NoError(t, err)
	defer socket.Close()
	require.WaitUntil(t, time.Minute, "a STUN server responds", func() bool { return discoverer.Gather(t.Context(), socket).Mapped.IsValid() })
	discoverer.FlushState()
	info, err := os.Stat(filepath.Join(stateDirectory, statefile.STUNServersName))
	require.NoError(t, err)
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != userID {
		t.Errorf("%s belongs to user %d, expected %d", statefile.STUNServersName, owner, userID)
	}
}
