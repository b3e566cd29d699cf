//go:build lab

package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	firstSeed          = flag.Uint64("seed", 1, "first seed")
	seedCount          = flag.Uint64("seeds", 1, "number of consecutive seeds for each scenario")
	networkCount       = flag.Int("networks", 20, "networks that run at the same time")
	loadDuration       = flag.Duration("duration", 45*time.Second, "duration of the load in scenarios with repeated faults")
	slack              = flag.Duration("slack", 5*time.Second, "added to each upper time bound for scheduling delay on a loaded host")
	shortOutage        = flag.Duration("short-outage", 50*time.Second, "duration of the outages that every stream must survive")
	binaryDirectory    = flag.String("bin", "../../bin", "directory of pathfrost and pathfrost-lab")
	runsLargeScenarios = flag.Bool("large", false, "also run the scenarios that need many processes, browsers or much CPU time")
	runsAllWithStandby = flag.Bool("standby", false, "repeat every scenario with the standby on, instead of a few")
	runsAllOverTCP     = flag.Bool("tcp", false, "repeat every scenario that can with clients that lack UDP, instead of a few")
	keepsOutput        = flag.Bool("keep", false, "keep history.json and the logs of a scenario that passes")
)

// hangTimeout starts when the load and the faults have ended. It exceeds every documented timeout.
const hangTimeout = 100 * time.Second

// history is everything that the checks read.
type history struct {
	Streams     []*streamRecord
	Faults      []faultRecord
	IdleClients []string // clients that have only idle streams
	Replies     []brokerReply
	Flows       []*flowRecord
	// BufferShares are samples of a bridge's stream buffers, as a fraction of their limit.
	BufferShares []float64
	// HasMemoryPressure allows refused opens, but no reset of an open stream.
	HasMemoryPressure bool
	// HasTooFewSlots allows an open to fail after 75 s in which its client had no relay, but no reset of an open stream.
	HasTooFewSlots bool
	HasLongDrain   bool
	// HasFixedMatches means that no slot is free and no relay fails, so no match may end during a fault.
	HasFixedMatches bool
	// OldProcessTimeout is the bridges' old_process_timeout, or 0 if it exceeds the scenario.
	OldProcessTimeout time.Duration
	// SurvivingPorts has, by bridge, the streams of its newest process when an old one was killed.
	SurvivingPorts map[string][]uint16
	// Mappings has, by node, the first packet of each UDP flow that it sent.
	Mappings map[string][]mappingRecord
	// ScarceSlotCount, if positive, is the capacity that a fault of several relays leaves.
	ScarceSlotCount int
	// HasReachableStandby means that a front always carries sessions, so the loss of every relay is no outage.
	HasReachableStandby bool
	// HasStableSignaling means that no front or client has a fault.
	HasStableSignaling  bool
	HasOnlyBridgeFaults bool
	ServerAddresses     []string
	Events              []event `json:"-"`
	Slack               time.Duration
}

func (h *history) getDrainTimeout() time.Duration {
	if h.HasLongDrain {
		return longDrainTimeout
	}
	return shortDrainTimeout
}

// run is one scenario with one seed.
type run struct {
	t        *testing.T
	random   *rand.Rand // only for the scenario's own goroutine
	nodes    map[string][]*node
	recorder *recorder
	loadEnd  time.Time
	tasks    sync.WaitGroup
	blocked  sync.WaitGroup // streams with a blocked reader

	mutex   sync.Mutex // guards the slices of history that tasks append to
	history history
}

// startTask gives task its own generator, so that its draws do not depend on timing.
func (r *run) startTask(task func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	r.tasks.Go(func() { task(random) })
}

// repeatStreams runs one stream at a time until the load ends.
func (r *run) repeatStreams(client *node, maximumGap time.Duration, planStream func(*rand.Rand) streamPlan) {
	r.startTask(func(random *rand.Rand) {
		for time.Now().Before(r.loadEnd) {
			if !r.recorder.runStream(client, planStream(random)) {
				time.Sleep(200 * time.Millisecond)
			}
			time.Sleep(drawDuration(random, 0, maximumGap))
		}
	})
}

