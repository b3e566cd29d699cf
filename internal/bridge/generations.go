package bridge

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/generation"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

const (
	// generationReportInterval bounds the age of one generation's view of the others. A
	// broker's request for a slot waits as long, a fifth of the time that the broker allows.
	generationReportInterval = 250 * time.Millisecond
	// generationTimeout bounds the wait for a paused generation at a process's start and exit.
	generationTimeout = time.Second
)

// oldGenerations is what the newest generation knows of the others. It speaks for them to
// the brokers and in the metrics. The zero value is empty.
type oldGenerations struct {
	// mutex guards states and the fields of each, and serializes node.setOtherUsage.
	mutex  sync.Mutex
	states []*oldGeneration
}

type oldGeneration struct {
	usage       generation.Usage
	reclaimable feedback.Reclaimable
	// reclaims wait for the next directive.
	reclaims []feedback.Reclaim
	// hasDrainDeadline is set once a directive with a DrainDeadline is written.
	hasDrainDeadline bool
}

// hasUnsentDrainDeadline reports whether an old generation would outlive the drain if this process exited now.
func (n *node) hasUnsentDrainDeadline() bool {
	n.oldGenerations.mutex.Lock()
	defer n.oldGenerations.mutex.Unlock()
	return !n.isReplaced() && n.drainDeadline.Load() != nil &&
		slices.ContainsFunc(n.oldGenerations.states, func(state *oldGeneration) bool { return !state.hasDrainDeadline })
}

// sumUsage needs the mutex. excluded may be nil.
func (g *oldGenerations) sumUsage(excluded *oldGeneration) (total generation.Usage) {
	for _, state := range g.states {
		if state != excluded {
			total = total.Add(state.usage)
		}
	}
	return total
}

// getOwnUsage needs oldGenerations.mutex.
func (n *node) getOwnUsage() generation.Usage {
	usage := generation.Usage{
		ProcessCount: 1, SessionCount: int64(n.owner.sessions.countSessions()), StreamCount: n.owner.streamCount.Load(),
		CarrierCount: int64(n.ingress.carriers.countCarriers()), PathCount: n.owner.pathCount.Load(),
		MemoryBytes: n.capacity.memoryBytes.Load(), BufferBytes: n.owner.bufferBudget.UsedBytes() - n.otherUsage.Load().BufferBytes,
		SpoolBytes: n.owner.spoolBudget.UsedBytes() - n.otherUsage.Load().SpoolBytes,
	}
	if n.owner.isOverloaded() {
		usage.OverloadedCount = 1
	}
	return usage
}

// setOtherUsage counts the other generations against this one's limits and in its
// metrics. It needs oldGenerations.mutex.
func (n *node) setOtherUsage(usage generation.Usage) {
	previous := n.otherUsage.Swap(&usage)
	n.owner.bufferBudget.AddExternalBytes(usage.BufferBytes - previous.BufferBytes)
	n.owner.spoolBudget.AddExternalBytes(usage.SpoolBytes - previous.SpoolBytes)
	n.metrics.carriers.Add(float64(usage.CarrierCount - previous.CarrierCount))
	n.capacity.otherMemoryBytes.Store(usage.MemoryBytes)
}

// updateOldGenerations calls change with the mutex held.
func (n *node) updateOldGenerations(change func()) {
	n.oldGenerations.mutex.Lock()
	defer n.oldGenerations.mutex.Unlock()
	change()
	if !n.isReplaced() {
		n.setOtherUsage(n.oldGenerations.sumUsage(nil))
	}
}

// waitForOldGenerations returns once the metrics include every old generation.
func (n *node) waitForOldGenerations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, generationTimeout)
	defer cancel()
	older, _ := n.listOtherGenerations()
	waitUntil(ctx, func() bool { return n.otherUsage.Load().ProcessCount >= int64(len(older)) })
}

