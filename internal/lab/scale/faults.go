package scale

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// fault is what an event of the timeline does to one server.
type fault struct {
	node   string
	role   scenario.Role
	action scenario.Action
	// duration is 0 if the server stays away.
	at, duration time.Duration
}

func getTargetRole(target string) scenario.Role {
	role, _, _ := strings.Cut(target, "-")
	return scenario.Role(role)
}

func isServerTarget(target string) bool {
	return slices.Contains([]scenario.Role{scenario.Broker, scenario.Bridge, scenario.Front, scenario.Probe}, getTargetRole(target))
}

// listFaults returns the servers' faults in order of time. Every host draws the same ones.
func (h *host) listFaults() (faults []fault, err error) {
	for index, event := range h.plan.Timeline {
		if !isServerTarget(event.Target) {
			continue
		}
		role, random := getTargetRole(event.Target), h.newRandom(fmt.Sprint("event ", index))
		var names []string
		for nodeIndex := range h.hosts.listAddresses(role) {
			if name := scenario.GetNodeName(string(role), nodeIndex); event.Target == name || event.Target == string(role) {
				names = append(names, name)
			}
		}
		if len(names) == 0 {
			return nil, fmt.Errorf("timeline.%d.target: the deployment has no %s", index, event.Target)
		}
		event.Busiest = false // Only relays have a load.
		at, targets := scenario.DrawDuration(event.At, random, 0), scenario.SelectTargets(event, random, names, nil)
		for targetIndex, name := range targets {
			faults = append(faults, fault{
				node: name, role: role, action: event.Action.Draw(random),
				at: at + event.GetTargetDelay(targetIndex, len(targets)), duration: scenario.DrawDuration(event.For, random, 0),
			})
		}
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.at, b.at) })
	return faults, nil
}

// isBridgeLoss reports whether a bridge stops without draining.
func (f fault) isBridgeLoss() bool { return f.role == scenario.Bridge && f.action != scenario.Close }

// findBridgeLoss returns the first loss of a bridge.
func (h *host) findBridgeLoss() (fault, bool) {
	index := slices.IndexFunc(h.faults, fault.isBridgeLoss)
	if index < 0 {
		return fault{}, false
	}
	return h.faults[index], true
}

// losesOwner reports whether the user had a session on one of the lost bridges.
func (h *host) losesOwner(u *user) bool {
	return slices.ContainsFunc(h.faults, func(f fault) bool { return f.isBridgeLoss() && h.isOwnedBy(u, f) })
}
