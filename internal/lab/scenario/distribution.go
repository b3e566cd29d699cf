package scenario

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

var (
	quantityPattern = regexp.MustCompile(`^([0-9]+(?:\.[0-9]+)?) ?([a-zA-Z/%]*)$`)
	functionPattern = regexp.MustCompile(`^(log|half-life)\((.*)\)$`)
)

// Unit is the dimension of a Distribution.
type Unit interface{ listFactors() map[string]float64 }

// The units. Values are in seconds, bytes, bytes per second and fractions of 1.
type (
	// Time is written with ms, s, m or h.
	Time struct{}
	// Size is written with B, kB, MB, GB, KiB or MiB.
	Size struct{}
	// Rate is written with kbit, Mbit, Gbit (per second), kB/s or MB/s.
	Rate struct{}
	// Fraction is written with % or as a number.
	Fraction struct{}
)

func (Time) listFactors() map[string]float64 {
	return map[string]float64{"ms": 1e-3, "s": 1, "m": 60, "h": 3600}
}

func (Size) listFactors() map[string]float64 {
	return map[string]float64{"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9, "KiB": 1 << 10, "MiB": 1 << 20}
}

func (Rate) listFactors() map[string]float64 {
	return map[string]float64{"kbit": 1e3 / 8, "Mbit": 1e6 / 8, "Gbit": 1e9 / 8, "kB/s": 1e3, "MB/s": 1e6}
}

func (Fraction) listFactors() map[string]float64 { return map[string]float64{"": 1, "%": 0.01} }

// Distribution is a random quantity: a constant "5ms", a uniform range
// "5ms..20ms", a log-uniform range "log(1Mbit..100Mbit)", an exponential
// "half-life(5m)", or a list of those to choose from. The zero value is unset.
type Distribution[U Unit] struct {
	choices []func(*rand.Rand) float64
}

// IsSet reports whether the scenario gave a value.
func (d Distribution[U]) IsSet() bool { return len(d.choices) > 0 }

// Draw returns a sample, or fallback if the distribution is unset.
func (d Distribution[U]) Draw(random *rand.Rand, fallback float64) float64 {
	if !d.IsSet() {
		return fallback
	}
	return d.choices[random.IntN(len(d.choices))](random)
}

// DrawDuration is Draw for a distribution of times.
func DrawDuration(d Distribution[Time], random *rand.Rand, fallback time.Duration) time.Duration {
	return time.Duration(math.Round(d.Draw(random, fallback.Seconds()) * float64(time.Second)))
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Distribution[U]) UnmarshalYAML(node *yaml.Node) error {
	nodes := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		nodes = node.Content
	}
	for _, element := range nodes {
		var unit U
		choice, err := parseDistribution(element.Value, unit.listFactors())
		if err != nil {
			return fmt.Errorf("line %d: %w", element.Line, err)
		}
		d.choices = append(d.choices, choice)
	}
	return nil
}

func parseDistribution(text string, factors map[string]float64) (func(*rand.Rand) float64, error) {
	function, arguments := "", text
	if parts := functionPattern.FindStringSubmatch(text); parts != nil {
		function, arguments = parts[1], parts[2]
	}
	var bounds []float64
	for _, bound := range strings.SplitN(arguments, "..", 2) {
		value, err := parseQuantity(strings.TrimSpace(bound), factors)
		if err != nil {
			return nil, err
		}
		bounds = append(bounds, value)
	}
	low, high := bounds[0], bounds[len(bounds)-1]
	switch {
	case low > high || (function != "" && low == 0) || (function == "half-life" && low != high):
		return nil, fmt.Errorf("%q: a range must ascend, log needs a positive range and half-life one positive value", text)
	case function == "half-life":
		return func(random *rand.Rand) float64 { return random.ExpFloat64() * low / math.Ln2 }, nil
	case function == "log":
		return func(random *rand.Rand) float64 { return low * math.Pow(high/low, random.Float64()) }, nil
	}
	return func(random *rand.Rand) float64 { return low + (high-low)*random.Float64() }, nil
}

func parseQuantity(text string, factors map[string]float64) (float64, error) {
	if parts := quantityPattern.FindStringSubmatch(text); parts != nil {
		if value, err := strconv.ParseFloat(parts[1], 64); err == nil && (value == 0 || factors[parts[2]] != 0) {
			return value * factors[parts[2]], nil
		}
	}
	return 0, fmt.Errorf("%q is not a number with one of the units %q", text, slices.Sorted(maps.Keys(factors)))
}
