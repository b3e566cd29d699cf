package scale

import (
	"context"
	"encoding/json"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// HostOptions select one host's part of a run.
type HostOptions struct {
	// DeploymentDirectory is a copy of what Prepare wrote.
	DeploymentDirectory string
	// Address is this host's entry in the lists given to Prepare.
	Address string
	// Start is the scenario's time 0, the same on every host.
	Start time.Time
	// Executable is the pathfrost binary.
	Executable string
	// OutputDirectory gets the result file and the servers' logs.
	OutputDirectory string
}

// ResultFileName is the file that RunHost writes.
const ResultFileName = "result.bin"

type host struct {
	HostOptions
	*recorder
	plan       *Scenario
	hosts      Hosts
	deployment *deployment.Deployment
	// serverEvents also holds the upgrades, which excuse nothing and so are not in faults.
	serverEvents, faults []fault
	// sequentialFlowCount selects the next port of the sequential routers.
	sequentialFlowCount atomic.Int64
}

// RunHost runs every role that this host has, and writes its result.
func RunHost(ctx context.Context, plan *Scenario, options HostOptions) error {
	h := &host{HostOptions: options, recorder: newRecorder(), plan: plan}
	var err error
	if h.hosts, err = readHosts(options.DeploymentDirectory); err != nil {
		return err
	}
	if h.deployment, err = deployment.Open(options.DeploymentDirectory); err != nil {
		return err
	}
	if h.serverEvents, err = h.listFaults(); err != nil {
		return err
	}
	h.faults = slices.DeleteFunc(slices.Clone(h.serverEvents), func(f fault) bool { return f.action == scenario.Upgrade })
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.Go(func() error { return h.runServers(ctx) })
	if index := slices.Index(h.hosts.Relays, h.Address); index >= 0 {
		jobs.Go(func() error { return h.runRelays(ctx, index) })
	}
	if index := slices.Index(h.hosts.Clients, h.Address); index >= 0 {
		jobs.Go(func() error { return h.runClients(ctx, index) })
	}
	if err := jobs.Wait(); err != nil {
		return err
	}
	return h.writeFile(h.OutputDirectory + "/" + ResultFileName)
}

// waitUntil returns false if ctx ends before the scenario's time offset.
func (h *host) waitUntil(ctx context.Context, offset time.Duration) bool {
	return backoff.Sleep(ctx, time.Until(h.Start.Add(offset))) == nil
}

func (h *host) findPhaseAt(at time.Time) string {
	return scenario.FindPhase(h.plan.Phases, at.Sub(h.Start))
}

// newRandom returns a source that depends only on the seed and the name.
func (h *host) newRandom(name string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return rand.New(rand.NewPCG(h.plan.Seed, hash.Sum64()))
}

// drawLink returns a link with one front and one STUN server first, which spreads
// the peers over them as DNS would.
func (h *host) drawLink(random *rand.Rand) string {
	link, fronts := h.deployment.GetLink(), h.deployment.Manifest.Directory.Fronts
	index := random.IntN(len(fronts))
	link.Bootstrap.Fronts = fronts[index : index+1]
	servers := h.deployment.Manifest.Directory.STUNServers
	index = random.IntN(len(servers))
	link.Bootstrap.STUNServers = slices.Concat(servers[index:], servers[:index])
	return link.String()
}

// eventLog keeps the log records of one peer that the analysis reads.
type eventLog struct {
	mutex  sync.Mutex
	events []analysis.Event
}

func (l *eventLog) newLogger() *slog.Logger {
	return slog.New(slog.NewJSONHandler(l, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// Write receives one JSON record.
func (l *eventLog) Write(line []byte) (int, error) {
	var event analysis.Event
	if json.Unmarshal(line, &event) == nil && (event.Match+event.Offer+event.Owner+event.Class != "" || event.TotalBytes > 0) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.events = append(l.events, event)
	}
	return len(line), nil
}

func (l *eventLog) hasEvent(message string) bool {
	return slices.ContainsFunc(l.listEvents(), func(event analysis.Event) bool { return event.Message == message })
}

func (l *eventLog) listEvents() []analysis.Event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.events)
}
