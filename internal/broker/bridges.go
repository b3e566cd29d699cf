package broker

import (
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

// confirmationRate bounds the matches per second that one bridge confirms, so that a
// seized one can neither hold the mutex nor flush the reputations. It covers a site loss.
const confirmationRate = 4096

// bridgeState is a bridge's last report.
type bridgeState struct {
	load       feedback.Load
	reportedAt instant
}

func (b *Broker) handleBridgeReport(name string, report feedback.Report) feedback.Scarcity {
	keys := b.getKeys()
	b.lock()
	defer b.unlock()
	b.bridges[name] = bridgeState{report.Load, b.now}
	bridgeKey := hashName(name)
	for _, id := range report.ConfirmedMatches {
		if !b.bridgeConfirmations.take(bridgeKey, b.now) {
			break
		}
		// Every broker gets the report, so none passes it on.
		if match, isValid := keys.decodeMatchID(id); isValid {
			b.metrics.outcomes[witnessBridge][match.clientClass][match.relayClass][signaling.ResultCarriedData].Inc()
			b.applyOutcome(match, signaling.ResultCarriedData, witnessBridge)
		}
	}
	return b.demand.getClientScarcity()
}

func (b *Broker) forgetBridge(name string) {
	b.lock()
	defer b.unlock()
	delete(b.bridges, name)
}

// chooseBridge returns the session's owner if it is up, so that no bytes are
// forwarded, and otherwise the less loaded of two random bridges that take
// sessions. It returns "" only if the directory lists no bridge.
func (b *Broker) chooseBridge(ownerHint string) string {
	listed := b.getKeys().view.Directory
	if len(listed.Bridges) == 0 {
		return ""
	}
	if ownerHint != "" && !b.settings.RandomBridges {
		_, isListed := listed.FindBridge(ownerHint)
		if _, isUp := b.getBridgeLoad(ownerHint); isListed && (isUp || len(b.bridges) == 0) {
			return ownerHint
		}
	}
	first, firstLoad := b.drawBridge()
	if second, secondLoad := b.drawBridge(); !b.settings.RandomBridges && secondLoad.SessionCount < firstLoad.SessionCount {
		return second
	}
	return first
}

func (b *Broker) getBridgeLoad(name string) (load feedback.Load, isUp bool) {
	state, found := b.bridges[name]
	return state.load, found && b.now-state.reportedAt < feedback.Timeout
}

// drawBridge returns the first bridge from a random position that takes sessions.
// Failing that, it returns one that is up, which can still forward, or any.
func (b *Broker) drawBridge() (name string, load feedback.Load) {
	listed := b.getKeys().view.Directory.Bridges
	start := b.random.IntN(len(listed))
	name = listed[start].Name
	for offset := range listed {
		candidate := listed[(start+offset)%len(listed)].Name
		if candidateLoad, isUp := b.getBridgeLoad(candidate); isUp {
			if name, load = candidate, candidateLoad; !load.IsDraining {
				break
			}
		}
	}
	return name, load
}
