//go:build lab

package promises

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// gatewayTopology gives each client one relay, so that it resumes without a session that could signal.
const gatewayTopology = `dns: true
servers: {brokers: 3, bridges: 3, fronts: 2, gateways: 2, link: {delay: 2ms}}
config: {broker: {random_bridges: true}, client: {max_matches: 1}}
relays: [{count: 8, link: {delay: 5ms..40ms, up: 3Mbit}}]
clients: [{count: 3, nat: port, link: {delay: 5ms..30ms, up: 3Mbit, down: 3Mbit, loss: [0%, 0%, 0.5%]}}]
`

func listGatewayScenarios() []scenario {
	return []scenario{
		{"churn-over-dns", gatewayTopology, *loadDuration, startChurnOverDNS, []string{"streams.complete", "faults"}},
		{"broker-crashes-over-dns", gatewayTopology, *loadDuration, startBrokerCrashesOverDNS, []string{"P7.matches_across_crash"}},
	}
}

// blockFronts drops the clients' packets to every front. It is no fault, so it excuses nothing.
func blockFronts(r *run) {
	var addresses []string
	for _, front := range r.nodes["front"] {
		addresses = append(addresses, front.Address)
	}
	for _, client := range r.nodes["client"] {
		requireNoError(r.t, client.namespace.applyRules(fmt.Sprintf(`table netdev censor {
			chain outgoing { type filter hook egress device eth0 priority 0; ip daddr { %s } drop
			}
		}`, strings.Join(addresses, ","))))
	}
}

func startChurnOverDNS(r *run) {
	blockFronts(r)
	startRelayAndSignalingFaults(r)
	r.repeatFaults(r.nodes["gateway"], 6*time.Second, 6*time.Second, kill, terminate, pause, dropAll, dropIncoming, dropOutgoing)
}

func startBrokerCrashesOverDNS(r *run) {
	blockFronts(r)
	startBrokerCrashes(r)
	for relays := range slices.Chunk(r.nodes["relay"], 4) {
		r.repeatFaults(relays, 2*time.Second, time.Second, kill)
	}
}
