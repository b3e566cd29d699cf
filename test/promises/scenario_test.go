//go:build lab

package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// outageStart lets the streams open and the spares attach first.
	outageStart = 8 * time.Second
	// borderlineOutage ends while the two ends may disagree about whether the session has expired.
	borderlineOutage = 61 * time.Second
	// longOutage outlasts the client's deadline, with its idle detection time and the default slack.
	longOutage = 82 * time.Second
)

const lateReadersTopology = `servers: {brokers: 3, bridges: 3, fronts: 2, link: {delay: 2ms}}
config: {broker: {random_bridges: true}, bridge: {drain_timeout: 12s}, client: {idle_timeout: 1s}}
relays: [{count: 5}]
clients: [{count: 6, nat: port}, {name: client-tun, count: 2, nat: port}]
`

type scenario struct {
	name            string
	topology        string
	duration        time.Duration
	start           func(*run)
	requiredFigures []string
}

func formatTopology(relays string, clientCount int, clientKeys string) string {
	return fmt.Sprintf(`servers: {brokers: 3, bridges: 3, fronts: 2, link: {delay: 2ms}}
config:
  broker: {random_bridges: true}
  bridge: {drain_timeout: %v}
relays: [%s]
clients: [{count: %d, nat: port, %s}]
`, shortDrainTimeout, relays, clientCount, clientKeys)
}

func listFaultScenarios() []scenario {
	const (
		relays     = "{count: 8, nat: {none: 1, port: 1}, link: {delay: 5ms..40ms, up: 3Mbit}}"
		clientLink = "link: {delay: 5ms..30ms, up: 3Mbit, down: 3Mbit, loss: [0%, 0%, 0.5%]}"
	)
	standard := formatTopology(relays, 3, clientLink)
	outageDuration := outageStart + longOutage + 3*time.Second
	return []scenario{
		{"steady", formatTopology("{count: 3}", 1, "link: {up: 20Mbit, down: 20Mbit}"), *loadDuration / 2, startSteady, []string{"P3.replies_before_reset"}},
		{"churn", standard, *loadDuration, startChurn, []string{"streams.complete", "faults"}},
		{"crashes", standard, *loadDuration, startCrashes, []string{"streams.broken"}},
		{"client-outages", formatTopology(relays, 9, clientLink), outageDuration, startClientOutages, []string{"outage.survived", "outage.application_report_s", "outage.destination_report_s"}},
		{"bridge-outages", formatTopology(relays, 5, clientLink), outageDuration, startBridgeOutages, []string{"owner_loss.open_s"}},
		{"pool-outage", standard, outageStart + *shortOutage + 3*time.Second, startPoolOutage, []string{"outage.survived", "P5.poll_age_s"}},
		{"scarcity", formatTopology("{name: scarce, count: 2, capacity: {1: 1, 2: 1}}, {count: 3}", 6, clientLink), 35 * time.Second, startScarcity, []string{"P4.scarce_clients_served", "P6.refusal_s", "P6.burst_refusal_s"}},
		{"late-readers", lateReadersTopology, *loadDuration, startLateReaders, []string{"streams.complete", "streams.complete.tun"}},
		{"dial-crashes", strings.Replace(formatTopology("{count: 4}", 3, ""), "delay: 2ms", "delay: 20ms", 1), *loadDuration / 2, startDialCrashes, []string{"streams.broken"}},
		{"broker-crashes", formatTopology("{count: 5, link: {delay: 60ms}}", 4, "config: {idle_timeout: 1s}"), *loadDuration, startBrokerCrashes, []string{"P7.matches_across_crash"}},
		// With no second slot, a new hand-out cannot hide a lost answer.
		{"last-slot", formatTopology("{count: 1, capacity: 1, link: {delay: 60ms}}", 1, "config: {idle_timeout: 1s, max_matches: 1}"), *loadDuration, startLastSlot, []string{"P7.matches_across_crash"}},
	}
}

// startSteady has no faults, and enough streams to hit races at their ends.
func startSteady(r *run) {
	r.history.HasStableSignaling = true
	for range 2 {
		r.startMixedLoad(r.nodes["client"][0], 20*time.Millisecond, 1<<20)
	}
}

// startRelayAndSignalingFaults injects faults that must break no stream.
func startRelayAndSignalingFaults(r *run) {
	for relays := range slices.Chunk(r.nodes["relay"], 2) {
		r.repeatFaults(relays, 2*time.Second, 8*time.Second, kill, kill, terminate, pause, dropAll, dropIncoming, dropOutgoing, dropLarge)
	}
	r.repeatFaults(r.nodes["broker"], 4*time.Second, 6*time.Second, kill, terminate, pause, dropAll, dropOutgoing, dropPeers)
	r.repeatFaults(r.nodes["front"], 6*time.Second, 6*time.Second, kill, terminate, pause, dropAll, dropIncoming)
	for _, client := range r.nodes["client"] {
		r.startMixedLoad(client, 300*time.Millisecond, 500<<10)
	}
}

