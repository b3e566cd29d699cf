package broker

import (
	"container/list"
	"slices"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// maxQueuedNewOffers bounds, per class and node, the offers other than resumes
	// that wait for returning slots. It keeps slow refusals under 1% in a surge.
	maxQueuedNewOffers = 32
	// extraWakeCount is how many waiting offers are tried beyond the free slots,
	// since some reject every relay that is free.
	extraWakeCount = 4
)

// claim asks a node for one slot of a tier.
type claim struct {
	// key tells this claim from those of another home of the offer.
	key, claimTag uint64
	offer         signaling.OfferID
	descriptor    carrier.Descriptor
	bridge        string
	clientTag     uint16
	clientClass   nat.Class
	kind          signaling.Kind
	tier          tier
	filter        filter
}

// handOutResult is the slot that a claim got.
type handOutResult struct {
	match  signaling.MatchID
	relay  relayID
	domain signaling.Domain
}

// step is one stage of a search: a tier to try on every node, or a point at which
// to wait for returning slots before trying anything more valuable or less reliable.
type step struct {
	tier       tier
	strictness strictness
	isWait     bool
}

// search is an offer's way through the tiers and nodes to one relay.
type search struct {
	preference preference
	// steps are the remaining ones. The first has been tried on triedPeers, and
	// here if hasTriedLocally.
	steps           []step
	hasTriedLocally bool
	triedPeers      []*peer
	filter          filter
	wasConfined     bool

	// lastClaimKey is the key of the newest claim, here or at a peer.
	lastClaimKey uint64
	// claimKey is the key in Broker.claims while a claim is at claimPeer.
	claimKey  uint64
	claimPeer *peer
	// waitQueue and waitElement are set while the offer waits for returning slots.
	waitQueue   *list.List
	waitElement *list.Element
}

// startSearch looks for one more relay for the offer.
func (b *Broker) startSearch(o *offer, mayWait bool) {
	b.stopSearch(o)
	total, request := b.getTotalSupply(), o.request
	s := &o.search
	*s = search{preference: total.getPreference(request, b.random.Uint32())}
	s.filter.avoidDomains = slices.Clip(request.AvoidDomains)
	for _, prefix := range request.FailedPrefixes {
		s.filter.avoidDomains = append(s.filter.avoidDomains, signaling.Domain{Prefix: prefix})
	}
	for _, a := range o.attempts {
		s.filter.avoidDomains, s.filter.excludedRelays = append(s.filter.avoidDomains, a.domain), append(s.filter.excludedRelays, a.relay)
	}
	s.steps = b.planSteps(o, &total, mayWait)
	b.continueSearch(o, &total)
}

// planSteps covers the classes that the offer can afford. While a client that
// needs an open relay waits, any other relay comes before an open one.
func (b *Broker) planSteps(o *offer, total *supply, mayWait bool) []step {
	preferred, kind := &o.search.preference, o.request.Kind
	var buffer [nat.ClassCount]nat.Class
	classes, isOpenLast := buffer[:0], false
	for index, class := range preferred.classes {
		isDependent := preferred.isDependent && index == 0
		switch {
		case total[class].capacity == 0, !total.isAffordable(class, kind, isDependent):
		case kind == signaling.KindSpare && b.demand.scarcity[class] > 0:
		case !isDependent && total[class].dependentBacklog > 0:
			isOpenLast = true
		default:
			classes = append(classes, class)
		}
	}
	steps := b.appendSteps(nil, o, classes, total, mayWait)
	if isOpenLast {
		steps = b.appendSteps(steps, o, []nat.Class{nat.Open}, total, mayWait)
	}
	return steps
}

