package runner

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// minEventInterval keeps a repeating event from spinning.
	minEventInterval = 10 * time.Millisecond
	// defaultStarvedCPU is what the lowest priority gets beside one busy process.
	defaultStarvedCPU = 0.015
)

// fault is one occurrence of an event.
type fault struct {
	scenario.Event
	action scenario.Action
	// duration is 0 for a permanent fault.
	duration time.Duration
	random   *rand.Rand
}

func (l *lab) scheduleEvent(index int, event scenario.Event) {
	random := l.newRandom("event", index)
	apply := func() {
		l.applyEvent(fault{Event: event, action: event.Action.Draw(random), duration: scenario.DrawDuration(event.For, random, 0), random: random})
	}
	delay := scenario.DrawDuration(event.At, random, 0)
	isImmediate := delay == 0 && event.Spread == 0
	if isImmediate {
		apply() // Before any client starts.
	}
	// An event that will start a client keeps the run from ending early.
	actions, group := event.Action.ListValues(), &l.background
	restartsClient := event.For.IsSet() && slices.ContainsFunc(actions, endsProcess) &&
		slices.ContainsFunc(l.listNodes(event.Target), func(n *node) bool { return n.role == scenario.Client })
	if restartsClient || slices.Contains(actions, scenario.Arrive) {
		group = &l.workloads
	}
	group.Go(func() {
		if !isImmediate && backoff.Sleep(l.ctx, delay) == nil {
			apply()
		}
		for event.Every.IsSet() && backoff.Sleep(l.ctx, max(minEventInterval, scenario.DrawDuration(event.Every, random, 0))) == nil {
			apply()
		}
	})
}

// selectNodes draws the event's Count or Share from candidates.
func (l *lab) selectNodes(f fault, candidates []*node) []*node {
	return scenario.SelectTargets(f.Event, f.random, candidates, func(n *node) (nat.Class, int) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return n.nat.GetClass(), analysis.CountMatches(n.record.Events)
	})
}

func (l *lab) applyEvent(f fault) {
	switch f.action {
	case scenario.Arrive:
		l.addArrivals(f.Target, f.Count)
	case scenario.Censor:
		l.undoAfter(f, l.addCensorRule(f))
	case scenario.BreakDNS:
		l.undoAfter(f, l.breakDNS(f))
	case scenario.PoisonDNS:
		l.undoAfter(f, l.poisonDNS(f))
	case scenario.Starve:
		for _, n := range l.selectNodes(f, l.listRunningNodes(f.Target)) {
			l.undoAfter(f, l.starveNode(n, f))
		}
	case scenario.Upgrade:
		for _, n := range l.selectNodes(f, l.listRunningNodes(f.Target)) {
			l.recordFailure(n.process.RequestUpgrade())
		}
	case scenario.ChangeLink:
		for _, n := range l.selectNodes(f, l.listNodes(f.Target)) {
			l.undoAfter(f, l.changeLink(n, f))
		}
	case scenario.ChangeAddress:
		for _, n := range l.selectNodes(f, l.listRunningNodes(f.Target)) {
			l.markImpaired(n, f)
			l.declareFault(f, history.SignalingOutage, n)()
			l.recordFailure(n.host.ChangeAddress())
			l.indexAddresses(n)
		}
	case scenario.DropMappings:
		for _, n := range l.selectNodes(f, l.listNodes(f.Target)) {
			l.recordFailure(n.host.DropPortMappings())
		}
	case scenario.Partition:
		for _, n := range l.selectNodes(f, l.listNodes(f.Target)) {
			l.undoAfter(f, l.partitionNode(n, f))
		}
	default:
		start, targets := time.Now(), l.selectNodes(f, l.listRunningNodes(f.Target))
		for index, n := range targets {
			if index > 0 {
				f.action = f.Action.Draw(f.random)
			}
			if slices.Contains(scenario.ListLossActions(), f.action) && backoff.Sleep(l.ctx, time.Until(start.Add(f.GetTargetDelay(index, len(targets))))) == nil {
				l.loseNode(n, f)
			}
		}
	}
}

func (l *lab) undoAfter(f fault, undo func()) {
	if f.duration > 0 {
		l.runAfter(f.duration, undo)
	}
}

