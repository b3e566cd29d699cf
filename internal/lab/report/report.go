// Package report holds the figures of a lab run, tests them against a scenario's
// expectations and writes them as text, JSON and HTML.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"pathfrost.org/pathfrost/internal/lab/history"
)

const (
	// maxListedViolations keeps a report of a badly broken run readable.
	maxListedViolations = 100
	maxPrintedProblems  = 10
)

// Figure is a measured value. JSON has no infinity, so that is written as "inf".
type Figure float64

// String formats the figure with four significant digits.
func (f Figure) String() string {
	if math.IsInf(float64(f), 1) {
		return "inf"
	} else if math.Abs(float64(f)) >= 1000 {
		return strconv.FormatFloat(float64(f), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(f), 'g', 4, 64)
}

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 1) {
		return json.Marshal(f.String())
	}
	return json.Marshal(float64(f))
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Figure) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseFloat(strings.Trim(string(text), `"`), 64)
	*f = Figure(value)
	return err
}

// Report is the result of one run.
type Report struct {
	Scenario string `json:"scenario"`
	// System is what was measured, such as "pathfrost" or "snowflake".
	System string `json:"system"`
	Seed   uint64 `json:"seed"`
	// Figures have dotted names that end in their unit, such as "stall.p99_s".
	Figures map[string]Figure `json:"figures"`
	// Summary names the figures that WriteSummary prints; absent ones are skipped.
	Summary    []string            `json:"-"`
	Violations []history.Violation `json:"violations"`
	// Failures are unmet expectations and processes that exited by themselves.
	Failures []string `json:"failures"`
	Charts   []Chart  `json:"charts"`
	// Samples holds, by figure prefix, the seconds of the distributions that Pool joins.
	Samples map[string][]Figure `json:"samples,omitempty"`
	// Details holds raw samples for further analysis.
	Details map[string]any `json:"details,omitempty"`
}

// New returns an empty report about Pathfrost.
func New(scenario string, seed uint64) *Report {
	return &Report{
		Scenario: scenario, System: "pathfrost", Seed: seed, Figures: map[string]Figure{},
		Violations: []history.Violation{}, Failures: []string{}, Samples: map[string][]Figure{}, Details: map[string]any{},
	}
}

// Set records a figure.
func (r *Report) Set(name string, value float64) { r.Figures[name] = Figure(value) }

// Add adds to a figure, which starts at 0.
func (r *Report) Add(name string, value float64) { r.Figures[name] += Figure(value) }

// SetRatio records a quotient, or nothing if denominator is 0.
func (r *Report) SetRatio(name string, numerator, denominator float64) {
	if denominator != 0 {
		r.Set(name, numerator/denominator)
	}
}

// AddRatios records ratio.NAME for each pair of figures that were both measured.
func (r *Report) AddRatios(ratios map[string][2]string) {
	for name, operands := range ratios {
		if numerator, isMeasured := r.Figures[operands[0]]; isMeasured {
			r.SetRatio("ratio."+name, float64(numerator), float64(r.Figures[operands[1]]))
		}
	}
}

// GetPercentile returns the nearest-rank percentile of sorted, which must not be empty.
func GetPercentile(sorted []float64, fraction float64) float64 {
	return sorted[max(0, int(math.Ceil(fraction*float64(len(sorted))))-1)]
}

// AddDistribution sorts samples and records prefix.count and, unless that is 0,
// prefix.min_UNIT, p50_UNIT, p90_UNIT, p99_UNIT and max_UNIT.
func (r *Report) AddDistribution(prefix, unit string, samples []float64) {
	r.Set(prefix+".count", float64(len(samples)))
	if len(samples) == 0 {
		return
	}
	slices.Sort(samples)
	sum := 0.0
	for _, sample := range samples {
		sum += sample
	}
	r.Set(prefix+".mean_"+unit, sum/float64(len(samples)))
	for name, fraction := range map[string]float64{"min": 0, "p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} {
		r.Set(prefix+"."+name+"_"+unit, GetPercentile(samples, fraction))
	}
}

