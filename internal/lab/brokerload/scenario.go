// Package brokerload tests real broker processes with an open-loop load of
// simulated relays and clients that speak the sealed protocol.
//
// A run has two kinds of part, which share nothing but a deployment directory,
// a scenario and a start time, so they can be on one machine or on many. A node
// (RunNode) supervises one broker and injects its faults. A generator
// (RunGenerator) sends one shard of the load and checks its history. Run starts
// all parts on this machine, and MergeResults combines their results.
package brokerload

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/signaling"
)

// defaultMeanSessionLifetime applies to clients without a lifetime.
const defaultMeanSessionLifetime = 30 * time.Minute

// Scenario is a file of kind broker. It has the keys of scenario.Scenario that apply to
// simulated hosts, and those that have a comment here. Times count from the start of the load.
type Scenario struct {
	scenario.Header `yaml:",inline"`
	Duration        time.Duration `yaml:"duration"`
	// Ramp is the time over which the first relays start; the first sessions
	// start over the same length of time after it.
	Ramp time.Duration `yaml:"ramp"`
	// Transport is h2c, as from "pathfrost front", or http1, as from nginx. With tls, which needs one machine,
	// each client and relay has the product's transport and its own connection to a front.
	Transport string `yaml:"transport"`
	// GeneratorCount is the number of shards on one machine. GeneratorOptions says how they divide the load.
	GeneratorCount int `yaml:"generators"`
	// SessionGeneratorCount of those divide the sessions and relays. One keeps up with about 50,000 sessions.
	SessionGeneratorCount int `yaml:"session_generators"`
	// CompareRuns, if positive, runs Pathfrost's and Snowflake's broker
	// alternately, that many times each.
	CompareRuns int     `yaml:"compare_runs"`
	Servers     Servers `yaml:"servers"`
	Deployment  struct {
		BirthdayPunching bool `yaml:"birthday_punching"`
		// PacedPunching is the product's default. Without it, clients behind random ports hold no paced spare.
		PacedPunching bool `yaml:"paced_punching"`
	} `yaml:"deployment"`
	Relays   Relays  `yaml:"-"`
	Clients  Clients `yaml:"-"`
	Timeline []Event `yaml:"timeline"`
	Phases   []Phase `yaml:"phases"`
}

// canShardSessions reports whether no session changes a relay in ways that shards.go does not mirror.
func (s *Scenario) canShardSessions() bool {
	return s.Relays.hasTrueClasses() && !slices.ContainsFunc(s.Timeline, func(event Event) bool { return event.ReturningClients > 0 })
}

// Servers describes the nodes under test.
type Servers struct {
	// Brokers, CellSize, Fronts and Bridges are those of Hosts on one machine; on many, the deployment decides.
	Brokers  int `yaml:"brokers"`
	CellSize int `yaml:"cell_size"`
	Fronts   int `yaml:"fronts"`
	Bridges  int `yaml:"bridges"`
	// Cores pins each node to that many CPUs; 0 does not pin.
	Cores int `yaml:"cores"`
	// FrontCores does the same for each front, on one machine.
	FrontCores int `yaml:"front_cores"`
	// Flags are added to the broker's command line.
	Flags []string `yaml:"flags"`
}

// Cohort is the part of scenario.Cohort that applies to simulated hosts. A host
// whose lifetime ends is replaced at once.
type Cohort struct {
	Count    int                                  `yaml:"count"`
	NAT      scenario.Mix[scenario.NAT]           `yaml:"nat"`
	Class    scenario.Mix[scenario.ClassSource]   `yaml:"class"`
	Lifetime scenario.Distribution[scenario.Time] `yaml:"lifetime"`
}

func (c Cohort) hasTrueClasses() bool { return areAllIn(c.Class.ListValues(), scenario.MeasuredClass) }

// Relays is the one cohort of relays.
type Relays struct {
	Cohort   `yaml:",inline"`
	Capacity int                           `yaml:"capacity"`
	Loss     scenario.Mix[scenario.Action] `yaml:"loss"`
	// AnswerDelay is the time that a relay takes to answer, but SlowShare of them take slowAnswerDelay.
	AnswerDelay time.Duration `yaml:"answer_delay"`
	SlowShare   float64       `yaml:"slow_share"`
	// AreOpenRelaysInOneCell gives every open relay an address that fronts send to cell 0.
	AreOpenRelaysInOneCell bool `yaml:"open_relays_in_one_cell"`
	// UnmonitoredShare of the relays use HTTP/1.1 with no timeout or health
	// check, so their polls wait in the socket buffers of a paused node.
	UnmonitoredShare float64 `yaml:"unmonitored_share"`
	// DelayedPollShare of the polls are delivered after they have become stale.
	DelayedPollShare float64 `yaml:"delayed_poll_share"`
}

// Clients is the one cohort of clients.
type Clients struct {
	Cohort `yaml:",inline"`
	// SpareShare of the sessions ask for a spare.
	SpareShare float64 `yaml:"spare_share"`
	// IgnoreHintShare of the clients retry every second whatever the hint.
	IgnoreHintShare float64 `yaml:"ignore_hint_share"`
	// LostReplyShare of the brokers' replies are dropped on the way to the client.
	LostReplyShare float64 `yaml:"lost_reply_share"`
	// AddressChangeShare of the clients' requests are followed by a change of the address.
	AddressChangeShare float64 `yaml:"address_change_share"`
}

