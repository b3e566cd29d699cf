package runner

import (
	"cmp"
	"net/netip"
	"slices"

	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/fingerprint"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

const stunPort, dnsPort = 3478, 53

// findNode returns the newest node seen at address, or nil.
func (l *lab) findNode(address netip.Addr) *node {
	value, _ := l.nodesByAddress.Load(address)
	n, _ := value.(*node)
	return n
}

// blockDirectAccess adds the rule that is always in force.
func (l *lab) blockDirectAccess() {
	var addresses []netip.Addr
	if !l.scenario.HasDirectWorkload() {
		addresses = l.originHost.ListAddresses()
	}
	for _, role := range l.system.listBlockedRoles() {
		for _, server := range l.listNodes(string(role)) {
			addresses = append(addresses, server.host.ListAddresses()...)
		}
	}
	l.censor.AddRule(censor.Rule{Match: censor.MatchAddresses(addresses...)})
}

// addCensorRule applies a censor event. A rule on relays also covers their replacements.
func (l *lab) addCensorRule(f fault) (remove func()) {
	rule := censor.Rule{
		Protocol:      map[string]network.Protocol{"tcp": network.TCP, "udp": network.UDP}[f.Protocol],
		MaxPacketSize: int(f.MaxPacketSize.Draw(f.random, 0)), MaxFlowBytes: int(f.MaxFlowSize.Draw(f.random, 0)), Rate: f.Rate.Draw(f.random, 0),
		RateAfterBytes: int(f.AfterFlowSize.Draw(f.random, 0)), IsPerHost: f.PerClient, SendsResets: f.Reset,
	}
	var clients []*node
	clients, rule.Hosts = l.selectCensoredClients(f)
	if f.StockFingerprints {
		// This rule excuses nothing: the product must pass it unharmed.
		rule.Inspect = func(packet *network.Packet) bool { return fingerprint.IsStock(packet.Payload) }
		f.Undeclared = true
	}
	var affected []*node
	switch f.Target {
	case scenario.TargetAll:
		affected = clients
	case scenario.TargetSTUN:
		rule.Match = func(remote netip.AddrPort) bool { return remote.Port() == stunPort }
	default:
		affected = l.selectNodes(f, l.listNodes(f.Target))
		positions := map[*position]bool{}
		for _, n := range affected {
			positions[n.position] = true
			l.update(func() { n.isCensored = n.isCensored || !f.Undeclared })
		}
		rule.Match = func(remote netip.AddrPort) bool {
			n := l.findNode(remote.Addr())
			return n != nil && positions[n.position]
		}
	}
	if matchTarget := rule.Match; f.ExceptDNS {
		rule.Match = func(remote netip.AddrPort) bool {
			return remote.Port() != dnsPort && (matchTarget == nil || matchTarget(remote))
		}
	}
	for _, n := range affected {
		l.markImpaired(n, f)
	}
	// A rule that is in force before the first client starts takes no relay from it, and
	// one that counts a flow's bytes takes none at this moment.
	if (f.At.IsSet() || f.Every.IsSet()) && rule.Protocol != network.TCP && !f.StockFingerprints && rule.MaxFlowBytes+rule.RateAfterBytes == 0 {
		relays := selectRole(affected, scenario.Relay)
		if f.Target == scenario.TargetAll {
			relays = l.listNodes(string(scenario.Relay))
		}
		l.recordCut(f, relays, clients)
	}
	kind := history.Disconnection
	if rule.Protocol != network.UDP && slices.ContainsFunc(affected, func(n *node) bool { return n.role != scenario.Relay }) {
		kind = history.SignalingOutage
	}
	if rule.Hosts == nil {
		clients = []*node{nil} // One fault concerns every client.
	}
	var endFaults []func()
	for _, client := range clients {
		endFaults = append(endFaults, l.declareFault(f, kind, client))
	}
	removeRule := l.censor.AddRule(rule)
	return func() {
		removeRule()
		for _, endFault := range endFaults {
			endFault()
		}
	}
}

// selectCensoredClients returns the clients of a censor event, and the value of censor.Rule.Hosts.
func (l *lab) selectCensoredClients(f fault) (clients []*node, names map[string]bool) {
	clients = selectRole(l.listNodes(cmp.Or(f.Clients, string(scenario.Client))), scenario.Client)
	if f.Clients == "" && !f.ClientShare.IsSet() {
		return clients, nil
	}
	clients, names = l.selectNodes(fault{Event: scenario.Event{Share: f.ClientShare}, random: f.random}, clients), map[string]bool{}
	for _, client := range clients {
		names[client.record.Name] = true
	}
	return clients, names
}

// listSTUNAddresses returns a probe host's STUN endpoints: all of its addresses
// but the second, which only the prober uses.
func listSTUNAddresses(probe *node) (addresses []netip.AddrPort) {
	for _, address := range slices.Delete(probe.host.ListAddresses(), 1, 2) {
		addresses = append(addresses, netip.AddrPortFrom(address, stunPort))
	}
	return addresses
}

// listProbeAddresses returns the two addresses from which a probe host tests filtering.
func listProbeAddresses(probe *node) []string {
	addresses := probe.host.ListAddresses()
	return []string{addresses[0].String(), addresses[1].String()}
}

// newClassificationBlocker returns a filter that leaves a host its STUN mapping
// but not its class: a relay cannot reach the probers, and a client can reach
// only one STUN address.
func (l *lab) newClassificationBlocker(role scenario.Role) network.Filter {
	reachable := listSTUNAddresses(l.listNodes(string(scenario.Probe))[0])[0]
	return func(packet *network.Packet) bool {
		peer := l.findNode(packet.GetRemote().Addr())
		return peer == nil || peer.role != scenario.Probe || packet.GetRemote() == reachable || (role == scenario.Relay && packet.GetRemote().Port() == stunPort)
	}
}