func startChurn(r *run) {
	r.startTask(func(*rand.Rand) { r.logResourceUse(slices.Concat(r.nodes["bridge"], r.nodes["client"])) })
	startRelayAndSignalingFaults(r)
	r.repeatFaults(r.nodes["bridge"], 8*time.Second, 8*time.Second, pause, dropAll, dropIncoming, dropOutgoing, dropPeers)
	r.repeatFaults(r.nodes["client"], 8*time.Second, 8*time.Second, pause, dropAll, dropIncoming, dropOutgoing, dropLarge)
}

func startCrashes(r *run) {
	startRelayAndSignalingFaults(r)
	r.repeatFaults(r.nodes["bridge"], 10*time.Second, 6*time.Second, kill, kill, terminate)
	r.repeatFaults(r.nodes["client"][:1], 20*time.Second, 2*time.Second, kill, terminate)
}

// startOutageLoad keeps streams of every state open, and opens more during the outage.
func startOutageLoad(r *run, client *node) {
	r.startLongStreams(client, "chat", "idle", "download", "upload", "http-download")
	for range 2 {
		r.repeatStreams(client, time.Second, func(random *rand.Rand) streamPlan { return drawStream(random, 70000) })
	}
	r.startTask(func(random *rand.Rand) {
		for time.Now().Before(r.loadEnd) {
			plan := drawStream(random, 20000)
			r.tasks.Go(func() { r.recorder.runStream(client, plan) })
			time.Sleep(drawDuration(random, 0, 3*time.Second))
		}
	})
}

func startClientOutages(r *run) {
	// Two outages that exceed the window only in sum: the traffic between them must restart it.
	interrupted := r.nodes["client"][0]
	startOutageLoad(r, interrupted)
	r.startTask(func(random *rand.Rand) {
		for _, gap := range []time.Duration{outageStart, 15 * time.Second} {
			time.Sleep(gap)
			r.injectFault(drawOne(random, dropAll, dropIncoming, dropOutgoing, pause), 33*time.Second, interrupted)
		}
	})
	for index, client := range r.nodes["client"][1:] {
		drop := drawOne(r.random, dropAll, dropIncoming, dropOutgoing, dropLarge)
		borderline := borderlineOutage + drawDuration(r.random, -3*time.Second, 8*time.Second)
		// Small probes of an idle session pass dropLarge, so it is no outage for one.
		idleDrop := drawOne(r.random, dropAll, dropIncoming, dropOutgoing)
		action := []action{drop, pause, idleDrop, drop, pause, drop, pause, idleDrop}[index]
		duration := []time.Duration{*shortOutage, *shortOutage, *shortOutage, borderline, borderline, longOutage, longOutage, longOutage}[index]
		if index == 2 || index == 7 {
			r.history.IdleClients = append(r.history.IdleClients, client.Name)
			r.startLongStreams(client, "idle")
		} else {
			startOutageLoad(r, client)
		}
		r.scheduleFault(outageStart+drawDuration(r.random, 0, time.Second), action, duration, client)
	}
}

// startBridgeOutages leaves one node running, so new streams have somewhere to go.
func startBridgeOutages(r *run) {
	r.history.HasOnlyBridgeFaults = true
	for _, client := range r.nodes["client"] {
		startOutageLoad(r, client)
	}
	bridges := r.nodes["bridge"]
	r.scheduleFault(outageStart, drawOne(r.random, pause, dropAll, dropIncoming, dropOutgoing), *shortOutage, bridges[0])
	r.scheduleFault(outageStart, drawOne(r.random, kill, pause, dropAll, dropIncoming, dropOutgoing), drawOne(r.random, borderlineOutage, longOutage), bridges[1])
}

// startPoolOutage removes every relay. Before that it pauses all fronts or all
// brokers, so that polls wait in their socket buffers until they are stale.
func startPoolOutage(r *run) {
	for _, client := range r.nodes["client"] {
		startOutageLoad(r, client)
	}
	r.scheduleFault(0, pause, outageStart+33*time.Second, r.nodes[drawOne(r.random, "front", "broker")]...)
	r.scheduleFault(outageStart, drawOne(r.random, pause, dropAll, kill), *shortOutage, r.nodes["relay"]...)
}

