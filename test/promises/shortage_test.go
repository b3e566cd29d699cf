//go:build lab

package promises

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	largeDownload     = "large-download"
	largeDownloadSize = 50_000_000
	slowReader        = "slow-reader-after-close"

	// overloadDuration exceeds the resume window, so a session that takes the overload for an outage breaks.
	overloadDuration = 75 * time.Second
	limitedCPUShare  = 0.03
	limitedLinkRate  = "2mbit"

	// bufferLimit is the documented quarter of memory_limit_mib in memoryTopology.
	bufferLimit = 64 << 20 / 4
	// shortBufferShare is just below the 75% at which sessions above their share must wait.
	shortBufferShare = 0.7
)

const (
	overloadTopology = `servers: {link: {delay: 2ms}}
relays: [{count: 8, link: {delay: 10ms}}]
clients: [{count: 8, nat: port, link: {delay: 10ms}}]
`
	memoryTopology = `servers: {link: {delay: 2ms}}
config: {bridge: {memory_limit_mib: 64}}
relays: [{count: 5, link: {delay: 5ms}}]
clients: [{count: 7, nat: port, link: {delay: 5ms}}]
`
	// The clients hold every slot.
	drainTopology = `servers: {bridges: 2, link: {delay: 2ms}}
config: {bridge: {drain_timeout: 10m}, client: {max_matches: 1}}
relays: [{count: 2, link: {delay: 5ms}}]
clients: [{count: 8, nat: port, link: {delay: 5ms}}]
`
	brokerOverloadTopology = `servers: {link: {delay: 2ms}}
relays: [{count: 3, link: {delay: 5ms}}]
clients: [{count: 4, nat: port, link: {delay: 5ms}}]
`
	pausedReadersTopology = `servers: {bridges: 2, link: {delay: 2ms}}
origin: {link: {delay: 10ms}}
config: {broker: {random_bridges: true}}
relays: [{count: 6, link: {delay: 5ms..20ms}}]
clients: [{count: 2, nat: port, link: &link {delay: 30ms, up: 30Mbit, down: 30Mbit}}, {name: client-tun, count: 1, nat: port, link: *link}]
`
	slowReadersTopology = `servers: {bridges: 2, link: {delay: 2ms}}
origin: {link: {delay: 10ms}}
config: {bridge: {drain_timeout: 10m}, client: {idle_timeout: 1s}}
relays: [{count: 4}]
clients: [{count: 4, nat: port}, {name: client-tun, count: 2, nat: port}]
`
)

func listShortageScenarios() []scenario {
	const overloadScenarioDuration = outageStart + overloadDuration + 3*time.Second
	overloadFigures := []string{"large_download.across_fault"}
	return []scenario{
		{"starved-bridge", overloadTopology, overloadScenarioDuration, func(r *run) { startOverload(r, limitCPU) }, overloadFigures},
		{"congested-bridge", overloadTopology, overloadScenarioDuration, func(r *run) { startOverload(r, limitLink) }, overloadFigures},
		{"memory-pressure", memoryTopology, *loadDuration, startMemoryPressure, []string{"large_download.time_s", "memory.short_samples"}},
		{"full-pool-drain", drainTopology, *loadDuration, startFullPoolDrain, []string{"large_download.across_fault", "owner_loss.open_s"}},
		{"broker-overload", brokerOverloadTopology, 2 * surgeDuration, startBrokerOverload, []string{"P6.burst_overloaded"}},
		{"slow-readers", slowReadersTopology, slowReadDuration, startSlowReaders, []string{"slow_reader.after_fin_s", "P3.replies_before_reset"}},
	}
}

// startLargeDownload sends largeDownloadSize bytes at an even rate over duration, or later if they are delayed.
func (r *run) startLargeDownload(client *node, duration time.Duration) {
	const chunkSize = 50_000
	sender := endpointPlan{ByteCount: largeDownloadSize, ChunkSize: chunkSize, WriteInterval: duration / (largeDownloadSize / chunkSize)}
	r.tasks.Go(func() { r.recorder.runStream(client, streamPlan{largeDownload, socks, endpointPlan{}, sender}) })
}

// startOverload slows the only bridge, while every client downloads without a rate limit of its own.
func startOverload(r *run, action action) {
	// The IPv6 origin has its own link, so limitLink drops no packet to a destination.
	r.addIPv6Origin()
	r.recorder.addressTypes = []string{ipv6Address}
	r.startLargeDownload(r.nodes["client"][0], time.Until(r.loadEnd))
	for _, client := range r.nodes["client"] {
		r.startLongStreams(client, "chat", "upload")
		r.repeatStreams(client, 2*time.Second, func(*rand.Rand) streamPlan {
			return streamPlan{"competing-download", socks, endpointPlan{}, endpointPlan{ByteCount: 1 << 20, ChunkSize: 32 << 10}}
		})
		r.repeatStreams(client, 3*time.Second, func(*rand.Rand) streamPlan { return planExchange("exchange") })
	}
	r.scheduleFault(outageStart, action, overloadDuration, r.nodes["bridge"][0])
}

