package runner

import (
	"encoding/json"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
)

// Every node has its own namespace, so all use the same ports.
const (
	brokerPort     = "8000"
	linkPort       = "7400"
	metricsAddress = "127.0.0.1:9100"
	proxyAddress   = "127.0.0.1:1080"
)

const (
	deploymentDirectoryName = "deployment"
	nodeDirectoryName       = "nodes"
	// relayLaunchInterval keeps hundreds of relays from starting in one burst.
	relayLaunchInterval = 10 * time.Millisecond
)

type pathfrostSystem struct {
	*lab
	deployment *launcher.Deployment
}

func (s *pathfrostSystem) getServerCount(role scenario.Role) int {
	return s.scenario.Servers.GetCount(role)
}

func (*pathfrostSystem) listBlockedRoles() []scenario.Role {
	return []scenario.Role{scenario.Broker, scenario.Bridge}
}

func (*pathfrostSystem) getRelayStagger(int) time.Duration { return relayLaunchInterval }

// getSettings returns the keys that the lab needs of a role, overridden by the scenario's.
func (s *pathfrostSystem) getSettings(role scenario.Role) deployment.Settings {
	settings := deployment.Settings{"log_level": "debug", "log_format": "json", "metrics_listen": metricsAddress}
	hasWrongClass := func(c scenario.RelayCohort) bool { return slices.Contains(c.Class.ListValues(), scenario.WrongClass) }
	if role == scenario.Broker && slices.ContainsFunc(s.scenario.Relays, hasWrongClass) {
		settings["allow_unproven_classes"] = true
	}
	maps.Copy(settings, s.scenario.Config[role])
	return settings
}

// describeServer returns a server's entry in deployment.toml. It has only keys
// that every release knows, so that any binary can be measured.
func (s *pathfrostSystem) describeServer(n *node) deployment.Settings {
	address := n.host.GetAddress().String()
	entry := deployment.Settings{"name": n.name, "url": "https://" + s.getHostName(n), "link_address": net.JoinHostPort(address, linkPort), "settings": s.getSettings(n.role)}
	switch n.role {
	case scenario.Broker:
		entry["url"] = "http://" + net.JoinHostPort(address, brokerPort)
	case scenario.Bridge:
		entry["url"] = "wss://" + s.getHostName(n)
	case scenario.Front:
		entry["host"] = "broker.invalid"
		delete(entry, "link_address")
		if s.scenario.Servers.CDN != nil {
			entry["origin_url"] = "https://" + net.JoinHostPort(s.getHostName(n), cdnOriginPort)
		}
	case scenario.Probe:
		entry["probe_addresses"], entry["stun_listen"] = listProbeAddresses(n), listSTUNAddresses(n)
	case scenario.Gateway:
		entry["zone"], entry["dns_listen"] = getZone(n), []string{net.JoinHostPort(address, "53")}
		delete(entry, "url")
	}
	additions, _ := s.scenario.Deployment[string(n.role)+"s"].(scenario.Settings)
	for key, value := range additions {
		entry[key] = replaceAddressVariable(value, address)
	}
	return entry
}

// replaceAddressVariable replaces $ADDRESS in a string or a list of strings.
func replaceAddressVariable(value any, address string) any {
	switch value := value.(type) {
	case string:
		return strings.ReplaceAll(value, "$ADDRESS", address)
	case []any:
		replaced := make([]any, len(value))
		for index, element := range value {
			replaced[index] = replaceAddressVariable(element, address)
		}
		return replaced
	}
	return value
}

