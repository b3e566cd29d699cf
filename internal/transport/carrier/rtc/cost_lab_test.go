//go:build lab

package rtc_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

func countWireBytes(host *network.Host) int64 {
	sentBytes, receivedBytes := host.GetByteCounts()
	return sentBytes + receivedBytes
}

// A port-random router forgets a mapping after 30 s and then assigns another port.
func TestIdleCarrierIsCheapAndKeepsItsMappings(t *testing.T) {
	t.Parallel()
	const (
		// Chromium checks more often during the first seconds.
		settleTime = 8 * time.Second
		// The window holds whole periods of the consent checks (24 s), or the rate would depend on their phase.
		idleTime = 48 * time.Second
		// A session may cost 250 bytes a second with a spare, its own probes included.
		maxBytesPerSecond = 100
	)
	b := newTestbed(t)
	var group sync.WaitGroup
	defer group.Wait()
	for _, kind := range listRelayKinds() {
		clientHost := b.addPeer(t, clientLink, network.PortRandom)
		conn, err := connectToRelay(t, 15*time.Second, b.newConfig(clientHost), b.startRelay(t, kind, b.addPeer(t, relayLink, network.PortRandom)))
		if err != nil {
			t.Fatal(err)
		}
		group.Go(func() {
			time.Sleep(settleTime)
			before := countWireBytes(clientHost)
			time.Sleep(idleTime)
			rate := float64(countWireBytes(clientHost)-before) / idleTime.Seconds()
			t.Logf("%s relay: %.0f bytes/s", kind, rate)
			defer time.AfterFunc(15*time.Second, func() { _ = conn.Close() }).Stop()
			if err := conn.exchangeEcho(); err != nil || rate > maxBytesPerSecond {
				t.Errorf("%s relay: %.0f bytes/s and echo error %v, expected at most %d and none", kind, rate, err, maxBytesPerSecond)
			}
		})
	}
}

// BenchmarkLabSetup reports the time from the answer's arrival to an open channel,
// and the client's bytes, between two port-restricted hosts that are 350 ms apart.
func BenchmarkLabSetup(b *testing.B) {
	for _, kind := range listRelayKinds() {
		for _, loss := range []float64{0, 0.03} {
			b.Run(fmt.Sprintf("%s/loss=%v", kind, loss), func(b *testing.B) {
				lab, link := newTestbed(b), clientLink
				link.Delay, link.Loss = 160*time.Millisecond, loss
				relay := lab.startRelay(b, kind, lab.addPeer(b, relayLink, network.PortRestricted))
				var byteCount int64
				var setupTimes, echoTimes []time.Duration
				for b.Loop() {
					host := lab.addPeer(b, link, network.PortRestricted)
					conn, err := connectToRelay(b, 15*time.Second, lab.newConfig(host), relay)
					if err != nil {
						b.Fatal(err)
					}
					setupTimes, echoTimes = append(setupTimes, conn.setupTime), append(echoTimes, conn.echoTime)
					byteCount += countWireBytes(host) - 2*carrier.MaxDatagramSize
					_ = conn.Close()
				}
				b.ReportMetric(float64(byteCount)/float64(b.N), "bytes")
				slices.Sort(setupTimes)
				slices.Sort(echoTimes)
				b.ReportMetric(float64(setupTimes[b.N/2].Milliseconds()), "open-median-ms")
				b.ReportMetric(float64(echoTimes[b.N/2].Milliseconds()), "echo-median-ms")
				b.ReportMetric(float64(echoTimes[b.N-1].Milliseconds()), "echo-max-ms")
			})
		}
	}
}