// startCPUQuota stops process whenever it has used more than share of one core, as a
// cgroup's quota does. Unlike a low priority, this does not depend on the host's load.
func startCPUQuota(process *os.Process, share float64) (end func() error) {
	const sampleInterval, burstDuration = 2 * time.Millisecond, 5 * time.Millisecond
	// This is the clock ID that clock_getcpuclockid(3) returns.
	clockID := int32(^process.Pid<<3 | 2)
	stop, result := make(chan struct{}), make(chan error, 1)
	enforceQuota := func() error {
		var credit, previousUse time.Duration
		for previousTime := time.Now(); ; {
			var use unix.Timespec
			if err := unix.ClockGettime(clockID, &use); err != nil {
				return fmt.Errorf("read the CPU time of process %d: %w", process.Pid, err)
			}
			now := time.Now()
			if previousUse > 0 {
				credit = min(burstDuration, credit+time.Duration(share*float64(now.Sub(previousTime)))-(time.Duration(use.Nano())-previousUse))
			}
			previousTime, previousUse = now, time.Duration(use.Nano())
			signal := syscall.SIGCONT
			if credit < 0 {
				signal = syscall.SIGSTOP
			}
			if err := process.Signal(signal); err != nil {
				return err
			}
			select {
			case <-stop:
				return nil
			case <-time.After(sampleInterval):
			}
		}
	}
	go func() { result <- enforceQuota() }()
	return func() error {
		close(stop)
		return errors.Join(<-result, process.Signal(syscall.SIGCONT))
	}
}

// startMemoryPressure fills the bridge's buffers with the blocked readers of four
// clients. The streams of the other three must complete while those are blocked.
func startMemoryPressure(r *run) {
	const blockedStreamCount = 60
	r.history.HasMemoryPressure = true
	clients := r.nodes["client"]
	r.startLargeDownload(clients[0], time.Until(r.loadEnd))
	for _, client := range clients[1:3] {
		r.startLongStreams(client, "chat", "download", "upload")
		r.repeatStreams(client, time.Second, func(*rand.Rand) streamPlan { return planExchange("exchange") })
	}
	for index := range 4 * blockedStreamCount {
		plan := planLongStream(drawOne(r.random, "blocked-application", "blocked-destination"), 0)
		for _, end := range []*endpointPlan{&plan.Application, &plan.Destination} {
			end.ByteCount, end.Ending = end.ByteCount/2, halfClose
		}
		delay := drawDuration(r.random, 2*time.Second, 6*time.Second)
		r.blocked.Go(func() {
			time.Sleep(delay)
			r.recorder.runStream(clients[3+index%4], plan)
		})
	}
	for _, n := range slices.Concat(clients[3:], r.nodes["origin"]) {
		requireNoError(r.t, n.namespace.limitSocketBuffers(64<<10))
	}
	r.tasks.Go(func() {
		for ; time.Now().Before(r.loadEnd); time.Sleep(time.Second) {
			byteCount, err := readMetric(r.nodes["bridge"][0], "pathfrost_bridge_buffer_bytes")
			if err != nil {
				r.t.Error(err)
				return
			}
			r.mutex.Lock()
			r.history.BufferShares = append(r.history.BufferShares, byteCount/bufferLimit)
			r.mutex.Unlock()
		}
	})
}

// readMetric reads a metric without labels from the address that the lab gives every node.
func readMetric(target *node, name string) (float64, error) {
	conn, err := target.namespace.dial("127.0.0.1:9100")
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(startTimeout))
	if _, err := io.WriteString(conn, "GET /metrics HTTP/1.0\r\n\r\n"); err != nil {
		return 0, err
	}
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if value, isFound := strings.CutPrefix(lines.Text(), name+" "); isFound {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", target.Name, name)
}

// findOwner returns the bridge that last dialed for client.
func (r *run) findOwner(client *node) *node {
	name, _ := r.recorder.lastOwners.Load(client.Name)
	index := slices.IndexFunc(r.nodes["bridge"], func(bridge *node) bool { return bridge.Name == name })
	if index < 0 {
		r.t.Fatalf("no bridge has dialed for %s", client.Name)
	}
	return r.nodes["bridge"][index]
}

// startFullPoolDrain drains the owner of a large download while no slot is free.
func startFullPoolDrain(r *run) {
	r.history.HasLongDrain, r.history.HasOnlyBridgeFaults = true, true
	downloader := r.nodes["client"][0]
	r.startLargeDownload(downloader, time.Until(r.loadEnd))
	r.startLightLoad()
	r.scheduleFault(outageStart, terminate, 0, r.findOwner(downloader))
}

