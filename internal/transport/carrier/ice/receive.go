package ice

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// GetLastPacketTime returns when the last packet arrived, authentic or not.
func (a *Agent) GetLastPacketTime() time.Time { return time.Unix(0, a.lastPacketNanoseconds.Load()) }

func (a *Agent) handlePacket(socket *stunsocket.Socket, packet []byte, source netip.AddrPort) {
	a.lastPacketNanoseconds.Store(time.Now().UnixNano())
	isSTUN := stunsocket.IsSTUN(packet)
	if selected := a.selected.Load(); !isSTUN && selected != nil && selected.socket == socket && selected.remote == source {
		if takePacket := a.takePacket.Load(); takePacket == nil || !(*takePacket)(packet) {
			a.EnqueuePacket(packet)
		}
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isSTUN {
		a.handleData(a.findRoute(socket, source), packet)
	} else if message, isValid := stunsocket.Decode(packet); isValid && message.Type == stun.BindingSuccess {
		a.handleResponse(a.findRoute(socket, source), message)
	} else if isValid {
		a.handleCheck(socket, source, message)
	}
}

// handleData accepts data on any authenticated route, since the peer may select
// another one until the nomination arrives.
func (a *Agent) handleData(r *route, packet []byte) {
	switch {
	case r == nil || r.peerUfrag == "":
	case a.remote.Ufrag != "":
		a.EnqueuePacket(packet)
	case len(r.earlyPackets) < maxEarlyPacketCount:
		r.earlyPackets = append(r.earlyPackets, slices.Clone(packet))
	}
}

// SetDataHandler needs a connected agent. It offers the data packets of the selected route to takePacket, as to a stunsocket.Handler.
// ReadFrom returns those for which it reports false. From then on, a dense flow over UDP arrives in batches.
func (a *Agent) SetDataHandler(takePacket func(packet []byte) bool) {
	a.takePacket.Store(&takePacket)
	if !a.config.IsTCP {
		a.selected.Load().socket.EnableModeration()
	}
}

// EnqueuePacket passes packet to ReadFrom. It drops the packet if the queue is full, as a network would.
func (a *Agent) EnqueuePacket(packet []byte) { _, _ = a.incoming.Load().Write(packet, nil) }

func (a *Agent) handleCheck(socket *stunsocket.Socket, source netip.AddrPort, message *stun.Message) {
	localUfrag, peerUfrag, isCheck := ParseUsername(message)
	isStarted := a.remote.Ufrag != ""
	if !isCheck || localUfrag != a.credentials.Ufrag || peerUfrag == "" || (isStarted && peerUfrag != a.remote.Ufrag) ||
		!IsAuthentic(message, a.credentials.Password) {
		return
	}
	r := a.findOrAddRoute(socket, source)
	// A browser checks 16 times a second until it has a response. A further one behind a queued response is wasted.
	if r == nil || time.Since(r.responseTime) < min(a.estimateQueueDelay(), throttledQueueDelay) || !a.responseLimiter.Allow() {
		return
	}
	r.peerUfrag = peerUfrag
	if a.config.IsControlling {
		r.responseTime = time.Now()
	}
	if !a.hasPeerExpired() { // After a pause of this process, a queued check is answered too late.
		a.lastAnswerTime = time.Now()
	}
	socket.Send(BuildResponse(message, source, a.credentials.Password).Raw, source)
	if !isStarted {
		return
	}
	if !a.config.IsControlling && message.Contains(stun.AttrUseCandidate) && a.nominated != r {
		a.nominated = r
		select {
		case a.nominationChanged <- struct{}{}:
		default:
		}
	}
	if !r.isValid.Load() && (!r.hasTriggeredCheck || r == a.nominated) {
		r.hasTriggeredCheck = true
		a.sendCheck(r)
	}
	a.updateSelection(r)
}

func (a *Agent) handleResponse(r *route, message *stun.Message) {
	if r == nil {
		return
	}
	index := slices.IndexFunc(r.pendingChecks, func(c pendingCheck) bool { return c.transactionID == message.TransactionID })
	if index < 0 || !IsAuthentic(message, a.remote.Password) {
		return
	}
	check := r.pendingChecks[index]
	a.isNominationAcknowledged = a.isNominationAcknowledged || check.isNominating
	a.roundTrip = time.Since(check.sendTime)
	r.unansweredTime = time.Time{}
	if check.sendTime.After(r.consentTime) {
		r.consentTime = check.sendTime
	}
	r.pendingChecks = slices.Delete(r.pendingChecks, index, index+1)
	r.peerUfrag, r.mapped = a.remote.Ufrag, stunsocket.ReadMappedAddress(message)
	r.isValid.Store(true)
	a.updateSelection(r)
}
