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
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/signaling"
)

// Scenario is a file of kind broker. Times count from the start of the load.
type Scenario struct {
	Name     string              `yaml:"name"`
	Kind     string              `yaml:"kind"`
	Seed     uint64              `yaml:"seed"`
	Expect   report.Expectations `yaml:"expect"`
	Duration time.Duration       `yaml:"duration"`
	// Ramp is the time over which the first relays start; the first sessions
	// start over the same length of time after it.
	Ramp time.Duration `yaml:"ramp"`
	// Transport is h2c, as from "pathfrost front", or http1, as from nginx.
	Transport string `yaml:"transport"`
	// GeneratorCount is the number of shards on one machine. Above 1 it needs sessions: the first
	// shard runs them, and the others the surges.
	GeneratorCount int `yaml:"generators"`
	// CompareRuns, if positive, runs Pathfrost's and Snowflake's broker
	// alternately, that many times each.
	CompareRuns int      `yaml:"compare_runs"`
	Brokers     Brokers  `yaml:"brokers"`
	Relays      Relays   `yaml:"relays"`
	Clients     Clients  `yaml:"clients"`
	Events      []Event  `yaml:"events"`
	Windows     []Window `yaml:"windows"`
}

// Brokers describes the nodes under test.
type Brokers struct {
	// Count applies on one machine; on many, the deployment decides.
	Count int `yaml:"count"`
	// Cores pins each node to that many CPUs; 0 does not pin.
	Cores int `yaml:"cores"`
	// Flags are added to the broker's command line.
	Flags []string `yaml:"flags"`
}

// ClassMix gives the shares of two NAT classes; the rest is port-restricted.
type ClassMix struct {
	OpenShare      float64 `yaml:"open_share"`
	SymmetricShare float64 `yaml:"symmetric_share"`
	// WrongClassShare of the hosts state another class or none, until a match of theirs fails.
	WrongClassShare float64 `yaml:"wrong_class_share"`
}

// Relays describes the relay population. A relay that exits is replaced.
type Relays struct {
	ClassMix `yaml:",inline"`
	Count    int `yaml:"count"`
	Capacity int `yaml:"capacity"`
	// HalfLife of 0 turns churn off.
	HalfLife time.Duration `yaml:"half_life"`
	// SilentShare of the exits leave their poll held.
	SilentShare float64       `yaml:"silent_share"`
	AnswerDelay time.Duration `yaml:"answer_delay"`
	// SlowShare of the relays take slowAnswerDelay to answer.
	SlowShare float64 `yaml:"slow_share"`
	// UnmonitoredShare of the relays use HTTP/1.1 with no timeout or health
	// check, so their polls wait in the socket buffers of a paused node.
	UnmonitoredShare float64 `yaml:"unmonitored_share"`
	// DelayedPollShare of the polls are delivered after they have become stale.
	DelayedPollShare float64 `yaml:"delayed_poll_share"`
}

// Clients describes the sessions that exist before any surge, and the mix of all clients.
type Clients struct {
	ClassMix     `yaml:",inline"`
	SessionCount int `yaml:"sessions"`
	// MeanLifetime is that of a session, which a new one then replaces.
	MeanLifetime time.Duration `yaml:"mean_lifetime"`
	// PredictableShare of the symmetric clients have a NAT whose ports can be predicted.
	PredictableShare float64 `yaml:"predictable_share"`
	// BirthdayPunching makes the other symmetric clients ask for it.
	BirthdayPunching bool `yaml:"birthday_punching"`
	// SpareShare of the sessions ask for a spare.
	SpareShare float64 `yaml:"spare_share"`
	// IgnoreHintShare of the clients retry every second whatever the hint.
	IgnoreHintShare float64 `yaml:"ignore_hint_share"`
	// LostReplyShare of the brokers' replies are dropped on the way to the client.
	LostReplyShare float64 `yaml:"lost_reply_share"`
}

// Action is what an Event does.
type Action string

// The actions of generators, then those of nodes.
const (
	// ActionSiteLoss removes the Relays most loaded relays over Duration, half
	// of them silently. Other sessions return too, to make Clients in all.
	ActionSiteLoss Action = "site_loss"
	// ActionSurge adds Clients over Duration. They retry until they are served.
	ActionSurge Action = "surge"
	// ActionOffers sends Rate offers a second for Duration, without retries. Each
	// slot is freed at its answer. Offers beyond MaxInFlight are counted as unsent.
	ActionOffers Action = "offers"
	// ActionRelayFlood starts Relays from one address over Duration.
	ActionRelayFlood Action = "relay_flood"

	// ActionKill kills Node, and restarts it empty after Duration unless that is 0.
	ActionKill Action = "kill"
	// ActionPause stops Node for Duration.
	ActionPause Action = "pause"
	// ActionPartition drops Node's packets to the other nodes for Duration, and
	// theirs to it unless IsOneWay. Generators still reach every node.
	ActionPartition Action = "partition"
	// ActionClockJump moves the wall clock of Node's host by Offset for Duration.
	// It needs a dedicated host, and is counted as skipped elsewhere.
	ActionClockJump Action = "clock_jump"
)

func (a Action) isFault() bool {
	return slices.Contains([]Action{ActionKill, ActionPause, ActionPartition, ActionClockJump}, a)
}