func (r *run) startLongStreams(client *node, kinds ...string) {
	for _, kind := range kinds {
		r.repeatStreams(client, 0, func(*rand.Rand) streamPlan { return planLongStream(kind, time.Until(r.loadEnd)) })
	}
}

// startMixedLoad runs every kind of stream on a client.
func (r *run) startMixedLoad(client *node, maximumGap time.Duration, bulkSize int) {
	r.startLongStreams(client, "chat", "idle", "download", "upload", "http-download")
	for _, kind := range []string{"blocked-application", "blocked-destination"} {
		r.blocked.Go(func() { r.recorder.runStream(client, planLongStream(kind, 0)) })
	}
	for _, maximumSize := range []int{2000, 2000, 70000, bulkSize} {
		r.repeatStreams(client, maximumGap, func(random *rand.Rand) streamPlan { return drawStream(random, maximumSize) })
	}
}

// logResourceUse logs the memory and descriptors of nodes that are never
// restarted, once per tenth of the load. A long run shows whether they grow.
func (r *run) logResourceUse(nodes []*node) {
	const sampleCount = 10
	interval := time.Until(r.loadEnd) / sampleCount
	samples := map[*node]string{}
	for range sampleCount {
		time.Sleep(interval)
		for _, n := range nodes {
			// A process that has exited gives zeros here, and fails the scenario at its end.
			statistics, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", n.PID))
			descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID))
			var virtualPages, residentPages int
			_, _ = fmt.Sscan(string(statistics), &virtualPages, &residentPages)
			samples[n] += fmt.Sprintf(" %d/%d", residentPages*os.Getpagesize()>>20, len(descriptors))
		}
	}
	for _, n := range nodes {
		r.t.Logf("%s resident MiB/descriptors:%s", n.Name, samples[n])
	}
}

// exchangeOnEachClient shows that every client has a working session.
func (r *run) exchangeOnEachClient(kind string) {
	r.forEachNode(r.nodes["client"], func(client *node) error {
		// A first attempt may be sent on a session whose end the client has yet to detect.
		for range 2 {
			if r.recorder.runStream(client, planExchange(kind)) {
				return nil
			}
		}
		return fmt.Errorf("the %s exchange failed twice", kind)
	})
}

