//go:build lab

// Package monitoring_test checks deploy/monitoring with promtool and against a real
// Prometheus that scrapes a running demo.
package monitoring_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/demo"
	"pathfrost.org/pathfrost/internal/lab/demo/demotest"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const monitoringDirectory = "../../deploy/monitoring/"

func TestPromtoolAcceptsTheRulesAndEachOneFires(t *testing.T) {
	for _, arguments := range [][]string{{"check", "config", monitoringDirectory + "prometheus.yml"}, {"test", "rules", "alerts_test.yml", "standby_test.yml"}} {
		if output, err := exec.Command("promtool", arguments...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}

func TestRefusedPollsRaiseBrokerOverloaded(t *testing.T) {
	if output, err := exec.Command("promtool", "test", "rules", "refused_polls_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

// listQueries returns the dashboard's queries and every selector in the alert rules.
func listQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile(monitoringDirectory + "dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		queries = append(queries, panel.Targets[0].Expr)
	}
	rules, err := os.ReadFile(monitoringDirectory + "alerts.yml")
	require.NoError(t, err)
	return append(queries, regexp.MustCompile(`(pathfrost_\w+|\bup)(\{[^}]*\})?`).FindAllString(string(rules), -1)...)
}

func hasResult(prometheusAddress, query string) bool {
	response, err := http.PostForm("http://"+prometheusAddress+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var reply struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&reply) == nil && len(reply.Data.Result) > 0
}

func TestEveryQueryHasDataOnARunningCluster(t *testing.T) {
	var ports deployment.PortAllocator
	socksAddress, prometheusAddress := ports.AllocateAddress(), ports.AllocateAddress()
	t.Cleanup(func() { _ = ports.Release() })
	require.NoError(t, ports.Err())
	executable, err := filepath.Abs("../../bin/pathfrost")
	require.NoError(t, err)
	child := demotest.Start(t, executable, nil, "--socks", socksAddress, "--relay-half-life", "4s")
	stateDirectory, deadline := child.StateDirectory, time.Now().Add(3*time.Minute)
	configPath := filepath.Join(stateDirectory, "prometheus.yml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		"scrape_configs: [{job_name: pathfrost, scrape_interval: 1s, file_sd_configs: [{files: [%q]}]}]", filepath.Join(stateDirectory, "demo-deployment", deployment.TargetsFileName)), 0o600))
	var group process.Group
	defer group.Stop(10 * time.Second)
	_, err = group.Start(process.Entry{Name: "prometheus"}, exec.Command("prometheus", "--config.file", configPath,
		"--storage.tsdb.path", filepath.Join(stateDirectory, "data"), "--web.listen-address", prometheusAddress), nil)
	require.NoError(t, err)

	fileURL := child.ListEntries("origin")[0].URL
	for queries := listQueries(t); len(queries) > 0; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("no data for:\n%s", strings.Join(queries, "\n"))
		}
		response, err := demo.NewProxyClient(socksAddress).Get(fileURL)
		require.NoError(t, err)
		_, _ = io.CopyN(io.Discard, response.Body, 500_000)
		require.NoError(t, response.Body.Close())
		queries = slices.DeleteFunc(queries, func(query string) bool { return hasResult(prometheusAddress, query) })
	}
	if hasResult(prometheusAddress, "pathfrost_no_such_metric") {
		t.Error("a query for a missing metric has a result")
	}
}
