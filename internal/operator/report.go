package operator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// fetchTimeout bounds the wait for an unreachable node.
const fetchTimeout = 5 * time.Second

// The values of NodeStatus.State.
const (
	stateReady       = "ready"
	stateDraining    = "draining"
	stateNotReady    = "not ready"
	stateClosed      = "no new sessions"
	stateExitFailing = "exit failing"
	stateUnreachable = "unreachable"
)

// Status is a deployment's state, and the output of `pathfrost status --json`. A total
// counts from each node's start, and a rate covers WindowSeconds.
type Status struct {
	WindowSeconds float64       `json:"window_seconds"`
	Nodes         []NodeStatus  `json:"nodes"`
	Groups        []GroupStatus `json:"groups"`
	Pool          []PoolStatus  `json:"pool"`
	TCP           TCPStatus     `json:"tcp"`
	Matches       []MatchStatus `json:"matches"`
	Requests      []RequestRow  `json:"requests"`
	Stages        []StageRow    `json:"stages"`
	// FrontError is why no front works, or empty. It and Standby are set by AddStandby.
	FrontError string        `json:"front_error,omitempty"`
	Standby    []FrontStatus `json:"standby"`
	// DailyUsers estimates the users of the last 24 hours, by country.
	DailyUsers map[string]float64 `json:"daily_users"`
	// RequiredUpdates says which side of each version mismatch must be updated.
	RequiredUpdates []string `json:"required_updates"`
}

// NodeStatus describes one node. Load has its role's gauges, totals and rates.
type NodeStatus struct {
	Name          string             `json:"name"`
	Role          cluster.Role       `json:"role"`
	State         string             `json:"state"`
	Error         string             `json:"error,omitempty"`
	Version       string             `json:"version,omitempty"`
	UptimeSeconds float64            `json:"uptime_seconds"`
	Load          map[string]float64 `json:"load,omitempty"`
}

// PoolStatus counts the polling relays of one NAT class.
type PoolStatus struct {
	Class     string  `json:"class"`
	Relays    float64 `json:"relays"`
	Slots     float64 `json:"slots"`
	FreeSlots float64 `json:"free_slots"`
}

// Counter is a total with its recent rate.
type Counter struct {
	Total     float64 `json:"total"`
	PerSecond float64 `json:"per_second"`
}

func (c Counter) add(other Counter) Counter {
	return Counter{c.Total + other.Total, c.PerSecond + other.PerSecond}
}

// MatchStatus counts the matches of one pair of NAT classes by their outcome.
type MatchStatus struct {
	ClientClass  string  `json:"client_class"`
	RelayClass   string  `json:"relay_class"`
	Assigned     Counter `json:"handed_out"`
	CarriedData  Counter `json:"carried_data"`
	NoConnection Counter `json:"no_connection"`
	NoData       Counter `json:"no_data"`
}

// RequestRow counts the requests of one kind that had one result.
type RequestRow struct {
	Kind   string `json:"kind"`
	Result string `json:"result"`
	Counter
}

// StageRow counts what the clients of one country report of one stage.
type StageRow struct {
	Country   string  `json:"country"`
	Stage     string  `json:"stage"`
	Front     string  `json:"front"`
	Attempts  Counter `json:"attempts"`
	Successes Counter `json:"successes"`
}

// reading holds the second sample of a node's metrics, and each one's rate of change.
type reading struct{ totals, rates samples }

func (r reading) selectMetric(name string) reading {
	return r.selectLabel(model.MetricNameLabel, "pathfrost_"+name)
}

func (r reading) selectLabel(label model.LabelName, value string) reading {
	return reading{r.totals.selectLabel(label, value), r.rates.selectLabel(label, value)}
}

// sumBy returns the non-zero counters, keyed by the tab-separated values of labels.
func (r reading) sumBy(labels ...model.LabelName) map[string]Counter {
	counters, rates := map[string]Counter{}, r.rates.sumBy(labels...)
	for key, total := range r.totals.sumBy(labels...) {
		counters[key] = Counter{total, rates[key]}
	}
	return counters
}

// fetchReading samples a node twice, window apart.
func fetchReading(ctx context.Context, d *deployment.Deployment, node cluster.Node, window time.Duration) (reading, error) {
	first, err := fetchSamples(ctx, d, node)
	if err != nil || window == 0 {
		return reading{totals: first}, err
	}
	startTime := time.Now()
	if err := backoff.Sleep(ctx, window); err != nil {
		return reading{}, err
	}
	second, err := fetchSamples(ctx, d, node)
	return reading{second, second.computeRates(first, time.Since(startTime))}, err
}

// FetchStatus reads every node's metrics over its link. It takes window, over which it measures rates.
func FetchStatus(ctx context.Context, d *deployment.Deployment, window time.Duration) (*Status, error) {
	if window < 0 {
		return nil, errors.New("window must not be negative")
	}
	nodes := d.Manifest.Nodes
	readings, failures := runConcurrently(nodes, func(node cluster.Node) (reading, error) { return fetchReading(ctx, d, node, window) })
	return summarizeReadings(nodes, readings, failures, window), ctx.Err()
}