// serveOldGeneration has no timeout: a paused process still holds what it last reported.
func (n *node) serveOldGeneration(ctx, drainSignal context.Context, conn *cluster.Conn) {
	settings, err := json.Marshal(n.config.SharedSettings)
	old, state := &n.oldGenerations, &oldGeneration{}
	n.updateOldGenerations(func() { old.states = append(old.states, state) })
	defer n.updateOldGenerations(func() {
		old.states = slices.DeleteFunc(old.states, func(other *oldGeneration) bool { return other == state })
	})
	defer context.AfterFunc(drainSignal, func() { n.sendDrainDeadline(conn, state) })()
	for decoder, encoder := json.NewDecoder(conn), json.NewEncoder(conn); err == nil; settings = nil {
		var report generation.Report
		if decoder.Decode(&report) != nil {
			return
		}
		n.metrics.counters.addIncreases(report.Increases)
		for _, match := range report.ConfirmedMatches {
			n.owner.reporter.ConfirmMatch(match)
		}
		directive := generation.Directive{Settings: settings, ScarceGroups: n.owner.reporter.GetScarceGroups(), LacksBrokerLink: n.owner.reporter.lacksBrokerLink(time.Now())}
		if !n.isReplaced() {
			directive.DrainDeadline = n.drainDeadline.Load()
		}
		if view := n.member.View(); view.Directory.Version > report.ManifestVersion {
			directive.Manifest = view.Signed
		} else if view.Directory.Version < report.ManifestVersion {
			n.copyFromOldGenerations(ctx) // It took a publication while this process started.
		}
		directive.RevocationProof, directive.Revocations = n.member.GetRevocationProof(), n.member.GetRevocations()
		mustStop := directive.RevocationProof != nil && !report.AcceptsRevocationProof
		if mustStop {
			directive.DrainDeadline = new(time.Now())
		}
		n.updateOldGenerations(func() {
			directive.OtherUsage, directive.Reclaims = old.sumUsage(state).Add(n.getOwnUsage()), state.reclaims
			state.usage, state.reclaimable, state.reclaims = report.Usage, report.Reclaimable, nil
		})
		if err = encoder.Encode(directive); err == nil && directive.DrainDeadline != nil {
			n.updateOldGenerations(func() { state.hasDrainDeadline = true })
		}
		if mustStop {
			return // A process that already drains ignores a new deadline, but stops when this link closes.
		}
	}
}

// sendDrainDeadline does not wait for the old generation's next report, since a second signal may end this process
// first. The old generation reads the directive as the reply to that report.
func (n *node) sendDrainDeadline(conn *cluster.Conn, state *oldGeneration) {
	if n.isReplaced() {
		return
	}
	n.startDrain(time.Now().Add(time.Duration(n.config.DrainTimeout)))
	directive := generation.Directive{DrainDeadline: n.drainDeadline.Load()}
	n.updateOldGenerations(func() { directive.OtherUsage = n.oldGenerations.sumUsage(state).Add(n.getOwnUsage()) })
	_ = json.NewEncoder(conn).Encode(directive) // serveOldGeneration notices a closed link.
}

// reportToNewestGeneration runs from the upgrade until ctx ends, and then sends a last report.
func (n *node) reportToNewestGeneration(ctx context.Context) {
	select {
	case <-n.replaced.Done():
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		if newest, exists := n.findNewerGeneration(); exists {
			n.exchangeReports(ctx, newest)
		}
		_ = backoff.Sleep(ctx, drainPollInterval)
	}
	n.updateOldGenerations(func() { n.setOtherUsage(generation.Usage{}) })
}

// exchangeReports returns when the link fails, or newest is no longer the newest generation.
func (n *node) exchangeReports(ctx context.Context, newest generation.Entry) {
	conn, err := n.member.DialSelf(ctx, newest.GetAddress(), generation.ReportProtocol)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now().Add(generationTimeout)) })()
	decoder, encoder := json.NewDecoder(conn), json.NewEncoder(conn)
	for isNodeStopping := false; ; {
		isLast := ctx.Err() != nil
		report := generation.Report{ManifestVersion: n.member.View().Directory.Version, Increases: n.metrics.counters.takeIncreases(), AcceptsRevocationProof: true}
		n.updateOldGenerations(func() { report.Usage = n.getOwnUsage() })
		report.Reclaimable, report.ConfirmedMatches = n.owner.reporter.takeReport()
		var directive generation.Directive
		if encoder.Encode(report) != nil || decoder.Decode(&directive) != nil {
			if isNodeStopping {
				n.updateOldGenerations(func() { n.setOtherUsage(generation.Usage{}) })
				n.drainDeadline.Store(new(time.Now())) // A second signal has ended the newest generation.
			}
			return
		}
		isNodeStopping = isNodeStopping || directive.DrainDeadline != nil
		n.applyDirective(ctx, directive)
		_ = backoff.Sleep(ctx, generationReportInterval)
		if current, exists := n.findNewerGeneration(); isLast || exists && current.Number > newest.Number {
			return
		}
	}
}

func (n *node) applyDirective(ctx context.Context, directive generation.Directive) {
	n.updateOldGenerations(func() { n.setOtherUsage(directive.OtherUsage) })
	n.owner.reporter.applyDirective(directive)
	if directive.Manifest != nil {
		if err := n.member.AdoptManifest(directive.Manifest); err != nil {
			n.logger.Warn("manifest from the newest process was refused", "error", err)
		}
	}
	n.member.AddRevocations(directive.Revocations)
	if directive.RevocationProof != nil {
		n.member.AddRevocationProof(directive.RevocationProof)
	}
	if shared := new(DefaultConfig().SharedSettings); json.Unmarshal(directive.Settings, shared) == nil {
		select {
		case n.sharedSettings <- *shared:
		case <-ctx.Done():
		}
	}
	if directive.DrainDeadline != nil {
		n.startDrain(*directive.DrainDeadline)
	}
}
