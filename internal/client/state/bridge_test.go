package state

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/statefile"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestBridgeIsPreferredForADayAcrossRestarts(t *testing.T) {
	stateDirectory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for index, step := range []struct {
			delay              time.Duration
			expected, recorded string
		}{{0, "", "a"}, {12 * time.Hour, "a", "a"}, {11 * time.Hour, "a", "a"}, {23 * time.Hour, "a", "a"}, {24 * time.Hour, "", "a"}, {time.Hour, "a", "b"}, {23 * time.Hour, "b", "b"}} {
			time.Sleep(step.delay)
			recorder := NewBridgeRecorder(stateDirectory, nil)
			if actual := recorder.GetBridge(); actual != step.expected {
				t.Errorf("step %d: the bridge is %q, expected %q", index, actual, step.expected)
			}
			recorder.RecordBridge(step.recorded)
			recorder.Flush()
		}
	})
}

func TestDamagedOrFutureRecordOfABridgeIsIgnored(t *testing.T) {
	stateDirectory := t.TempDir()
	for _, content := range []string{"", `"a"`, "a 1", `"a" 99999999999`, "\x00\xff"} {
		require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, statefile.LastBridgeName), []byte(content), 0o600))
		if actual := NewBridgeRecorder(stateDirectory, nil).GetBridge(); actual != "" {
			t.Errorf("the content %q gives the bridge %q, expected none", content, actual)
		}
	}
}