func (l *lab) addArrivals(cohortName string, count int) {
	for index, cohort := range l.scenario.Relays {
		if cohort.Name == cohortName {
			for _, relay := range l.planRelays(&l.scenario.Relays[index], count) {
				l.runAfter(scenario.DrawDuration(cohort.Start, l.newRandom("start", relay.record.Name), 0), func() { l.startRelay(relay) })
			}
		}
	}
	for index, cohort := range l.scenario.Clients {
		if cohort.Name == cohortName {
			clients := l.planClients(&l.scenario.Clients[index], count)
			if err := runParallel(clients, l.createHost); err != nil {
				l.recordFailure(err)
				return
			}
			for _, client := range clients {
				l.scheduleClient(client)
			}
		}
	}
}

func (l *lab) changeLink(n *node, f fault) (undo func()) {
	previous := n.host.GetLink()
	changed := f.Link.Draw(f.random, previous)
	if f.ExceptOrigin {
		changed.LosslessPeer = l.originHost.GetAddress()
	}
	endFault := func() {}
	if changed.Loss >= 1 {
		l.markImpaired(n, f)
		endFault = l.declareOutage(n, f)
		l.recordCut(f, selectRole([]*node{n}, scenario.Relay), l.listNodes(string(scenario.Client)))
	}
	n.host.SetLink(changed)
	return func() {
		n.host.SetLink(previous)
		endFault()
	}
}

func (l *lab) partitionNode(n *node, f fault) (undo func()) {
	l.markImpaired(n, f)
	endFault := l.declareOutage(n, f)
	l.recordCut(f, []*node{n}, l.listNodes(f.Peer))
	removeFilter := n.host.AddFilter(func(packet *network.Packet) bool {
		peer := l.findNode(packet.GetRemote().Addr())
		return peer == nil || !peer.isSelected(f.Peer) || (f.OneWay && !packet.IsOutbound)
	})
	return func() {
		removeFilter()
		endFault()
	}
}

// starveNode excuses nothing: a slow node must keep every promise.
func (l *lab) starveNode(n *node, f fault) (undo func()) {
	restore, err := l.processes.Starve(n.process, f.CPU.Draw(f.random, defaultStarvedCPU))
	l.recordFailure(err)
	if err != nil {
		return func() {}
	}
	return func() { l.recordFailure(restore()) }
}

func (l *lab) markImpaired(n *node, f fault) {
	l.update(func() {
		if n.record.Impaired.IsZero() && !f.Undeclared {
			n.record.Impaired = time.Now()
		}
	})
}

// declareFault tells the checker of a fault, until end is called. It concerns
// every client, unless n is one.
func (l *lab) declareFault(f fault, kind history.FaultKind, n *node) (end func()) {
	if f.Undeclared {
		return func() {}
	}
	declared := history.Fault{Kind: kind, Start: time.Now()}
	if n != nil && n.role == scenario.Client {
		declared.Client = n.record.Name
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := len(l.record.History.Faults)
	l.record.History.Faults = append(l.record.History.Faults, declared)
	return func() {
		l.update(func() { l.record.History.Faults[index].End = time.Now().Add(history.FaultRecoveryTime) })
	}
}

// declareOutage declares what it means for the promises that n is unreachable.
func (l *lab) declareOutage(n *node, f fault) (end func()) {
	switch {
	case n.role == scenario.Broker && l.scenario.Servers.Brokers > 1 && (f.Target != string(scenario.Broker) || f.Count > 0 || f.Share.IsSet()):
		return l.declareFault(f, history.BrokerFault, n)
	case n.role == scenario.Broker || n.role == scenario.Front || n.role == scenario.Client:
		return l.declareFault(f, history.SignalingOutage, n)
	case n.role == scenario.Bridge || (n.role == scenario.Relay && (f.duration > 0 || l.isLastRelay(n, f))):
		return l.declareFault(f, history.Disconnection, n)
	}
	return func() {}
}

// isLastRelay reports whether no relay is left once f has taken relay out for good, and none replaces it.
func (l *lab) isLastRelay(relay *node, f fault) bool {
	if relay.relayCohort.ReplaceAfter.IsSet() && !f.NoReplacement {
		return false
	}
	relays := l.listRunningNodes(string(scenario.Relay))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !slices.ContainsFunc(relays, func(other *node) bool { return other != relay && other.record.Impaired.IsZero() })
}
