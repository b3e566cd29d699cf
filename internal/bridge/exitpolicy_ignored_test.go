package bridge

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestIgnoredDenyEntryIsReportedWhileTheOthersApply(t *testing.T) {
	c, settings := newCluster(t, 1), DefaultConfig()
	settings.DenyListFile = filepath.Join(t.TempDir(), "deny.txt")
	n := c.newIdleNode(settings)
	watcher := &exitPolicyWatcher{node: n, local: settings}
	for _, step := range []struct {
		text              string
		isLoaded, isValid bool
	}{{"۱۲۷.۰.۲۰", true, false}, {"", true, true}, {"a b", false, false}, {"۱۲۷.۰.۲۰.۱", true, true}} {
		require.NoError(t, os.WriteFile(settings.DenyListFile, []byte(step.text+"\n198.18.0.1"), 0o600))
		if err := watcher.reloadDenyList(); (err == nil) != step.isLoaded {
			t.Errorf("%+q: reloadDenyList returned %v", step.text, err)
		}
		// A publish applies the last valid text again, which must not clear the gauge.
		require.NoError(t, watcher.applyRules(&settings, watcher.fileList))
		requireDialError(t, n, exit.ErrDenied, "198.18.0.1:80")
		if value := readCounter(n.metrics.denyListInvalid); (value == 0) != step.isValid {
			t.Errorf("%+q: deny_list_invalid is %v", step.text, value)
		}
	}
}

func TestIgnoredDenyEntryStopsAPublishButNoNode(t *testing.T) {
	settings := DefaultConfig()
	settings.StateDirectory, settings.PlainListen, settings.LinkListen, settings.DenyList = ".", "127.0.0.1:1", "127.0.0.1:2", []string{"۱۲۷.۰.۲۰"}
	settings.Listen = ""
	require.NoError(t, settings.Validate())
	if err := config.ValidateDocument("", settings); err == nil || !strings.HasPrefix(err.Error(), "deny_list: line 1:") {
		t.Errorf("ValidateDocument returned %v, expected an error for line 1 of deny_list", err)
	}
}