// Event is one step of the timeline. Its action says which fields apply.
type Event struct {
	At          time.Duration `yaml:"at"`
	Action      Action        `yaml:"action"`
	Duration    time.Duration `yaml:"duration"`
	Relays      int           `yaml:"relays"`
	Clients     int           `yaml:"clients"`
	Rate        int           `yaml:"rate"`
	MaxInFlight int           `yaml:"max_in_flight"`
	// HasSameClassMix makes a lost site take the same share of each NAT class.
	HasSameClassMix bool `yaml:"same_class_mix"`
	// Node counts from 1.
	Node     int           `yaml:"node"`
	IsOneWay bool          `yaml:"one_way"`
	Offset   time.Duration `yaml:"offset"`
}

// Window is an interval whose figures are reported under its name. A request
// belongs to the windows in which it started.
type Window struct {
	Name string        `yaml:"name"`
	From time.Duration `yaml:"from"`
	To   time.Duration `yaml:"to"`
}

func (w Window) contains(offset time.Duration) bool { return offset >= w.From && offset < w.To }

// ReadScenario is ParseScenario for a file.
func ReadScenario(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return ParseScenario(text)
}

// ParseScenario applies the defaults, which describe the operator's population,
// and validates the result.
func ParseScenario(text []byte) (*Scenario, error) {
	s := &Scenario{
		Ramp: signaling.MaxPollHold, Transport: transportH2C, GeneratorCount: 1,
		Brokers: Brokers{Count: 3},
		Relays: Relays{
			ClassMix: ClassMix{OpenShare: 0.10, SymmetricShare: 0.10}, Capacity: signaling.MaxSlots,
			HalfLife: 5 * time.Minute, SilentShare: 0.45, AnswerDelay: 150 * time.Millisecond, SlowShare: 0.02,
		},
		Clients: Clients{ClassMix: ClassMix{OpenShare: 0.10, SymmetricShare: 0.18}, MeanLifetime: 30 * time.Minute, IgnoreHintShare: 0.01},
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	return s, s.validate()
}

func (s *Scenario) validate() error {
	var problems []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(s.Duration > 0 && s.Ramp >= 0, "duration must be positive and ramp not negative")
	require(s.Transport == transportH2C || s.Transport == transportHTTP1, "transport: %q is neither h2c nor http1", s.Transport)
	require(s.CompareRuns == 0 || s.Transport == transportHTTP1 && s.Brokers.Count == 1 && s.Relays.Capacity == 1,
		"compare_runs: Snowflake's broker needs transport http1, brokers.count 1 and relays.capacity 1")
	require(s.Brokers.Count > 0 && s.Brokers.Cores >= 0, "brokers.count must be positive and brokers.cores not negative")
	require(s.GeneratorCount == 1 || (s.GeneratorCount > 1 && s.Clients.SessionCount > 0), "generators must be 1, or more with clients.sessions")
	require(s.Relays.Count > 0, "relays.count must be positive")
	require(s.Relays.Capacity >= 1 && s.Relays.Capacity <= signaling.MaxSlots, "relays.capacity must be from 1 to %d", signaling.MaxSlots)
	require(s.Clients.SessionCount >= 0 && s.Clients.MeanLifetime > 0, "clients.sessions must not be negative and clients.mean_lifetime must be positive")
	for key, share := range map[string]float64{
		"relays.open_share + symmetric_share": s.Relays.OpenShare + s.Relays.SymmetricShare, "clients.open_share + symmetric_share": s.Clients.OpenShare + s.Clients.SymmetricShare,
		"relays.wrong_class_share": s.Relays.WrongClassShare, "clients.wrong_class_share": s.Clients.WrongClassShare, "clients.predictable_share": s.Clients.PredictableShare,
		"relays.silent_share": s.Relays.SilentShare, "relays.slow_share": s.Relays.SlowShare,
		"relays.unmonitored_share": s.Relays.UnmonitoredShare, "relays.delayed_poll_share": s.Relays.DelayedPollShare,
		"clients.spare_share": s.Clients.SpareShare, "clients.ignore_hint_share": s.Clients.IgnoreHintShare, "clients.lost_reply_share": s.Clients.LostReplyShare,
	} {
		require(share >= 0 && share <= 1, "%s: %v is not from 0 to 1", key, share)
	}
	for index, event := range s.Events {
		require(event.At >= 0 && event.Duration >= 0 && event.At+event.Duration <= s.Duration, "events[%d]: at and duration must lie within the scenario's duration", index)
		switch {
		case event.Action.isFault():
			require(event.Node >= 1 && event.Node <= s.Brokers.Count, "events[%d].node must be from 1 to %d", index, s.Brokers.Count)
		case event.Action == ActionOffers:
			require(event.Rate > 0 && event.MaxInFlight > 0, "events[%d]: rate and max_in_flight must be positive", index)
		case event.Action == ActionSurge:
			require(event.Clients > 0, "events[%d].clients must be positive", index)
		case event.Action == ActionSiteLoss || event.Action == ActionRelayFlood:
			require(event.Relays > 0 && event.Clients >= 0, "events[%d].relays must be positive and clients not negative", index)
		default:
			require(false, "events[%d].action: unknown action %q", index, event.Action)
		}
	}
	require(len(s.Windows) > 0, "windows: at least one is needed")
	for index, window := range s.Windows {
		require(window.Name != "" && window.From >= 0 && window.From < window.To && window.To <= s.Duration, "windows[%d] needs a name, and from < to <= duration", index)
	}
	return errors.Join(problems...)
}

func (s *Scenario) hasAction(action Action) bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.Action == action })
}
