//go:build lab

package command

import (
	"path/filepath"
	"testing"
)

// Each scenario that cuts relays or disturbs a bridge runs again with the standby on. It keeps its
// own expectations, unless they describe an outage that the standby hides.
func TestRegressionScenariosWithStandby(t *testing.T) {
	t.Parallel()
	runSubtests(t, map[string][]string{
		"bridge-upgrade": nil, "client-drain-full-pool": nil, "client-last-relay": nil, "client-owner-loss": nil, "client-owner-partition": nil,
		"client-throttled-flows": nil, "ingress-loss": nil, "nat-paced-outage": nil, "nat-paced-relay-leaves": nil, "nat-udp-block": nil, "small-mtu": nil,
		// A client takes 2 s to notice the block and get a spare, and a busy host adds to that.
		"blocked-fronts":   {"timeline.1.at=20s", "timeline.2.at=21s"},
		"client-udp-block": {"duration=24s", "expect={traffic.download.completed: {min: 3}, standby.byte_share: {min: 1}}"},
		"stall-of-cut-relays": {
			"servers.cdn={cut: 2%, repeat: 2%}",
			"expect={streams.broken: {max: 0}, stall.by_kind.censor.count: {min: 1}, stall.by_kind.partition.count: {min: 1}, standby.byte_share_after_startup: {min: 0.001}}",
		},
	}, func(t *testing.T, assignments []string) {
		runScenario(t, true, "regression/"+filepath.Base(t.Name()), append(assignments, "deployment.standby=true")...)
	})
}
