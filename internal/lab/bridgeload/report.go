package bridgeload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

const rowFormat = "%-13s %-9s %8v %8v %7v %13v %13v %13v %9v %9v %5v\n"

const populationFormat = "  per 10,000 users: %s cores, %s GiB; messages per user-second: %.1f in, %.1f out\n" +
	"  delay p50/p99 in ms: chat %v, download %v; in the surge: chat %v, download %v\n" +
	"  in the burst: new stream %v, new user %v, chat %v, download %v; %.2f CPU s\n"

// RunAll runs the named scenarios, or all, repeatCount times on each route in
// turn, and prints one row per run. A forwarded row gives ingress+owner. After the
// last row it returns an error if any run missed a target.
func RunAll(ctx context.Context, output io.Writer, names []string, options Options, routes []string, repeatCount int) error {
	scenarios, err := selectScenarios(names)
	if err != nil {
		return err
	}
	if options.PathCount < 0 || options.PathCount > defaultPathCount {
		return fmt.Errorf("paths is %d, expected 1 or %d", options.PathCount, defaultPathCount)
	}
	if options.UserCount < 1 || options.SurgeCount < 0 || options.ArrivalCount < 0 {
		return fmt.Errorf("users is %d, surge is %d and arrivals is %d, expected at least 1, 0 and 0", options.UserCount, options.SurgeCount, options.ArrivalCount)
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
				result.Ping.Median.Round(time.Microsecond), result.Ping.P99.Round(time.Microsecond), fmt.Sprintf("%.0f%%", result.HostCPUPercent))
			if scenario.Population != nil {
				_, _ = fmt.Fprintf(output, populationFormat,
					formatNodes("%.2f", func(node NodeResult) float64 { return node.CoresUsed * 10_000 / float64(result.SessionCount) }),
					formatNodes("%.2f", func(node NodeResult) float64 { return node.KiBPerSession * 10_000 / (1 << 20) }),
					result.MessageRateIn, result.MessageRateOut, result.SteadyDelays.Chat, result.SteadyDelays.Chunk, result.SurgeDelays.Chat, result.SurgeDelays.Chunk,
					result.Burst.Open, result.Burst.Arrival, result.Burst.Chat, result.Burst.Chunk, result.Burst.CPUSeconds)
			}
		}
	}
	return errors.Join(misses...)
}
