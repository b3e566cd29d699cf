package bridge

import (
	"context"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

// maxPendingConfirmations bounds what an old generation keeps while it cannot report.
const maxPendingConfirmations = 2048

// brokerLinkTimeout without a report to any broker is announced to the clients. It exceeds a
// broker's restart, and leaves most of the resume window to a session that waits for a slot.
const brokerLinkTimeout = 10 * time.Second

// nodeReporter is the exchange with the brokers, which know one process for each node. The
// newest generation holds the links, and old ones take part through it.
type nodeReporter struct {
	*feedback.Reporter
	node *node
	// reclaims holds the requests for slots that this process should serve.
	reclaims chan feedback.Reclaim

	// mutex guards the fields below.
	mutex       sync.Mutex
	reclaimable feedback.Reclaimable
	// reportTime is when this process last reported to a broker, directly or through the newest generation.
	reportTime time.Time
	// confirmedMatches and scarceGroups are used once this process is replaced.
	confirmedMatches []signaling.MatchID
	scarceGroups     signaling.GroupSet
}

func newNodeReporter(n *node) *nodeReporter {
	r := &nodeReporter{node: n, reclaims: make(chan feedback.Reclaim, feedback.MaxQueuedReclaims), reportTime: time.Now()}
	r.Reporter = feedback.NewReporter(n.member, func() feedback.Load {
		r.mutex.Lock()
		r.reportTime = time.Now()
		r.mutex.Unlock()
		load, others := n.owner.getLoad(), n.otherUsage.Load()
		load.SessionCount += int(others.SessionCount)
		load.IsOverloaded = load.IsOverloaded || others.OverloadedCount > 0
		return load
	})
	return r
}

// lacksBrokerLink reports whether the brokers are down or cut off. Only a client can tell which.
func (r *nodeReporter) lacksBrokerLink(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now.Sub(r.reportTime) >= brokerLinkTimeout
}

// Run keeps the links to the brokers until ctx ends or this process is replaced.
func (r *nodeReporter) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.node.replaced, cancel)()
	var links sync.WaitGroup
	defer links.Wait()
	links.Go(func() { r.Reporter.Run(ctx) })
	for {
		select {
		case reclaim := <-r.Reporter.Reclaims():
			if !r.passToOldGeneration(reclaim) {
				r.queueReclaim(reclaim)
			}
		case <-ctx.Done():
			return
		}
	}
}

// passToOldGeneration reports whether an old generation has more candidates for reclaim than this one.
func (r *nodeReporter) passToOldGeneration(reclaim feedback.Reclaim) bool {
	r.mutex.Lock()
	ownCount := r.reclaimable[reclaim.Group][reclaim.Kind] - len(r.reclaims)
	r.mutex.Unlock()
	old := &r.node.oldGenerations
	old.mutex.Lock()
	defer old.mutex.Unlock()
	for _, state := range old.states {
		if count := &state.reclaimable[reclaim.Group][reclaim.Kind]; *count > max(ownCount, 0) {
			*count--
			state.reclaims = append(state.reclaims, reclaim)
			return true
		}
	}
	return false
}

func (r *nodeReporter) queueReclaim(reclaim feedback.Reclaim) {
	select {
	case r.reclaims <- reclaim:
	default: // Its client causes another one.
	}
}

// Reclaims returns the brokers' requests for the slots of this process's sessions.
func (r *nodeReporter) Reclaims() <-chan feedback.Reclaim { return r.reclaims }

// SetReclaimable takes the counts of this process's sessions.
func (r *nodeReporter) SetReclaimable(counts feedback.Reclaimable) {
	r.mutex.Lock()
	r.reclaimable = counts
	r.mutex.Unlock()
	old := &r.node.oldGenerations
	old.mutex.Lock()
	defer old.mutex.Unlock()
	for _, state := range old.states {
		for group := range counts {
			for kind, count := range state.reclaimable[group] {
				counts[group][kind] += count
			}
		}
	}
	r.Reporter.SetReclaimable(counts)
}

// ConfirmMatch reports that match has carried full-size session traffic.
func (r *nodeReporter) ConfirmMatch(match signaling.MatchID) {
	if !r.node.isReplaced() {
		r.Reporter.ConfirmMatch(match)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.confirmedMatches) < maxPendingConfirmations {
		r.confirmedMatches = append(r.confirmedMatches, match)
	}
}

// GetScarceGroups returns the groups that any broker finds scarce.
func (r *nodeReporter) GetScarceGroups() signaling.GroupSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.scarceGroups | r.Reporter.GetScarceGroups()
}

func (r *nodeReporter) takeReport() (_ feedback.Reclaimable, confirmedMatches []signaling.MatchID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	confirmedMatches, r.confirmedMatches = r.confirmedMatches, nil
	return r.reclaimable, confirmedMatches
}

func (r *nodeReporter) applyDirective(directive generation.Directive) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scarceGroups = directive.ScarceGroups
	if !directive.LacksBrokerLink {
		r.reportTime = time.Now()
	}
	for _, reclaim := range directive.Reclaims {
		r.queueReclaim(reclaim)
	}
}
