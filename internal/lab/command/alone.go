package command

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// listSingleRelayVariants returns base once for each of the scenario's relays, with
// the others closed before any client starts. A relay's link depends only on the
// seed and its name, so it is the same in every variant.
func listSingleRelayVariants(path string, assignments []string, base variant) (variants []variant, err error) {
	content, _, err := readScenario(path, assignments)
	if err != nil {
		return nil, err
	}
	parsed, err := scenario.Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if len(parsed.Timeline) > 0 {
		return nil, fmt.Errorf("%s: --each-relay-alone needs a scenario without a timeline", path)
	}
	var names []string
	for _, cohort := range parsed.Relays {
		for index := range cohort.Count {
			names = append(names, scenario.GetNodeName(cohort.Name, index))
		}
	}
	for _, kept := range names {
		var events []string
		for _, name := range names {
			if name != kept {
				events = append(events, fmt.Sprintf("{action: close, target: %q}", name))
			}
		}
		variants = append(variants, variant{kept, append(slices.Clip(base.arguments), "--set=timeline=["+strings.Join(events, ", ")+"]")})
	}
	return variants, nil
}

// writeSingleRelayRatios prints, over the seeds, the distribution of a figure with
// every relay divided by its highest value with one relay.
func writeSingleRelayRatios(output io.Writer, row benchmarkRow, figureName string) error {
	getFigure := func(result *report.Report) float64 {
		if result == nil {
			return 0
		}
		return float64(result.Figures[figureName])
	}
	var ratios []float64
	worstSeed := row.header.Seed
	for repeatIndex, together := range row.reports[0] {
		best := 0.0
		for _, alone := range row.reports[1:] {
			best = max(best, getFigure(alone[repeatIndex]))
		}
		if best == 0 {
			return fmt.Errorf("no run of seed %d with one relay measured %s", row.header.Seed+uint64(repeatIndex), figureName)
		}
		if ratios = append(ratios, getFigure(together)/best); slices.Min(ratios) == ratios[repeatIndex] {
			worstSeed = row.header.Seed + uint64(repeatIndex)
		}
	}
	slices.Sort(ratios)
	_, err := fmt.Fprintf(output, "\n%s with every relay over the best relay alone, %d seeds: worst %.3f (seed %d), median %.3f, best %.3f\n",
		figureName, len(ratios), ratios[0], worstSeed, report.GetPercentile(ratios, 0.5), ratios[len(ratios)-1])
	return err
}
