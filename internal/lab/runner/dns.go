package runner

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"pathfrost.org/pathfrost/internal/lab/dns"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

const (
	// domainSuffix is reserved for testing by RFC 2606.
	domainSuffix = ".test"
	originName   = "origin" + domainSuffix
	// stunNameCount is the number of IPv4 STUN addresses of a probe host.
	stunNameCount = 2
	// recursorDelay puts the gateways on another continent than the users' resolver.
	recursorDelay = 30 * time.Millisecond
)

func (l *lab) startResolver() (err error) {
	if !l.scenario.DNS && !slices.ContainsFunc(l.scenario.ListCohorts(), func(c scenario.Cohort) bool { return c.NAT64 }) {
		return nil
	}
	if l.resolver, err = dns.NewResolver(l.network); err != nil {
		return err
	}
	return l.resolver.Attach(l.originHost)
}

// getHostName returns the host part of a server's URL.
func (l *lab) getHostName(server *node) string {
	if l.scenario.DNS {
		return server.name + domainSuffix
	}
	return server.host.GetAddress().String()
}

func getSTUNName(probe *node, index int) string {
	return fmt.Sprintf("stun-%d.%s%s", index+1, probe.name, domainSuffix)
}

// listSTUNNames returns every STUN server as name:port.
func (l *lab) listSTUNNames() (servers []string) {
	for _, probe := range l.listNodes(string(scenario.Probe)) {
		for index := range stunNameCount {
			servers = append(servers, net.JoinHostPort(getSTUNName(probe, index), strconv.Itoa(stunPort)))
		}
	}
	return servers
}

func (l *lab) addDNSRecords(servers []*node) {
	if !l.scenario.DNS {
		return
	}
	l.resolver.SetRecord(originName, l.originHost.GetAddress())
	for _, server := range servers {
		l.resolver.SetRecord(l.getHostName(server), server.host.GetAddress())
	}
	for _, probe := range l.listNodes(string(scenario.Probe)) {
		// The IPv6 address, if there is one, belongs to the first name.
		var records [stunNameCount][]netip.Addr
		for index, address := range listSTUNAddresses(probe) {
			records[index%stunNameCount] = append(records[index%stunNameCount], address.Addr())
		}
		for index, addresses := range records {
			l.resolver.SetRecord(getSTUNName(probe, index), addresses...)
		}
	}
}

// getZone has 14 characters, like a short real one.
func getZone(gateway *node) string { return gateway.name + domainSuffix }

// startRecursor puts Unbound between the lab's resolver and the gateways, if there are any.
func (l *lab) startRecursor() error {
	gateways := l.listNodes(string(scenario.Gateway))
	if len(gateways) == 0 {
		return nil
	}
	host, err := l.network.AddHost(network.HostConfig{Name: "recursor", Link: network.Link{Delay: recursorDelay}})
	if err != nil {
		return err
	}
	unbound := dns.Unbound{Directory: l.getPath(), Address: host.GetAddress(), ServerByZone: map[string]netip.Addr{}}
	for _, gateway := range gateways {
		unbound.ServerByZone[getZone(gateway)] = gateway.host.GetAddress()
		l.resolver.ForwardZone(getZone(gateway), unbound.Address)
	}
	command, err := unbound.NewCommand()
	if err != nil {
		return err
	}
	entry := process.Entry{Role: "recursor", Name: "recursor", Address: unbound.Address.String()}
	if l.isInteractive {
		if entry.Namespace, err = host.PublishName(entry.Name); err != nil {
			return err
		}
	}
	child, err := l.processes.StartCommand(entry, command, host.Enter)
	if err != nil {
		return fmt.Errorf("start unbound for servers.gateways: %w", err)
	}
	return l.processes.WaitForListener(l.ctx, child, host.DialContext, netip.AddrPortFrom(unbound.Address, dnsPort).String())
}

// poisonDNS falsifies the answers that clients get for the target's names. It excuses nothing.
func (l *lab) poisonDNS(f fault) (remove func()) {
	var names []string
	for _, server := range l.selectNodes(f, l.listNodes(f.Target)) {
		names = append(names, l.getHostName(server))
	}
	for _, probe := range l.listNodes(string(scenario.Probe)) {
		if f.Target == scenario.TargetSTUN || slices.Contains(names, l.getHostName(probe)) {
			for index := range stunNameCount {
				names = append(names, getSTUNName(probe, index))
			}
		}
	}
	poison := dns.Poison{IsDropped: f.Answer == scenario.AnswerDrop, Match: func(source netip.Addr, name string) bool {
		n := l.findNode(source)
		return n != nil && n.role == scenario.Client && (f.Target == scenario.TargetAll || slices.Contains(names, name))
	}}
	poison.Answer, _ = netip.ParseAddr(f.Answer) // The other answers have no address.
	return l.resolver.AddPoison(poison)
}

// breakDNS delays or fails every query of the target.
func (l *lab) breakDNS(f fault) (remove func()) {
	nodes := l.selectNodes(f, l.listNodes(f.Target))
	return l.resolver.AddPoison(dns.Poison{Delay: f.Delay, IsFailed: f.Delay == 0, Match: func(source netip.Addr, _ string) bool {
		return slices.Contains(nodes, l.findNode(source))
	}})
}

func (l *lab) addDNSFigures(result *report.Report) {
	if l.resolver == nil {
		return
	}
	for _, role := range scenario.ListRoles() {
		result.Set("dns.queries."+string(role), 0)
	}
	result.Set("dns.signaling_queries", float64(l.resolver.GetForwardedCount()))
	for address, count := range l.resolver.GetQueryCounts() {
		if n := l.findNode(address); n != nil {
			result.Add("dns.queries."+string(n.role), float64(count))
		}
	}
}
