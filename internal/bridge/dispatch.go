package bridge

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"pathfrost.org/pathfrost/internal/bridge/channelheader"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/protocol"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// maxHeldDatagrams is what a channel keeps while its link is dialed.
	maxHeldDatagrams = 16
	// maxOwnerCandidates bounds the peers tried for a session that this node declines.
	maxOwnerCandidates = 4
)

// channelRoute passes a client's datagrams on one channel to the process that owns its
// session: this one, another generation of this node, or another node. It implements
// forward.Receiver.
type channelRoute struct {
	router *channelRouter
	header channelheader.Header
	output channelOutput
	hop    relayHop
	// isForwarded is true if another node sent the channel. It then stays on this node, so
	// routing cannot loop.
	isForwarded bool

	// mutex guards the fields below, and serializes the calls to owner.
	mutex sync.Mutex
	// owner is nil until it is found, and held then keeps the first datagrams.
	owner    forward.Receiver
	held     [][]byte
	isClosed bool
}

func (r *channelRoute) ReceiveDatagrams(datagrams [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.owner != nil {
		r.owner.ReceiveDatagrams(datagrams)
		return
	}
	for _, datagram := range datagrams[:min(len(datagrams), maxHeldDatagrams-len(r.held))] {
		r.held = append(r.held, bytes.Clone(datagram))
	}
}

// HandleClose ends the channel for a reason on the client's side.
func (r *channelRoute) HandleClose([]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	if r.owner != nil {
		r.owner.HandleClose(nil)
	}
}

func (r *channelRoute) setOwner(owner forward.Receiver) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		owner.HandleClose(nil)
	} else if len(r.held) > 0 {
		owner.ReceiveDatagrams(r.held)
	}
	r.owner, r.held = owner, nil
}

// findOwner routes the channel by signal, its first hello or attach, of which header is the
// parsed form. It does not block, since the caller serves other channels too.
func (r *channelRoute) findOwner(signal []byte, header path.Header) {
	router := r.router
	if router.member.IsRevoked() {
		r.refuseWithReason(path.StatusOwnerUnreachable, refusalRevoked)
		return
	}
	self := path.GetNodeID(router.publicKey)
	if header.Kind == path.KindHello {
		r.output = newSessionOutput{r.output}
		prefersThisNode := r.isForwarded || router.localOwner.canOwnSession() && !slices.Contains(header.Avoid, self)
		if prefersThisNode && !router.isReplaced() {
			r.ownLocally()
		} else {
			go r.routeNewSession(prefersThisNode, header.Avoid)
		}
		return
	}
	switch {
	case header.Owner != self && !r.isForwarded:
		go func() {
			if !r.forwardToPeer(false, func(_ string, id path.NodeID) bool { return id == header.Owner }) {
				r.refuse(path.StatusOwnerUnreachable)
			}
		}()
	case router.localOwner.pathServer.IsIndexed(header):
		r.ownLocally()
	default:
		go r.searchGenerations(bytes.Clone(signal))
	}
}

// newSessionOutput is the output of a channel that began with a hello, and so reaches only one
// generation. A relay can put the attach signal of any session on it, and must not get a signed
// "unknown session" for one that another generation owns.
type newSessionOutput struct{ channelOutput }

func (o newSessionOutput) Close(closeSignal []byte) {
	if header, _ := path.ParseHeader(closeSignal); header.Status == path.StatusUnknownSession {
		closeSignal = path.MarshalClose(header.Channel, path.StatusClosed)
	}
	o.channelOutput.Close(closeSignal)
}

// routeNewSession uses this node as the last resort.
func (r *channelRoute) routeNewSession(prefersThisNode bool, avoided []path.NodeID) {
	closedNodes := *r.router.closedNodes.Load()
	isEligible := func(name string, id path.NodeID) bool {
		return !slices.Contains(closedNodes, name) && !slices.Contains(avoided, id)
	}
	// A node that the client avoids may have recovered, and is better than a refusal or a failed exit.
	isAvoided := func(name string, id path.NodeID) bool {
		return !slices.Contains(closedNodes, name) && slices.Contains(avoided, id)
	}
	switch {
	case prefersThisNode && r.passToNewestGeneration():
	case !r.isForwarded && r.forwardToPeer(true, isEligible):
	case !r.isForwarded && len(avoided) > 0 && !r.router.localOwner.canOwnSession() && r.forwardToPeer(true, isAvoided):
	case !r.router.isReplaced():
		r.ownLocally()
	case prefersThisNode || !r.passToNewestGeneration():
		r.refuse(path.StatusDraining)
	}
}

