package bridge

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestUnchangedDenyFileIsNeitherCopiedNorParsedAgain(t *testing.T) {
	var content []byte
	for index := range 200_000 {
		content = fmt.Appendf(content, "host-%d.abuse-site.example\n", index)
	}
	c, settings := newCluster(t, 1), DefaultConfig()
	settings.StateDirectory, settings.Listen, settings.PlainListen, settings.LinkListen = ".", "", "127.0.0.1:1", "127.0.0.1:2"
	settings.DenyListFile = filepath.Join(t.TempDir(), "deny.txt")
	require.NoError(t, os.WriteFile(settings.DenyListFile, content, 0o600))
	n := c.newIdleNode(settings)
	watcher := &exitPolicyWatcher{node: n, local: settings}
	require.NoError(t, watcher.reloadDenyList())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, watcher.reloadDenyList())
	require.NoError(t, watcher.applyView(n.member.View()))
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > uint64(len(content)) {
		t.Errorf("a poll and a publish allocated %d bytes, expected less than the file's %d", size, len(content))
	}
	requireDialError(t, n, exit.ErrDenied, "host-7.abuse-site.example:80")
}
