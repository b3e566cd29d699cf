package ice

import (
	"net/netip"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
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
	// pacedInterval separates paced mappings: 50 kbit/s, a sixth of a slow mobile uplink.
	pacedInterval = 20 * time.Millisecond
	// pacedLowTTLPeriod covers the mappings that open before most guesses. Later ones have
	// the default TTL, so that they meet the guesses that the relay's router still remembers.
	pacedLowTTLPeriod = 5 * time.Second
)

// Burst has an offerer behind a symmetric NAT open mappings for the peer to guess.
type Burst struct {
	// OpenSocket opens the socket of one mapping.
	OpenSocket func() (*stunsocket.Socket, error)
	// ReserveMapping returns 0 if another mapping may be opened, or else the time until then.
	ReserveMapping func() time.Duration
	// MappingCount is the most mappings at a time.
	MappingCount int
	// PacedLifetime, unless 0, makes the burst paced: mappings open one by one, and each is
	// replaced after this time. Nothing is resent.
	PacedLifetime time.Duration
	// ResendDelay is when the checks are sent once more, with the default TTL. They then
	// pass a NAT beyond burstTTL, and meet guesses that came too early or were lost.
	ResendDelay time.Duration
	// LateResendCount is how many of the first mappings are resent after Duration instead. A sequential
	// NAT's guesses meet those first, so a guess after ResendDelay still keeps its port (see burstTTL).
	LateResendCount int
	// CheckDelay holds back the agent's ordinary checks to the burst's target. They have the default TTL,
	// and a router that changes the port of one guess (see burstTTL) keeps the new port for all later ones.
	CheckDelay time.Duration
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
// connected or ended. It adds no route: a peer that receives it sends a check back.
// The agent does not time out while guesses continue.
func (a *Agent) SendGuess(address netip.AddrPort) bool {
	if !a.isConnecting() {
		return false
	}
	a.mutex.Lock()
	a.burst.Duration += nat.GuessInterval
	a.mutex.Unlock()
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
func (a *Agent) startBurst(peer nat.Descriptor) {
	candidates := peer.FilterCandidates(a.config.AllowPrivate).Candidates
	index := slices.IndexFunc(candidates, func(c nat.Candidate) bool { return c.Type == nat.CandidateServerReflexive && c.Address.Addr().Is4() })
	if burst := a.burst; burst.MappingCount > 0 && index >= 0 && a.err == nil {
		target := candidates[index].Address
		for _, r := range a.routes {
			if r.remote == target {
				r.checkDelay = max(r.checkDelay, burst.CheckDelay)
			}
		}
		a.burstGroup.Go(func() { a.runBurst(burst, target) })
	}
}

// runBurst owns the sockets of the burst, and returns when the agent has ended.
func (a *Agent) runBurst(burst Burst, target netip.AddrPort) {
	openMappings := a.openMappingsAtOnce
	if burst.PacedLifetime > 0 {
		openMappings = a.openPacedMappings
	}
	sockets := openMappings(burst, target)
	select {
	case <-a.connected:
	case <-a.closed:
	}
	sockets = slices.DeleteFunc(sockets, a.closeUnreachedSocket)
	<-a.closed
	for _, socket := range sockets {
		socket.Close()
	}
}

func (a *Agent) openMappingsAtOnce(burst Burst, target netip.AddrPort) (sockets []*stunsocket.Socket) {
	shouldSend := func(index int) bool { return (index+1)%burstBatchSize != 0 || a.waitWhileConnecting(burstPause) }
	startTime := time.Now()
	for len(sockets) < burst.MappingCount && shouldSend(len(sockets)) && burst.ReserveMapping() == 0 {
		socket, err := a.openMapping(burst, target, true)
		if err != nil {
			break // The process has no more descriptors. Fewer mappings may still connect.
		}
		sockets = append(sockets, socket)
	}
	resendChecks := func(delay time.Duration, sockets []*stunsocket.Socket) {
		if a.waitWhileConnecting(delay - time.Since(startTime)) {
			for index := 0; index < len(sockets) && shouldSend(index); index++ {
				sockets[index].Send(a.buildCheck(false).Raw, target)
			}
		}
	}
	lateCount := min(burst.LateResendCount, len(sockets))
	resendChecks(burst.ResendDelay, sockets[lateCount:])
	resendChecks(burst.Duration, sockets[:lateCount])
	return sockets
}

// openPacedMappings returns the sockets that are still open when ICE connects or ends.
func (a *Agent) openPacedMappings(burst Burst, target netip.AddrPort) (sockets []*stunsocket.Socket) {
	var expiryTimes []time.Time // of sockets
	for start, delay := time.Now(), time.Duration(0); a.waitWhileConnecting(delay); {
		for len(sockets) > 0 && time.Until(expiryTimes[0]) <= 0 && a.closeUnreachedSocket(sockets[0]) {
			sockets, expiryTimes = sockets[1:], expiryTimes[1:]
		}
		if len(sockets) == burst.MappingCount {
			delay = max(time.Until(expiryTimes[0]), pacedInterval)
			continue
		}
		if delay = burst.ReserveMapping(); delay > 0 {
			continue
		}
		delay = pacedInterval
		if socket, err := a.openMapping(burst, target, time.Since(start) < pacedLowTTLPeriod); err == nil {
			sockets, expiryTimes = append(sockets, socket), append(expiryTimes, time.Now().Add(burst.PacedLifetime))
		}
	}
	return sockets
}

// openMapping sends one check to target from a new socket.
func (a *Agent) openMapping(burst Burst, target netip.AddrPort, hasLowTTL bool) (*stunsocket.Socket, error) {
	socket, err := burst.OpenSocket()
	if err != nil {
		return nil, err
	}
	// No response is sent with the low TTL, since the handler is set after that packet.
	if hasLowTTL {
		socket.SendWithTTL(a.buildCheck(false).Raw, target, burstTTL)
	}
	a.receiveFrom(socket)
	if !hasLowTTL {
		socket.Send(a.buildCheck(false).Raw, target)
	}
	return socket, nil
}

// closeUnreachedSocket keeps a socket that the peer has reached, since the peer may send on
// any of those until the nomination arrives.
func (a *Agent) closeUnreachedSocket(socket *stunsocket.Socket) (isClosed bool) {
	a.mutex.Lock()
	isReached := slices.ContainsFunc(a.routes, func(r *route) bool { return r.socket == socket })
	a.mutex.Unlock()
	if !isReached {
		socket.Close()
	}
	return !isReached
}
