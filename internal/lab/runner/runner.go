// Package runner builds a scenario's network, runs its processes, traffic and
// faults, and reports on the result.
package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/censor"
	"pathfrost.org/pathfrost/internal/lab/dns"
	"pathfrost.org/pathfrost/internal/lab/launcher"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/lab/traffic"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	originPort = "7000"
	// stopGracePeriod is short because the run has been measured by then.
	stopGracePeriod = 500 * time.Millisecond
	usageInterval   = time.Second
)

// SnowflakeSystem is the Report.System of a run against Snowflake.
const SnowflakeSystem = "snowflake"

// Options are the inputs of a run that its scenario does not hold.
type Options struct {
	// Binary is the pathfrost command. Browser relays are launched by the
	// pathfrost-lab command beside it, which embeds the page of the same version.
	Binary string
	// SnowflakeDirectory, if set, holds Snowflake's broker, proxy, server and
	// client commands, which then run in place of Pathfrost.
	SnowflakeDirectory string
	// StateDirectory receives keys, configuration and logs. It must be empty or absent.
	StateDirectory string
	// CaptureTarget, if set, selects the nodes whose packets are saved as pcap files.
	CaptureTarget string
}

// lab is one running scenario.
type lab struct {
	scenario *scenario.Scenario
	options  Options
	system   system
	network  *network.Network
	censor   censor.Censor
	// resolver is nil unless the scenario has DNS or NAT64.
	resolver   *dns.Resolver
	processes  launcher.Cluster
	originHost *network.Host
	// isInteractive is true for Up: namespaces have names, and there is no traffic or churn.
	isInteractive bool
	origin        *traffic.Origin
	site          *traffic.Site
	// ctx ends with the run; background holds the goroutines that it stops.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// workloads counts the clients and arrivals that have traffic left.
	workloads sync.WaitGroup
	// nodesByAddress maps a netip.Addr to the newest *node seen there.
	nodesByAddress sync.Map

	// mutex guards the fields below, and the mutable fields of every node.
	mutex          sync.Mutex
	nodes          []*node
	record         analysis.Record
	failures       []string
	positionCounts map[*scenario.Cohort]int
	cleanups       []func()
}

// Run runs the scenario to its end. A broken promise is in the report, not an error.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	l := newLab(ctx, s, options)
	defer l.close()
	if err := l.start(); err != nil {
		return nil, err
	}
	if err := l.startOrigin(); err != nil {
		return nil, err
	}
	_ = backoff.Sleep(l.ctx, s.Warmup)
	monitor, startCPUSeconds := report.NewCPUMonitor(), readCPUSeconds()
	l.play()

	result := report.New(s.Name, s.Seed)
	monitor.Stop(result)
	result.SetRatio("lab.cpu_cores", readCPUSeconds()-startCPUSeconds, time.Since(l.record.Start).Seconds())
	packetCount, latePacketCount := l.network.GetPacketCounts()
	result.Set("lab.packets", float64(packetCount))
	result.SetRatio("lab.late_packet_share", float64(latePacketCount), float64(packetCount))
	result.Summary = append(result.Summary, "lab.late_packet_share")
	l.addDNSFigures(result)
	hostSummary, hostCharts := result.Summary, result.Charts
	result.Summary, result.Charts = nil, nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	result.Failures = append(result.Failures, l.failures...)
	if options.SnowflakeDirectory != "" {
		result.System, l.record.HasSessionPerStream = SnowflakeSystem, true
	}
	analysis.Analyze(&l.record, result)
	result.Summary, result.Charts = append(result.Summary, hostSummary...), append(result.Charts, hostCharts...)
	return result, ctx.Err()
}

// Up starts the scenario's network with no traffic or faults, lists its processes
// in the state directory, and holds it until ctx ends.
func Up(ctx context.Context, s *scenario.Scenario, options Options, onReady func()) error {
	l := newLab(ctx, s, options)
	l.isInteractive = true
	defer l.close()
	if err := l.start(); err != nil {
		return err
	}
	if err := runParallel(l.listNodes(string(scenario.Client)), l.launch); err != nil {
		return err
	}
	if err := l.publishIdleHost(l.originHost, "origin", "origin"); err != nil {
		return err
	}
	_ = backoff.Sleep(ctx, s.Warmup)
	if err := l.processes.WriteTable(options.StateDirectory); err != nil {
		return err
	}
	onReady()
	<-ctx.Done()
	return nil
}

// publishIdleHost lists a host that runs no role. Its entry needs a process inside
// its namespace, for `nsenter -t PID`.
func (l *lab) publishIdleHost(host *network.Host, role, name string) (err error) {
	entry := process.Entry{Role: role, Name: name, Address: host.GetAddress().String()}
	if entry.Namespace, err = host.PublishName(name); err != nil {
		return err
	}
	_, err = l.processes.Start(entry, host.Command(l.ctx, "sleep", "infinity"), nil)
	return err
}

func newLab(ctx context.Context, s *scenario.Scenario, options Options) *lab {
	l := &lab{scenario: s, options: options, network: network.New(s.Seed), positionCounts: map[*scenario.Cohort]int{}}
	l.ctx, l.cancel = context.WithCancel(ctx)
	l.processes.Binary, l.processes.LogDirectory, l.record.Phases = options.Binary, l.getPath(logDirectoryName), s.Phases
	l.system = &pathfrostSystem{lab: l}
	if options.SnowflakeDirectory != "" {
		l.system = &snowflakeSystem{lab: l}
	}
	return l
}

