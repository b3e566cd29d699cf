package broker

import (
	"cmp"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

const (
	// The standing reserve for resuming sessions is the slots in use on the largest
	// site, kept between these fractions of a class's capacity. The upper one is
	// 30,000 of 240,000 slots.
	minReserveInverse = 32
	maxReserveInverse = 8
	// reserveExemption is subtracted from the standing reserve, so that a class of
	// under 1,024 slots has none and is protected by its backlog alone.
	reserveExemption = 128
	// surplusInverse is 1 over the share of a class that spares leave free.
	surplusInverse = 4
	// scarcityStep takes scarcity from none to all sessions, or back, in 4 s.
	scarcityStep = 16
	// minSubsetRelays is the smallest disclosure subset, so that confinement does
	// not starve a prefix in a small pool.
	minSubsetRelays = 256
	// establishedFailureLimit is how many failures in a row make a client avoid a
	// class that has worked for it. One failure is enough for any other class.
	establishedFailureLimit = 3
)

// classSupply describes one relay class on one node, or summed over the cluster.
type classSupply struct {
	freeSlots [rankCount]int
	// returningSlots are free slots of polls that were just consumed. They come
	// back with the relay's answer.
	returningSlots int
	capacity       int
	freeIPv6Slots  int
	// largestSiteSlots is the most slots in use on one site.
	largestSiteSlots int
	// resumeBacklog counts resuming sessions that wait for this class, and
	// newBacklog new ones. dependentBacklog counts those that can use no other.
	resumeBacklog, newBacklog, dependentBacklog int
}

func (s *classSupply) listFields() [rankCount + 7]*int {
	return [...]*int{
		&s.freeSlots[rankNormal], &s.freeSlots[rankLastResort], &s.freeSlots[rankResumeOnly],
		&s.returningSlots, &s.capacity, &s.freeIPv6Slots, &s.largestSiteSlots, &s.resumeBacklog, &s.newBacklog, &s.dependentBacklog,
	}
}

func (s *classSupply) add(other *classSupply) {
	otherFields := other.listFields()
	for index, field := range s.listFields() {
		*field += *otherFields[index]
	}
}

// getUnreservedSlots returns the free slots that resuming sessions do not need.
func (s *classSupply) getUnreservedSlots() int {
	reserve := min(max(s.largestSiteSlots, s.capacity/minReserveInverse), s.capacity/maxReserveInverse)
	return s.freeSlots[rankNormal] + s.freeSlots[rankLastResort] + s.returningSlots - max(reserve-reserveExemption, 0) - s.resumeBacklog
}

// supply is indexed by relay class.
type supply [nat.ClassCount]classSupply

// isOpenPlentiful reports whether open relays can be spent on clients that may not need them.
func (s *supply) isOpenPlentiful() bool { return s.hasOpenSlotsAbove(2) }

// hasOpenSlotsAbove reports whether more than 1 in inverse open slots is free, and
// no client waits for one.
func (s *supply) hasOpenSlotsAbove(inverse int) bool {
	open := &s[nat.Open]
	return open.dependentBacklog == 0 && open.getUnreservedSlots() > open.capacity/inverse
}

// isAffordable reports whether an offer may take a slot of class. isDependent
// means that the client can use no other class.
func (s *supply) isAffordable(class nat.Class, kind signaling.Kind, isDependent bool) bool {
	available := s[class].getUnreservedSlots()
	if !isDependent {
		available -= s[class].dependentBacklog
	}
	switch kind {
	case signaling.KindNew:
		return available > 0
	case signaling.KindSpare:
		hasAlternative := class == nat.Open && !isDependent && s[nat.PortRestricted].capacity > 0
		return available-s[class].newBacklog > s[class].capacity/surplusInverse && (!hasAlternative || s.isOpenPlentiful())
	}
	return true
}

// getSubsetInverse returns the power of two by which a confined search shrinks class.
func (s *supply) getSubsetInverse(class nat.Class) uint8 {
	inverse := uint8(1)
	for inverse < disclosureSubsetInverse && s[class].capacity/signaling.MaxSlots >= 2*int(inverse)*minSubsetRelays {
		inverse *= 2
	}
	return inverse
}

// preference is the order in which an offer tries relay classes.
type preference struct {
	classes []nat.Class
	// penalties counts the client's failures with each class, once they matter.
	penalties [nat.ClassCount]uint8
	// isDependent means that only the first class is expected to work.
	isDependent bool
	// needsIPv6 marks the classes that work for the client only over IPv6.
	needsIPv6 [nat.ClassCount]bool
}

// addIPv6Classes lets a symmetric client that has IPv6 use any relay that has too.
// They come before open relays unless those are plentiful.
func (p *preference) addIPv6Classes(s *supply) {
	for _, class := range [...]nat.Class{nat.Symmetric, nat.PortRestricted} {
		if s[class].freeIPv6Slots > 0 {
			index := slices.Index(p.classes, nat.Open)
			if s.isOpenPlentiful() {
				index = len(p.classes)
			}
			p.classes, p.needsIPv6[class] = slices.Insert(p.classes, index, class), true
		}
	}
}

// listUsableClasses orders the classes that can work for a client from the
// least valuable to the most, with uncertain pairs as late as open relays allow.
func (s *supply) listUsableClasses(client nat.Class, history *[nat.ClassCount]signaling.ClassHistory) []nat.Class {
	if client == nat.Unknown && history[nat.PortRestricted].HasConnected {
		client = nat.PortRestricted
	}
	switch {
	case client == nat.Open:
		return []nat.Class{nat.Symmetric, nat.Unknown, nat.PortRestricted, nat.Open}
	case client == nat.PortRestricted && s.isOpenPlentiful():
		return []nat.Class{nat.PortRestricted, nat.Open, nat.Unknown}
	case client == nat.PortRestricted:
		return []nat.Class{nat.PortRestricted, nat.Unknown, nat.Open}
	case client == nat.Symmetric && s[nat.Open].capacity > 0:
		return []nat.Class{nat.Open}
	case client == nat.Symmetric:
		return []nat.Class{nat.Open, nat.Unknown}
	case s[nat.Open].dependentBacklog == 0 && s[nat.Open].getUnreservedSlots() > 0:
		// The client's first connection shows its class, so this costs one slot.
		return []nat.Class{nat.Open, nat.PortRestricted, nat.Unknown}
	case s[nat.Open].capacity+s[nat.PortRestricted].capacity > 0:
		return []nat.Class{nat.PortRestricted, nat.Open, nat.Unknown}
	}
	return []nat.Class{nat.PortRestricted, nat.Open, nat.Unknown, nat.Symmetric}
}

// getPreference moves the classes that keep failing the client to the end. While
// another class exists, each failure also halves the chance that the class is
// tried at all, down to 1 in 8, so that bad luck cannot lock a client out. A
// spare never tries it.
func (s *supply) getPreference(request *signaling.OfferRequest, randomBits uint32) preference {
	client, history := request.Class, &request.History
	p := preference{classes: s.listUsableClasses(client, history)}
	if client == nat.Symmetric && signaling.HasPublicIPv6(request.Descriptor) {
		p.addIPv6Classes(s)
	}
	for class, record := range history {
		if !record.HasConnected || record.FailureCount >= establishedFailureLimit {
			p.penalties[class] = record.FailureCount
		}
	}
	// An open relay works for every client, so one failure is the relay's.
	p.penalties[nat.Open] /= 2
	// A client that cannot reach a class cannot reach a more restrictive one.
	for _, class := range [...]nat.Class{nat.Symmetric, nat.Unknown} {
		if !history[class].HasConnected {
			p.penalties[class] = max(p.penalties[class], p.penalties[nat.PortRestricted], p.penalties[nat.Symmetric])
		}
	}
	// A client whose class has proved wrong is better served by a certain pair than a second guess.
	if p.penalties[nat.Symmetric] > 0 && !history[nat.PortRestricted].HasConnected && s.hasOpenSlotsAbove(surplusInverse) {
		p.penalties[nat.PortRestricted] = max(p.penalties[nat.PortRestricted], 1)
	}
	slices.SortStableFunc(p.classes, func(a, b nat.Class) int {
		if p.penalties[a] == p.penalties[b] && p.penalties[a] > 0 {
			// Value matters less than success now: the least restrictive class comes first.
			restrictiveness := [nat.ClassCount]int{nat.PortRestricted: 1, nat.Unknown: 2, nat.Symmetric: 3}
			return cmp.Compare(restrictiveness[a], restrictiveness[b])
		}
		return cmp.Compare(p.penalties[a], p.penalties[b])
	})
	p.isDependent = p.classes[0] == nat.Open && (client == nat.Symmetric || (p.penalties[nat.PortRestricted] > 0 && s[nat.Open].capacity > 0))
	if slices.ContainsFunc(p.classes, func(class nat.Class) bool { return p.penalties[class] == 0 && s[class].capacity > 0 }) {
		p.classes = slices.DeleteFunc(p.classes, func(class nat.Class) bool {
			return p.penalties[class] > 0 && (request.Kind == signaling.KindSpare || randomBits%(1<<min(p.penalties[class], 3)) != 0)
		})
	}
	return p
}

// demand is this node's record of refused offers and granted spares.
type demand struct {
	byKind                 [signaling.KindCount]backlog
	resume, new, dependent [nat.ClassCount]backlog
	// scarcity is indexed by relay class.
	scarcity [nat.ClassCount]uint8
	// spareClasses has, for each client class, a bit for each relay class that
	// its spares have been granted from.
	spareClasses [nat.ClassCount]uint8
}

// getRetryHint returns a jittered hint that grows with the time that the backlog
// takes to drain. A resuming session gets at least ten tries within its 60 s.
func (d *demand) getRetryHint(kind signaling.Kind, matchRate float64, now instant) time.Duration {
	limits := [signaling.KindCount]struct {
		minimum, maximum time.Duration
		// baseRate is added to matchRate, which is 0 when the pool is empty.
		baseRate float64
	}{
		signaling.KindNew:    {time.Second, 30 * time.Second, 50},
		signaling.KindResume: {500 * time.Millisecond, 3 * time.Second, 1000},
		signaling.KindSpare:  {3 * time.Second, 40 * time.Second, 50},
	}[kind]
	drainTime := time.Duration(float64(d.byKind[kind].getCount(now)) / (matchRate + limits.baseRate) * float64(time.Second))
	hint := addJitter(min(limits.minimum+drainTime, limits.maximum))
	d.byKind[kind].add(hint, now)
	return hint
}

// addRefusal keeps slots for a refused client, and frees spares for it, until it returns.
func (d *demand) addRefusal(kind signaling.Kind, p *preference, hint time.Duration, now instant) {
	if p.isDependent && kind != signaling.KindSpare {
		d.dependent[p.classes[0]].add(hint, now)
	}
	for index, class := range p.classes {
		switch {
		case p.needsIPv6[class], p.isDependent && index > 0:
		case kind == signaling.KindResume:
			d.resume[class].add(hint, now)
		case kind == signaling.KindNew:
			d.new[class].add(hint, now)
		}
	}
}

// updateScarcity moves each class's scarcity one step. It runs every maintenanceInterval.
func (d *demand) updateScarcity(total *supply) {
	for class := range total {
		step := -scarcityStep
		if s := &total[class]; s.capacity > 0 && s.getUnreservedSlots() < s.newBacklog {
			step = scarcityStep
		}
		d.scarcity[class] = uint8(min(max(int(d.scarcity[class])+step, 0), 255))
	}
}

// getClientScarcity returns, for each client class, the highest scarcity of the
// relay classes that its spares occupy, or that it would be given first.
func (d *demand) getClientScarcity() (result feedback.Scarcity) {
	firstChoices := [nat.ClassCount]nat.Class{nat.Unknown: nat.Open, nat.Open: nat.PortRestricted, nat.PortRestricted: nat.PortRestricted, nat.Symmetric: nat.Open}
	for client, first := range firstChoices {
		for relay, level := range d.scarcity {
			if (d.spareClasses[client]|1<<first)&(1<<relay) != 0 {
				result[client] = max(result[client], level)
			}
		}
	}
	return result
}
