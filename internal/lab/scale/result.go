package scale

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
)

// Result is one host's part of a run.
type Result struct {
	// Samples become distributions; a key is "PREFIX UNIT".
	Samples map[string][]float32
	// Totals are summed over the hosts.
	Totals map[string]float64
	// Shares hold a count and its total, which are summed over the hosts and then divided.
	Shares     map[string][2]float64
	Violations []history.Violation
	Failures   []string
}

// recorder fills a Result from many goroutines.
type recorder struct {
	mutex  sync.Mutex
	result Result
}

func newRecorder() *recorder {
	return &recorder{result: Result{Samples: map[string][]float32{}, Totals: map[string]float64{}, Shares: map[string][2]float64{}}}
}

func (r *recorder) update(change func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.result)
}

func (r *recorder) addSample(prefix, unit string, value float64) {
	r.update(func(result *Result) {
		result.Samples[prefix+" "+unit] = append(result.Samples[prefix+" "+unit], float32(value))
	})
}

func (r *recorder) addTotal(name string, value float64) {
	r.update(func(result *Result) { result.Totals[name] += value })
}

func (r *recorder) addShare(name string, isCounted bool) {
	part := 0.0
	if isCounted {
		part = 1
	}
	r.addFraction(name, part, 1)
}

func (r *recorder) addFraction(name string, part, total float64) {
	r.update(func(result *Result) {
		share := result.Shares[name]
		result.Shares[name] = [2]float64{share[0] + part, share[1] + total}
	})
}

func (r *recorder) addViolations(violations []history.Violation) {
	r.update(func(result *Result) { result.Violations = append(result.Violations, violations...) })
}

func (r *recorder) addFailure(err error) {
	r.update(func(result *Result) { result.Failures = append(result.Failures, err.Error()) })
}

func (r *recorder) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	r.update(func(result *Result) { err = gob.NewEncoder(compressor).Encode(result) })
	return errors.Join(err, compressor.Close(), file.Close())
}

func readResult(path string) (result Result, err error) {
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&result)
	}
	if err != nil {
		return result, fmt.Errorf("%s is not a host's result: %w", path, err)
	}
	return result, nil
}

// Merge joins the hosts' result files into one report and tests its expectations.
func Merge(name string, plan *Scenario, paths []string) (*report.Report, error) {
	merged := report.New(name, plan.Seed)
	samples, shares := map[string][]float64{}, map[string][2]float64{}
	var violations []history.Violation
	for _, path := range paths {
		result, err := readResult(path)
		if err != nil {
			return nil, err
		}
		for key, values := range result.Samples {
			for _, value := range values {
				samples[key] = append(samples[key], float64(value))
			}
		}
		for name, value := range result.Totals {
			merged.Add(name, value)
		}
		for name, share := range result.Shares {
			shares[name] = [2]float64{shares[name][0] + share[0], shares[name][1] + share[1]}
		}
		violations = append(violations, result.Violations...)
		merged.Failures = append(merged.Failures, result.Failures...)
	}
	for key, values := range samples {
		prefix, unit, _ := strings.Cut(key, " ")
		merged.AddDistribution(prefix, unit, values)
	}
	for name, share := range shares {
		merged.SetRatio(name, share[0], share[1])
	}
	merged.AddRatios(plan.Ratios)
	merged.SetViolations(violations)
	merged.Summary = slices.DeleteFunc(slices.Sorted(maps.Keys(merged.Figures)), func(name string) bool {
		return strings.Contains(name, ".min_") || strings.Contains(name, ".p90_") || (strings.Contains(name, ".by_") && !strings.HasSuffix(name, "share"))
	})
	merged.Summary = append(merged.Summary, plan.Show...)
	merged.CheckExpectations(plan.Expect)
	return merged, nil
}