func (s *pathfrostSystem) prepare() (err error) {
	var trustedFronts []string
	for _, front := range s.listNodes(string(scenario.Front)) {
		trustedFronts = append(trustedFronts, front.host.GetAddress().String()+"/32")
	}
	spec := deployment.Settings{"private_ca": true, "test_network": true, "trusted_fronts": trustedFronts}
	if s.scenario.DNS {
		spec["stun_servers"] = s.listSTUNNames()
	}
	maps.Copy(spec, s.scenario.Deployment)
	for _, role := range []scenario.Role{scenario.Broker, scenario.Bridge, scenario.Front, scenario.Probe, scenario.Gateway} {
		var entries []deployment.Settings
		for index, n := range s.listNodes(string(role)) {
			entries = append(entries, s.describeServer(n))
			if cell := s.scenario.Servers.GetCell(index); role == scenario.Broker && cell > 0 {
				entries[index]["cell"] = cell
			}
			if n.cohort.Region != "" && !s.scenario.Servers.OmitsRegions {
				entries[index]["region"] = n.cohort.Region
			}
		}
		if len(entries) > 0 {
			spec[string(role)+"s"] = entries
		}
	}
	// The operator works inside the lab, where the servers' names resolve.
	s.deployment, err = launcher.Initialize(s.originHost.Command(s.ctx, s.options.Binary), spec, s.getPath(deploymentDirectoryName))
	if err != nil || s.scenario.Servers.CDN == nil {
		return err
	}
	return runParallel(s.listNodes(string(scenario.Front)), s.startCDN)
}

func (s *pathfrostSystem) describeProcess(n *node) (*launcher.Node, error) {
	if n.role != scenario.Client && n.role != scenario.Relay {
		description := launcher.NewNode(string(n.role), n.record.Name, s.deployment.GetConfigPath(n.name))
		if n.role == scenario.Bridge {
			description.BridgeStateDirectory = filepath.Dir(s.deployment.GetConfigPath(n.name))
		}
		return &description, nil
	}
	settings := deployment.Settings{"link": s.deployment.Link, "state_directory": "."}
	if n.role == scenario.Client {
		settings["listen"], n.proxyAddress = proxyAddress, proxyAddress
	} else {
		settings["capacity"], settings["site"] = n.capacity, n.site
	}
	if n.classSource == scenario.WrongClass {
		classes := slices.DeleteFunc([]nat.Class{nat.Open, nat.PortRestricted, nat.Symmetric}, func(c nat.Class) bool { return c == n.nat.GetClass() })
		settings["nat_class"] = classes[s.newRandom("class", n.record.Name).IntN(len(classes))].String()
	}
	maps.Copy(settings, s.getSettings(n.role))
	maps.Copy(settings, n.cohort.Config)
	// A relay's successor is another volunteer, so only clients keep their state.
	directoryName := n.record.Name
	if n.role == scenario.Client {
		directoryName = n.name
	}
	configPath := s.getPath(nodeDirectoryName, directoryName, deployment.ConfigFileName)
	content, err := toml.Marshal(settings)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.getPath(nodeDirectoryName, directoryName), 0o700); err != nil {
		return nil, err
	}
	description := launcher.NewNode(string(n.role), n.record.Name, configPath)
	if n.role == scenario.Relay && n.implementation != scenario.NativeRelay {
		description = launcher.NewNode("browser-relay", n.record.Name, configPath, "--browser", n.implementation)
		description.Binary = filepath.Join(filepath.Dir(s.options.Binary), "pathfrost-lab")
	}
	return &description, os.WriteFile(configPath, content, 0o600)
}

func (s *pathfrostSystem) waitUntilReady(n *node) error {
	if n.role == scenario.Client || n.role == scenario.Relay {
		return s.waitForReadySignal(n)
	}
	return s.processes.WaitUntilReady(n.ctx, n.process, s.deployment.GetConfigPath(n.name), n.host)
}

func (s *pathfrostSystem) handleLine(n *node, line []byte) {
	// A field of an unexpected type is skipped, and the rest of the event kept.
	var event analysis.Event
	_ = json.Unmarshal(line, &event)
	if event.Message == "" {
		return
	}
	s.update(func() {
		if s.record.End.IsZero() && !s.isInteractive {
			n.record.Events = append(n.record.Events, event)
		}
	})
	// A relay without UDP may never poll.
	if event.Message == "proxy_listening" || event.Message == "poll_sent" || (event.Message == "relay_started" && n.nat.GetClass() == nat.Unknown) {
		n.setReady()
	}
}
