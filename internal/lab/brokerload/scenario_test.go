package brokerload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const minimalScenario = "duration: 10s\nrelays: [{count: 1}]\nclients: [{}]\nphases: [{name: all}]\n"

func readScenarioFiles(t testing.TB, pattern string) map[string][]byte {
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
	for _, directory := range []string{"scenarios/bench/broker", "scenarios/bench/snowflake", "scale/broker"} {
		for path, text := range readScenarioFiles(t, "../../../lab/"+directory+"/*.yaml") {
			if _, err := ParseScenario(text); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestInvalidScenarioNamesTheKey(t *testing.T) {
	for key, assignment := range map[string]string{
		"field relay not found": "relay={}",
		"field link not found":  "relays.0.link={delay: 1ms}",
		"relays has 2 cohorts":  "relays.1={count: 1}",
		"transport":             "transport=quic",
		"compare_runs":          "compare_runs=1",
		"relays.0.loss":         "relays.0.loss=corrupt",
		"clients.0.nat":         "clients.0.nat=blocked",
		"clients.0.spare_share": "clients.0.spare_share=2",
		"timeline.0.target":     "timeline=[{action: kill, target: broker-2}]",
		"timeline.0.action":     "timeline=[{action: explode}]",
		"timeline.0: at":        "timeline=[{action: arrive, target: client, count: 1, at: 11s}]",
	} {
		text, err := scenario.Override([]byte(minimalScenario), []string{assignment})
		require.NoError(t, err)
		if _, err := ParseScenario(text); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s: got %v, expected an error with %q", assignment, err, key)
		}
	}
}

const examplePath = "testdata/formats/every-key.yaml"

func FuzzParseScenario(f *testing.F) {
	f.Add([]byte(minimalScenario + "timeline: [{action: freeze, target: broker-1, for: 1s}]"))
	f.Add(readScenarioFiles(f, examplePath)[examplePath])
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := ParseScenario(text); err == nil && (parsed.Duration <= 0 || len(parsed.Phases) == 0) {
			t.Errorf("accepted %+v", parsed)
		}
	})
}

func TestDocumentedExampleParses(t *testing.T) {
	_, err := ReadScenario(examplePath)
	require.NoError(t, err)
}