// slowReadDuration exceeds the 60 s for which a closed stream waits for its peer's FIN.
const slowReadDuration = 85 * time.Second

// dropOriginSegments makes the bridges lose 1% of the origin's data. A lost reset would be noticed only by a keepalive.
func (r *run) dropOriginSegments() {
	const rules = `table ip lossy_origin { chain input { type filter hook input priority 0; ip saddr %s ip protocol tcp ip length > 200 numgen random mod 100 == 0 drop; }; }`
	for _, bridge := range r.nodes["bridge"] {
		requireNoError(r.t, bridge.namespace.applyRules(fmt.Sprintf(rules, r.nodes["origin"][0].Address)))
	}
}

// startSlowReaders has senders close at once, and readers take slowReadDuration. The
// smaller streams fit the initial window, so the far end acknowledges all of them
// early. The owner of a TUN client drains meanwhile, and sessions close when idle.
func startSlowReaders(r *run) {
	r.history.HasLongDrain = true
	r.dropOriginSegments()
	clients := r.nodes["client"]
	for _, n := range slices.Concat(clients, r.nodes["bridge"], r.nodes["origin"]) {
		requireNoError(r.t, n.namespace.limitSocketBuffers(16<<10))
	}
	for index, client := range clients {
		if index%2 == 0 {
			r.startSlowReadsBeforeAbort(client)
		}
		// Clients with only a small download have no stream left in their session.
		byteCounts := []int{60_000}
		if index%2 == 0 {
			byteCounts = append(byteCounts, 850_000)
		}
		for _, byteCount := range byteCounts {
			sender := endpointPlan{ByteCount: byteCount, ChunkSize: 32 << 10, Ending: fullClose}
			reader := endpointPlan{ReadRate: byteCount / int(slowReadDuration.Seconds()), EndTrigger: drawOne(r.random, immediately, afterEOF)}
			r.tasks.Go(func() { r.recorder.runStream(client, streamPlan{slowReader + "/application", socks, reader, sender}) })
			if index%2 == 0 {
				r.tasks.Go(func() { r.recorder.runStream(client, streamPlan{slowReader + "/destination", socks, sender, reader}) })
			}
		}
	}
	r.scheduleFault(outageStart, terminate, 0, r.findOwner(clients[slices.IndexFunc(clients, func(n *node) bool { return n.hasTUN })]))
}

// startSlowReadsBeforeAbort has a sender on each side abort once its bytes, which fit
// the initial window, have had time to be acknowledged. Their readers are far behind.
func (r *run) startSlowReadsBeforeAbort(client *node) {
	sender := endpointPlan{ByteCount: 60_000, ChunkSize: 32 << 10, EndDelay: 20 * time.Second, Ending: abort}
	reader := endpointPlan{ReadRate: 1000, EndTrigger: afterEOF}
	r.tasks.Go(func() {
		r.recorder.runStream(client, streamPlan{replyThenAbort + "/slow-application", socks, reader, sender})
	})
	r.tasks.Go(func() {
		r.recorder.runStream(client, streamPlan{replyThenAbort + "/slow-destination", socks, sender, reader})
	})
}

// startPausedReaders has readers on both sides slow down or pause after a fast start has
// enlarged their windows, while relays fail. Other streams must complete meanwhile.
func startPausedReaders(r *run) {
	const fastByteCount, playbackRate, pausedStreamCount = 2 << 20, 4000, 8
	r.dropOriginSegments()
	r.startRelayFaults()
	for _, client := range r.nodes["client"] {
		r.startLongStreams(client, "chat")
		r.repeatStreams(client, 2*time.Second, func(random *rand.Rand) streamPlan { return drawStream(random, 500<<10) })
		player := endpointPlan{FastByteCount: fastByteCount, ReadRate: playbackRate, EndTrigger: afterEOF}
		sender := endpointPlan{ByteCount: fastByteCount + playbackRate*int(time.Until(r.loadEnd).Seconds()), ChunkSize: 32 << 10, Ending: fullClose}
		r.tasks.Go(func() { r.recorder.runStream(client, streamPlan{slowReader + "/application", socks, player, sender}) })
		r.tasks.Go(func() { r.recorder.runStream(client, streamPlan{slowReader + "/destination", socks, sender, player}) })
		for index := range pausedStreamCount {
			plan := streamPlan{"paused-reader", socks, endpointPlan{FastByteCount: fastByteCount, IsReaderBlocked: true, EndTrigger: afterEOF}, endpointPlan{ByteCount: 2 * fastByteCount, ChunkSize: 32 << 10}}
			if index%4 == 0 {
				plan.Application, plan.Destination = plan.Destination, plan.Application
			}
			r.blocked.Go(func() {
				time.Sleep(time.Duration(index) * 2 * time.Second)
				r.recorder.runStream(client, plan)
			})
		}
	}
}
