package ice

import (
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// burstTTL usually passes a carrier-grade NAT and expires before the relay's router.
	// Some routers record a packet that arrives before the relay's guess, and then give
	// the guess another source port.
	burstTTL = 6
	// A burst pauses for burstPause after every burstBatchSize packets: 2 Mbit/s, with at
	// most 4 kB at once in the queue of a slower link.
	burstBatchSize = 32
	burstPause     = 16 * time.Millisecond
)

// Burst has an offerer behind a symmetric NAT open mappings for the peer to guess.
type Burst struct {
	// OpenSocket opens the socket of one mapping.
	OpenSocket   func() (*stunsocket.Socket, error)
	MappingCount int
	// ResendDelay is when the checks are sent once more, with the default TTL. They then
	// pass a NAT beyond burstTTL, and meet guesses that came too early or were lost.
	ResendDelay time.Duration
	// Duration is the time that the peer takes for all its guesses.
	Duration time.Duration
}

// ScheduleBurst must be called before Start, which begins the burst.
func (a *Agent) ScheduleBurst(burst Burst) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.burst = burst
}

// GetBurstDuration returns the Duration of the scheduled burst, or 0.
func (a *Agent) GetBurstDuration() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.burst.Duration
}

// SendGuess sends one check to address, unless it returns false because the agent has
// connected or ended. It keeps no state: a peer that receives it sends a check back.
func (a *Agent) SendGuess(address netip.AddrPort) bool {
	if !a.isConnecting() {
		return false
	}
	a.config.Socket.Send(a.buildCheck(false).Raw, address)
	return true
}

func (a *Agent) isConnecting() bool {
	select {
	case <-a.connected:
	case <-a.closed:
	default:
		return true
	}
	return false
}

// waitWhileConnecting reports whether the agent is still connecting after delay.
func (a *Agent) waitWhileConnecting(delay time.Duration) bool {
	select {
	case <-a.connected:
	case <-a.closed:
	case <-time.After(delay):
	}
	return a.isConnecting()
}

// startBurst needs a.mutex.
func (a *Agent) startBurst(peer carrier.Descriptor) {
	candidates := peer.FilterCandidates(a.config.AllowPrivate).Candidates
	index := slices.IndexFunc(candidates, func(c carrier.Candidate) bool { return c.Type == carrier.ServerReflexive && c.Address.Addr().Is4() })
	if burst := a.burst; burst.MappingCount > 0 && index >= 0 && a.err == nil {
		a.burstGroup.Go(func() { a.runBurst(burst, candidates[index].Address) })
	}
}

// runBurst owns the sockets of the burst, and returns when the agent has ended.
func (a *Agent) runBurst(burst Burst, target netip.AddrPort) {
	var sockets []*stunsocket.Socket
	shouldSend := func(index int) bool { return (index+1)%burstBatchSize != 0 || a.waitWhileConnecting(burstPause) }
	resendTime := time.Now().Add(burst.ResendDelay)
	for len(sockets) < burst.MappingCount && shouldSend(len(sockets)) {
		socket, err := burst.OpenSocket()
		if err != nil {
			break // The process has no more descriptors. Fewer mappings may still connect.
		}
		sockets = append(sockets, socket)
		// No response is sent with the low TTL, since the handler is set after this.
		socket.SendWithTTL(a.buildCheck(false).Raw, target, burstTTL)
		a.receiveFrom(socket)
	}
	if a.waitWhileConnecting(time.Until(resendTime)) {
		for index := 0; index < len(sockets) && shouldSend(index); index++ {
			sockets[index].Send(a.buildCheck(false).Raw, target)
		}
	}
	a.waitWhileConnecting(checkTimeout)
	a.closeUnusedBurstSockets(sockets)
	<-a.closed
	for _, socket := range sockets {
		socket.Close()
	}
}

// closeUnusedBurstSockets keeps each socket that the peer has reached, since the peer
// may send on any of them until the nomination arrives.
func (a *Agent) closeUnusedBurstSockets(sockets []*stunsocket.Socket) {
	a.mutex.Lock()
	unused := slices.DeleteFunc(slices.Clone(sockets), func(socket *stunsocket.Socket) bool {
		return slices.ContainsFunc(a.routes, func(r *route) bool { return r.socket == socket })
	})
	a.mutex.Unlock()
	for _, socket := range unused {
		socket.Close()
	}
}
