//go:build lab

package front

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const (
	massLossDuration = 10 * time.Second
	chunkInterval    = 200 * time.Millisecond
	// A session has sent a packet again before it is maxUsefulAge old.
	maxUsefulAge = 2 * time.Second
	// A chat's session sends a message or a probe this often.
	chatPacketInterval = 800 * time.Millisecond
	// A datagram's second byte is its kind. The owner echoes a chat's, starts a download with chunks of the stated size and count, and ignores an acknowledgement.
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
			go c.sendChunks(int(binary.BigEndian.Uint32(datagram[2:])), int(binary.BigEndian.Uint32(datagram[6:])))
		}
	}
}

func (ownerChannel) HandleClose([]byte) {}

// sendChunks has no congestion control, so an overloaded front must drop the excess.
func (c ownerChannel) sendChunks(size, count int) {
	chunk := slices.Collect(slices.Chunk(make([]byte, size), carrier.MaxDatagramSize))
	for ticks := time.Tick(chunkInterval); count > 0; count-- {
		for _, datagram := range chunk {
			datagram[1] = kindDownload
			binary.BigEndian.PutUint64(datagram[2:], uint64(time.Now().UnixNano()))
		}
		if c.WriteDatagrams(chunk) != nil {
			return
		}
		<-ticks
	}
}

func newTestDatagram(kind byte, value uint64) [][]byte {
	return [][]byte{append(binary.BigEndian.AppendUint64([]byte{0, kind}, value), make([]byte, 20)...)}
}

// lossPhase lasts massLossDuration. In it, one in lossDivisor users has no relay, or none if that is 0.
type lossPhase struct {
	lossDivisor int
	// next is set before ended is closed.
	next  *lossPhase
	ended chan struct{}
	// timelyBytes have arrived within maxUsefulAge.
	offeredBytes, timelyBytes, chatCount, timelyChatCount atomic.Int64
	// refusalCount carriers have ended with a hint, and endingCount with any other error.
	refusalCount, endingCount atomic.Int64

	mutex                 sync.Mutex
	chatDelays, firstData []time.Duration
}

func (p *lossPhase) addSample(samples *[]time.Duration, sample time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*samples = append(*samples, sample)
}

// massLoss is the users of one run.
type massLoss struct {
	*standbyFront
	phase atomic.Pointer[lossPhase]
}

// lossUser holds a standby, and sends its traffic over it in the phases in which it has no relay.
type lossUser struct {
	*massLoss
	fronts           *transport.Transport
	conn             *standby.Conn
	index, chunkSize int
	hasLostRelay     atomic.Bool
	// lossTime is set from a loss until the first data.
	lossTime atomic.Pointer[time.Time]
	// retryTime is set while the carrier has ended.
	retryTime atomic.Pointer[time.Time]
}

func (u *lossUser) run() {
	u.fronts = transport.NewClient(u.store, transport.Options{})
	defer u.fronts.Close()
	u.openCarrier()
	lossDelay := rand.N(500 * time.Millisecond)
	for phase := u.phase.Load(); ; phase = phase.next {
		// Users lose their relays in groups that have the whole mix of traffic.
		if trafficCount := len(listChunkSizes()); phase.lossDivisor > 0 && u.index/trafficCount%phase.lossDivisor == 0 {
			time.Sleep(lossDelay)
			u.sendTraffic(phase)
		} else {
			u.holdStandby(phase)
		}
		if u.ctx.Err() != nil {
			return
		}
	}
}

func (u *lossUser) openCarrier() {
	u.retryTime.Store(nil)
	u.conn = u.fronts.OpenStandby(u.ctx, standby.Request{Owner: u.getOwner(u.index), HasRelay: func() bool { return !u.hasLostRelay.Load() }})
	go u.readDatagrams(u.conn)
}

// waitForTick reports false at the end of the phase or of the run.
func (u *lossUser) waitForTick(phase *lossPhase, ticks <-chan time.Time) bool {
	select {
	case <-ticks:
		return true
	case <-phase.ended:
	case <-u.ctx.Done():
	}
	return false
}

func (u *lossUser) holdStandby(phase *lossPhase) {
	u.hasLostRelay.Store(false)
	checkInterval := time.Second
	if u.chunkSize == 0 {
		checkInterval = 5 * time.Second
	}
	for isHeld := u.waitForTick(phase, time.After(rand.N(checkInterval))); isHeld; isHeld = u.waitForTick(phase, time.After(checkInterval)) {
		u.conn.CheckFront()
		if rand.N(standbyProbeInterval) < checkInterval {
			_ = u.conn.WriteDatagrams(newTestDatagram(kindEcho, 0))
		}
	}
}

func (u *lossUser) sendTraffic(phase *lossPhase) {
	if !u.hasLostRelay.Swap(true) {
		u.lossTime.CompareAndSwap(nil, new(time.Now()))
	}
	phase.offeredBytes.Add(int64(u.chunkSize) * int64(massLossDuration/chunkInterval))
	endTime := time.Now().Add(massLossDuration)
	for ticks, needsRequest, isLost := time.Tick(chatPacketInterval), true, true; isLost; isLost = u.waitForTick(phase, ticks) {
		if retryTime := u.retryTime.Load(); retryTime != nil && time.Now().After(*retryTime) {
			u.openCarrier()
			needsRequest = true
		}
		if u.chunkSize == 0 {
			phase.chatCount.Add(1)
			_ = u.conn.WriteDatagrams(newTestDatagram(kindEcho, uint64(time.Now().UnixNano())))
		} else if needsRequest {
			needsRequest = false
			_ = u.conn.WriteDatagrams(newTestDatagram(kindDownload, uint64(u.chunkSize)<<32|uint64(max(time.Until(endTime).Round(chunkInterval)/chunkInterval, 0))))
		}
	}
}

