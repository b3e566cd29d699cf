package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"pathfrost.org/pathfrost/internal/lab/history"
)

const (
	// defaultWarmup lets relays finish their NAT measurement and poll again.
	defaultWarmup        = 2 * time.Second
	defaultHostsPerCGNAT = 8
	// defaultObjectCount is about the number of requests of a light page.
	defaultObjectCount = 20
)

// ParseHeader reads the keys that every kind of scenario has, and ignores the rest.
func ParseHeader(content []byte) (Header, error) {
	header := Header{Kind: KindNetwork}
	if err := yaml.Unmarshal(content, &header); err != nil {
		return header, err
	}
	if header.Kind != KindNetwork && header.Kind != KindBroker {
		return header, fmt.Errorf("kind: %q is neither %s nor %s", header.Kind, KindNetwork, KindBroker)
	}
	return header, nil
}

// Parse reads and validates a network scenario, and fills in its defaults.
func Parse(content []byte) (*Scenario, error) {
	s := &Scenario{Scale: 1, Warmup: defaultWarmup, Servers: Servers{Brokers: 1, Bridges: 1, Fronts: 1, Probes: 1}}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return nil, err
	}
	s.setDefaults()
	return s, s.validate()
}

func (s *Scenario) setDefaults() {
	for index := range s.Relays {
		s.Relays[index].setDefaults(Relay, s.Scale)
	}
	for index := range s.Clients {
		s.Clients[index].setDefaults(Client, s.Scale)
	}
}

func (c *Cohort) setDefaults(role Role, scale float64) {
	c.Count = int(math.Round(float64(c.Count) * scale))
	c.Name, c.HostsPerCGNAT = cmp.Or(c.Name, string(role)), cmp.Or(c.HostsPerCGNAT, defaultHostsPerCGNAT)
	for index := range c.Traffic {
		workload := &c.Traffic[index]
		workload.Name, workload.Proxy = cmp.Or(workload.Name, string(workload.Kind)), cmp.Or(workload.Proxy, "socks5")
		workload.Count, workload.ObjectCount = cmp.Or(workload.Count, 1), cmp.Or(workload.ObjectCount, defaultObjectCount)
	}
}

// GetNodeName returns the name of a cohort's or server role's node; index starts at 0.
func GetNodeName(group string, index int) string { return fmt.Sprintf("%s-%d", group, index+1) }

type validator struct {
	problems []error
	// targets lists every valid event target, and cohorts those that can have arrivals.
	targets, cohorts []string
	hasDNS           bool
}

