//go:build lab

package promises

import (
	"slices"
	"time"
)

// listStandbyScenarios returns those of scenarios that also run with the standby on, and those that need it.
func listStandbyScenarios(scenarios []scenario) []scenario {
	names := []string{"churn", "crashes", "client-outages", "bridge-outages", "pool-outage", "upgrades", "features"}
	twins := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool { return !*runsAllWithStandby && !slices.Contains(names, s.name) })
	topology := formatTopology("{count: 4}", 3, "link: {delay: 5ms..30ms, up: 3Mbit, down: 3Mbit, loss: [0%, 0%, 0.5%]}")
	return append(twins, scenario{"long-pool-outage", topology, outageStart + longOutage + 3*time.Second, startLongPoolOutage, []string{"streams.complete", "faults"}})
}

// startLongPoolOutage removes every relay for longer than the resume window, while one front
// at a time fails. The standby is the only path, and no stream may break.
func startLongPoolOutage(r *run) {
	r.history.HasReachableStandby = true
	for _, client := range r.nodes["client"] {
		startOutageLoad(r, client)
	}
	r.scheduleFault(outageStart, drawOne(r.random, pause, dropAll, kill), longOutage, r.nodes["relay"]...)
	r.repeatFaults(r.nodes["front"], 8*time.Second, 10*time.Second, kill, terminate, pause, dropAll, dropIncoming, dropOutgoing)
}
