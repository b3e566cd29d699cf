package policy

import (
	"slices"

	"pathfrost.org/pathfrost/internal/client/rendezvous"
)

// releaseReplacedAttempts keeps a client whose attempts all fail at one slot while slots are scarce. An attempt
// ends only once its successor has a slot, and only if its relay sent nothing while that was requested. The
// rule ends halfway through the resume window, in case the link is slower than it appears.
// It also holds for the attempts over UDP once a TCP relay carries the traffic.
func (p *Policy) releaseReplacedAttempts() {
	pending := p.listPending()
	if p.hasHealthyMatch || !p.current.notice.IsScarce || p.getResumeTimeLeft() < minResumeTimeLeft {
		pending = filterItems(pending, func(m *match) bool { return m.isUDP() && p.hasHealthy((*match).isTCP) && !p.hasHealthy((*match).isUDP) })
	}
	for _, m := range pending {
		isReplacedBy := func(later *match) bool {
			return later.isGranted() && later.request.CarrierKind == m.request.CarrierKind && later.requestTime.After(getLaterTime(m.answerTime, m.lastReceiveTime))
		}
		if m.state == matchConnecting && slices.ContainsFunc(pending, isReplacedBy) {
			p.failMatch(m, &rendezvous.Failure{Stage: rendezvous.StageHolePunching})
			p.closeMatch(m)
		}
	}
}