// checkSupport refuses the keys that only `pathfrost-lab scale` implements.
func checkSupport(s *scenario.Scenario) error {
	for _, cohort := range s.ListCohorts() {
		if cohort.Count > scenario.MaxLabCohortSize {
			return fmt.Errorf("cohort %s has %d members, and one machine runs at most %d: set scale, or use `pathfrost-lab scale`", cohort.Name, cohort.Count, scenario.MaxLabCohortSize)
		}
	}
	for _, cohort := range s.Clients {
		if cohort.Lifetime.IsSet() || cohort.RestartEvery > 0 {
			return fmt.Errorf("cohort %s: only `pathfrost-lab scale` supports lifetime and restart_every for clients; use a close event", cohort.Name)
		}
	}
	for index, event := range s.Timeline {
		if slices.Contains(event.Action.ListValues(), scenario.External) {
			return fmt.Errorf("timeline.%d: only `pathfrost-lab scale` supports the action external; use blackhole", index)
		}
	}
	return nil
}

// start creates every host, and runs the servers and relays until they are ready.
func (l *lab) start() (err error) {
	if err := checkSupport(l.scenario); err != nil {
		return err
	}
	if err := l.scenario.ReadTraces(); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(l.options.StateDirectory); len(entries) > 0 {
		return fmt.Errorf("the state directory %s is not empty", l.options.StateDirectory)
	}
	if err := os.MkdirAll(l.getPath(logDirectoryName), 0o755); err != nil {
		return err
	}
	if l.originHost, err = l.network.AddHost(network.HostConfig{Name: "origin", Link: l.scenario.Origin.Link.Draw(l.newRandom("link", "origin"), network.Link{})}); err != nil {
		return err
	}
	if err := l.startResolver(); err != nil {
		return err
	}
	servers := l.planServers()
	for _, server := range servers {
		if err := l.createHost(server); err != nil {
			return err
		}
	}
	l.addDNSRecords(servers)
	if err := l.startRecursor(); err != nil {
		return err
	}
	if err := l.system.prepare(); err != nil {
		return err
	}
	var relays, clients []*node
	for index, cohort := range l.scenario.Relays {
		if !cohort.Start.IsSet() || l.isInteractive {
			relays = append(relays, l.planRelays(&l.scenario.Relays[index], cohort.Count)...)
		}
	}
	for index, cohort := range l.scenario.Clients {
		clients = append(clients, l.planClients(&l.scenario.Clients[index], cohort.Count)...)
	}
	if err := runParallel(slices.Concat(relays, clients), l.createHost); err != nil {
		return err
	}
	l.blockDirectAccess()
	if err := runParallel(servers, l.launch); err != nil {
		return err
	}
	var launches errgroup.Group
	for index, relay := range relays {
		_ = backoff.Sleep(l.ctx, l.system.getRelayStagger(len(relays))*time.Duration(min(index, 1)))
		launches.Go(func() error { return l.launch(relay) })
	}
	return launches.Wait()
}

// play runs from time 0 until the duration has passed or the traffic has finished.
func (l *lab) play() {
	l.record.Start = time.Now()
	l.sampleUsage()
	clients := l.listNodes(string(scenario.Client))
	for _, relay := range l.listNodes(string(scenario.Relay)) {
		l.scheduleRelay(relay)
	}
	for _, cohort := range l.scenario.Relays {
		if cohort.Start.IsSet() {
			l.addArrivals(cohort.Name, cohort.Count)
		}
	}
	for index, event := range l.scenario.Timeline {
		l.scheduleEvent(index, event)
	}
	for _, client := range clients {
		l.scheduleClient(client)
	}
	finished := make(chan struct{})
	go func() {
		l.workloads.Wait()
		close(finished)
	}()
	deadline, ticker := time.After(l.scenario.Duration), time.NewTicker(usageInterval)
	defer ticker.Stop()
	for isRunning := true; isRunning; l.sampleUsage() {
		select {
		case <-ticker.C:
			continue
		case <-deadline:
		case <-finished:
		case <-l.ctx.Done():
		}
		isRunning = false
	}
	l.update(func() { l.record.End = time.Now() })
	l.cancel()
	<-finished
	l.background.Wait()
	streams := l.origin.Close()
	streams.Faults = l.record.History.Faults
	l.record.History, l.record.CensoredPacketCount = streams, l.censor.GetDroppedPacketCount()
}

func (l *lab) close() {
	l.cancel()
	l.background.Wait()
	l.processes.Stop(stopGracePeriod)
	for _, cleanup := range l.cleanups {
		cleanup()
	}
	l.network.Close()
}

// update runs change with the mutex held.
func (l *lab) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

// runAfter calls action after delay, unless the run ends first.
func (l *lab) runAfter(delay time.Duration, action func()) {
	l.background.Go(func() {
		if backoff.Sleep(l.ctx, delay) == nil {
			action()
		}
	})
}

// recordFailure fails the run, unless err is nil or the run has ended.
func (l *lab) recordFailure(err error) {
	if err != nil && l.ctx.Err() == nil {
		l.update(func() { l.failures = append(l.failures, err.Error()) })
	}
}

// newRandom returns a generator that depends only on the seed and on its purpose,
// so that one part of a scenario does not change the draws of another.
func (l *lab) newRandom(purpose ...any) *rand.Rand {
	return l.network.NewRandom(fmt.Sprintln(purpose...))
}

func (l *lab) getPath(elements ...string) string {
	return filepath.Join(append([]string{l.options.StateDirectory}, elements...)...)
}

func runParallel(nodes []*node, action func(*node) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.NumCPU())
	for _, n := range nodes {
		group.Go(func() error { return action(n) })
	}
	return group.Wait()
}