// AddPoolableDistribution is AddDistribution in seconds, and keeps the samples for Pool.
func (r *Report) AddPoolableDistribution(prefix string, samples []float64) {
	r.AddDistribution(prefix, "s", samples)
	for _, sample := range samples {
		r.Samples[prefix] = append(r.Samples[prefix], Figure(sample))
	}
}

// Pool returns the figures of the poolable distributions of several runs, taken
// together. It skips nil reports.
func Pool(reports []*Report) map[string]Figure {
	samples := map[string][]float64{}
	for _, r := range reports {
		if r == nil {
			continue
		}
		for prefix, values := range r.Samples {
			for _, value := range values {
				samples[prefix] = append(samples[prefix], float64(value))
			}
		}
	}
	pooled := New("", 0)
	for prefix, values := range samples {
		pooled.AddDistribution(prefix, "s", values)
	}
	return pooled.Figures
}

// SetViolations records the first violations and the count for each promise.
func (r *Report) SetViolations(violations []history.Violation) {
	r.Violations = append(r.Violations[:0], history.LimitViolations(violations, maxListedViolations)...)
	r.Set("violations.count", float64(len(violations)))
	for _, violation := range violations {
		r.Add("violations."+string(violation.Promise)+".count", 1)
	}
}

// Bounds are inclusive limits for a figure.
type Bounds struct {
	Min *float64 `yaml:"min"`
	Max *float64 `yaml:"max"`
}

// String formats the bounds as "min 1, max 2", leaving out an unset one.
func (b Bounds) String() string {
	var parts []string
	if b.Min != nil {
		parts = append(parts, "min "+Figure(*b.Min).String())
	}
	if b.Max != nil {
		parts = append(parts, "max "+Figure(*b.Max).String())
	}
	return strings.Join(parts, ", ")
}

// Expectations maps figure names to their bounds.
type Expectations map[string]Bounds

// CheckExpectations adds a failure for each figure that is out of bounds or absent.
func (r *Report) CheckExpectations(expectations Expectations) {
	for _, name := range slices.Sorted(maps.Keys(expectations)) {
		bounds := expectations[name]
		r.Summary = append(r.Summary, name)
		switch value, found := r.Figures[name]; {
		case !found:
			r.Failures = append(r.Failures, fmt.Sprintf("%s was not measured", name))
		case bounds.Min != nil && float64(value) < *bounds.Min:
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %v, expected at least %v", name, value, *bounds.Min))
		case bounds.Max != nil && float64(value) > *bounds.Max:
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %v, expected at most %v", name, value, *bounds.Max))
		}
	}
}

// IsPassed reports whether the run kept every promise and met every expectation.
func (r *Report) IsPassed() bool { return len(r.Violations) == 0 && len(r.Failures) == 0 }

// ListSummaryNames returns the measured figures of Summary, without repeats.
func (r *Report) ListSummaryNames() []string {
	var names []string
	for _, name := range r.Summary {
		if _, found := r.Figures[name]; found && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// ListProblems returns the violations and failures as text.
func (r *Report) ListProblems() []string {
	problems := slices.Clone(r.Failures)
	for _, violation := range r.Violations {
		problems = append(problems, violation.String())
	}
	return problems
}

// WriteSummary prints the main figures and the first problems.
func (r *Report) WriteSummary(output io.Writer) error {
	verdict := "FAIL"
	if r.IsPassed() {
		verdict = "PASS"
	}
	text := fmt.Appendf(nil, "%s %s (%s, seed %d): %v violations, %d failures\n", verdict, r.Scenario, r.System, r.Seed, r.Figures["violations.count"], len(r.Failures))
	for _, name := range r.ListSummaryNames() {
		text = fmt.Appendf(text, "  %-48s %v\n", name, r.Figures[name])
	}
	for _, failure := range r.Failures[:min(len(r.Failures), maxPrintedProblems)] {
		text = fmt.Appendf(text, "  ! %s\n", failure)
	}
	for _, violation := range history.LimitViolations(r.Violations, maxPrintedProblems) {
		text = fmt.Appendf(text, "  ! %s\n", violation)
	}
	_, err := output.Write(text)
	return err
}

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", " ")
	return encoder.Encode(r)
}
