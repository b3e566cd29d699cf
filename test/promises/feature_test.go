//go:build lab

package promises

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// tunCohort is the name of the clients that take their whole host.
	tunCohort = "client-tun"
	// originName resolves in a topology with `dns: true`.
	originName        = "origin.test"
	originIPv6Address = "2001:db8:ffff::1"

	// The values of streamRecord.AddressType.
	hostName    = "name"
	ipv6Address = "ipv6"
)

const (
	// Symmetric routers on both sides leave client-ipv6 and relay-ipv6 only IPv6 to reach each other.
	featuresTopology = `servers: {brokers: 2, bridges: 2, fronts: 2, link: {delay: 2ms}}
dns: true
config: {broker: {random_bridges: true}}
relays:
  - {count: 4, link: &link {delay: 5ms..20ms}}
  - {name: relay-ipv6, count: 2, nat: sym-random, ipv6: true, link: *link}
clients:
  - {count: 1, nat: port, link: *link}
  - {name: client-ipv6, count: 1, nat: sym-random, ipv6: true, link: *link}
  - {name: client-nat64, count: 1, nat: port, nat64: true, link: *link}
  - {name: client-tun, count: 2, nat: port, link: *link}
`
	ipv6CarriersTopology = `servers: {link: {delay: 2ms}}
relays: [{count: 4, nat: sym-random, ipv6: true, link: &link {delay: 5ms..20ms}}]
clients: [{count: 2, nat: sym-random, ipv6: true, link: *link}]
`
	browsersTopology = `servers: {bridges: 2, link: {delay: 2ms}}
config: {broker: {random_bridges: true}}
relays: [{count: 4, nat: port, implementation: {chromium: 1, firefox: 1}, link: &link {delay: 5ms..20ms}}]
clients: [{count: 3, nat: port, link: *link}]
`
	poorLinksTopology = `servers: {bridges: 2, link: {delay: 2ms}}
config: {broker: {random_bridges: true}}
relays: [{count: 8, link: {delay: 5ms..40ms, up: log(1Mbit..10Mbit)}}]
clients:
  - {name: client-lossy, count: 1, nat: port, link: {delay: 50ms, up: 2Mbit, down: 2Mbit, loss: 10%}}
  - {name: client-bursts, count: 1, nat: port, link: {delay: 50ms, up: 2Mbit, down: 2Mbit, loss: 5%, burst: 300ms}}
  - {name: client-jitter, count: 1, nat: port, link: {delay: 30ms, jitter: 200ms, up: 2Mbit, down: 2Mbit}}
  - {name: client-deep-queue, count: 1, nat: port, link: {delay: 50ms, up: 128kbit, down: 2Mbit, queue: 5s}}
  - {name: client-short-queue, count: 1, nat: port, link: {delay: 80ms, up: 2Mbit, down: 2Mbit, queue: 10ms}}
  - {name: client-distant, count: 1, nat: port, link: {delay: 700ms, up: 1Mbit, down: 2Mbit, loss: 1%}}
`
	// The clients need every slot.
	manySessionsTopology = `servers: {brokers: 3, bridges: 3, fronts: 2, link: {delay: 2ms}}
config: {broker: {random_bridges: true}}
relays: [{count: 30, link: &link {delay: 5ms..40ms}}]
clients: [{count: 120, nat: port, link: *link}]
`
)

func listFeatureScenarios() []scenario {
	return []scenario{
		{"features", featuresTopology, *loadDuration, startFeatures, []string{"streams.complete.name", "streams.complete.ipv6", "streams.complete.tun", "udp.echoed", "faults"}},
	}
}

func listLargeScenarios() []scenario {
	return []scenario{
		{"ipv6-carriers", ipv6CarriersTopology, *loadDuration, startRelayOutages, []string{"large_download.across_fault"}},
		{"browsers", browsersTopology, *loadDuration, startRelayOutages, []string{"large_download.across_fault"}},
		{"paused-readers", pausedReadersTopology, *loadDuration, startPausedReaders, []string{"slow_reader.after_fin_s", "faults"}},
		{"poor-links", poorLinksTopology, 2 * *loadDuration, startPoorLinks, []string{"chat.longest_gap_s", "faults"}},
		{"paced-punching", punchingTopology, 3 * *loadDuration, startPunching, []string{"punching.client_guesses_in_30_s", "punching.relay_guesses_in_10_s", "punching.connected"}},
		{"crowd", manySessionsTopology, 2 * *loadDuration, startManySessions, []string{"large_download.across_fault"}},
	}
}