// startScarcity leaves six clients three slots, and then overloads a broker.
func startScarcity(r *run) {
	r.history.HasStableSignaling, r.history.ScarceSlotCount = true, 3
	for _, client := range r.nodes["client"] {
		r.startLongStreams(client, "chat")
	}
	ordinaryRelays := slices.DeleteFunc(slices.Clone(r.nodes["relay"]), func(n *node) bool { return strings.HasPrefix(n.Name, "scarce") })
	r.scheduleFault(2*time.Second, kill, 25*time.Second, ordinaryRelays...)
	r.startTask(func(random *rand.Rand) {
		time.Sleep(15 * time.Second)
		r.sendOfferBurst(random, r.nodes["front"][0], r.nodes["broker"][0], 1, 0)
	})
}

// startBrokerCrashes kills a broker as soon as it hands out a poll, before the
// relay's answer can arrive. The short idle_timeout makes most streams need an
// offer, and makes others race with the closing of their session.
func startBrokerCrashes(r *run) {
	r.history.HasStableSignaling = true
	for _, client := range r.nodes["client"] {
		r.repeatStreams(client, 3*time.Second, func(random *rand.Rand) streamPlan { return drawStream(random, 20000) })
	}
	r.startTask(func(random *rand.Rand) {
		for time.Now().Before(r.loadEnd) {
			broker := drawOne(random, r.nodes["broker"]...)
			if broker.waitForEvent("poll_handed_out", 2*time.Second) {
				time.Sleep(drawDuration(random, 0, 120*time.Millisecond))
				r.injectFault(kill, drawDuration(random, 0, time.Second), broker)
				time.Sleep(2 * time.Second)
			}
		}
	})
}

// startLastSlot pauses one to three brokers as soon as the only relay takes an
// offer, and kills them once it has sent its answer. No other request of the
// client is waiting for that answer, so it must be kept until one comes.
func startLastSlot(r *run) {
	r.history.HasStableSignaling = true
	r.startTask(func(*rand.Rand) {
		relayLog := r.nodes["relay"][0].getLogPath()
		for time.Now().Before(r.loadEnd) {
			r.recorder.runStream(r.nodes["client"][0], planExchange("exchange"))
			// Each stream needs a new match.
			waitUntil(time.Until(r.loadEnd), func() bool {
				return countInFile(relayLog, "match_ended") == countInFile(relayLog, "match_started")
			})
		}
	})
	r.startTask(func(random *rand.Rand) {
		brokers := r.nodes["broker"]
		for time.Now().Before(r.loadEnd) {
			if !r.nodes["relay"][0].waitForEvent("match_started", 2*time.Second) {
				continue
			}
			targets := brokers[random.IntN(len(brokers)):]
			r.forEachNode(targets, func(broker *node) error { return r.applyAction(pause, broker) })
			time.Sleep(drawDuration(random, 200*time.Millisecond, 600*time.Millisecond))
			r.injectFault(kill, drawDuration(random, 0, time.Second), targets...)
			time.Sleep(3 * time.Second)
		}
	})
}

// startLateReaders lets the far endpoint acknowledge a whole stream that its
// reader has yet to read. The session then closes as idle, or its bridge drains.
func startLateReaders(r *run) {
	for _, n := range slices.Concat(r.nodes["client"], r.nodes["bridge"], r.nodes["origin"]) {
		requireNoError(r.t, n.namespace.limitSocketBuffers(16<<10))
	}
	for _, client := range r.nodes["client"] {
		r.repeatStreams(client, 8*time.Second, func(random *rand.Rand) streamPlan {
			sender := endpointPlan{ByteCount: drawOne(random, 40, 90, 200, 300) << 10, ChunkSize: 16 << 10}
			// The delay exceeds resetDrain, and is below shortDrainTimeout.
			reader := endpointPlan{ReadDelay: 9 * time.Second}
			if random.IntN(2) == 0 {
				return streamPlan{"late-reader/application", socks, reader, sender}
			}
			return streamPlan{"late-reader/destination", socks, sender, reader}
		})
	}
	r.repeatFaults(r.nodes["bridge"], 10*time.Second, 0, terminate)
}

// startDialCrashes kills bridges that have connections which they have yet to
// see: each is paused first, and its kernel completes the dials in progress.
func startDialCrashes(r *run) {
	for _, client := range r.nodes["client"] {
		for range 4 {
			r.repeatStreams(client, 20*time.Millisecond, func(*rand.Rand) streamPlan { return planExchange("exchange") })
		}
	}
	r.startTask(func(random *rand.Rand) {
		for time.Until(r.loadEnd) > 4*time.Second {
			time.Sleep(drawDuration(random, 2*time.Second, 3*time.Second))
			bridge := drawOne(random, r.nodes["bridge"]...)
			if err := bridge.process.Signal(syscall.SIGSTOP); err != nil {
				r.t.Error(err)
			}
			time.Sleep(100 * time.Millisecond)
			r.injectFault(kill, 0, bridge)
		}
	})
}
