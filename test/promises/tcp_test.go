//go:build lab

package promises

import (
	"slices"
	"strings"
)

// tcpSuffix ends the name of a scenario whose clients get blockUDPRules.
const tcpSuffix = "-over-tcp"

// blockUDPRules leave a client only DNS of all UDP.
const blockUDPRules = `table inet no_udp {
	chain outgoing { type filter hook postrouting priority 0; oifname "eth0" udp dport != 53 drop; }
	chain incoming { type filter hook prerouting priority 0; iifname "eth0" udp sport != 53 drop; }
}`

// listTCPScenarios returns twins of scenarios in which every client loses UDP for good before the
// load starts, and every relay has a public address. Only TCP carriers can then keep the promises.
func listTCPScenarios(scenarios []scenario) (twins []scenario) {
	names := []string{"churn", "features"}
	// These need the routers of their relays, or relays in browsers.
	excluded := []string{"paced-punching", "ipv6-carriers", "browsers"}
	// These allow no match to end, so their clients must not start with one over UDP.
	fullPools := []string{"redials", "last-relay"}
	for _, twin := range scenarios {
		if slices.Contains(excluded, twin.name) || (!*runsAllOverTCP && !slices.Contains(names, twin.name)) {
			continue
		}
		twin.topology = strings.ReplaceAll(twin.topology, "nat: {none: 1, port: 1}", "nat: none")
		if slices.Contains(fullPools, twin.name) {
			twin.topology = strings.ReplaceAll(twin.topology, "nat: port", "nat: blocked")
		}
		twin.name += tcpSuffix
		twins = append(twins, twin)
	}
	return twins
}
