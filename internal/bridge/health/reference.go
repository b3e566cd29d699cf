package health

import (
	"bufio"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// maxPeerBridges is how many bridges are references, beside one broker and one probe.
	maxPeerBridges = 3
	// All references together get from minProbeRate to maxProbeRate packets a second, the more the
	// higher the loss. After probeBurst they get sustainedProbeRate, about 50 kbit/s.
	minProbeRate, maxProbeRate     = 40, 200
	sustainedProbeRate, probeBurst = 60, 600
	// doubtfulLossShare comes well before a bad measurement, so that peers have time to measure too.
	doubtfulLossShare = maxLossShare / 4
	// lossSegmentCount is the number of segments over which a reference's loss is averaged.
	lossSegmentCount = 50
	// maxStalledTickCount without an acknowledgement replace a reference.
	maxStalledTickCount = int(25 * time.Second / tickInterval)
	maxRedialDelay      = 10 * time.Second
)

// Each byte on a link is a set of flags. Unknown ones are ignored.
const (
	// flagDoubtsNames, from the dialer, asks a bridge that has resolved no name to test its name servers too.
	flagDoubtsNames = 1
	// flagDoubtsLink, from the dialer, asks a bridge to probe at maxProbeRate too. At the usual
	// rate it could miss a loss that both share, and go on reporting good health.
	flagDoubtsLink = 2
	// flagIsGood, from a bridge that was dialed, means that it measures no fault and takes sessions.
	flagIsGood = 1
)

// reference is a link to another node. TCP measures it, so a busy peer does not look slow.
type reference struct {
	name string
	// conn is nil during the dial.
	conn             net.Conn
	counters         tcpinfo.Counters
	roundTrip        time.Duration
	lossShare        float64
	stalledTickCount int
	queue            queueSample
	// isPeerGood is the last report. goodReportCount counts the good ones in a row while this bridge is bad.
	isPeerGood      bool
	goodReportCount int
}

// keepReference holds a link to a random node of role until ctx ends.
func (m *Monitor) keepReference(ctx context.Context, role cluster.Role) {
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		if node, reserved := m.reserveReference(role); reserved != nil {
			if conn, err := m.options.Dial(ctx, node); err == nil {
				m.runReference(ctx, reserved, conn)
				failureCount = 0
			}
			m.mutex.Lock()
			m.references = slices.DeleteFunc(m.references, func(other *reference) bool { return other == reserved })
			m.mutex.Unlock()
		}
		_ = backoff.Sleep(ctx, backoff.Exponential{Initial: tickInterval, Limit: maxRedialDelay}.GetDelay(failureCount))
	}
}

// reserveReference returns nil if every node of role is in use.
func (m *Monitor) reserveReference(role cluster.Role) (cluster.Node, *reference) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	unused := slices.DeleteFunc(m.options.ListPeers(role), func(node cluster.Node) bool {
		return slices.ContainsFunc(m.references, func(used *reference) bool { return used.name == node.Name })
	})
	if len(unused) == 0 {
		return cluster.Node{}, nil
	}
	node := unused[rand.N(len(unused))]
	reserved := &reference{name: node.Name}
	m.references = append(m.references, reserved)
	return node, reserved
}

// runReference sends probes and reads reports until conn fails or ctx ends.
func (m *Monitor) runReference(ctx context.Context, r *reference, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	m.mutex.Lock()
	r.conn = conn
	r.counters, _ = m.options.ReadCounters(conn)
	m.mutex.Unlock()
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		defer cancel()
		readFlags(conn, func(flags byte) { m.recordReport(r, flags&flagIsGood != 0) })
	})
	for m.probeLimiter.Wait(ctx) == nil && backoff.Sleep(ctx, backoff.GetAlignedDelay(m.getProbeInterval())) == nil {
		if _, err := conn.Write([]byte{m.measurement.Load().getDoubtFlags()}); err != nil {
			cancel()
		}
	}
}

func (m measurement) getDoubtFlags() (flags byte) {
	if m.nameDelay > tickInterval {
		flags |= flagDoubtsNames
	}
	if m.lossShare >= doubtfulLossShare {
		flags |= flagDoubtsLink
	}
	return flags
}

func readFlags(conn net.Conn, handleFlags func(flags byte)) {
	input := bufio.NewReader(conn)
	for flags, err := input.ReadByte(); err == nil; flags, err = input.ReadByte() {
		handleFlags(flags)
	}
}

func (m *Monitor) getProbeInterval() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totalRate := minProbeRate + (maxProbeRate-minProbeRate)*min(m.measurement.Load().lossShare/maxLossShare/goodSeverity, 1)
	if m.isLinkDoubted.Load() {
		totalRate = maxProbeRate
	}
	return min(time.Duration(float64(len(m.references))/totalRate*float64(time.Second)), tickInterval/2)
}

func (m *Monitor) recordReport(r *reference, isPeerGood bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r.isPeerGood = isPeerGood
	r.goodReportCount++
	if !isPeerGood || !m.measurement.Load().isBad() {
		r.goodReportCount = 0
	}
}

// sampleReferences measures the better half of the references, since a fault of this bridge's
// network shows on all. peerReportCount is the argument of judge.addTick.
func (m *Monitor) sampleReferences() (current measurement, peerReportCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var roundTrips []time.Duration
	var lossShares []float64
	peerReportCount = noGoodPeer
	for _, r := range m.references {
		if r.conn == nil {
			continue
		}
		if counters, isKnown := m.options.ReadCounters(r.conn); isKnown {
			r.addSample(counters)
			roundTrips = append(roundTrips, max(r.roundTrip, time.Duration(r.stalledTickCount)*tickInterval))
			lossShares = append(lossShares, r.lossShare)
		}
		if r.stalledTickCount == maxStalledTickCount {
			_ = r.conn.SetDeadline(time.Now()) // It ends runReference.
		}
		if r.isPeerGood {
			peerReportCount = max(peerReportCount, r.goodReportCount)
		}
	}
	slices.Sort(roundTrips)
	slices.Sort(lossShares)
	betterCount := (len(roundTrips) + 1) / 2
	for index := range betterCount {
		current.roundTrip = roundTrips[index]
		current.lossShare += lossShares[index] / float64(betterCount)
	}
	return current, peerReportCount
}

func (r *reference) addSample(counters tcpinfo.Counters) {
	r.stalledTickCount++
	if deliveredCount := counters.DeliveredCount - r.counters.DeliveredCount; deliveredCount > 0 {
		r.stalledTickCount = 0
		// The smoothed value follows a rise slowly, and the estimate of a fall is noisy.
		r.roundTrip = max(counters.RoundTrip, overload.EstimateRecentDelay(r.counters.RoundTrip, counters.RoundTrip, int(deliveredCount)))
	}
	if segmentCount := float64(counters.SegmentCount - r.counters.SegmentCount); segmentCount > 0 {
		gain := 1 - math.Exp(-segmentCount/lossSegmentCount)
		r.lossShare += gain * (float64(counters.RetransmitCount-r.counters.RetransmitCount)/segmentCount - r.lossShare)
	}
	r.counters = counters
}