// forwardToPeer reports whether another node for which isEligible holds took the channel.
func (r *channelRoute) forwardToPeer(isNewSession bool, isEligible func(name string, id path.NodeID) bool) bool {
	router := r.router
	candidates := slices.DeleteFunc(slices.Clone(router.member.View().Directory.Bridges), func(bridge directory.Endpoint) bool {
		return bridge.PublicKey.Equal(router.publicKey) || !isEligible(bridge.Name, path.GetNodeID(bridge.PublicKey))
	})
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, candidate := range candidates[:min(len(candidates), maxOwnerCandidates)] {
		if r.openLinkChannel(router.forwarder, candidate.Name, isNewSession, routeForwarded) {
			router.logger.Debug("carrier_forwarded", "owner", candidate.Name)
			return true
		}
	}
	return false
}

// passToNewestGeneration reports whether a newer generation took the channel. That one
// decides whether it admits the session.
func (r *channelRoute) passToNewestGeneration() bool {
	newest, exists := r.router.findNewerGeneration()
	return exists && r.openLinkChannel(r.router.generationForwarder, newest.GetAddress(), false, routeGeneration)
}

func (r *channelRoute) openLinkChannel(links *forward.Forwarder, target string, isNewSession bool, counted routeKind) bool {
	channel, err := links.Open(target, r.header.Marshal(), isNewSession, linkReceiver{r})
	if err != nil {
		return false
	}
	r.router.metrics.countRoute(counted)
	r.setOwner(remoteOwner{channel})
	return true
}

func (r *channelRoute) ownLocally() {
	r.countLocalRoute()
	r.setOwner(r.router.localOwner.newOwnedChannel(r.header, r.output, r.hop, false))
}

func (r *channelRoute) countLocalRoute() {
	if !r.isForwarded {
		r.router.metrics.countRoute(routeDirect)
	}
}

func (r *channelRoute) refuse(status path.Status) {
	r.refuseWithReason(status, getRefusal(status))
}

func (r *channelRoute) refuseWithReason(status path.Status, reason refusal) {
	r.router.metrics.countRefusal(reason)
	r.output.Close(path.MarshalClose(r.header.Channel, status))
}

// remoteOwner presents a forwarding channel as the Receiver at its far end.
type remoteOwner struct{ *forward.Channel }

func (o remoteOwner) ReceiveDatagrams(datagrams [][]byte) {
	_ = o.WriteDatagrams(datagrams) // HandleClose reports the end of the link.
}

func (o remoteOwner) HandleClose(reason []byte) { o.Close(reason) }

// linkReceiver passes what an owner in another process sends to the route's output.
type linkReceiver struct{ route *channelRoute }

func (l linkReceiver) ReceiveDatagrams(datagrams [][]byte) {
	_ = l.route.output.WriteDatagrams(datagrams) // The output's reader reports its end.
}

// HandleClose handles the end of the channel at its owner, or of the link.
func (l linkReceiver) HandleClose(closeSignal []byte) {
	if len(closeSignal) == 0 || len(closeSignal) > carrier.MinDatagramSize {
		l.route.refuse(path.StatusOwnerUnreachable)
	} else {
		l.route.output.Close(bytes.Clone(closeSignal))
	}
}

// receivedChannel is a channel that another node has forwarded.
type receivedChannel struct {
	channelRoute
	// isRouted belongs to the link's reader.
	isRouted bool
}

func (c *receivedChannel) ReceiveDatagrams(datagrams [][]byte) {
	if !c.isRouted {
		index := slices.IndexFunc(datagrams, path.IsKnownSignal)
		if index < 0 {
			return
		}
		c.isRouted = true
		if header, isValid := c.parseFirstSignal(datagrams[index]); isValid {
			c.findOwner(datagrams[index], header)
		}
	}
	c.channelRoute.ReceiveDatagrams(datagrams)
}

// parseFirstSignal closes the channel unless signal can open one.
func (r *channelRoute) parseFirstSignal(signal []byte) (_ path.Header, isValid bool) {
	header, err := path.ParseHeader(signal)
	switch mismatch, isMismatch := errors.AsType[*protocol.MismatchError](err); {
	case isMismatch:
		r.router.metrics.countMismatch(mismatch)
		r.refuse(path.StatusUnsupportedVersion)
	case err != nil:
		r.refuse(path.StatusMalformed)
	case header.Kind == path.KindClose: // After a redial, a client closes its old channels here.
		r.output.Close(path.MarshalClose(r.header.Channel, path.StatusClosed))
	default:
		return header, true
	}
	return header, false
}
