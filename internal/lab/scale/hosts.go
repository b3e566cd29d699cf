package scale

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

const hostsFileName = "hosts.json"

// Hosts lists the IP addresses of a run. An address may have several roles, and
// may repeat in a server list to run several nodes.
type Hosts struct {
	Fronts, Brokers, Bridges, Probes []string
	// Clients and Relays each run an equal share of that population.
	Clients, Relays []string
	// BasePort is the first of the consecutive ports that the run uses. Relay
	// hosts serve their records on it, and every host answers echoes.
	BasePort int
	// HasStandby sets the deployment's key standby.
	HasStandby bool
	// CellSize is that of deployment.Spec.SetCellSize.
	CellSize int
}

func (h Hosts) listAddresses(role scenario.Role) []string {
	return map[scenario.Role][]string{
		scenario.Front: h.Fronts, scenario.Broker: h.Brokers, scenario.Bridge: h.Bridges, scenario.Probe: h.Probes, scenario.Client: h.Clients, scenario.Relay: h.Relays,
	}[role]
}

// Prepare writes a deployment for hosts into outputDirectory, which every host
// then needs a copy of. settings adds keys to the servers' configurations, by role.
func Prepare(hosts Hosts, settings map[string]deployment.Settings, outputDirectory string) error {
	var prefixes []string
	for _, text := range slices.Concat(hosts.Fronts, hosts.Brokers, hosts.Bridges, hosts.Probes, hosts.Clients, hosts.Relays) {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return fmt.Errorf("host %q is not an IP address", text)
		}
		prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()).String())
	}
	port := hosts.BasePort
	allocateAddress := func(host string) string {
		port++
		return net.JoinHostPort(host, fmt.Sprint(port))
	}
	listNodes := func(role, scheme string, addresses []string) (nodes []deployment.Node) {
		for index, host := range addresses {
			nodes = append(nodes, deployment.Node{
				Name: fmt.Sprint(role, "-", index+1), URL: scheme + "://" + allocateAddress(host), LinkAddress: allocateAddress(host),
				Settings: deployment.MergeSettings(deployment.Settings{"metrics_listen": allocateAddress(host)}, settings[role]),
			})
		}
		return nodes
	}
	spec := deployment.Spec{
		PrivateCA: true, TestNetwork: true, Standby: &hosts.HasStandby, TrustedFronts: prefixes[:len(hosts.Fronts)],
		Brokers: listNodes("broker", "http", hosts.Brokers), Bridges: listNodes("bridge", "wss", hosts.Bridges),
		Settings: map[string]deployment.Settings{
			"broker": {"allow_private_candidates": true, "random_bridges": true},
			"bridge": {"allow_destinations": prefixes, "drain_timeout": "1s"},
			"probe":  {"allow_private_candidates": true},
		},
	}
	for _, node := range listNodes("front", "https", hosts.Fronts) {
		spec.Fronts = append(spec.Fronts, deployment.Front{Node: node, Host: "broker.invalid"})
	}
	for index, node := range listNodes("probe", "https", hosts.Probes) {
		node.Settings["alternate_port"], node.Settings["check_port"] = port+1, port+2
		port += 2
		spec.Probes = append(spec.Probes, deployment.Probe{Node: node, STUNListen: []string{allocateAddress(hosts.Probes[index])}})
	}
	spec.SetCellSize(hosts.CellSize)
	if _, err := deployment.Generate(spec, outputDirectory); err != nil {
		return err
	}
	content, err := json.Marshal(hosts)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, hostsFileName), content, 0o644)
}

func readHosts(deploymentDirectory string) (hosts Hosts, err error) {
	content, err := os.ReadFile(filepath.Join(deploymentDirectory, hostsFileName))
	if err == nil {
		err = json.Unmarshal(content, &hosts)
	}
	return hosts, err
}
