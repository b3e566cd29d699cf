//go:build lab

package deployment_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/resources"
	"pathfrost.org/pathfrost/test/testutil/require"
)

var (
	benchConnectors      = flag.String("connectors", "plain,ssh,wireguard,socks,http,tun,api", "connectors to compare; optimistic is tun with optimistic_connect")
	benchWorkloads       = flag.String("workloads", "first_byte,plain_http,lookup,call,small_download,small_upload,page,video,large_download,large_upload,loaded_first_byte,loaded_call", "workloads of BenchmarkConnectors; there are also 1MB and 5MB")
	benchLinks           = flag.String("links", "fixed,dsl,3g,satellite,wifi,lte,policed", "user links of BenchmarkConnectors")
	benchRelays          = flag.String("relays", "native", "native or browser")
	benchOriginRoundTrip = flag.Duration("origin-round-trip", 100*time.Millisecond, "between the bridge and the origin")
	benchBridgeMemoryMiB = flag.Int("bridge-memory-mib", 0, "memory_limit_mib of the bridge, or 0 for the default; 96 has no room to reserve a spool, like a full bridge")
	benchRunCount        = flag.Int("workload-runs", 3, "runs of each workload")
	benchMaxMbit         = flag.Int64("max-mbit", 400, "sum of the rates of the links that are in use at one time; about 20 for each core")
)

// relayConnectDelay lets the clients move from the standby to relays.
const relayConnectDelay = 8 * time.Second

func listBenchLinks() map[string]network.Link {
	const queue, millisecond = 150 * time.Millisecond, time.Millisecond
	return map[string]network.Link{
		"fixed":     {Delay: 25 * millisecond, Down: 50 * network.Mbit, Up: 20 * network.Mbit, Queue: queue},
		"dsl":       {Delay: 18 * millisecond, Down: 11 * network.Mbit, Up: 0.9 * network.Mbit, Queue: 2 * queue, Loss: 0.001},
		"3g":        {Delay: 70 * millisecond, Jitter: 25 * millisecond, Down: 4 * network.Mbit, Up: 1.5 * network.Mbit, Queue: 3 * queue, Loss: 0.005},
		"satellite": {Delay: 290 * millisecond, Down: 22 * network.Mbit, Up: 3 * network.Mbit, Queue: 3 * queue, Loss: 0.002},
		"wifi":      {Delay: 12 * millisecond, Down: 17 * network.Mbit, Up: 9 * network.Mbit, Queue: 40 * millisecond, Pause: 35 * millisecond, PauseInterval: 410 * millisecond, Loss: 0.015},
		"lte":       {Delay: 33 * millisecond, Jitter: 12 * millisecond, Down: 13 * network.Mbit, Up: 4 * network.Mbit, Queue: 8 * queue},
		"policed":   {Delay: 45 * millisecond, Down: 2.5 * network.Mbit, Up: 2.5 * network.Mbit, Bucket: 90_000},
	}
}

// comparisonKey names one row of the result.
type comparisonKey struct{ link, workload string }

// comparison holds the times of all runs, by row and connector. It is safe for concurrent use.
type comparison struct {
	// mutex guards times.
	mutex sync.Mutex
	times map[comparisonKey]map[string][]time.Duration
}

func (c *comparison) addTime(key comparisonKey, connectorName string, elapsed time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.times[key] == nil {
		c.times[key] = map[string][]time.Duration{}
	}
	c.times[key][connectorName] = append(c.times[key][connectorName], elapsed)
}

func getMedianSeconds(times []time.Duration) float64 {
	return slices.Sorted(slices.Values(times))[len(times)/2].Seconds()
}

// formatRow returns the references' medians in seconds, and the others' medians and worst runs over the best of those.
func (c *comparison) formatRow(key comparisonKey) (row string, worstRatio float64) {
	times, bestSeconds := c.times[key], 0.0
	names := slices.Sorted(maps.Keys(times))
	row = fmt.Sprintf("%-9s %-17s", key.link, key.workload)
	for _, name := range names {
		if seconds := getMedianSeconds(times[name]); isReference(name) {
			bestSeconds = min(cmp.Or(bestSeconds, seconds), seconds)
			row += fmt.Sprintf(" %s=%.3fs", name, seconds)
		}
	}
	for _, name := range slices.DeleteFunc(names, isReference) {
		ratio := getMedianSeconds(times[name]) / bestSeconds
		worstRatio = max(worstRatio, ratio)
		row += fmt.Sprintf(" %s=%.2f(%.2f)", name, ratio, slices.Max(times[name]).Seconds()/bestSeconds)
	}
	return row, worstRatio
}