func (v *validator) require(isValid bool, format string, arguments ...any) {
	if !isValid {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

func requireOneOf[T comparable](v *validator, key string, values []T, allowed ...T) {
	for _, value := range values {
		v.require(slices.Contains(allowed, value), "%s: %#v is not one of %v", key, value, allowed)
	}
}

func (v *validator) addGroup(name string, count int) {
	v.targets = append(v.targets, name)
	for index := range count {
		v.targets = append(v.targets, GetNodeName(name, index))
	}
}

const (
	// maxCohortSize is above the operator's users in a surge.
	maxCohortSize = 1_000_000
	// MaxLabCohortSize keeps a run within the addresses and processes of one machine.
	// No node with a higher number can be the target of an event.
	MaxLabCohortSize = 5000
)

func (v *validator) checkCohort(key string, role Role, cohort Cohort) {
	isReserved := cohort.Name != string(role) && slices.Contains(v.targets, cohort.Name)
	v.require(!isReserved && !slices.Contains(v.cohorts, cohort.Name), "%s.name: %q is reserved or already used", key, cohort.Name)
	v.require(!strings.ContainsAny(cohort.Name, "/. "), "%s.name: %q contains a slash, dot or space", key, cohort.Name)
	v.require(cohort.Count >= 0 && cohort.Count <= maxCohortSize, "%s.count: %d is not between 0 and %d", key, cohort.Count, maxCohortSize)
	v.require(cohort.HostsPerCGNAT > 0, "%s.hosts_per_cgnat: %d is not positive", key, cohort.HostsPerCGNAT)
	err := cohort.Router.Validate()
	v.require(err == nil, "%s.router.%v", key, err)
	lacksOwnRouter := func(n NAT) bool { return len(n.Routers) == 0 || n.CGNAT != "" }
	nats := cohort.NAT.ListValues()
	v.require(!cohort.NAT64 || (len(nats) > 0 && !slices.ContainsFunc(nats, lacksOwnRouter)), "%s.nat64 needs a nat such as port or sym-random, without cgnat", key)
	requireOneOf(v, key+".class", cohort.Class.ListValues(), MeasuredClass, WrongClass, UnknownClass)
	for index, workload := range cohort.Traffic {
		key := fmt.Sprintf("%s.traffic.%d", key, index)
		requireOneOf(v, key+".kind", []WorkloadKind{workload.Kind}, Download, Upload, Audio, Chat, Web, Page, TLSBurst, Packages)
		requireOneOf(v, key+".proxy", []string{workload.Proxy}, "socks5", "http")
		v.require(workload.Size.IsSet() || (workload.Kind != Download && workload.Kind != Upload), "%s.size is missing", key)
		v.require(workload.Weight >= 0, "%s.weight: %v is negative", key, workload.Weight)
		v.require(workload.Count > 0 && workload.ObjectCount > 0, "%s: count and objects must be positive", key)
	}
	v.cohorts = append(v.cohorts, cohort.Name)
	v.addGroup(cohort.Name, min(cohort.Count, MaxLabCohortSize))
}

func (v *validator) checkEvent(key string, event Event) {
	actions := event.Action.ListValues()
	v.require(len(actions) > 0, "%s.action is missing", key)
	requireOneOf(v, key+".action", actions, append(ListLossActions(), ChangeLink, ChangeAddress, DropMappings, Partition, Censor, PoisonDNS, BreakDNS, Starve, Upgrade, External, Arrive)...)
	v.require(!slices.Contains(actions, Upgrade) || strings.HasPrefix(event.Target, string(Bridge)), "%s.target: only a bridge can be upgraded", key)
	requireOneOf(v, key+".protocol", []string{event.Protocol}, "", "tcp", "udp")
	isLoss := func(action Action) bool { return action == External || slices.Contains(ListLossActions(), action) }
	v.require(event.Spread == 0 || (event.Spread > 0 && len(actions) > 0 && isLoss(actions[0])), "%s.spread: only a loss can be spread, over a positive time", key)
	v.require(event.Count >= 0 && event.Count <= maxCohortSize, "%s.count: %d is not between 0 and %d", key, event.Count, maxCohortSize)
	isCensorTarget := (slices.Equal(actions, []Action{Censor}) || slices.Equal(actions, []Action{PoisonDNS})) && (event.Target == TargetAll || event.Target == TargetSTUN)
	v.require(isCensorTarget || slices.Contains(v.targets, event.Target), "%s.target: %q is no role, cohort, node or site", key, event.Target)
	v.require(event.Clients == "" || slices.Contains(v.targets, event.Clients), "%s.clients: %q is no cohort or node", key, event.Clients)
	v.require(slices.Contains(actions, Censor) || (event.Clients == "" && !event.ClientShare.IsSet()), "%s: only the action %s takes clients and client_share", key, Censor)
	if slices.Contains(actions, Partition) {
		v.require(slices.Contains(v.targets, event.Peer), "%s.peer: %q is no role, cohort, node or site", key, event.Peer)
	}
	if slices.Contains(actions, PoisonDNS) {
		_, err := netip.ParseAddr(event.Answer)
		v.require(err == nil || event.Answer == AnswerNXDomain || event.Answer == AnswerDrop, "%s.answer: %q is not an IP address, %s or %s", key, event.Answer, AnswerNXDomain, AnswerDrop)
		v.require(v.hasDNS, "%s: poison-dns needs the top-level key dns: true", key)
	}
	if slices.Contains(actions, BreakDNS) {
		v.require(v.hasDNS, "%s: break-dns needs the top-level key dns: true", key)
		v.require(event.Delay >= 0, "%s.delay: %v is negative", key, event.Delay)
	}
	if slices.Contains(actions, Arrive) {
		v.require(slices.Contains(v.cohorts, event.Target) && event.Count > 0, "%s: arrive needs a cohort as target and a count", key)
	}
}

func (s *Scenario) validate() error {
	v := &validator{targets: []string{TargetActive}, hasDNS: s.DNS}
	v.require(s.Duration > 0, "duration: a positive value such as 60s is required")
	v.require(s.Scale > 0, "scale: %v is not positive", s.Scale)
	v.require(slices.IsSortedFunc(s.Phases, func(a, b Phase) int { return cmp.Compare(a.Start, b.Start) }), "phases: the start times must ascend")
	v.require(s.Servers.CellSize >= 0, "servers.cell_size must not be negative")
	v.require(min(s.Servers.Brokers, s.Servers.Bridges, s.Servers.Fronts, s.Servers.Probes) > 0, "servers: every count must be at least 1")
	v.require(s.Servers.Gateways == 0 || s.Servers.Gateways > 0 && s.DNS, "servers.gateways: %d needs to be positive, with the top-level key dns: true", s.Servers.Gateways)
	for _, role := range ListRoles() {
		v.addGroup(string(role), min(s.Servers.GetCount(role), MaxLabCohortSize))
	}
	for role := range s.Config {
		requireOneOf(v, "config", []Role{role}, ListRoles()...)
	}
	for role := range s.Environment {
		requireOneOf(v, "environment", []Role{role}, ListRoles()...)
	}
	for index, cohort := range s.Relays {
		key := fmt.Sprintf("relays.%d", index)
		v.checkCohort(key, Relay, cohort.Cohort)
		requireOneOf(v, key+".implementation", cohort.Implementation.ListValues(), NativeRelay, "chromium", "firefox")
		v.require(cohort.SiteCount >= 0, "%s.site_count: %d is negative", key, cohort.SiteCount)
		requireOneOf(v, key+".loss", cohort.Loss.ListValues(), ListLossActions()...)
		for _, capacity := range cohort.Capacity.ListValues() {
			v.require(capacity >= 1 && capacity <= history.MaxMatchesPerRelay, "%s.capacity: %d is not between 1 and %d", key, capacity, history.MaxMatchesPerRelay)
		}
		for _, site := range cohort.Site.ListValues() {
			v.targets = append(v.targets, SitePrefix+site)
		}
	}
	for index, cohort := range s.Clients {
		v.checkCohort(fmt.Sprintf("clients.%d", index), Client, cohort.Cohort)
	}
	v.checkRegions(s)
	for index, event := range s.Timeline {
		v.checkEvent(fmt.Sprintf("timeline.%d", index), event)
	}
	for name, bounds := range s.Expect {
		v.require(bounds.Min != nil || bounds.Max != nil, "expect.%s: min or max is required", name)
	}
	return errors.Join(v.problems...)
}

// Override applies assignments such as "clients.0.link.loss=1%" to a YAML document.
// A value is YAML. Missing keys are created, and an index one past the end appends.
func Override(content []byte, assignments []string) ([]byte, error) {
	if len(assignments) == 0 {
		return content, nil // Line numbers in errors stay those of the file.
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil || len(document.Content) == 0 {
		return nil, cmp.Or(err, errors.New("the scenario is empty"))
	}
	for _, assignment := range assignments {
		path, text, _ := strings.Cut(assignment, "=")
		var value yaml.Node
		if err := yaml.Unmarshal([]byte(text), &value); err != nil || len(value.Content) == 0 {
			return nil, fmt.Errorf("--set %q: expected PATH=VALUE with a YAML value", assignment)
		}
		node := document.Content[0]
		for key := range strings.SplitSeq(path, ".") {
			if node = findChild(node, key); node == nil {
				return nil, fmt.Errorf("--set %q: cannot select %q", assignment, key)
			}
		}
		value.Content[0].Anchor = node.Anchor
		*node = *value.Content[0]
	}
	return yaml.Marshal(&document)
}

func findChild(node *yaml.Node, key string) *yaml.Node {
	switch node.Kind {
	case yaml.MappingNode:
		for index := 0; index < len(node.Content); index += 2 {
			if node.Content[index].Value == key {
				return node.Content[index+1]
			}
		}
		node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key})
	case yaml.SequenceNode:
		index, err := strconv.Atoi(key)
		if err != nil || index < 0 || index > len(node.Content) {
			return nil
		} else if index < len(node.Content) {
			return node.Content[index]
		}
	default:
		return nil
	}
	node.Content = append(node.Content, &yaml.Node{Kind: yaml.MappingNode})
	return node.Content[len(node.Content)-1]
}
