package brokerload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const minimalScenario = "duration: 10s\nrelays: {count: 1}\nwindows: [{name: all, to: 10s}]\n"

func readScenarioFiles(t *testing.T, pattern string) map[string][]byte {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	texts := map[string][]byte{}
	for _, path := range paths {
		if texts[path], err = os.ReadFile(path); err != nil {
			t.Fatal(err)
		}
	}
	return texts
}

func TestFullSizeScenariosParse(t *testing.T) {
	for path, text := range readScenarioFiles(t, "../../../lab/scenarios/*.yaml") {
		if _, err := ParseScenario(text); err != nil && strings.Contains(string(text), "\nkind: broker\n") {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestInvalidScenarioNamesTheKey(t *testing.T) {
	for key, line := range map[string]string{
		"field relay not found": "relay: {}",
		"transport":             "transport: quic",
		"compare_runs":          "compare_runs: 1",
		"clients.spare_share":   "clients: {spare_share: 2}",
		"events[0].node":        "events: [{action: kill, node: 4}]",
		"events[0].action":      "events: [{action: explode}]",
		"events[0]: at":         "events: [{action: surge, clients: 1, at: 11s}]",
	} {
		if _, err := ParseScenario([]byte(minimalScenario + line)); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s: got %v, expected an error with %q", line, err, key)
		}
	}
}

func FuzzParseScenario(f *testing.F) {
	f.Add([]byte(minimalScenario + "events: [{action: pause, node: 1, duration: 1s}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if scenario, err := ParseScenario(text); err == nil && (scenario.Duration <= 0 || len(scenario.Windows) == 0) {
			t.Errorf("accepted %+v", scenario)
		}
	})
}