func runScenario(t *testing.T, scenario scenario, seed uint64, hasStandby bool) {
	outputDirectory, err := os.MkdirTemp("", fmt.Sprintf("promises-%s-%d-", scenario.name, seed))
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() || *keepsOutput {
			t.Logf("history.json and logs: %s", outputDirectory)
		} else {
			_ = os.RemoveAll(outputDirectory)
		}
	})
	r := &run{t: t, random: rand.New(rand.NewPCG(seed, 0)), history: history{Slack: *slack, SurvivingPorts: map[string][]uint16{}, Mappings: map[string][]mappingRecord{}}}
	r.nodes = startNetwork(t, fmt.Sprintf("seed: %d\nduration: 1s\n%s", seed, scenario.topology), hasStandby, outputDirectory)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	r.recorder = &recorder{
		ctx: ctx, origin: r.nodes["origin"][0], bridgeNames: map[string]string{},
		unblockReaders: make(chan struct{}), reportError: t.Error,
	}
	for _, bridge := range r.nodes["bridge"] {
		r.recorder.bridgeNames[bridge.Address] = bridge.Name
	}
	for _, server := range slices.Concat(r.nodes["bridge"], r.nodes["broker"], r.nodes["front"], r.nodes["probe"], r.nodes["gateway"]) {
		r.history.ServerAddresses = append(r.history.ServerAddresses, server.Address)
	}

	r.forEachNode(r.nodes["client"], func(client *node) error {
		if !strings.HasPrefix(client.Name, tunCohort) {
			return nil
		}
		return client.restartWithTUN()
	})

	if strings.HasSuffix(scenario.name, tcpSuffix) {
		r.forEachNode(r.nodes["client"], func(client *node) error { return client.namespace.applyRules(blockUDPRules) })
	}

	hangTimer := time.AfterFunc(hangTimeout, cancel)
	defer hangTimer.Stop()
	r.exchangeOnEachClient("initial")
	r.loadEnd = time.Now().Add(scenario.duration)
	hangTimer.Reset(scenario.duration + hangTimeout)
	scenario.start(r)
	r.tasks.Wait()
	close(r.recorder.unblockReaders)
	// A bridge may refuse new streams until the blocked readers have released its memory.
	if r.history.HasMemoryPressure {
		r.blocked.Wait()
	}
	r.exchangeOnEachClient("final")
	r.blocked.Wait()
	exitDeadline := time.Now().Add(oldProcessExitTimeout)
	r.recorder.listeners.Wait()

	// A TUN device's UDP flow keeps an old process until it has been idle for two minutes.
	hasTUNFlows := slices.ContainsFunc(r.history.Flows, func(flow *flowRecord) bool { return strings.HasPrefix(flow.Client, tunCohort) })
	for _, nodes := range r.nodes {
		for _, n := range nodes {
			if !n.isRunning() {
				t.Errorf("%s exited by itself; see %s", n.Name, n.getLogPath())
			}
			if !hasTUNFlows && !waitUntil(time.Until(exitDeadline), func() bool { return n.countOldProcesses() == 0 }) {
				t.Errorf("an old process of %s still runs %v after the last stream", n.Name, oldProcessExitTimeout)
			}
		}
	}
	r.history.Streams = r.recorder.streams
	r.history.Events, err = readEvents(r.nodes["origin"][0].logDirectory)
	requireNoError(t, err)
	encoded, err := json.Marshal(r.history)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(outputDirectory, "history.json"), encoded, 0o600))
	reportVerdict(t, checkHistory(&r.history), scenario.requiredFigures)
}

// reportVerdict fails the test on a violation, or if the run never exercised a required figure.
func reportVerdict(t *testing.T, verdict *verdict, requiredFigures []string) {
	for check, messages := range verdict.violations {
		t.Errorf("%s, %d times:\n%s", check, len(messages), strings.Join(messages[:min(len(messages), 4)], "\n"))
	}
	for _, name := range requiredFigures {
		if verdict.counts[name] == 0 {
			t.Errorf("the scenario produced no sample of %q", name)
		}
	}
	t.Log(verdict.formatFigures())
}

func TestPromises(t *testing.T) {
	t.Parallel()
	// Scenarios mostly wait, so their number is not tied to GOMAXPROCS as with t.Parallel.
	semaphore := make(chan struct{}, *networkCount)
	scenarios := slices.Concat(listFaultScenarios(), listShortageScenarios(), listFeatureScenarios(), listBridgeScenarios())
	if *runsLargeScenarios {
		scenarios = slices.Concat(scenarios, listLargeScenarios(), listLargeBridgeScenarios(), listGatewayScenarios())
	}
	type variant struct {
		scenario
		hasStandby bool
	}
	var variants []variant
	// The standby would hide a broken relay path, so every scenario runs without it.
	for _, scenario := range slices.Concat(scenarios, listTCPScenarios(scenarios)) {
		variants = append(variants, variant{scenario, false})
	}
	for _, scenario := range listStandbyScenarios(scenarios) {
		variants = append(variants, variant{scenario, true})
	}
	// The longest start first, so that none is left running alone at the end.
	slices.SortStableFunc(variants, func(a, b variant) int { return cmp.Compare(b.duration, a.duration) })
	var group sync.WaitGroup
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, v := range variants {
			semaphore <- struct{}{}
			group.Go(func() {
				defer func() { <-semaphore }()
				t.Run(fmt.Sprintf("%s/seed=%d/standby=%t", v.name, seed, v.hasStandby), func(t *testing.T) { runScenario(t, v.scenario, seed, v.hasStandby) })
			})
		}
	}
	group.Wait()
}
