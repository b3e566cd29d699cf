package operator

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/model"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/nat"
)

// statusTimeout bounds the wait for an unreachable node.
const statusTimeout = 5 * time.Second

// WriteStatus reads every node's metrics over its link and writes a summary. It
// returns an error if a node is unreachable.
func WriteStatus(ctx context.Context, d *deployment.Deployment, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	nodes := d.Manifest.Nodes
	samplesByNode, failures := runConcurrently(nodes, func(node cluster.Node) (samples, error) { return fetchSamples(ctx, d, node) })
	all := slices.Concat(samplesByNode...)

	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tUPTIME\tLOAD")
	failureCount := 0
	for index, node := range nodes {
		if failures[index] != nil {
			fmt.Fprintf(table, "%s\tunreachable\t-\t%s\n", node.Name, removeControlCharacters(failures[index].Error()))
			failureCount++
		} else {
			writeNode(table, node, samplesByNode[index])
		}
	}
	writePool(table, all)
	fmt.Fprintln(table, "\nTotals since each broker started:")
	writeMatches(table, samplesByNode, all)
	writeOffers(table, all)
	writeStages(table, all)
	if err := table.Flush(); err != nil {
		return err
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d nodes are unreachable", failureCount, len(nodes))
	}
	return nil
}

func writeNode(table io.Writer, node cluster.Node, own samples) {
	state, uptime, load := "ready", "-", "-"
	if own.selectMetric("ready").sum() == 0 {
		state = "draining"
	}
	if startTime := own.selectLabel(model.MetricNameLabel, "process_start_time_seconds").sum(); startTime > 0 {
		uptime = time.Since(time.Unix(int64(startTime), 0)).Round(time.Second).String()
	}
	getValue := func(name string) float64 { return own.selectMetric(string(node.Role) + "_" + name).sum() }
	switch node.Role {
	case cluster.RoleBroker:
		load = fmt.Sprintf("%.0f relays, %.0f of %.0f peers", getValue("relays"), getValue("live_peers"), getValue("expected_peers"))
	case cluster.RoleBridge:
		load = fmt.Sprintf("%.0f sessions, %.0f streams, %.0f%% full", getValue("sessions"), getValue("streams"), getValue("load_percent"))
	case cluster.RoleProbe:
		load = fmt.Sprintf("%.0f measurements", getValue("measurements_total"))
	}
	fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", node.Name, state, uptime, load)
}

func writePool(table io.Writer, all samples) {
	fmt.Fprintln(table, "\nRELAY CLASS\tRELAYS\tSLOTS\tFREE")
	for class := range nat.Class(nat.ClassCount) {
		pool := all.selectLabel("class", class.String())
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\n", class,
			pool.selectMetric("broker_relays").sum(), pool.selectMetric("broker_slots").sum(), pool.selectMetric("broker_free_slots").sum())
	}
}

// writeMatches counts each result by its best witness: bridges for traffic, relays
// for failed connections, and clients for connections that carried nothing.
func writeMatches(table io.Writer, samplesByNode []samples, all samples) {
	countOutcomes := func(source samples, witness, result string) map[string]float64 {
		return source.selectMetric("broker_match_outcomes_total").selectLabel("witness", witness).selectLabel("result", result).sumBy("client_class", "relay_class")
	}
	// Every broker hears every bridge's report, so the totals do not add up.
	carried := map[string]float64{}
	for _, own := range samplesByNode {
		for pair, count := range countOutcomes(own, "bridge", "carried_data") {
			carried[pair] = max(carried[pair], count)
		}
	}
	noConnection, noData := countOutcomes(all, "relay", "no_connection"), countOutcomes(all, "client", "no_data")
	handOuts := all.selectMetric("broker_hand_outs_total").sumBy("client_class", "relay_class")
	fmt.Fprintln(table, "\nCLIENT CLASS\tRELAY CLASS\tHANDED OUT\tCARRIED DATA\tNO CONNECTION\tNO DATA\tSUCCESS")
	for _, pair := range slices.Sorted(maps.Keys(handOuts)) {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n", pair, handOuts[pair], carried[pair], noConnection[pair], noData[pair],
			formatShare(carried[pair], carried[pair]+noConnection[pair]+noData[pair]))
	}
}

func writeOffers(table io.Writer, all samples) {
	counts := all.selectMetric("broker_offers_total").sumBy("kind", "result")
	for key, count := range all.selectMetric("broker_admission_refusals_total").sumBy("priority", "reason") {
		counts[key] += count
	}
	fmt.Fprintln(table, "\nREQUEST\tMATCHED OR REFUSAL\tCOUNT")
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%.0f\n", key, counts[key])
	}
}

func writeStages(table io.Writer, all samples) {
	stages := all.selectMetric("broker_client_stage_total")
	attempts := stages.sumBy("country", "stage", "front")
	successes := stages.selectLabel("result", "success").sumBy("country", "stage", "front")
	fmt.Fprintln(table, "\nCOUNTRY\tSTAGE\tFRONT\tATTEMPTS\tSUCCESS")
	for _, key := range slices.Sorted(maps.Keys(attempts)) {
		fmt.Fprintf(table, "%s\t%.0f\t%s\n", key, attempts[key], formatShare(successes[key], attempts[key]))
	}
}

func formatShare(part, total float64) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*part/total)
}
