package policy

import (
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// The brokers take a spare back through the session's owner. While that has no link to any broker,
// the client asks them whether sessions wait for its slots, and releases the spare by itself.

// The delay between two checks is uniform from minScarcityCheckDelay to three times that. The first
// clients to ask then serve a waiting session, and the others keep their spares.
const minScarcityCheckDelay = 5 * time.Second

// ownerPartition is the result of the last check since the current owner lost its links to all brokers, or the zero value.
type ownerPartition struct {
	isScarce      [nat.ClassCount]bool
	nextCheckTime time.Time
	// holdsScarceSlot means that the client had a spare, and that sessions waited for one of its slots.
	holdsScarceSlot, releasesSpare bool
}

// hasResult reports whether a broker has answered a check.
func (o *ownerPartition) hasResult() bool { return !o.nextCheckTime.IsZero() }

func (p *Policy) recordScarcity(scarcity signaling.Scarcity) {
	o, heldScarceSlot := &p.partition, p.partition.holdsScarceSlot
	o.isScarce, o.nextCheckTime = scarcity.IsScarce, p.now.Add(time.Duration((1+2*p.drawJitter())*float64(minScarcityCheckDelay)))
	o.isScarce[nat.Unknown] = slices.Contains(o.isScarce[:], true) // A relay that was matched before its measurement counts in every class.
	// A client without a spare may request one, since the brokers refuse it a scarce slot.
	o.holdsScarceSlot = p.hasSpare() && slices.ContainsFunc(p.listGranted(), p.isSlotScarce)
	if p.needsPacing {
		// The replacement may take longer than the resume window, so other clients get one interval to release theirs.
		o.releasesSpare = o.holdsScarceSlot && heldScarceSlot
	} else {
		o.releasesSpare = o.holdsScarceSlot || !scarcity.IsComplete
	}
}

func (p *Policy) listGranted() []*match { return filterItems(p.matches, (*match).isGranted) }

func (p *Policy) hasSpare() bool { return len(p.listGranted()) > 1 }

func (p *Policy) isSlotScarce(m *match) bool { return p.partition.isScarce[m.grant.RelayClass] }

// checkBrokers asks before the client releases its last relay, which it could not replace without them, and
// while the answer could change the number of matches.
func (p *Policy) checkBrokers() {
	isDue := p.isReleaseDue()
	if !p.current.notice.LacksBrokerLink {
		p.partition = ownerPartition{}
	} else if p.hasSpare() || p.partition.releasesSpare {
		isDue = isDue || p.hasPassed(p.partition.nextCheckTime)
	}
	if isDue && !p.isAwaitingBrokers {
		p.isAwaitingBrokers = true
		p.addAction(AwaitBrokers{})
	}
}