// Event is the part of scenario.Event that applies to brokers and simulated hosts,
// and the keys that have a comment here.
type Event struct {
	At       time.Duration                 `yaml:"at"`
	For      time.Duration                 `yaml:"for"`
	Spread   time.Duration                 `yaml:"spread"`
	Actions  scenario.Mix[scenario.Action] `yaml:"action"`
	Target   string                        `yaml:"target"`
	Count    int                           `yaml:"count"`
	Peer     scenario.Role                 `yaml:"peer"`
	IsOneWay bool                          `yaml:"one_way"`
	Busiest  bool                          `yaml:"busiest"`
	// AcrossClasses makes Busiest ignore the relays' NAT classes.
	AcrossClasses bool `yaml:"across_classes"`
	// ReturningClients makes other sessions return with those of the lost relays, this many in all.
	ReturningClients int `yaml:"returning_clients"`
	// PerSecond is the rate of scenario.Offer. Each slot is freed at its answer.
	// Offers beyond MaxInFlight are counted as unsent.
	PerSecond   int `yaml:"per_second"`
	MaxInFlight int `yaml:"max_in_flight"`
	// Offset is the size of a scenario.ClockJump.
	Offset time.Duration `yaml:"offset"`

	// action is the first of Actions, and nodeIndexes are those of the brokers that Target names.
	action      scenario.Action
	nodeIndexes []int
}

// cellPrefix and a cell's number are a target, which names the brokers of that cell.
const cellPrefix = "cell-"

func (e Event) isFault() bool {
	return strings.HasPrefix(e.Target, string(scenario.Broker)) || strings.HasPrefix(e.Target, cellPrefix)
}

// listNodeIndexes returns the indexes of the brokers that target names.
func (s Servers) listNodeIndexes(target string) (indexes []int) {
	for index := range s.Brokers {
		if target == fmt.Sprint(scenario.Broker, "-", index+1) || target == fmt.Sprint(cellPrefix, s.getCell(index)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// countPinnedCores returns the CPUs of all brokers and of frontCount fronts.
func (s Servers) countPinnedCores(frontCount int) int {
	return s.Brokers*s.Cores + frontCount*s.FrontCores
}

func (s Servers) getCell(brokerIndex int) int { return brokerIndex / cmp.Or(s.CellSize, s.Brokers) }

func (e Event) isRelayLoss() bool {
	return e.Target == string(scenario.Relay) && e.action != scenario.Flood
}

// Phase is a scenario.Phase with an end, so phases may overlap or leave gaps. A request
// belongs to the phases in which it started.
type Phase struct {
	scenario.Phase `yaml:",inline"`
	// End defaults to the start of the next phase, or to the end of the run.
	End time.Duration `yaml:"end"`
}

func (p Phase) contains(offset time.Duration) bool { return offset >= p.Start && offset < p.End }

// ReadScenario is ParseScenario for a file.
func ReadScenario(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return ParseScenario(text)
}

// ParseScenario applies the defaults and validates the result.
func ParseScenario(text []byte) (*Scenario, error) {
	file := struct {
		Scenario      `yaml:",inline"`
		RelayCohorts  []Relays  `yaml:"relays"`
		ClientCohorts []Clients `yaml:"clients"`
	}{Scenario: Scenario{Ramp: signaling.MaxPollHold, Transport: transportH2C, GeneratorCount: 1, Servers: Servers{Brokers: 1, Bridges: DefaultBridgeCount}}}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	if len(file.RelayCohorts) != 1 || len(file.ClientCohorts) != 1 {
		return nil, fmt.Errorf("scenario: relays has %d cohorts and clients %d, expected one each", len(file.RelayCohorts), len(file.ClientCohorts))
	}
	s := &file.Scenario
	s.Relays, s.Clients = file.RelayCohorts[0], file.ClientCohorts[0]
	nextStart := s.Duration
	for index, phase := range slices.Backward(s.Phases) {
		s.Phases[index].End, nextStart = cmp.Or(phase.End, nextStart), phase.Start
	}
	for index := range s.Timeline {
		event := &s.Timeline[index]
		event.action, event.nodeIndexes = cmp.Or(event.Actions.ListValues()...), s.Servers.listNodeIndexes(event.Target)
	}
	return s, s.validate()
}

// UnmarshalYAML applies the defaults. Unlike yaml.Node.Decode, decode rejects unknown keys.
func (r *Relays) UnmarshalYAML(decode func(any) error) error {
	type relayCohort Relays
	*r = Relays{Capacity: signaling.MaxSlots, AnswerDelay: 150 * time.Millisecond, SlowShare: 0.02}
	return decode((*relayCohort)(r))
}

// UnmarshalYAML applies the defaults.
func (c *Clients) UnmarshalYAML(decode func(any) error) error {
	type clientCohort Clients
	*c = Clients{IgnoreHintShare: 0.01}
	return decode((*clientCohort)(c))
}

func (s *Scenario) hasPartition() bool {
	return slices.ContainsFunc(s.Timeline, func(event Event) bool { return event.action == scenario.Partition })
}

func (s *Scenario) hasFlood() bool {
	return slices.ContainsFunc(s.Timeline, func(event Event) bool { return event.action == scenario.Flood })
}
