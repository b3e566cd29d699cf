package deployment

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func generateExample(t *testing.T, edit func(string) string) (d *Deployment, text string) {
	content, err := os.ReadFile("../../../deploy/deployment.toml")
	require.NoError(t, err)
	d, err = GenerateFromText(edit(string(content)), t.TempDir())
	require.NoError(t, err)
	return d, edit(string(content))
}

func TestAddBridgeKeepsTheOtherLinesAndCanBeRepeated(t *testing.T) {
	d, original := generateExample(t, func(text string) string {
		return strings.Replace(text, "settings.metrics_listen = \"10.0.2.1:9100\"\n", "[bridges.settings] # A subtable.\nmax_sessions = 5\n\n# About the second.", 1)
	})
	added := Node{Name: "bridge-3", URL: "wss://bridge-3.example.org", LinkAddress: "10.0.2.1:7000", Region: "west", Settings: Settings{"metrics_listen": ":9100"}}
	text, err := d.AddBridge(added, "bridge-1")
	require.NoError(t, err)
	start, end := strings.Index(original, "[[bridges]]"), strings.Index(original, "# About the second.")
	if !strings.HasPrefix(text, original[:start]+original[end:]) {
		t.Errorf("the text is not the original without bridge-1:\n%s", text)
	}
	require.NoError(t, d.WriteSpecText(text))
	reopened, err := Open(d.Path)
	require.NoError(t, err)
	if repeated, err := reopened.AddBridge(added, "bridge-1"); err != nil || repeated != text || !reflect.DeepEqual(reopened.Spec.Bridges[1], added) {
		t.Errorf("a repeated call has error %v, changes the text, or lacks the bridge: %+v", err, reopened.Spec.Bridges)
	}
}

func TestAddBridgeNamesWhatIsWrong(t *testing.T) {
	d, _ := generateExample(t, func(text string) string { return text })
	for _, test := range []struct{ name, url, replacedName, expected string }{
		{"bridge-1", "wss://new.invalid", "bridge-1", "needs another name"}, {"bridge-1", "wss://new.invalid", "", "already lists"},
		{"bridge-3", "wss://new.invalid", "broker-1", "lists no bridge named"}, {"Bridge 3", "wss://new.invalid", "", "lower-case letters"},
		{"bridge-3", "new.invalid", "", "must have the form wss://"}, {"broker-1", "wss://new.invalid", "", "already used"},
	} {
		_, err := d.AddBridge(Node{Name: test.name, URL: test.url, LinkAddress: "10.0.2.9:7000"}, test.replacedName)
		expectError(t, err, test.expected)
	}
	inline, _ := generateExample(t, func(text string) string {
		text = removeEntry(removeEntry(text, "bridges", 0), "bridges", 0)
		return "bridges = [{name = 'bridge-1', url = 'wss://one.invalid', link_address = '10.0.2.1:7000'}]\n" + text
	})
	_, err := inline.AddBridge(Node{Name: "bridge-3", URL: "wss://new.invalid", LinkAddress: "10.0.2.9:7000"}, "")
	expectError(t, err, "edit it by hand")
}

func TestPublishWritesEachServersMetricsAddress(t *testing.T) {
	d, _ := generateExample(t, func(text string) string { return strings.Replace(text, "10.0.0.10:9100", "0.0.0.0:9101", 1) })
	d.Spec.Bridges = append(d.Spec.Bridges[1:], Node{Name: "bridge-3", URL: "wss://new.invalid", LinkAddress: "10.0.2.3:7000", Region: "west", Settings: Settings{"metrics_listen": ":9100"}})
	_, err := d.Sign()
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(d.Path, TargetsFileName))
	require.NoError(t, err)
	var groups []targetGroup
	require.NoError(t, json.Unmarshal(content, &groups))
	actual := map[string]string{}
	for _, group := range groups {
		actual[group.Labels["server"]] = strings.TrimSpace(strings.Join([]string{group.Targets[0], group.Labels["server_region"] + group.Labels["server_cell"]}, " "))
	}
	for name, expected := range map[string]string{"bridge-1": "", "bridge-2": "10.0.2.2:9100", "bridge-3": "10.0.2.3:9100 west", "broker-1": "10.0.1.1:9100 0", "front-1": "photos.example.org:9101"} {
		if actual[name] != expected {
			t.Errorf("the target of %s is %q, expected %q", name, actual[name], expected)
		}
	}
}
