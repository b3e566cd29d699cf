package standbyserver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/internal/transport/forward"
)

const (
	// A front that has heard none of several bridges for isolationTimeout sends its clients to other fronts.
	// If even the nearest bridge is slow, it waits isolationRoundTrips, in which TCP repairs two losses.
	isolationTimeout, isolationRoundTrips = 2 * time.Second, 4
	// A client that cannot be served for a passing reason returns after minRetryDelay. The delay grows
	// with the front's isolation, up to maxRetryDelay.
	minRetryDelay, maxRetryDelay = time.Second, 40 * time.Second
)

// updateBridges needs s.mutex. It ends the carriers to each bridge that nodes no longer lists.
func (s *Server) updateBridges(ctx context.Context, nodes []cluster.Node) {
	previous := s.bridges
	s.bridges = map[string]*bridgeLink{}
	for _, node := range nodes {
		if link := previous[node.Name]; link != nil && link.node.PublicKey.Equal(node.PublicKey) && link.node.LinkAddress == node.LinkAddress {
			s.bridges[node.Name] = link
			delete(previous, node.Name)
		} else if s.bridges[node.Name] == nil {
			s.bridges[node.Name] = s.startBridgeLink(ctx, node)
		}
		s.bridges[node.Name].region = node.Region
	}
	for _, removed := range previous {
		removed.stop()
		for open := range removed.carriers {
			open.end(ending{status: standby.StatusBridgeUnreachable})
		}
	}
}

// observeBridges counts one tick. A bridge counts as silent only while another is heard, or if it is the
// only one. Otherwise the fault is probably the front's.
func (s *Server) observeBridges() {
	s.mutex.Lock()
	defer s.unlockAndRespond()
	hasFreshBridge := false
	for _, link := range s.bridges {
		hasInput := link.hasInput.Swap(false)
		link.detector.observeTick(hasInput)
		link.wasHeard = link.wasHeard || hasInput
		hasFreshBridge = hasFreshBridge || link.wasHeard && link.detector.isFresh()
	}
	if s.isolationDuration += budget.TickInterval; hasFreshBridge {
		s.isolationDuration = 0
	}
	for _, link := range s.bridges {
		isSilent := link.wasHeard && !link.isResponsive() && (link.isSilent || s.canBlameBridge(link))
		if isSilent != link.isSilent {
			link.isSilent = isSilent
			for open := range link.carriers {
				open.updateSilence()
			}
		}
	}
	if s.isolationDuration == isolationTimeout {
		s.isolationLimit = max(isolationTimeout, isolationRoundTrips*s.getShortestRoundTrip()).Truncate(budget.TickInterval)
	}
	if s.isolationDuration >= isolationTimeout && s.isolationDuration == s.isolationLimit && len(s.bridges) > 1 {
		s.endCarriers(s.getIsolationEnding())
	}
}

// getShortestRoundTrip needs s.mutex. It ignores bridges without a link, and returns 0 if there is no other.
func (s *Server) getShortestRoundTrip() (shortest time.Duration) {
	for name, link := range s.bridges {
		if roundTrip := link.forwarder.GetRoundTrip(name); roundTrip > 0 {
			shortest = min(cmp.Or(shortest, roundTrip), roundTrip)
		}
	}
	return shortest
}

func (s *Server) canBlameBridge(link *bridgeLink) bool {
	return s.isolationDuration == 0 || len(s.bridges) == 1 && link.wasHeard
}

// isBridgeLost needs s.mutex.
func (s *Server) isBridgeLost(name string) bool {
	link := s.bridges[name]
	return link != nil && link.isLost()
}

func (s *Server) getIsolationEnding() ending {
	return newRefusal(min(max(s.isolationDuration/2, minRetryDelay), maxRetryDelay))
}

// listCandidates needs s.mutex. It returns the owner, or the bridges for a new session in the
// region of its client's relays first, and the avoided ones last.
func (s *Server) listCandidates(opening *standby.Opening, source netip.Addr) []*bridgeLink {
	if opening.Owner != "" {
		if link := s.bridges[opening.Owner]; link != nil {
			return []*bridgeLink{link}
		}
		s.requestGrant()
		return nil
	}
	var preferred, avoided []*bridgeLink
	for name, link := range s.bridges {
		switch {
		case !link.isResponsive(), link.isDown.Load():
		case slices.Contains(opening.AvoidedBridges, name):
			avoided = append(avoided, link)
		default:
			preferred = append(preferred, link)
		}
	}
	rand.Shuffle(len(preferred), func(i, j int) { preferred[i], preferred[j] = preferred[j], preferred[i] })
	region := s.options.GetClientRegion(source)
	near := slices.DeleteFunc(slices.Clone(preferred), func(link *bridgeLink) bool { return link.region != region })
	preferred = append(near, slices.DeleteFunc(preferred, func(link *bridgeLink) bool { return link.region == region })...)
	if index := slices.Index(preferred, s.bridges[opening.PreferredBridge]); index > 0 {
		preferred[0], preferred[index] = preferred[index], preferred[0]
	}
	return append(preferred, avoided...)
}

// openChannel blocks while a candidate without a link is dialed. It returns nil if none takes the channel.
// With skipsBusyBridges it omits those that ask for no new sessions.
func openChannel(candidates []*bridgeLink, opened *clientCarrier, skipsBusyBridges bool) (*bridgeLink, *forward.Channel) {
	for _, link := range candidates {
		if channel, err := link.forwarder.Open(link.node.Name, standby.MarshalChannelHeader(opened.isNewSession, opened.source), skipsBusyBridges, opened); err == nil {
			return link, channel
		}
	}
	return nil, nil
}

// getOwnerEnding needs s.mutex. It explains why there is no channel to owner, whose link may be nil.
func (s *Server) getOwnerEnding(owner *bridgeLink) ending {
	switch {
	case owner == nil:
	case !s.canBlameBridge(owner):
		return s.getIsolationEnding()
	case owner.isLost():
	default:
		return newRefusal(minRetryDelay)
	}
	return ending{status: standby.StatusBridgeUnreachable}
}
