package brokerload

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
)

const (
	// bucketRatio makes a quantile at most 1% too high.
	bucketRatio = 1.01
	// maxViolations bounds the violations that a part lists; all are counted.
	maxViolations = 100
)

// Histogram counts durations in logarithmic buckets, so that shards can be merged.
type Histogram map[int]int

func (h Histogram) addSample(sample time.Duration) { h.addSamples(sample, 1) }

func (h Histogram) addSamples(sample time.Duration, count int) {
	h[int(math.Ceil(math.Log(float64(max(sample, 1)))/math.Log(bucketRatio)))] += count
}

func (h Histogram) countSamples() (count int) {
	for _, bucketCount := range h {
		count += bucketCount
	}
	return count
}

// getQuantile returns the upper bound of the quantile's bucket.
func (h Histogram) getQuantile(quantile float64) time.Duration {
	remaining := int(math.Ceil(quantile * float64(h.countSamples())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		remaining -= h[bucket]
		if remaining <= 0 {
			return time.Duration(math.Pow(bucketRatio, float64(bucket)))
		}
	}
	return 0
}

// Result is what one or more parts measured. Keys start with a phase's name.
type Result struct {
	// Totals add up across parts, and Peaks take the maximum.
	Totals, Peaks map[string]float64
	Histograms    map[string]Histogram
	Violations    []history.Violation
}

func newResult() *Result {
	return &Result{Totals: map[string]float64{}, Peaks: map[string]float64{}, Histograms: map[string]Histogram{}}
}

func (r *Result) getHistogram(key string) Histogram {
	if r.Histograms[key] == nil {
		r.Histograms[key] = Histogram{}
	}
	return r.Histograms[key]
}

func (r *Result) addPeak(key string, value float64) { r.Peaks[key] = max(r.Peaks[key], value) }

// ReadResult reads a part's result from a JSON file.
func ReadResult(path string) (*Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result := newResult()
	if err := json.Unmarshal(content, result); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// WriteFile writes the file that ReadResult reads.
func (r *Result) WriteFile(path string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// MergeResults combines the results of the parts of one run.
func MergeResults(parts ...*Result) *Result {
	merged := newResult()
	for _, part := range parts {
		for key, value := range part.Totals {
			merged.Totals[key] += value
		}
		for key, value := range part.Peaks {
			merged.addPeak(key, value)
		}
		for key, histogram := range part.Histograms {
			for bucket, count := range histogram {
				merged.getHistogram(key)[bucket] += count
			}
		}
		merged.Violations = append(merged.Violations, part.Violations...)
	}
	return merged
}

// computeFigures adds quantiles and ratios to the totals and peaks.
func (r *Result) computeFigures(scenario *Scenario) map[string]float64 {
	figures := maps.Clone(r.Totals)
	maps.Copy(figures, r.Peaks)
	for key, histogram := range r.Histograms {
		figures[key+".count"] = float64(histogram.countSamples())
		for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
			figures[key+"."+name+"_ms"] = histogram.getQuantile(quantile).Seconds() * 1e3
		}
	}
	if takenCount := figures["matches_taken"]; takenCount > 0 {
		figures["carried_data_share"] = figures["matches_carried"] / takenCount
	}
	for _, phase := range scenario.Phases {
		prefix := phase.Name + "."
		addRatio := func(name, numerator, denominator string, scale float64) {
			if divisor := figures[prefix+denominator]; divisor > 0 {
				figures[prefix+name] = scale * figures[prefix+numerator] / divisor
			}
		}
		addRatio("broker_cpu_us_per_match", "broker_cores", "matches_per_s", 1e6)
		addRatio("broker_kib_per_held_poll", "broker_rss_growth_mib", "held_polls", 1024)
		addRatio("offers_per_arrival", "offers_per_s", "arrivals_per_s", 1)
		addRatio("timely_offers_per_arrival", "timely_offers_per_s", "arrivals_per_s", 1)
		addRatio("carried_data_share", "matches_carried", "matches_taken", 1)
		addRatio("spare_held_share", "sessions_with_spare", "sessions_due_a_spare", 1)
		if scenario.hasFlood() {
			addRatio("flood_match_share", "flood_matches_per_s", "matches_per_s", 1)
		}
		for key := range r.Totals {
			if class, isClientCount := strings.CutPrefix(key, prefix+"clients."); isClientCount {
				addRatio("connected_share."+class, "connected."+class, "clients."+class, 1)
			}
			if class, isArrival := strings.CutPrefix(key, prefix+"arrivals."); isArrival {
				addRatio("served_share."+class, "served."+class, "arrivals."+class, 1)
			}
		}
	}
	return figures
}
