// Package scale runs a scenario on many machines: real servers as processes, and
// thousands of real clients and relays per process, behind routers and links in
// user space. Every host reads the same scenario and start time, runs its own
// share, and writes a result; Merge joins the results.
package scale

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay/native"
)

// Scenario is a scenario of the lab that this package can run. Times count from the shared start time.
type Scenario struct{ *scenario.Scenario }

// ReadScenario reads a scenario and applies KEY=VALUE assignments to it.
func ReadScenario(path string, assignments []string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = scenario.Override(content, assignments)
	}
	if err != nil {
		return nil, err
	}
	s := &Scenario{}
	if s.Scenario, err = scenario.Parse(content); err == nil {
		err = errors.Join(s.checkSupport(), s.ReadTraces())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(s.Phases) == 0 {
		s.Phases = []scenario.Phase{{Name: "run"}}
	}
	return s, nil
}

// checkSupport refuses the keys that need the lab's namespaces.
func (s *Scenario) checkSupport() error {
	var problems []error
	refuse := func(isUsed bool, format string, arguments ...any) {
		if isUsed {
			problems = append(problems, fmt.Errorf(format+": not supported on many machines", arguments...))
		}
	}
	refuse(s.DNS || len(s.Deployment) > 0 || len(s.Environment) > 0, "dns, deployment and environment")
	for role := range s.Config {
		refuse(role != scenario.Client && role != scenario.Relay, "config.%s (give it to `scale prepare --settings`)", role)
	}
	for _, cohort := range s.ListCohorts() {
		refuse(cohort.NAT64 || len(cohort.IPv6.ListValues())+len(cohort.Class.ListValues()) > 0, "cohort %s: ipv6, nat64 and class", cohort.Name)
		refuse(cohort.Router.OtherConnectionRate > 0 || cohort.Router.UnrepliedTimeout > 0, "cohort %s: router.other_connections or router.unreplied_timeout", cohort.Name)
		refuse(cohort.Router.AddressCount > 1 || cohort.Router.BlockSize > blockPortCount, "cohort %s: router.addresses, or a block_size above %d", cohort.Name, blockPortCount)
	}
	for _, cohort := range s.Relays {
		refuse(slices.ContainsFunc(cohort.NAT.ListValues(), func(n scenario.NAT) bool { return n.GetClass() == nat.Unknown }), "cohort %s: nat blocked", cohort.Name)
		refuse(len(cohort.Traffic)+len(cohort.Implementation.ListValues()) > 0, "cohort %s: traffic and implementation", cohort.Name)
		refuse(!hasOnly(cohort.Loss, scenario.Close, scenario.Blackhole), "cohort %s: a loss other than close and blackhole", cohort.Name)
		_, err := s.getRelaySettings(cohort)
		problems = append(problems, err)
	}
	for _, cohort := range s.Clients {
		isUnsupported := func(w scenario.Workload) bool {
			return w.Direct || w.Kind == scenario.Page || w.Kind == scenario.TLSBurst || w.Kind == scenario.Packages
		}
		refuse(cohort.Direct || slices.ContainsFunc(cohort.Traffic, isUnsupported), "cohort %s: direct, page, tls-burst and packages", cohort.Name)
		_, err := s.getClientSettings(cohort)
		problems = append(problems, err)
	}
	for index, event := range s.Timeline {
		isSupported := hasOnly(event.Action, scenario.Close, scenario.Blackhole) && !event.For.IsSet() && s.isRelayTarget(event.Target)
		if isServerTarget(event.Target) {
			isSupported = hasOnly(event.Action, scenario.Close, scenario.Kill, scenario.Freeze, scenario.External, scenario.Upgrade)
		}
		isSupported = isSupported || isUDPBlock(event)
		refuse(!isSupported || event.Every.IsSet(),
			"timeline.%d: anything but one close or blackhole of relays, one close, kill, freeze, external or upgrade of servers, or one block of all UDP", index)
	}
	return errors.Join(problems...)
}

func hasOnly(actions scenario.Mix[scenario.Action], allowed ...scenario.Action) bool {
	return !slices.ContainsFunc(actions.ListValues(), func(action scenario.Action) bool { return !slices.Contains(allowed, action) })
}

func (s *Scenario) isRelayTarget(target string) bool {
	return target == string(scenario.Relay) || slices.ContainsFunc(s.Relays, func(c scenario.RelayCohort) bool { return c.Name == target })
}

// clientSettings are the keys of a client's configuration that apply inside a shared process.
type clientSettings struct {
	Metered     bool            `toml:"metered"`
	MaxMatches  int             `toml:"max_matches"`
	IdleTimeout config.Duration `toml:"idle_timeout"`
}

func (s *Scenario) getClientSettings(cohort scenario.ClientCohort) (settings clientSettings, err error) {
	err = s.decodeSettings(scenario.Client, cohort.Cohort, &settings)
	return settings, err
}

func (s *Scenario) getRelaySettings(cohort scenario.RelayCohort) (native.Config, error) {
	settings := native.DefaultConfig()
	err := s.decodeSettings(scenario.Relay, cohort.Cohort, &settings)
	return settings, err
}

func (s *Scenario) decodeSettings(role scenario.Role, cohort scenario.Cohort, target any) error {
	content, err := toml.Marshal(deployment.MergeSettings(s.Config[role], cohort.Config))
	if err == nil {
		err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target)
	}
	if err != nil {
		return fmt.Errorf("cohort %s: config %q: %w", cohort.Name, content, err)
	}
	return nil
}

// getPhaseEnd returns when the phase at index ends.
func (s *Scenario) getPhaseEnd(index int) time.Duration {
	if index+1 < len(s.Phases) {
		return s.Phases[index+1].Start
	}
	return s.Duration
}

// getShare returns how many of count members the host at index runs.
func getShare(count, index, hostCount int) int { return (count + hostCount - 1 - index) / hostCount }
