package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
)

// CheckNodes returns an error if a node is unreachable or not ready, its exit fails, no front works, or no bridge takes new sessions.
func (s *Status) CheckNodes() error {
	countByState := map[string]int{}
	for _, node := range s.Nodes {
		countByState[node.State]++
	}
	if count := countByState[stateUnreachable]; count > 0 {
		return fmt.Errorf("%d of %d nodes are unreachable", count, len(s.Nodes))
	}
	if count := countByState[stateNotReady]; count > 0 {
		return fmt.Errorf("%d of %d nodes are not ready", count, len(s.Nodes))
	}
	if count := countByState[stateExitFailing]; count > 0 {
		return fmt.Errorf("the exit of %d of %d nodes is failing", count, len(s.Nodes))
	}
	if s.FrontError != "" {
		return errors.New(s.FrontError)
	}
	return s.checkOpenBridges()
}

func (s *Status) checkOpenBridges() error {
	if !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Role == cluster.RoleBridge && node.State == stateReady }) {
		return errors.New("no bridge is ready and accepts new sessions")
	}
	return nil
}

// writeNodes lists, of more than maxListedNodes nodes, those that are not ready.
func (s *Status) writeNodes(table io.Writer) {
	listed := slices.DeleteFunc(slices.Clone(s.Nodes), func(node NodeStatus) bool { return node.State == stateReady && len(s.Nodes) > maxListedNodes })
	if len(listed) == 0 {
		fmt.Fprintf(table, "All %d nodes are ready.\n", len(s.Nodes))
		return
	}
	fmt.Fprintln(table, "NODE\tSTATE\tUPTIME\tVERSION\tLOAD")
	for _, node := range listed {
		if node.State == stateUnreachable {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t%s\n", node.Name, node.State, node.Error)
		} else {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.Name, node.State, time.Duration(node.UptimeSeconds)*time.Second, node.Version, cmp.Or(node.Error, node.formatLoad()))
		}
	}
}

// WriteText writes the status as tables.
func (s *Status) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	s.writeGroups(table)
	s.writeNodes(table)
	if len(s.RequiredUpdates) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(s.RequiredUpdates, "\n"))
	}
	s.writeStandby(table)
	fmt.Fprintln(table, "\nRELAY CLASS\tRELAYS\tSLOTS\tFREE")
	for _, pool := range s.Pool {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\n", pool.Class, pool.Relays, pool.Slots, pool.FreeSlots)
	}
	s.TCP.writeRow(table)
	fmt.Fprintln(table, "\nCOUNTRY\tUSERS IN 24 HOURS (ESTIMATE)")
	for _, country := range slices.Sorted(maps.Keys(s.DailyUsers)) {
		fmt.Fprintf(table, "%s\t%.0f\n", country, s.DailyUsers[country])
	}
	fmt.Fprintf(table, "\nTotals since each broker started, and rates over the last %g s:\n", s.WindowSeconds)
	fmt.Fprintln(table, "\nCLIENT CLASS\tRELAY CLASS\tHANDED OUT\tCARRIED DATA\tNO CONNECTION\tNO DATA\tSUCCESS\tPER SECOND\tRECENT SUCCESS")
	for _, match := range s.Matches {
		carried, noConnection, noData := match.CarriedData, match.NoConnection, match.NoData
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%.1f\t%s\n", match.ClientClass, match.RelayClass, match.Assigned.Total,
			carried.Total, noConnection.Total, noData.Total, formatShare(carried.Total, carried.Total+noConnection.Total+noData.Total),
			match.Assigned.PerSecond, formatShare(carried.PerSecond, carried.PerSecond+noConnection.PerSecond+noData.PerSecond))
	}
	fmt.Fprintln(table, "\nREQUEST\tMATCHED OR REFUSAL\tCOUNT\tPER SECOND")
	for _, row := range s.Requests {
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.1f\n", row.Kind, row.Result, row.Total, row.PerSecond)
	}
	fmt.Fprintln(table, "\nCOUNTRY\tSTAGE\tFRONT\tATTEMPTS\tSUCCESS\tPER SECOND\tRECENT SUCCESS")
	for _, row := range s.Stages {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\t%s\t%.1f\t%s\n", row.Country, row.Stage, row.Front, row.Attempts.Total,
			formatShare(row.Successes.Total, row.Attempts.Total), row.Attempts.PerSecond, formatShare(row.Successes.PerSecond, row.Attempts.PerSecond))
	}
	return table.Flush()
}

func (n NodeStatus) formatLoad() string {
	switch n.Role {
	case cluster.RoleBroker:
		return fmt.Sprintf("%.0f relays, %.0f of %.0f peers", n.Load["relays"], n.Load["live_peers"], n.Load["expected_peers"])
	case cluster.RoleBridge:
		load := fmt.Sprintf("%.0f sessions, %.0f streams, %.0f%% full, %.1f Mbit/s", n.Load["sessions"], n.Load["streams"], n.Load["load_percent"], n.Load["payload_bits_per_second"]/1e6)
		if count := n.Load["old_processes"]; count > 0 {
			load += fmt.Sprintf(", %.0f old processes", count)
		}
		return load
	case cluster.RoleGateway:
		return fmt.Sprintf("%.0f requests over DNS", n.Load["requests_total"])
	default:
		return fmt.Sprintf("%.0f measurements", n.Load["measurements_total"])
	}
}

func formatShare(part, total float64) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*part/total)
}