// restartWithTUN replaces a client by one with a TUN device. The new process
// has an empty /run, so that it cannot reach the host's systemd-resolved.
func (n *node) restartWithTUN() error {
	if err := n.process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	if !waitUntil(startTimeout, func() bool { return !n.isRunning() }) {
		return fmt.Errorf("still running %v after SIGTERM", startTimeout)
	}
	n.arguments = slices.Concat([]string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs none /run && exec "$@"`, "sh"}, n.arguments, []string{"--tun"})
	n.hasTUN = true
	if err := n.restart(); err != nil {
		return err
	}
	if !waitUntil(startTimeout, func() bool { return countInFile(n.getLogPath(), "now goes through Pathfrost") > 0 }) {
		return errors.New("the TUN device is not ready")
	}
	return nil
}

// addIPv6Origin gives each bridge a link to originIPv6Address. The lab's origin has only IPv4.
func (r *run) addIPv6Origin() {
	origin := r.nodes["origin"][0]
	runBatch := func(target *node, format string, arguments ...any) {
		requireNoError(r.t, target.namespace.runCommand(fmt.Sprintf(strings.ReplaceAll(format, "; ", "\n"), arguments...), "ip", "-batch", "-"))
	}
	runBatch(origin, "address add %s/128 dev lo nodad", originIPv6Address)
	for index, bridge := range r.nodes["bridge"] {
		prefix := fmt.Sprintf("2001:db8:ffff:%d::", index+1)
		runBatch(origin, "link add exit%d type veth peer exit netns %s; address add %s1/64 dev exit%[1]d nodad; link set exit%[1]d up", index, bridge.Namespace, prefix)
		runBatch(bridge, "address add %s2/64 dev exit nodad; link set exit up; route add %s via %[1]s1", prefix, originIPv6Address)
		r.recorder.bridgeNames[prefix+"2"] = bridge.Name
	}
}

// startRelayFaults fails up to half of the relays at a time.
func (r *run) startRelayFaults() {
	for relays := range slices.Chunk(r.nodes["relay"], 2) {
		r.repeatFaults(relays, 2*time.Second, 8*time.Second, kill, terminate, pause, dropAll, dropIncoming, dropOutgoing)
	}
}

// startPoorLinks runs bulk transfers in both directions beside a chat, while relays fail. No stream may break or hang.
func startPoorLinks(r *run) {
	r.repeatFaults(r.nodes["relay"], 4*time.Second, 10*time.Second, kill, pause, dropAll, dropLarge)
	bulk := endpointPlan{ByteCount: 300 << 10, ChunkSize: 32 << 10}
	for _, client := range r.nodes["client"] {
		r.startLongStreams(client, "chat")
		r.repeatStreams(client, 0, func(*rand.Rand) streamPlan { return streamPlan{"bulk-download", socks, endpointPlan{}, bulk} })
		r.repeatStreams(client, 0, func(*rand.Rand) streamPlan {
			return streamPlan{"bulk-upload", socks, bulk, endpointPlan{EndTrigger: afterEOF}}
		})
		r.repeatStreams(client, time.Second, func(random *rand.Rand) streamPlan { return drawStream(random, 2000) })
	}
}

// startFeatures runs streams to names and IPv6 addresses, and UDP flows, through
// the proxy and through TUN devices, while relays fail. No stream may break.
func startFeatures(r *run) {
	r.addIPv6Origin()
	r.recorder.addressTypes = []string{"", hostName, ipv6Address}
	r.startRelayFaults()
	for _, client := range r.nodes["client"] {
		r.startMixedLoad(client, 500*time.Millisecond, 200<<10)
		r.startFlow(client)
	}
}

// startRelayOutages partitions one relay after another, which needs no restart of a browser.
func startRelayOutages(r *run) {
	for relays := range slices.Chunk(r.nodes["relay"], 2) {
		r.repeatFaults(relays, 4*time.Second, 10*time.Second, dropAll, dropIncoming, dropOutgoing)
	}
	r.startLargeDownload(r.nodes["client"][0], time.Until(r.loadEnd))
	for _, client := range r.nodes["client"] {
		r.startMixedLoad(client, 300*time.Millisecond, 500<<10)
		r.startFlow(client)
	}
}

// startManySessions fails relays and brokers while there are as many sessions as
// slots. Each failed relay therefore leaves four clients without one.
func startManySessions(r *run) {
	r.history.HasTooFewSlots = true
	for relays := range slices.Chunk(r.nodes["relay"], 6) {
		r.repeatFaults(relays, 4*time.Second, 10*time.Second, kill, terminate, pause, dropAll)
	}
	r.repeatFaults(r.nodes["broker"], 15*time.Second, 6*time.Second, kill, pause)
	r.startLargeDownload(r.nodes["client"][0], time.Until(r.loadEnd))
	for _, client := range r.nodes["client"] {
		r.startLongStreams(client, "chat")
		r.repeatStreams(client, 10*time.Second, func(random *rand.Rand) streamPlan { return drawStream(random, 20000) })
	}
}
