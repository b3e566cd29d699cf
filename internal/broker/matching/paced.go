package matching

import (
	"slices"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// pacedAttempts lists the answers for paced punching that this node has delivered, by the offer's
// rank and the relay's group, the oldest first. Each holds a slot for tens of seconds before a
// session has it, so no bridge can take it back.
type pacedAttempts [signaling.RankCount][signaling.RelayGroupCount][]Answer

// addPacedAttempt does nothing unless answer is for paced punching.
func (e *Engine) addPacedAttempt(o *activeOffer, answer Answer) {
	for _, a := range o.attempts {
		if a.match == answer.Match && a.method == nat.MethodPaced {
			e.pacedAttempts[o.rank][a.group] = append(e.pacedAttempts[o.rank][a.group], answer)
		}
	}
}

// expirePacedAttempts drops the attempts that have connected, failed or been withdrawn.
func (e *Engine) expirePacedAttempts() {
	for rank := range e.pacedAttempts {
		for group, answers := range e.pacedAttempts[rank] {
			e.pacedAttempts[rank][group] = slices.DeleteFunc(answers, func(answer Answer) bool { return !e.isConnecting(answer) })
		}
	}
}

// preemptPacedAttempt frees a slot for the next request of an offer that has found none, and no
// spare either. It withdraws the newest attempt of the lowest rank below the offer's.
func (e *Engine) preemptPacedAttempt(o *activeOffer) {
	groups := o.search.demand.groups | o.search.demand.fallbackGroups
	for group := range groups.All() {
		if e.bridges.countSpares(group) > 0 {
			return
		}
	}
	for _, rank := range [...]signaling.Rank{signaling.RankExtraSpare, signaling.RankSpare, signaling.RankNew, signaling.RankMove} {
		for group := range groups.All() {
			answers := e.pacedAttempts[rank][group]
			if last := len(answers) - 1; last >= 0 && o.rank.Compare(rank) < 0 && e.takeReclaimToken(o) {
				e.pacedAttempts[rank][group] = answers[:last]
				e.WithdrawOffer(answers[last].Offer.GetTag())
				return
			}
		}
	}
}
