//go:build lab

package command

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// Each entry is a shipped scenario and the overrides that make it small.
func TestSmallScenarios(t *testing.T) {
	t.Parallel()
	oneDownload := []string{"relays.0.count=10", "clients.0.count=1", "clients.0.traffic.0.size=1MB", "expect={streams.complete: {min: 1}, streams.broken: {max: 0}}"}
	runSubtests(t, map[string][]string{
		"good":                                {"clients.0.traffic.0.size=2MB"},
		"faults":                              nil,
		"bench/matching/censor":               oneDownload,
		"bench/matching/censor-large-packets": oneDownload,
		"bench/matching/censor-udp":           {"relays.0.count=4", "duration=35s"},
		"bench/matching/censor-stun":          {"relays.0.count=4", "clients.0.traffic.0.size=100kB"},
		"bench/client/address-change":         {"relays.0.count=9"},
		"bench/matching/nat-ipv6":             nil,
		"bench/matching/nat-matrix": {
			"relays.0.count=11", "clients.0.count=11", "duration=90s", "clients.0.traffic.0.size=50kB",
			"expect={served.share: {min: 1}, classes.wrong: {max: 0}, matches.impossible: {max: 0}}",
		},
		"bench/matching/nat-scarcity": {
			"relays.0.count=6", "relays.0.capacity=2", "relays.0.nat={addr: 1, port: 4, sym-random: 1}",
			"clients.0.count=12", "clients.0.start=0s..10s", "duration=45s",
		},
		"churn": {
			"relays.0.count=10", "relays.0.nat={addr: 1, port: 1}", "relays.0.lifetime=10s..25s", "duration=35s",
			"clients.0.count=1", "clients.1.count=1", "clients.2.count=1", "clients.3.count=1", "clients.4.count=1",
			"expect={stall.count: {min: 3}, streams.broken: {max: 0}, traffic.web.completed: {min: 1}}",
		},
	}, func(t *testing.T, assignments []string) {
		runScenario(t, true, t.Name()[strings.Index(t.Name(), "/")+1:], assignments...)
	})
}

// Without an open relay every offer is refused, so no failed match reveals the block.
func TestBlockedUDPIsReportedWithoutAMatch(t *testing.T) {
	t.Parallel()
	runScenario(t, true, "bench/matching/censor-udp", "relays.0.count=2", "relays.0.nat=port", "duration=25s",
		"expect={clients.udp_warnings: {min: 1}, offers.udp.count: {max: 8}, offers.tcp.count: {max: 10}, slots.seconds: {max: 0}}")
}

// With one relay there is no choice, so the broker must find each pair compatible
// from measured classes, and the pair must connect.
func TestEveryConnectablePairCarriesData(t *testing.T) {
	t.Parallel()
	open, restricted, symmetric := []string{"full", "addr"}, []string{"port", "port-random", "port-collision"}, []string{"sym-random", "sym-sequential"}
	pairs := map[string][2]string{}
	for _, sides := range [][2][]string{{open, open}, {open, restricted}, {open, symmetric}, {restricted, open}, {restricted, restricted}, {symmetric, open}} {
		for _, client := range sides[0] {
			for _, relay := range sides[1] {
				pairs[client+"_"+relay] = [2]string{client, relay}
			}
		}
	}
	delete(pairs, "port-collision_port-collision")
	// These runs are short, so their process starts load the host more than other labs do.
	const parallelPairCount = 2
	runInOrder(t, parallelPairCount, slices.Sorted(maps.Keys(pairs)), func(t *testing.T, name string) {
		pair := pairs[name]
		runScenario(t, true, "good", "clients.0.nat="+pair[0], "relays.0.nat="+pair[1], "relays.0.count=1", "clients.0.traffic.0.size=10kB", "duration=60s")
	})
}

// The client and a relay believe that they are open, and both are symmetric.
func TestWrongClassesAreLearned(t *testing.T) {
	t.Parallel()
	result := runScenario(t, true, "good", "clients.0.traffic.0.size=100kB", "duration=120s",
		"clients.0.nat=sym-random", "clients.0.config={nat_class: open}", "config.broker={allow_unproven_classes: true}",
		"relays=[{name: honest, count: 3, nat: {addr: 1, port: 1, sym-random: 1}}, {name: wrong, count: 1, nat: sym-random, config: {nat_class: open}}]")
	if result.Figures["matches.by_pair.sym-random.addr.carried_data"] == 0 {
		t.Errorf("figures %v, expected data through the one open relay", result.Figures)
	}
}