// appendSteps adds the good relays of each class, and then the last resorts of each.
func (b *Broker) appendSteps(steps []step, o *offer, classes []nat.Class, total *supply, mayWait bool) []step {
	s, kind := &o.search, o.request.Kind
	levels := b.listStrictnessLevels(s.filter.avoidDomains, kind)
	steps = slices.Grow(steps, 8*len(classes))
	addWaits := func(earlier []nat.Class) {
		for _, class := range earlier {
			if mayWait && !s.preference.needsIPv6[class] {
				steps = append(steps, step{tier: tier{class, rankNormal}, isWait: true})
			}
		}
	}
	for index, class := range classes {
		isUncertain := class == nat.Unknown && o.request.Class != nat.Open
		if isUncertain || (class == nat.Open && (kind != signaling.KindResume || !total.isOpenPlentiful())) {
			addWaits(classes[:index])
		}
		for _, level := range levels {
			steps = append(steps, step{tier: tier{class, rankNormal}, strictness: level})
		}
	}
	addWaits(classes)
	if kind == signaling.KindSpare {
		return steps
	}
	for level := range rank(rankCount) {
		for _, class := range classes {
			if (level != rankNormal || len(s.filter.avoidDomains) > 0) && (level != rankResumeOnly || kind == signaling.KindResume) {
				steps = append(steps, step{tier: tier{class, level}, strictness: avoidNothing})
			}
		}
	}
	return steps
}

// listStrictnessLevels returns the ways to search one class, the strictest first. A
// spare shares the site of the session's first relay only if the pool has no other.
func (b *Broker) listStrictnessLevels(avoided []signaling.Domain, kind signaling.Kind) (levels []strictness) {
	if len(avoided) == 0 {
		return []strictness{avoidPrefix}
	}
	firstSite := avoided[0].Site
	if slices.ContainsFunc(avoided, func(d signaling.Domain) bool { return d.Site != 0 && d.Site != firstSite }) {
		levels = append(levels, avoidSiteAndPrefix)
	}
	levels = append(levels, avoidFirstSite)
	if firstSite != 0 && (kind != signaling.KindSpare || !b.hasOtherSite(firstSite)) {
		levels = append(levels, avoidPrefix)
	}
	return levels
}

// continueSearch runs steps until one hands the offer out, asks a peer or waits.
func (b *Broker) continueSearch(o *offer, total *supply) {
	if !o.mayHandOut(b.now) {
		b.handleEmptySearch(o)
		return
	}
	if b.now < b.rejoinedAt {
		b.scheduleOffer(o, b.rejoinedAt)
		return
	}
	for s := &o.search; len(s.steps) > 0; s.steps, s.hasTriedLocally, s.triedPeers = s.steps[1:], false, nil {
		current := s.steps[0]
		if current.isWait {
			if b.waitForReturn(o, current.tier.class, total) {
				return
			}
			continue
		}
		if total[current.tier.class].freeSlots[current.tier.rank] == 0 {
			continue
		}
		request := b.makeClaim(o, current, total)
		if !s.hasTriedLocally && request.filter.acceptsSite(b.pool.getOnlySite()) {
			s.hasTriedLocally = true
			if result, found := b.handOut(&request); found {
				b.finishSearch(o, result)
				return
			}
		}
		if peer := b.findRichestPeer(&request, s.triedPeers); peer != nil {
			peer.status.supply[current.tier.class].freeSlots[current.tier.rank]--
			s.triedPeers, s.claimPeer, s.claimKey = append(s.triedPeers, peer), peer, request.key
			b.claims[s.claimKey] = o
			b.send(peer, claimMessage{request})
			b.scheduleOffer(o, b.now+hedgeDelay)
			return
		}
	}
	b.handleEmptySearch(o)
}