func (u *lossUser) readDatagrams(conn *standby.Conn) {
	for datagrams, err := conn.ReadDatagrams(); err == nil; datagrams, err = conn.ReadDatagrams() {
		phase := u.phase.Load()
		for _, datagram := range datagrams {
			sendTime := binary.BigEndian.Uint64(datagram[2:])
			if sendTime == 0 {
				continue
			}
			if lossTime := u.lossTime.Swap(nil); lossTime != nil {
				phase.addSample(&phase.firstData, time.Since(*lossTime))
			}
			age := time.Since(time.Unix(0, int64(sendTime)))
			if datagram[1] == kindEcho {
				phase.addSample(&phase.chatDelays, age)
			}
			if age <= maxUsefulAge && datagram[1] == kindEcho {
				phase.timelyChatCount.Add(1)
			} else if age <= maxUsefulAge {
				phase.timelyBytes.Add(int64(len(datagram)))
			}
		}
		if u.chunkSize > 0 && u.hasLostRelay.Load() {
			time.AfterFunc(10*time.Millisecond, func() { _ = conn.WriteDatagrams(newTestDatagram(kindAcknowledgement, 0)) })
		}
	}
	retryTime := time.Now()
	if refusal, isRefused := errors.AsType[*standby.RefusedError](conn.Err()); isRefused {
		u.phase.Load().refusalCount.Add(1)
		if !refusal.IsOnlyWithRelay {
			retryTime = retryTime.Add(refusal.RetryAfter)
		}
	} else if u.ctx.Err() == nil {
		u.phase.Load().endingCount.Add(1)
	}
	u.retryTime.Store(&retryTime)
}

func reportPercentile(b *testing.B, samples []time.Duration, percent int, unit string) {
	if len(samples) == 0 {
		return
	}
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)*percent/100].Seconds()*1000, unit)
}

func countTCPSegments(b *testing.B, front procfs.Proc) float64 {
	counters, err := front.Snmp()
	require.NoError(b, err)
	return *counters.InSegs
}

// startMassLoss returns once all users hold a standby.
func startMassLoss(b *testing.B) *massLoss {
	load, chunkSizes := &massLoss{standbyFront: startStandbyFront(b)}, listChunkSizes()
	load.phase.Store(&lossPhase{ended: make(chan struct{})})
	startTime := time.Now()
	for index := range *standbyCarrierCount {
		load.workers.Go((&lossUser{massLoss: load, index: index, chunkSize: chunkSizes[index%len(chunkSizes)]}).run)
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * *standbyStartInterval)))
	}
	time.Sleep(standby.MaxHoldDuration) // The first requests of each carrier are held only briefly.
	return load
}

// measurePhase counts the packets of the whole network namespace.
func (l *massLoss) measurePhase(b *testing.B, name string, lossDivisor int) {
	phase := &lossPhase{lossDivisor: lossDivisor, ended: make(chan struct{})}
	previous := l.phase.Swap(phase)
	previous.next = phase
	close(previous.ended)
	segmentCount, startTime := countTCPSegments(b, l.front), time.Now()
	l.measureCost(b, name, massLossDuration)
	seconds := time.Since(startTime).Seconds()
	b.ReportMetric((countTCPSegments(b, l.front)-segmentCount)/seconds, name+"-packets/s")
	b.ReportMetric(float64(phase.endingCount.Load()), name+"-ended-carriers")
	b.ReportMetric(float64(phase.refusalCount.Load()), name+"-refused-carriers")
	if lossDivisor == 0 {
		return
	}
	phase.mutex.Lock()
	defer phase.mutex.Unlock()
	reportPercentile(b, phase.firstData, 99, name+"-first-data-p99-ms")
	reportPercentile(b, phase.chatDelays, 50, name+"-chat-p50-ms")
	reportPercentile(b, phase.chatDelays, 99, name+"-chat-p99-ms")
	b.ReportMetric(100*float64(phase.timelyChatCount.Load())/float64(phase.chatCount.Load()), name+"-timely-chat-%")
	b.ReportMetric(float64(phase.offeredBytes.Load())*8/1e6/massLossDuration.Seconds(), name+"-offered-Mbit/s")
	b.ReportMetric(float64(phase.timelyBytes.Load())*8/1e6/seconds, name+"-Mbit/s")
}

// BenchmarkMassLoss measures a front whose users all hold a standby, while a third of them lose their relays at once.
func BenchmarkMassLoss(b *testing.B) {
	load := startMassLoss(b)
	load.measurePhase(b, "1-steady", 0)
	load.measurePhase(b, "2-loss", 3)
}

// BenchmarkStandbyCurve doubles the users without a relay from an eighth to all, and then returns to an eighth for two phases.
func BenchmarkStandbyCurve(b *testing.B) {
	load := startMassLoss(b)
	for index, lossDivisor := range []int{8, 4, 2, 1, 8, 8} {
		load.measurePhase(b, fmt.Sprintf("%d-one-in-%d", index+1, lossDivisor), lossDivisor)
	}
}
