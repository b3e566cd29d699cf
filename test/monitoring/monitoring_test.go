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

	"pathfrost.org/pathfrost/internal/demo"
	"pathfrost.org/pathfrost/internal/deployment"
	"pathfrost.org/pathfrost/internal/process"
)

const monitoringDirectory = "../../deploy/monitoring/"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPromtoolAcceptsTheRulesAndEachOneFires(t *testing.T) {
	for _, arguments := range [][]string{{"check", "config", monitoringDirectory + "prometheus.yml"}, {"test", "rules", "alerts_test.yml"}} {
		if output, err := exec.Command("promtool", arguments...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}

// listQueries returns the dashboard's queries and every selector in the alert rules.
func listQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile(monitoringDirectory + "dashboard.json")
	requireNoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	requireNoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		queries = append(queries, panel.Targets[0].Expr)
	}
	rules, err := os.ReadFile(monitoringDirectory + "alerts.yml")
	requireNoError(t, err)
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
	requireNoError(t, ports.ReleaseToNodes())
	stateDirectory := t.TempDir()
	var group process.Group
	defer group.Stop(10 * time.Second)
	_, err := group.Start(process.Entry{Name: "demo"},
		exec.Command("../../bin/pathfrost", "demo", "--socks", socksAddress, "--relay-half-life", "4s", "--state-dir", stateDirectory), nil)
	requireNoError(t, err)
	deadline := time.Now().Add(3 * time.Minute)
	var entries []process.Entry
	for ; len(entries) == 0 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		entries, _ = process.ReadTable(stateDirectory)
	}
	running, err := deployment.Open(filepath.Join(stateDirectory, "demo-deployment"))
	requireNoError(t, err)
	var targets []string
	for _, node := range slices.Concat(running.Spec.Brokers, running.Spec.Bridges) {
		targets = append(targets, fmt.Sprintf("%q", node.Settings["metrics_listen"]))
	}
	configPath := filepath.Join(stateDirectory, "prometheus.yml")
	requireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		"scrape_configs: [{job_name: pathfrost, scrape_interval: 1s, static_configs: [{targets: [%s]}]}]", strings.Join(targets, ", ")), 0o600))
	_, err = group.Start(process.Entry{Name: "prometheus"}, exec.Command("prometheus", "--config.file", configPath,
		"--storage.tsdb.path", filepath.Join(stateDirectory, "data"), "--web.listen-address", prometheusAddress), nil)
	requireNoError(t, err)

	fileURL := entries[slices.IndexFunc(entries, func(entry process.Entry) bool { return entry.Role == "origin" })].URL
	for queries := listQueries(t); len(queries) > 0; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("no data for:\n%s", strings.Join(queries, "\n"))
		}
		response, err := demo.NewProxyClient(socksAddress).Get(fileURL)
		requireNoError(t, err)
		_, _ = io.CopyN(io.Discard, response.Body, 500_000)
		requireNoError(t, response.Body.Close())
		queries = slices.DeleteFunc(queries, func(query string) bool { return hasResult(prometheusAddress, query) })
	}
	if hasResult(prometheusAddress, "pathfrost_no_such_metric") {
		t.Error("a query for a missing metric has a result")
	}
}
