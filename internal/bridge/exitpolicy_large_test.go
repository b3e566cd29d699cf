package bridge

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestUnchangedDenyFileIsNeitherCopiedNorParsedAgain(t *testing.T) {
	var content []byte
	for index := range 200_000 {
		content = fmt.Appendf(content, "host-%d.abuse-site.example\n", index)
	}
	c, settings := newSerialCluster(t, 1), DefaultConfig()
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

func TestReplacedDenyFileIsParsedEarlyInItsSecond(t *testing.T) {
	c, settings := newCluster(t, 1), DefaultConfig()
	settings.DenyListFile = filepath.Join(t.TempDir(), "deny.txt")
	n := c.newIdleNode(settings)
	n.sharedSettings = nil // A channel from outside the bubble would stop its clock.
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go (&exitPolicyWatcher{node: n, local: settings}).run(ctx)
		for _, address := range []string{"198.18.0.1", "198.18.0.2"} {
			require.NoError(t, errors.Join(os.WriteFile(settings.DenyListFile+".new", []byte(address), 0o600), os.Rename(settings.DenyListFile+".new", settings.DenyListFile)))
			time.Sleep(150 * time.Millisecond)
			synctest.Wait()
			requireDialError(t, n, exit.ErrDenied, address+":80")
		}
	})
}
