// Package scale runs the operator's load on many machines: real servers as
// processes, and thousands of real clients and relays per process, behind NATs in
// user space. Every host reads the same scenario and start time, runs its own
// share, and writes a result; Merge joins the results.
package scale

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"go.yaml.in/yaml/v3"

	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
)

// Scenario describes a run. Times count from the shared start time.
type Scenario struct {
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	// Scale multiplies every cohort's count.
	Scale   float64        `yaml:"scale"`
	Relays  []RelayCohort  `yaml:"relays"`
	Clients []ClientCohort `yaml:"clients"`
	// Phases name consecutive periods; figures are reported for each.
	Phases []Phase             `yaml:"phases"`
	Faults []Fault             `yaml:"faults"`
	Expect report.Expectations `yaml:"expect"`
}

// Cohort is what relays and clients have in common.
type Cohort struct {
	Name  string                               `yaml:"name"`
	Count int                                  `yaml:"count"`
	NAT   scenario.Mix[nat.Class]              `yaml:"nat"`
	Start scenario.Distribution[scenario.Time] `yaml:"start"`
}

// RelayCohort is a group of relays of capacity 4.
type RelayCohort struct {
	Cohort `yaml:",inline"`
	// SiteCount is the number of volunteer sites that the relays spread over.
	SiteCount int `yaml:"site_count"`
	// Lifetime, if set, ends each relay and starts another in its place.
	Lifetime scenario.Distribution[scenario.Time] `yaml:"lifetime"`
	// Vanish, if set, is when each relay ends for good.
	Vanish scenario.Distribution[scenario.Time] `yaml:"vanish"`
	// SilentShare of the losses are blackholes; the others announce their exit.
	SilentShare float64 `yaml:"silent_share"`
}

// ClientCohort is a group of clients that each keep one stream running.
type ClientCohort struct {
	Cohort     `yaml:",inline"`
	MaxMatches int `yaml:"max_matches"`
	// Traffic is drawn once for each client, by weight.
	Traffic []Traffic `yaml:"traffic"`
}

// Traffic is a paced download, or a chat that echoes each chunk.
type Traffic struct {
	Weight    float64       `yaml:"weight"`
	ChunkSize int           `yaml:"chunk_size"`
	Interval  time.Duration `yaml:"interval"`
	IsChat    bool          `yaml:"chat"`
}

// Phase lasts until the next one starts.
type Phase struct {
	Name  string        `yaml:"name"`
	Start time.Duration `yaml:"start"`
}

// Fault ends a server for the rest of the run.
type Fault struct {
	Node string        `yaml:"node"`
	At   time.Duration `yaml:"at"`
	// Action is "kill", "pause", or "external" if someone else cuts the host's power.
	Action string `yaml:"action"`
}

// ReadScenario reads a scenario and applies KEY=VALUE assignments to it.
func ReadScenario(path string, assignments []string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = scenario.Override(content, assignments)
	}
	if err != nil {
		return nil, err
	}
	parsed := &Scenario{Scale: 1}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err = decoder.Decode(parsed); err == nil {
		err = parsed.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func (s *Scenario) validate() error {
	if s.Duration <= 0 || len(s.Phases) == 0 {
		return errors.New("duration and at least one entry in phases are required")
	}
	for _, fault := range s.Faults {
		if fault.Action != "kill" && fault.Action != "pause" && fault.Action != "external" {
			return fmt.Errorf("faults: action %q is not kill, pause or external", fault.Action)
		}
	}
	for _, cohort := range s.Clients {
		if len(cohort.Traffic) == 0 {
			return fmt.Errorf("clients %q: traffic needs at least one entry", cohort.Name)
		}
		for _, entry := range cohort.Traffic {
			if entry.Weight <= 0 || entry.ChunkSize <= 0 || entry.Interval <= 0 {
				return fmt.Errorf("clients %q: weight, chunk_size and interval must be positive", cohort.Name)
			}
		}
	}
	return nil
}

// findPhase returns the name of the phase that contains offset.
func (s *Scenario) findPhase(offset time.Duration) string {
	name := s.Phases[0].Name
	for _, phase := range s.Phases {
		if phase.Start <= offset {
			name = phase.Name
		}
	}
	return name
}

// getPhaseEnd returns when the phase at index ends.
func (s *Scenario) getPhaseEnd(index int) time.Duration {
	if index+1 < len(s.Phases) {
		return s.Phases[index+1].Start
	}
	return s.Duration
}

// getShare returns how many of a cohort's members the host at index runs.
func (s *Scenario) getShare(cohort Cohort, index, hostCount int) int {
	return (int(float64(cohort.Count)*s.Scale+0.5) + hostCount - 1 - index) / hostCount
}
