package bridgeload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

const rowFormat = "%-10s %-9s %8v %8v %7v %13v %13v %13v %9v %9v %5v\n"

// RunAll runs the named scenarios, or all, repeatCount times on each route in
// turn, and prints one row per run. A forwarded row gives ingress+owner. After the
// last row it returns an error if any run missed a target.
func RunAll(ctx context.Context, output io.Writer, names []string, options Options, routes []string, repeatCount int) error {
	scenarios, err := selectScenarios(names)
	if err != nil {
		return err
	}
	for _, route := range routes {
		if route != "direct" && route != "forwarded" {
			return fmt.Errorf(`route %q is neither "direct" nor "forwarded"`, route)
		}
	}
	_, _ = fmt.Fprintf(output, rowFormat, "scenario", "route", "sessions", "setups/s", "Mbit/s", "CPU s/GB", "cores", "KiB/session", "ping p50", "ping p99", "host")
	var misses []error
	for _, scenario := range scenarios {
		for index := range repeatCount * len(routes) {
			route := routes[index%len(routes)]
			options.IsForwarded = route == "forwarded"
			result, err := Run(ctx, scenario, options)
			if err != nil {
				return fmt.Errorf("scenario %s, %s: %w", scenario.Name, route, err)
			}
			if !options.IsForwarded {
				misses = append(misses, scenario.checkTargets(result.Nodes[0]))
			}
			formatNodes := func(format string, getValue func(NodeResult) float64) string {
				var values []string
				for _, node := range result.Nodes {
					values = append(values, fmt.Sprintf(format, getValue(node)))
				}
				return strings.Join(values, "+")
			}
			_, _ = fmt.Fprintf(output, rowFormat, scenario.Name, route, result.SessionCount, int(result.SessionsPerSecond), int(result.MegabitsPerSecond),
				formatNodes("%.1f", func(node NodeResult) float64 { return node.CPUSecondsPerGB }),
				formatNodes("%.2f", func(node NodeResult) float64 { return node.CoresUsed }),
				formatNodes("%.0f", func(node NodeResult) float64 { return node.KiBPerSession }),
				result.PingMedian.Round(time.Microsecond), result.PingP99.Round(time.Microsecond), fmt.Sprintf("%.0f%%", result.HostCPUPercent))
		}
	}
	return errors.Join(misses...)
}