func summarizeReadings(nodes []cluster.Node, readings []reading, failures []error, window time.Duration) *Status {
	status := &Status{WindowSeconds: window.Seconds(), Matches: []MatchStatus{}, Requests: []RequestRow{}, Stages: []StageRow{}}
	var all reading
	for index, node := range nodes {
		if failures[index] != nil {
			status.Nodes = append(status.Nodes, NodeStatus{Name: node.Name, Role: node.Role, State: stateUnreachable, Error: removeControlCharacters(failures[index].Error())})
			continue
		}
		status.Nodes = append(status.Nodes, summarizeNode(node, readings[index]))
		all = reading{append(all.totals, readings[index].totals...), append(all.rates, readings[index].rates...)}
	}
	for class := range nat.Class(nat.ClassCount) {
		pool := all.totals.selectLabel("class", class.String())
		status.Pool = append(status.Pool, PoolStatus{
			class.String(), pool.selectMetric("broker_relays").sum(), pool.selectMetric("broker_slots").sum(), pool.selectMetric("broker_free_slots").sum(),
		})
	}
	status.Groups = summarizeGroups(nodes, status.Nodes)
	status.TCP = summarizeTCP(readings, all)
	status.addMatches(nodes, readings, all)
	status.addRequests(all)
	status.RequiredUpdates = listRequiredUpdates(nodes, readings, all)
	stages := all.selectMetric("broker_client_stage_total")
	attempts, successes := stages.sumBy("country", "stage", "front"), stages.selectLabel("result", "success").sumBy("country", "stage", "front")
	for _, key := range slices.Sorted(maps.Keys(attempts)) {
		labels := strings.Split(key, "\t")
		status.Stages = append(status.Stages, StageRow{labels[0], labels[1], labels[2], attempts[key], successes[key]})
	}
	status.DailyUsers = all.totals.selectMetric("broker_daily_users").sumBy("country")
	return status
}

func summarizeNode(node cluster.Node, own reading) NodeStatus {
	status := NodeStatus{Name: node.Name, Role: node.Role, State: stateReady, Load: map[string]float64{}}
	for version := range own.totals.selectMetric("build_info").sumBy("version") {
		status.Version = version
	}
	switch acceptsSessions := own.totals.selectMetric("bridge_accept_sessions"); {
	case checkExit(own.totals) != nil:
		status.State = stateExitFailing
	case own.totals.selectMetric("not_ready").sum() > 0:
		status.State, status.Error = stateNotReady, strings.Join(slices.Sorted(maps.Keys(own.totals.selectMetric("not_ready").sumBy("reason"))), "; ")
	case own.totals.selectMetric("ready").sum() == 0:
		status.State = stateDraining
	case len(acceptsSessions) > 0 && acceptsSessions.sum() == 0:
		status.State = stateClosed
	}
	if startTime := own.totals.selectLabel(model.MetricNameLabel, "process_start_time_seconds").sum(); startTime > 0 {
		status.UptimeSeconds = time.Since(time.Unix(int64(startTime), 0)).Round(time.Second).Seconds()
	}
	for _, name := range map[cluster.Role][]string{
		cluster.RoleBroker:  {"relays", "live_peers", "expected_peers"},
		cluster.RoleBridge:  {"sessions", "streams", "load_percent", "old_processes"},
		cluster.RoleProbe:   {"measurements_total"},
		cluster.RoleGateway: {"requests_total"},
	}[node.Role] {
		status.Load[name] = own.totals.selectMetric(string(node.Role) + "_" + name).sum()
	}
	if node.Role == cluster.RoleBridge {
		status.Load["payload_bits_per_second"] = 8 * own.rates.selectMetric("bridge_payload_bytes_total").sum()
	}
	return status
}

// addMatches counts each result by its most reliable reporter: bridges for traffic,
// relays for failed connections, and clients for connections that carried nothing.
func (s *Status) addMatches(nodes []cluster.Node, readings []reading, all reading) {
	countOutcomes := func(source reading, reporter, result string) map[string]Counter {
		return source.selectMetric("broker_match_outcomes_total").selectLabel("witness", reporter).selectLabel("result", result).sumBy("client_class", "relay_class")
	}
	// Every broker of a relay's cell counts a bridge's report, so the totals add up only across cells.
	type cellPair struct {
		cell cell.Number
		pair string
	}
	largest, carried := map[cellPair]Counter{}, map[string]Counter{}
	for index, own := range readings {
		for pair, count := range countOutcomes(own, "bridge", "carried_data") {
			key := cellPair{nodes[index].Cell, pair}
			largest[key] = Counter{max(largest[key].Total, count.Total), max(largest[key].PerSecond, count.PerSecond)}
		}
	}
	for key, count := range largest {
		carried[key.pair] = carried[key.pair].add(count)
	}
	noConnection, noData := countOutcomes(all, "relay", "no_connection"), countOutcomes(all, "client", "no_data")
	assigned := all.selectMetric("broker_hand_outs_total").sumBy("client_class", "relay_class")
	for _, pair := range slices.Sorted(maps.Keys(assigned)) {
		clientClass, relayClass, _ := strings.Cut(pair, "\t")
		s.Matches = append(s.Matches, MatchStatus{clientClass, relayClass, assigned[pair], carried[pair], noConnection[pair], noData[pair]})
	}
}

func (s *Status) addRequests(all reading) {
	counts := all.selectMetric("broker_offers_total").sumBy("kind", "result")
	for key, count := range all.selectMetric("broker_admission_refusals_total").sumBy("priority", "reason") {
		counts[key] = counts[key].add(count)
	}
	for reason, count := range all.selectMetric("broker_relay_refusals_total").sumBy("reason") {
		counts["relay\t"+reason] = count
	}
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		kind, result, _ := strings.Cut(key, "\t")
		s.Requests = append(s.Requests, RequestRow{kind, result, counts[key]})
	}
}

// checkExit returns an error if a bridge's own test of its exit fails.
func checkExit(own samples) error {
	if healthy := own.selectMetric("bridge_exit_healthy"); len(healthy) > 0 && healthy.sum() == 0 {
		return errors.New("no canary can be reached, so the exit's traffic is dropped")
	}
	if own.selectMetric("bridge_exit_addresses_failing").sum() > 0 {
		return errors.New("some of exit_addresses reach no canary")
	}
	return nil
}
