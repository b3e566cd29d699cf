package operator

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/common/model"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// listManyNodes returns two cells of three brokers, and 250 bridges, in two regions.
func listManyNodes() (nodes []cluster.Node) {
	regions := []string{"east", "west"}
	for index := range 6 {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("broker-", index), Role: cluster.RoleBroker, Placement: cluster.Placement{Cell: cell.Number(index / 3), Region: regions[index/3]}})
	}
	for index := range 250 {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("bridge-", index), Role: cluster.RoleBridge, Placement: cluster.Placement{Region: regions[index%2]}})
	}
	return nodes
}

func expectShortOutput(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("expected %q in:\n%s", expected, output)
		}
	}
	if lineCount := strings.Count(output, "\n"); lineCount > 40 {
		t.Errorf("the output has %d lines", lineCount)
	}
}

func TestStatusOfManyNodesSumsThemUpByRegionAndCell(t *testing.T) {
	nodes := listManyNodes()
	readings, failures := make([]reading, len(nodes)), make([]error, len(nodes))
	for index := range nodes {
		for name, value := range map[model.LabelValue]model.SampleValue{"pathfrost_ready": 1, "pathfrost_broker_relays": 100, "pathfrost_bridge_sessions": 10, "pathfrost_bridge_load_percent": 40} {
			readings[index].totals = append(readings[index].totals, &model.Sample{Metric: model.Metric{model.MetricNameLabel: name}, Value: value})
		}
	}
	var output strings.Builder
	require.NoError(t, summarizeReadings(nodes, readings, failures, 0).WriteText(&output))
	if expectShortOutput(t, output.String(), "All 256 nodes are ready."); strings.Contains(output.String(), "UPTIME") {
		t.Errorf("expected no table of nodes in:\n%s", output.String())
	}
	output.Reset()
	failures[3], failures[7] = errors.New("refused"), errors.New("refused")
	require.NoError(t, summarizeReadings(nodes, readings, failures, 0).WriteText(&output))
	expectShortOutput(t, output.String(), "east cell 0 3 of 3 300 relays", "west cell 1 2 of 3 200 relays", "east bridges 125 of 125 1250 sessions, 0 streams, 40% full",
		"west bridges 124 of 125 1240 sessions", "broker-3 unreachable", "bridge-1 unreachable")
}

func TestCheckOfManyNodesListsEachFindingOnce(t *testing.T) {
	nodes, results := listManyNodes(), []checkResult{{verdictPassed, "deployment", "publish", "is complete"}}
	for _, node := range nodes {
		results = append(results, checkResult{verdictPassed, node.Name, "node links", "reaches 32 other nodes"})
		if node.Role == cluster.RoleBridge {
			results = append(results, checkResult{verdictWarning, node.Name, "exit", "not monitored"})
		}
	}
	results = append(results, checkResult{verdictFailed, "bridge-1 browser_url", "certificate", "has expired"})
	var output strings.Builder
	require.NoError(t, writeCheckResults(&output, results, &cluster.Manifest{Nodes: nodes}))
	expectShortOutput(t, output.String(), "warn bridge-0, bridge-1, bridge-2, bridge-3, bridge-4 and 245 more exit not monitored", "FAIL bridge-1 browser_url certificate has expired",
		"west bridges 125 125 1", "east bridges 125 125 0", "west cell 1 3 0 0", "- others 1 0 0")
}