func (c *comparison) printRows() {
	rows, ratios := map[comparisonKey]string{}, map[comparisonKey]float64{}
	for key := range c.times {
		rows[key], ratios[key] = c.formatRow(key)
	}
	for _, key := range slices.SortedFunc(maps.Keys(rows), func(a, b comparisonKey) int { return cmp.Compare(ratios[b], ratios[a]) }) {
		fmt.Println(rows[key])
	}
}

// BenchmarkConnectors times each workload through each connector on each link, and prints the worst ratio first.
// Every pair of a connector and a link has a user of its own. Run it with -benchtime 1x, and with -v for each run's seconds.
func BenchmarkConnectors(b *testing.B) {
	linkNames, connectorNames := strings.Split(*benchLinks, ","), strings.Split(*benchConnectors, ",")
	s := startBenchService(b, 1+len(linkNames)*len(slices.DeleteFunc(slices.Clone(connectorNames), isReference)))
	content, runnersByLink := s.serveContent(b), map[string][]workloadRunner{}
	for _, linkName := range linkNames {
		link, isKnown := listBenchLinks()[linkName]
		if !isKnown {
			b.Fatalf("link %q is not one of %v", linkName, slices.Sorted(maps.Keys(listBenchLinks())))
		}
		for _, name := range connectorNames {
			runnersByLink[linkName] = append(runnersByLink[linkName], workloadRunner{s.startConnector(b, name, linkName+"-"+name, link), s, link, content})
		}
	}
	time.Sleep(relayConnectDelay)
	result, startCPU := comparison{times: map[comparisonKey]map[string][]time.Duration{}}, resources.ReadHostCPU()
	rateBudget := semaphore.NewWeighted(*benchMaxMbit)
	var running sync.WaitGroup
	for linkName, runners := range runnersByLink {
		for _, runner := range runners {
			running.Go(func() { runner.measureWorkloads(b, linkName, rateBudget, &result) })
		}
	}
	running.Wait()
	result.printRows()
	percent, _ := resources.ReadHostCPU().GetPercentSince(startCPU)
	b.ReportMetric(percent, "host_cpu_percent")
}

// measureWorkloads starts with a connector that has been used. It holds the link's rate in rateBudget during each run.
func (r workloadRunner) measureWorkloads(b *testing.B, linkName string, rateBudget *semaphore.Weighted, result *comparison) {
	mbit := min(*benchMaxMbit, int64(r.link.Down/network.Mbit))
	workloads := slices.DeleteFunc(strings.Split(*benchWorkloads, ","), func(workload string) bool { return !r.hasWorkload(workload) })
	_, _ = r.runWorkload(b.Context(), "first_byte") // This one is not timed. The next reports a failure.
	for _, workload := range slices.Repeat(workloads, *benchRunCount) {
		if rateBudget.Acquire(b.Context(), mbit) != nil {
			return
		}
		elapsed, err := r.runWorkload(b.Context(), workload)
		rateBudget.Release(mbit)
		if err != nil {
			b.Errorf("%s, %s, %s: %v", linkName, r.name, workload, err)
			return
		}
		b.Logf("%s %s %s %.3f", linkName, workload, r.name, elapsed.Seconds())
		result.addTime(comparisonKey{linkName, workload}, r.name, elapsed)
		time.Sleep(time.Second/2 + r.link.Queue) // The link's queue drains.
	}
}

// BenchmarkConnectorCPU reports the CPU time of the user's process for each MB, at 100 Mbit/s in each direction.
func BenchmarkConnectorCPU(b *testing.B) {
	link := network.Link{Delay: 10 * time.Millisecond, Down: 100 * network.Mbit, Up: 100 * network.Mbit}
	s := startBenchService(b, 6)
	content := s.serveContent(b)
	for name := range strings.SplitSeq(*benchConnectors, ",") {
		runner := workloadRunner{s.startConnector(b, name, name, link), s, link, content}
		if runner.process == nil {
			continue
		}
		time.Sleep(relayConnectDelay / 2)
		for _, workload := range []string{"large_download", "large_upload"} {
			before, err := resources.ReadProcess(runner.process.PID)
			require.NoError(b, err)
			elapsed, err := runner.runWorkload(b.Context(), workload)
			require.NoError(b, err)
			after, err := resources.ReadProcess(runner.process.PID)
			require.NoError(b, err)
			fmt.Printf("%-9s %-14s %5.1f ms/MB %5.1f Mbit/s\n", name, workload, (after.CPUSeconds-before.CPUSeconds)*1e9/maxContentSize, maxContentSize/network.Mbit/elapsed.Seconds())
		}
		runner.process.Stop(0)
	}
}
