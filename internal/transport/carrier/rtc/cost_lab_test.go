//go:build lab

package rtc_test

import (
	"errors"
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
		idleTime   = 40 * time.Second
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
// between two port-restricted hosts that are 130 ms apart.
func BenchmarkLabSetup(b *testing.B) {
	for _, kind := range listRelayKinds() {
		for _, loss := range []float64{0, 0.03} {
			b.Run(fmt.Sprintf("%s/loss=%v", kind, loss), func(b *testing.B) {
				lab, link := newTestbed(b), clientLink
				link.Loss = loss
				relay := lab.startRelay(b, kind, lab.addPeer(b, relayLink, network.PortRestricted))
				config := lab.newConfig(lab.addPeer(b, link, network.PortRestricted))
				var setupTimes, echoTimes []time.Duration
				for b.Loop() {
					conn, err := connectToRelay(b, 15*time.Second, config, relay)
					if err != nil {
						b.Fatal(err)
					}
					setupTimes, echoTimes = append(setupTimes, conn.setupTime), append(echoTimes, conn.echoTime)
					_ = conn.Close()
				}
				slices.Sort(setupTimes)
				slices.Sort(echoTimes)
				b.ReportMetric(float64(setupTimes[b.N/2].Milliseconds()), "open-median-ms")
				b.ReportMetric(float64(echoTimes[b.N/2].Milliseconds()), "echo-median-ms")
				b.ReportMetric(float64(echoTimes[b.N-1].Milliseconds()), "echo-max-ms")
			})
		}
	}
}

// BenchmarkLabDownload reports goodput and the IP bytes on the client's link, both
// ways, for each payload byte. One iteration is 20 s.
func BenchmarkLabDownload(b *testing.B) {
	for _, kind := range listRelayKinds() {
		for _, messageSize := range []int{1160, 4096, 14 * 1160} {
			for _, loss := range []float64{0, 0.01} {
				b.Run(fmt.Sprintf("%s/size=%d/loss=%v", kind, messageSize, loss), func(b *testing.B) {
					lab, link := newTestbed(b), clientLink
					link.Loss = loss
					clientHost := lab.addPeer(b, link)
					conn, err := connectToRelay(b, 15*time.Second, lab.newConfig(clientHost), lab.startRelay(b, kind, lab.addPeer(b, relayLink)))
					if err != nil {
						b.Fatal(err)
					}
					before, payloadBytes := countWireBytes(clientHost), 0
					for b.Loop() {
						count, err := download(conn, messageSize, 20*time.Second)
						if err != nil {
							b.Fatal(err)
						}
						payloadBytes += count
					}
					b.ReportMetric(float64(payloadBytes)/b.Elapsed().Seconds()/network.Mbit, "Mbit/s")
					b.ReportMetric(float64(countWireBytes(clientHost)-before)/float64(payloadBytes), "wire/payload")
				})
			}
		}
	}
}

// download keeps up to two requests of about 64 kB outstanding, 1.6 times the
// bandwidth-delay product, as a session's scheduler would.
func download(conn carrier.MessageConn, messageSize int, duration time.Duration) (payloadBytes int, err error) {
	messageCount := 64 << 10 / messageSize
	request := []byte{byte(messageCount), byte(messageSize >> 8), byte(messageSize)}
	outstandingCount := 0
	for start := time.Now(); err == nil && (outstandingCount > 0 || time.Since(start) < duration); {
		if outstandingCount <= messageCount && time.Since(start) < duration {
			err, outstandingCount = conn.WriteMessage(request), outstandingCount+messageCount
			continue
		}
		var message []byte
		if message, err = conn.ReadMessage(); err == nil && len(message) != messageSize {
			err = errors.New("a message has the wrong size")
		}
		payloadBytes, outstandingCount = payloadBytes+len(message), outstandingCount-1
	}
	return payloadBytes, err
}
