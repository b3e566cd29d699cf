package runner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// position is one member of the scenario's population. A node that restarts or is
// replaced passes its position to its successor.
type position struct {
	name           string
	role           scenario.Role
	cohort         *scenario.Cohort
	relayCohort    *scenario.RelayCohort
	clientCohort   *scenario.ClientCohort
	nat            scenario.NAT
	getCGNAT       func() (*network.CGNAT, error)
	hasIPv6        bool
	classSource    scenario.ClassSource
	capacity       int
	site           string
	implementation string

	// The fields below are guarded by lab.mutex.
	generation int
	isCensored bool
}

// isSelected reports whether an event's target names the position.
func (p *position) isSelected(target string) bool {
	site, isSite := strings.CutPrefix(target, scenario.SitePrefix)
	return target == string(p.role) || target == p.cohort.Name || target == p.name || (isSite && site == p.site) || target == scenario.RegionPrefix+p.cohort.Region
}

func (p *position) isDirect() bool { return p.clientCohort != nil && p.clientCohort.Direct }

func (l *lab) planServers() (servers []*node) {
	for _, role := range scenario.ListRoles() {
		for index := range l.system.getServerCount(role) {
			cohort := &scenario.Cohort{Name: string(role), Link: l.scenario.Servers.Link, Region: l.scenario.Servers.GetRegion(role, index)}
			servers = append(servers, l.addNode(&position{
				name: scenario.GetNodeName(cohort.Name, index), role: role, cohort: cohort, hasIPv6: role == scenario.Probe && l.hasIPv6(),
			}))
		}
	}
	return servers
}

func (l *lab) hasIPv6() bool {
	return slices.ContainsFunc(l.scenario.ListCohorts(), func(c scenario.Cohort) bool { return c.NAT64 || slices.Contains(c.IPv6.ListValues(), true) })
}

// planCohort returns count more positions of cohort.
func (l *lab) planCohort(role scenario.Role, cohort *scenario.Cohort, count int) []*position {
	firstIndex := 0
	l.update(func() {
		firstIndex, l.positionCounts[cohort] = l.positionCounts[cohort], l.positionCounts[cohort]+count
	})
	random := l.newRandom("cohort", cohort.Name, firstIndex)
	nats, ipv6, classSources := cohort.NAT.Assign(count, random), cohort.IPv6.Assign(count, random), cohort.Class.Assign(count, random)
	cgnatMembers := map[network.RouterType][]*position{}
	positions := make([]*position, count)
	for index := range positions {
		p := &position{
			name: scenario.GetNodeName(cohort.Name, firstIndex+index), role: role, cohort: cohort,
			nat: nats[index], hasIPv6: ipv6[index], classSource: cmp.Or(classSources[index], scenario.MeasuredClass),
		}
		if members := cgnatMembers[p.nat.CGNAT]; len(members)%cohort.HostsPerCGNAT != 0 {
			p.getCGNAT = members[len(members)-1].getCGNAT
		} else if p.nat.CGNAT != "" {
			p.getCGNAT = sync.OnceValues(func() (*network.CGNAT, error) { return l.network.AddCGNAT("cgnat-"+p.name, p.nat.CGNAT, cohort.Router) })
		}
		positions[index], cgnatMembers[p.nat.CGNAT] = p, append(cgnatMembers[p.nat.CGNAT], p)
	}
	return positions
}

func (l *lab) planRelays(cohort *scenario.RelayCohort, count int) (relays []*node) {
	random := l.newRandom("relays", cohort.Name)
	capacities, sites, implementations := cohort.Capacity.Assign(count, random), cohort.Site.Assign(count, random), cohort.Implementation.Assign(count, random)
	for index, p := range l.planCohort(scenario.Relay, &cohort.Cohort, count) {
		p.relayCohort, p.capacity, p.site = cohort, cmp.Or(capacities[index], history.MaxMatchesPerRelay), cmp.Or(sites[index], cohort.DrawSite(random), p.name)
		p.implementation = cmp.Or(implementations[index], scenario.NativeRelay)
		relays = append(relays, l.addNode(p))
	}
	return relays
}

func (l *lab) planClients(cohort *scenario.ClientCohort, count int) (clients []*node) {
	for _, p := range l.planCohort(scenario.Client, &cohort.Cohort, count) {
		p.clientCohort = cohort
		clients = append(clients, l.addNode(p))
	}
	return clients
}

// addNode creates the next node of a position, with no host or process yet.
func (l *lab) addNode(p *position) *node {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := p.name
	p.generation++
	if p.generation > 1 {
		name = fmt.Sprintf("%s.%d", p.name, p.generation)
	}
	n := newNode(l.ctx, p, name)
	n.getBrowser = sync.OnceValues(func() (*browser.Browser, error) { return l.launchBrowser(n) })
	l.nodes = append(l.nodes, n)
	if p.isCensored {
		n.record.Impaired = time.Now()
	}
	return n
}

// listNodes returns the nodes in service that target selects, in order of creation.
func (l *lab) listNodes(target string) (nodes []*node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, n := range l.nodes {
		if n.host != nil && n.record.Stopped.IsZero() && (n.isSelected(target) || (target == scenario.TargetActive && l.isCarryingLocked(n))) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
