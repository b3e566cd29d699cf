package bridge

import (
	"net"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// A carrier is sampled from minSampledRate, in bytes per second.
	// maxSampledHops bounds the system calls.
	minSampledRate = 1200
	maxSampledHops = 64
	// A sample lasts until its hops have sent minSampleSegments, or until the next maintenance.
	minSampleSegments = 60
	// A carrier is paced at pacingFactor of the fair share plus pacingAllowance, in bytes
	// per second, which leaves room for framing and probes.
	pacingFactor    = 1.25
	pacingAllowance = 1000
	// maxBackloggedCarriers is how many carriers of one session hold a backlog.
	maxBackloggedCarriers = 2
)

// hopSampler follows the TCP connections of a few busy carriers. The zero value has none.
type hopSampler struct {
	carriers []*ingressCarrier
	// previous holds the counters of carriers at sampledAt.
	previous  []tcpinfo.Counters
	sampledAt time.Time
}

// chooseHops updates each carrier's rate over interval, and follows busy ones of distinct relays.
func (s *hopSampler) chooseHops(now time.Time, interval time.Duration, carriers []*ingressCarrier) {
	*s = hopSampler{sampledAt: now}
	relays := map[netip.Addr]bool{}
	for _, candidate := range carriers {
		candidate.offeredRate = float64(candidate.sentBytes.Swap(0)) / interval.Seconds()
		if candidate.offeredRate < minSampledRate || len(relays) == maxSampledHops {
			continue
		}
		source, _ := candidate.socket.RemoteAddr().(*net.TCPAddr)
		if relay := source.AddrPort().Addr(); !relays[relay] {
			relays[relay] = true
			counters, _ := tcpinfo.ReadCounters(candidate.socket)
			s.carriers, s.previous = append(s.carriers, candidate), append(s.previous, counters)
		}
	}
}

// sampleHops describes the hops since the last sample. Unless isFinal is set, it reports
// false while they have sent too little to judge.
func (s *hopSampler) sampleHops(now time.Time, isFinal bool) (hops []overload.Hop, isReady bool) {
	if len(s.carriers) < overload.MinRelayCount {
		return nil, isFinal
	}
	current, totalCount := make([]tcpinfo.Counters, len(s.carriers)), uint32(0)
	for index, sampled := range s.carriers {
		after, isKnown := tcpinfo.ReadCounters(sampled.socket)
		current[index] = after
		if !isKnown {
			continue
		}
		before, segmentSize := s.previous[index], float64(after.SentBytes)/float64(max(after.SegmentCount, 1))
		segmentCount, deliveredCount := after.SegmentCount-before.SegmentCount, after.DeliveredCount-before.DeliveredCount
		totalCount += segmentCount
		hops = append(hops, overload.Hop{
			QueueDelay:  overload.EstimateRecentDelay(before.QueueDelay, after.QueueDelay, int(deliveredCount)),
			AckSilence:  after.AckSilence,
			LossShare:   float64(after.RetransmitCount-before.RetransmitCount) / float64(max(segmentCount, 1)),
			OfferedRate: sampled.offeredRate, DeliveredRate: segmentSize * float64(deliveredCount) / now.Sub(s.sampledAt).Seconds(),
		})
	}
	if totalCount < minSampleSegments && !isFinal {
		return nil, false
	}
	s.previous, s.sampledAt = current, now
	return hops, true
}

// computePacingRate returns a carrier's cap in bytes per second, or 0 for none. A session queues its
// backlog on its spare relay too, so its carriers divide the rate while that drains.
func computePacingRate(limit overload.Limit, carrierCount, sessionCount int) int {
	if !limit.IsLink {
		return 0
	}
	pacingRate := pacingFactor*limit.Share + pacingAllowance
	if limit.HasBacklog {
		pacingRate /= min(max(float64(carrierCount)/float64(max(sessionCount, 1)), 1), maxBackloggedCarriers)
	}
	return int(pacingRate)
}

// paceCarrier holds the carrier to pacingRate in the kernel. A limit on sessions alone
// would not reach bytes that are already queued, retransmissions or forwarded channels.
func (c *ingressCarrier) paceCarrier(pacingRate int) {
	if pacingRate > 0 && c.pacingRate > 0 && c.offeredRate < minSampledRate {
		return // An idle carrier's rate need not be current.
	}
	if c.pacingRate != pacingRate {
		c.pacingRate = pacingRate
		setPacingRate(c.socket, pacingRate)
	}
}
