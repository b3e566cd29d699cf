//go:build lab

package front

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	massLossDuration = 10 * time.Second
	chunkInterval    = 200 * time.Millisecond
	// A chat's session sends a message or a probe this often.
	chatPacketInterval = 800 * time.Millisecond
	// A datagram's second byte is its kind. The owner echoes a chat's, starts a download with chunks of the stated size, and ignores an acknowledgement.
	kindEcho, kindDownload, kindAcknowledgement = 0, 1, 2
)

// listChunkSizes returns the traffic of 40 users of lab/scale/target-load.yaml. A chat has 0.
func listChunkSizes() []int {
	return slices.Concat(slices.Repeat([]int{0}, 24), slices.Repeat([]int{1600}, 10), slices.Repeat([]int{6800}, 5), []int{50_000})
}

// ownerChannel stands for a session's owner.
type ownerChannel struct{ *forward.Channel }

func (c ownerChannel) ReceiveDatagrams(datagrams [][]byte) {
	for _, datagram := range datagrams {
		switch datagram[1] {
		case kindEcho:
			_ = c.WriteDatagrams([][]byte{datagram})
		case kindDownload:
			go c.sendChunks(int(binary.BigEndian.Uint64(datagram[2:])))
		}
	}
}

func (ownerChannel) HandleClose([]byte) {}

func (c ownerChannel) sendChunks(size int) {
	chunk := slices.Collect(slices.Chunk(make([]byte, size), carrier.MaxDatagramSize))
	for ticks, endTime := time.Tick(chunkInterval), time.Now().Add(massLossDuration); time.Now().Before(endTime) && c.WriteDatagrams(chunk) == nil; {
		<-ticks
	}
}

func newTestDatagram(kind byte, value uint64) [][]byte {
	return [][]byte{append(binary.BigEndian.AppendUint64([]byte{0, kind}, value), make([]byte, 20)...)}
}

// massLoss is the users of one run.
type massLoss struct {
	// lost is closed when a third of the users lose their relays.
	lost                       chan struct{}
	receivedBytes, endingCount atomic.Int64

	mutex                 sync.Mutex
	chatDelays, firstData []time.Duration
}

func (l *massLoss) addSample(samples *[]time.Duration, sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*samples = append(*samples, sample)
}

func (l *massLoss) runUser(ctx context.Context, store *directory.Store, owner string, chunkSize int, losesRelay bool) {
	fronts := transport.NewClient(store, transport.Options{})
	defer fronts.Close()
	var lossTime atomic.Pointer[time.Time]
	conn := fronts.OpenStandby(ctx, standby.Request{Owner: owner, HasRelay: func() bool { return lossTime.Load() == nil }})
	go l.readDatagrams(ctx, conn, chunkSize > 0, &lossTime)
	checkInterval := time.Second
	if chunkSize == 0 {
		checkInterval = 5 * time.Second
	}
	lost := l.lost
	if !losesRelay {
		lost = nil
	}
	for probes, checks := time.Tick(standbyProbeInterval), time.Tick(checkInterval); lossTime.Load() == nil; {
		select {
		case <-probes:
			_ = conn.WriteDatagrams(newTestDatagram(kindEcho, 0))
		case <-checks:
			conn.CheckFront()
		case <-lost:
			time.Sleep(rand.N(500 * time.Millisecond))
			lossTime.Store(new(time.Now()))
		case <-ctx.Done():
			return
		}
	}
	if chunkSize > 0 {
		_ = conn.WriteDatagrams(newTestDatagram(kindDownload, uint64(chunkSize)))
		<-ctx.Done()
	}
	for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, chatPacketInterval) {
		_ = conn.WriteDatagrams(newTestDatagram(kindEcho, uint64(time.Now().UnixNano())))
	}
}

func (l *massLoss) readDatagrams(ctx context.Context, conn *standby.Conn, isDownload bool, lossTime *atomic.Pointer[time.Time]) {
	hasData := false
	for datagrams, err := conn.ReadDatagrams(); err == nil; datagrams, err = conn.ReadDatagrams() {
		if lossTime.Load() == nil {
			continue
		}
		if !hasData {
			hasData = true
			l.addSample(&l.firstData, time.Since(*lossTime.Load()))
		}
		for _, datagram := range datagrams {
			l.receivedBytes.Add(int64(len(datagram)))
			if sendTime := binary.BigEndian.Uint64(datagram[2:]); sendTime > 0 {
				l.addSample(&l.chatDelays, time.Since(time.Unix(0, int64(sendTime))))
			}
		}
		if isDownload {
			time.AfterFunc(10*time.Millisecond, func() { _ = conn.WriteDatagrams(newTestDatagram(kindAcknowledgement, 0)) })
		}
	}
	if ctx.Err() == nil {
		l.endingCount.Add(1)
	}
}

func reportPercentile(b *testing.B, samples []time.Duration, percent int, unit string) {
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)*percent/100].Seconds()*1000, unit)
}

func countTCPSegments(b *testing.B, front procfs.Proc) float64 {
	counters, err := front.Snmp()
	require.NoError(b, err)
	return *counters.InSegs
}

// BenchmarkMassLoss measures a front whose users all hold a standby, while a third of them lose their relays at once.
// The count of packets is that of the whole network namespace.
func BenchmarkMassLoss(b *testing.B) {
	setup := startStandbyFront(b)
	load, chunkSizes := &massLoss{lost: make(chan struct{})}, listChunkSizes()
	for index := range *standbyCarrierCount {
		setup.workers.Go(func() {
			load.runUser(setup.ctx, setup.store, setup.getOwner(index), chunkSizes[index%len(chunkSizes)], index%3 == 0)
		})
		time.Sleep(3 * time.Millisecond)
	}
	time.Sleep(standby.MaxHoldDuration) // The first requests of each carrier are held only briefly.
	measurePhase := func(name string) {
		segmentCount := countTCPSegments(b, setup.front)
		setup.measureCost(b, name, massLossDuration)
		b.ReportMetric((countTCPSegments(b, setup.front)-segmentCount)/massLossDuration.Seconds(), name+"-packets/s")
	}
	measurePhase("1-steady")
	close(load.lost)
	measurePhase("2-loss")
	load.mutex.Lock()
	defer load.mutex.Unlock()
	reportPercentile(b, load.firstData, 99, "3-first-data-p99-ms")
	reportPercentile(b, load.chatDelays, 50, "3-chat-p50-ms")
	reportPercentile(b, load.chatDelays, 99, "3-chat-p99-ms")
	b.ReportMetric(float64(load.receivedBytes.Load())*8/1e6/massLossDuration.Seconds(), "3-Mbit/s")
	b.ReportMetric(float64(load.endingCount.Load()), "3-ended-carriers")
}
