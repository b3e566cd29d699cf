package runner

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// defaultThrottleRate is about what censors have throttled flows to.
	defaultThrottleRate = 64_000 / 8
	// removalDelay is how long a permanently lost relay stays as it is, frozen or
	// draining, before the lab removes its process and host.
	removalDelay = 45 * time.Second
)

// scheduleRelay runs the volunteer's own traffic, and loses the relay at the end
// of its lifetime, if it has one.
func (l *lab) scheduleRelay(relay *node) {
	l.background.Go(func() { l.runWorkloads(relay, time.Now()) })
	if cohort := relay.relayCohort; cohort.Lifetime.IsSet() {
		random := l.newRandom("lifetime", relay.record.Name)
		l.runAfter(scenario.DrawDuration(cohort.Lifetime, random, 0), func() {
			l.loseNode(relay, fault{action: cmp.Or(cohort.Loss.Draw(random), scenario.Kill), random: random})
		})
	}
}

// startRelay runs a relay that joins during the run, on a new host.
func (l *lab) startRelay(relay *node) {
	err := l.createHost(relay)
	if err == nil {
		err = l.launch(relay)
	}
	l.recordFailure(err)
	if err == nil {
		l.scheduleRelay(relay)
	}
}

// endsProcess reports whether only a restart can undo action.
func endsProcess(action scenario.Action) bool {
	return action == scenario.Close || action == scenario.Kill || action == scenario.Navigate || action == scenario.FreezeTab
}

// loseNode takes a running node out of service, for f.duration or for good.
func (l *lab) loseNode(n *node, f fault) {
	isStopped := endsProcess(f.action) || f.duration == 0
	l.markImpaired(n, f)
	if !l.recordLoss(n, f, isStopped) {
		return
	}
	endOutage := l.declareOutage(n, f)
	if endsProcess(f.action) && (n.role == scenario.Bridge || n.role == scenario.Client) {
		// A bridge that closes drains first, so its streams may break at any later time.
		endFault := l.declareFault(f, history.EndpointFault, n)
		if f.action == scenario.Kill {
			endFault()
		}
	}
	if n.role == scenario.Bridge && f.duration == 0 && (f.action == scenario.Blackhole || f.action == scenario.Freeze) {
		l.declareFault(f, history.SilentBridge, n)()
	}
	undo := n.applyLoss(f)
	switch {
	case f.duration > 0 && endsProcess(f.action):
		l.restartNode(n, f.duration, endOutage)
	case f.duration > 0:
		l.runAfter(f.duration, func() {
			undo()
			endOutage()
		})
	case n.role == scenario.Relay:
		l.runAfter(removalDelay, func() {
			n.host.Close()
			n.signalGroup(syscall.SIGKILL)
		})
		if replaceAfter := n.relayCohort.ReplaceAfter; replaceAfter.IsSet() && !f.NoReplacement {
			l.runAfter(scenario.DrawDuration(replaceAfter, f.random, 0), func() { l.startRelay(l.addNode(n.position)) })
		}
	}
}

// recordLoss returns false if the node had already left service.
func (l *lab) recordLoss(n *node, f fault, isStopped bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !n.record.Stopped.IsZero() {
		return false
	}
	if n.role == scenario.Relay {
		l.addLossLocked(n, f, nil)
	}
	if isStopped {
		n.record.Stopped, n.record.Usage = time.Now(), append(n.record.Usage, readUsage(n.host, n.process))
		n.cancel()
	}
	return true
}

// addLossLocked records that clients lose relay; nil means every client.
func (l *lab) addLossLocked(relay *node, f fault, clients []*node) {
	loss := l.describeLossLocked(relay)
	loss.Kind = f.action
	if f.duration > 0 {
		loss.End = loss.Time.Add(f.duration)
	}
	for _, client := range clients {
		loss.Clients = append(loss.Clients, client.record.Name)
	}
	l.record.Losses = append(l.record.Losses, loss)
}

// recordCut records the relay losses of a fault that separates two sets of nodes:
// a relay is lost to the clients on the other side, and to all if a bridge is there.
func (l *lab) recordCut(f fault, first, second []*node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sides := range [][2][]*node{{first, second}, {second, first}} {
		relays, clients := selectRole(sides[0], scenario.Relay), selectRole(sides[1], scenario.Client)
		if len(selectRole(sides[1], scenario.Bridge)) > 0 {
			clients = nil
		} else if len(clients) == 0 {
			continue
		}
		for _, relay := range relays {
			l.addLossLocked(relay, f, clients)
		}
	}
}

func selectRole(nodes []*node, role scenario.Role) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.role != role })
}

// applyLoss returns nil for an action that cannot be undone.
func (n *node) applyLoss(f fault) (undo func()) {
	isBrowser := n.role == scenario.Relay && n.implementation != scenario.NativeRelay
	switch {
	case f.action == scenario.Kill:
		n.signalGroup(syscall.SIGKILL)
	case f.action == scenario.Navigate && isBrowser:
		n.process.Signal(syscall.SIGUSR1)
	case f.action == scenario.FreezeTab && isBrowser:
		n.process.Signal(syscall.SIGUSR2)
	case f.action == scenario.Close || f.action == scenario.Navigate:
		n.process.Signal(syscall.SIGTERM)
	case f.action == scenario.Freeze || f.action == scenario.FreezeTab:
		n.signalGroup(syscall.SIGSTOP)
		return func() { n.signalGroup(syscall.SIGCONT) }
	case f.action == scenario.Blackhole:
		return n.host.AddFilter(func(*network.Packet) bool { return false })
	case f.action == scenario.Corrupt:
		return n.host.AddFilter(network.CorruptPayload)
	case f.action == scenario.Throttle:
		previous := n.host.GetLink()
		throttled := previous
		throttled.Up = f.Rate.Draw(f.random, defaultThrottleRate)
		throttled.Down, throttled.UpTrace, throttled.DownTrace = throttled.Up, nil, nil
		n.host.SetLink(throttled)
		return func() { n.host.SetLink(previous) }
	}
	return nil
}

// restartNode starts a successor on the same host, with the same state directory.
func (l *lab) restartNode(n *node, delay time.Duration, onRestarted func()) {
	group := &l.background
	if n.role == scenario.Client {
		group = &l.workloads
	}
	group.Go(func() {
		if backoff.Sleep(l.ctx, delay) != nil {
			return
		}
		n.signalGroup(syscall.SIGKILL)
		<-n.process.Done()
		successor := l.addNode(n.position)
		l.setHost(successor, n.host)
		if n.role == scenario.Client {
			l.runClient(successor)
			return
		}
		l.recordFailure(l.launch(successor))
		onRestarted()
		if n.role == scenario.Relay {
			l.scheduleRelay(successor)
		}
	})
}
