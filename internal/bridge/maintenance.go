package bridge

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/overload"
)

const (
	// maintenanceInterval is how often every session is visited.
	maintenanceInterval = time.Second
	// schedulingProbeInterval is how often the scheduling delay is measured.
	schedulingProbeInterval = 100 * time.Millisecond
	// A hop is sampled if it carried minHopDatagrams in the last interval, so that its
	// smoothed round trip is recent. maxSampledHops bounds the system calls.
	minHopDatagrams = 3
	maxSampledHops  = 64
)

func (n *node) runMaintenance(ctx context.Context) {
	var controller overload.Controller
	var hops hopSampler
	for {
		schedulingDelay, err := measureSchedulingDelay(ctx, maintenanceInterval)
		if err != nil {
			return
		}
		now, sessions := time.Now(), n.sessions.listSessions()
		n.capacity.sampleMemory()
		n.sessions.releaseFinishedSessions()
		n.matches.expireEntries(now)
		isStarved, isLinkCongested := n.isStarved(schedulingDelay), overload.IsLinkCongested(hops.sampleHops(n.carriers.listCarriers()))
		sample, pathCount := overload.Sample{IsCongested: isStarved || isLinkCongested}, 0
		for _, owned := range sessions {
			stats := owned.maintain(now)
			if pathCount += len(stats.Paths); stats.SendRate >= 1 || stats.IsBacklogged {
				sample.Flows = append(sample.Flows, overload.Flow{Rate: stats.SendRate, IsBacklogged: stats.IsBacklogged})
			}
		}
		share := controller.AddSample(sample)
		if share > 0 || sample.IsCongested {
			n.logger.Debug("overload_sample", "is_cpu_short", isStarved, "is_link_congested", isLinkCongested, "fair_share", int64(share))
		}
		isChanged := (n.fairShare.Swap(int64(share)) > 0) != (share > 0)
		if isChanged && share > 0 {
			n.logger.Warn("this node is overloaded, and limits each session to a fair share", "is_cpu_short", isStarved, "is_link_congested", isLinkCongested)
		} else if isChanged {
			n.logger.Info("this node is no longer overloaded")
		}
		for _, owned := range sessions {
			if owned.applyRateLimits(n.getFairShare()); isChanged {
				owned.sendUpdates(now)
			}
		}
		n.metrics.paths.Set(float64(pathCount))
	}
}

// getFairShare returns each session's limit in bytes per second, or 0 unless the node is overloaded.
func (n *node) getFairShare() float64 { return float64(n.fairShare.Load()) }

func (n *node) isOverloaded() bool { return n.fairShare.Load() > 0 }

// measureSchedulingDelay takes duration. It returns the mean time from the expiry of
// a timer until this goroutine has passed through the run queue.
func measureSchedulingDelay(ctx context.Context, duration time.Duration) (time.Duration, error) {
	timer := time.NewTimer(schedulingProbeInterval)
	defer timer.Stop()
	start := time.Now()
	for probeCount := time.Duration(1); ; probeCount++ {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		runtime.Gosched()
		if elapsed := time.Since(start); elapsed >= duration {
			return elapsed/probeCount - schedulingProbeInterval, nil
		}
		timer.Reset(schedulingProbeInterval)
	}
}

// tcpCounters is the kernel's view of a connection.
type tcpCounters struct {
	queueDelay                    time.Duration
	segmentCount, retransmitCount uint32
	acknowledgedBytes             uint64
}

// hopSampler follows a few busy carriers for one interval each.
type hopSampler struct{ previous map[net.Conn]tcpCounters }

// sampleHops describes the carriers chosen by the last call, and chooses the next ones.
func (s *hopSampler) sampleHops(carriers []*ingressCarrier) (hops []overload.Hop) {
	for socket, before := range s.previous {
		if after, isKnown := readTCPCounters(socket); isKnown {
			lossShare := float64(after.retransmitCount-before.retransmitCount) / float64(max(after.segmentCount-before.segmentCount, 1))
			hops = append(hops, overload.Hop{QueueDelay: after.queueDelay, LossShare: lossShare, IsSilent: after.acknowledgedBytes == before.acknowledgedBytes})
		}
	}
	s.previous = map[net.Conn]tcpCounters{}
	relays := map[netip.Addr]bool{}
	for _, candidate := range carriers {
		if candidate.sentCount.Swap(0) < minHopDatagrams || len(relays) == maxSampledHops {
			continue
		}
		source, _ := candidate.socket.RemoteAddr().(*net.TCPAddr)
		if relay := source.AddrPort().Addr(); !relays[relay] {
			relays[relay] = true
			s.previous[candidate.socket], _ = readTCPCounters(candidate.socket)
		}
	}
	return hops
}