func (b *Broker) makeClaim(o *offer, current step, total *supply) claim {
	o.search.lastClaimKey = b.newRequestKey()
	request := claim{
		key: o.search.lastClaimKey, claimTag: o.claimTag,
		offer: o.request.ID, descriptor: o.request.Descriptor, bridge: o.bridge, clientTag: o.clientTag, clientClass: o.request.Class,
		kind: o.request.Kind, tier: current.tier, filter: o.search.filter,
	}
	request.filter.needsIPv6 = o.search.preference.needsIPv6[current.tier.class]
	if request.filter.needsIPv6 || o.search.preference.penalties[current.tier.class] > 0 {
		request.clientClass = nat.Unknown // The outcome will say little about the relay's class.
	}
	request.filter.strictness, request.filter.subsetInverse = current.strictness, total.getSubsetInverse(current.tier.class)
	if o.subsetKey != 0 && request.filter.subsetInverse > 1 {
		request.filter.subsetKey, o.search.wasConfined = o.subsetKey, true
	}
	return request
}

func (b *Broker) finishSearch(o *offer, result handOutResult) {
	if o.request.Kind == signaling.KindSpare {
		b.demand.spareClasses[o.request.Class] |= 1 << o.search.steps[0].tier.class
	}
	b.addAttempt(o, result)
}

// findRichestPeer returns the untried live peer with the most slots for request.
func (b *Broker) findRichestPeer(request *claim, tried []*peer) (richest *peer) {
	mostSlots := 0
	for _, peer := range b.peers {
		slots := peer.status.supply[request.tier.class].freeSlots[request.tier.rank]
		if peer.isLive && slots > mostSlots && request.filter.acceptsSite(peer.status.onlySite) && !slices.Contains(tried, peer) {
			richest, mostSlots = peer, slots
		}
	}
	return richest
}

func (b *Broker) applyClaimResult(message claimResultMessage) {
	o := b.claims[message.key]
	if o == nil {
		return
	}
	b.stopSearch(o)
	if message.isGranted {
		b.finishSearch(o, message.result)
		return
	}
	total := b.getTotalSupply()
	b.continueSearch(o, &total)
}

// stopSearch withdraws the offer's claim and takes it out of its wait queue.
func (b *Broker) stopSearch(o *offer) {
	s := &o.search
	if s.claimKey != 0 {
		delete(b.claims, s.claimKey)
		s.claimKey, s.claimPeer = 0, nil
	}
	if s.waitQueue != nil {
		s.waitQueue.Remove(s.waitElement)
		s.waitQueue, s.waitElement = nil, nil
	}
}

// waitForReturn queues the offer if slots of class are about to come back. If too
// many wait already, it refuses the offer rather than give it a more valuable relay.
func (b *Broker) waitForReturn(o *offer, class nat.Class, total *supply) bool {
	kind, queues := o.request.Kind, &b.waitQueues[class]
	queuedCount := queues[signaling.KindResume].Len()
	if kind != signaling.KindResume {
		queuedCount += queues[signaling.KindNew].Len() + queues[signaling.KindSpare].Len()
	}
	if total[class].returningSlots <= queuedCount {
		return false
	}
	if kind != signaling.KindResume && queues[kind].Len() >= maxQueuedNewOffers {
		b.handleEmptySearch(o)
		return true
	}
	o.search.waitQueue, o.search.waitElement = &queues[kind], queues[kind].PushBack(o)
	if o.waitDeadline <= b.now {
		o.waitDeadline = b.now + returnTimeout
	}
	b.scheduleOffer(o, o.waitDeadline)
	return true
}

// wakeWaitingOffers searches again, in order of priority, for as many waiting
// offers as have a free slot, or no longer have a returning one.
func (b *Broker) wakeWaitingOffers() {
	for _, kind := range [...]signaling.Kind{signaling.KindResume, signaling.KindNew, signaling.KindSpare} {
		for class := range b.waitQueues {
			queue := &b.waitQueues[class][kind]
			if queue.Len() == 0 {
				continue
			}
			available := b.getTotalSupply()[class]
			wakeCount := max(queue.Len()-available.returningSlots, 0)
			if freeSlots := available.freeSlots[rankNormal]; freeSlots > 0 {
				wakeCount = min(wakeCount+freeSlots+extraWakeCount, queue.Len())
			}
			for ; wakeCount > 0; wakeCount-- {
				b.startSearch(queue.Front().Value.(*offer), true)
			}
		}
	}
}
