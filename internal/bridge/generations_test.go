//go:build unix

package bridge

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestNewGenerationStartsWithTheManifestThatTheOldOneCouldNotSave(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	c.startChat("bridge-1")
	old, savedManifest := c.nodes["bridge-1"], c.Manifest.Signed
	c.SetSettings(cluster.RoleBridge, fmt.Sprintf("deny_list = [%q]", "denied.example"))
	c.Sign(t)
	require.NoError(t, old.member.Update(c.Manifest.Signed))
	require.NoError(t, os.WriteFile(filepath.Join(old.config.StateDirectory, cluster.ManifestFileName), savedManifest, 0o600))
	old.startSuccessor = func(context.Context) (int, error) {
		// The old generation sends no report until this function has returned.
		if started := c.startGeneration("bridge-1"); len(started.settings.Load().DenyList) != 1 {
			t.Errorf("the new generation is ready with version %d, expected %d", started.member.View().Directory.Version, c.Manifest.Directory.Version)
		}
		return 0, nil
	}
	_, err := old.upgrade(t.Context())
	require.NoError(t, err)
}

func TestNewGenerationAdoptsALaterManifestOfTheOldOne(t *testing.T) {
	c := startUpgradableCluster(t, 1, nil)
	c.startChat("bridge-1")
	old := c.upgradeNode("bridge-1")
	client, stream := c.startChat("bridge-1")
	c.SetSettings(cluster.RoleBridge, fmt.Sprintf("deny_list = [%q]", originName))
	c.Sign(t)
	require.NoError(t, old.member.Update(c.Manifest.Signed))
	c.requireReset(stream)
	client.requireOpenError(c.destination, session.CodeDenied)
}

func TestGenerationsSurviveARestoreOfTheStateDirectory(t *testing.T) {
	for name, keepsNames := range map[string]bool{"files are replaced": true, "files are removed": false} {
		t.Run(name, func(t *testing.T) {
			c := startUpgradableCluster(t, 1, nil)
			client, stream := c.startChat("bridge-1")
			firstPath := client.Stats().Paths[0].Path
			stateDirectory := c.upgradeNode("bridge-1").config.StateDirectory
			newest := c.nodes["bridge-1"]
			c.waitForMetrics(newest, "bridge_streams 1")
			names, err := filepath.Glob(filepath.Join(stateDirectory, "generations", "*"))
			require.NoError(t, err)
			for _, name := range names {
				require.NoError(t, os.Remove(name))
				if keepsNames {
					require.NoError(t, os.WriteFile(name, nil, 0o600))
				}
			}
			client.addPath("bridge-1")
			require.NoError(t, firstPath.Close())
			startEcho(t, stream, 1000)()

			newest.upgradeMutex.Lock()
			newest.startSuccessor = func(context.Context) (int, error) { return c.startGeneration("bridge-1").generation.Number, nil }
			newest.upgradeMutex.Unlock()
			if number, err := RequestUpgrade(t.Context(), stateDirectory); err != nil || number != 3 {
				t.Fatalf("the next upgrade returned generation %d and %v, expected 3", number, err)
			}
			if running, err := generation.List(stateDirectory); len(running) != 3 {
				t.Errorf("the directory lists %v (%v), expected three generations", running, err)
			}
		})
	}
}

func TestDrainDeadlineIsSentWithoutAReport(t *testing.T) {
	c := startUpgradableCluster(t, 1, func(settings *Config) { settings.DrainTimeout = config.Duration(time.Hour) })
	c.startChat("bridge-1")
	newest := c.nodes["bridge-1"]
	conn, err := newest.member.DialSelf(t.Context(), newest.generation.GetAddress(), generation.ReportProtocol)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	newest.drain()
	var directive generation.Directive
	if err := json.NewDecoder(conn).Decode(&directive); err != nil || directive.DrainDeadline == nil {
		t.Errorf("the directive is %+v (%v), expected a DrainDeadline", directive, err)
	}
}
