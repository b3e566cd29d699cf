package relay

import (
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// A bridge is pinged after it has sent nothing for quietPingDelay, which a live session
	// never allows, or for replyDelay after the client has repeated itself. The
	// acknowledgements that end an exchange get no reply, and all come within replyDelay.
	quietPingDelay = 10 * time.Second
	replyDelay     = 150 * time.Millisecond
	// A pong is overdue after pongRoundTrips of the last measured round trip, within these
	// bounds. One late pong therefore makes the relay wait longer for the next.
	pongRoundTrips                 = 4
	minPongTimeout, maxPongTimeout = 500 * time.Millisecond, 5 * time.Second
	// dialRoundTrips are those of TCP, TLS and the upgrade.
	dialRoundTrips = 3
	// minOwnerDatagramSize exceeds any refusal of an ingress, and is below the probe that verifies a path.
	minOwnerDatagramSize = carrier.MinDatagramSize / 2
)

// bridgeLink is one WebSocket of a match. It tells a silent bridge from an idle one.
type bridgeLink struct {
	BridgeConn
	endpoint directory.Endpoint
	// onChange is called, from any goroutine, when the result of getStatus changes.
	onChange func()
	// onToken is called by ReadDatagrams when the bridge has renewed the match token.
	onToken func(token []byte)

	// mutex guards the fields below.
	mutex     sync.Mutex
	status    linkStatus
	channels  channelTable
	roundTrip time.Duration
	// remeasureTime is when to ping because roundTrip may reflect a passing delay, or zero.
	remeasureTime time.Time
	// The other times are zero unless they follow receiveTime. requestTime is that of
	// the client's first datagram, and repeatTime that of its first after replyDelay.
	receiveTime, requestTime, repeatTime, pingTime time.Time
	timer                                          *time.Timer
}

type linkStatus struct {
	// isAccepted means that the bridge has answered, and so has accepted the token.
	isAccepted, isSilent bool
	// hasTimedOut means that a ping has had no reply for maxPongTimeout.
	hasTimedOut bool
	// hasDelivered means that a datagram for the client has arrived since resetDelivery.
	hasDelivered bool
	// hasReachedOwner means that a datagram of minOwnerDatagramSize has arrived since resetDelivery.
	hasReachedOwner bool
	// hasPaths means that an owner has answered a channel, which neither end has closed.
	hasPaths bool
	// needsRedial means that the bridge has sent carrier.SignalRedial.
	needsRedial bool
	// isUnused means that the bridge has sent carrier.SignalUnused, and the client nothing since.
	isUnused bool
	// err is why the WebSocket has ended.
	err error
}

func newBridgeLink(dialed *bridgeDial, onChange func(), onToken func(token []byte)) *bridgeLink {
	l := &bridgeLink{BridgeConn: dialed.conn, endpoint: dialed.endpoint, onChange: onChange, onToken: onToken, receiveTime: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setRoundTrip(l.receiveTime, dialed.duration/dialRoundTrips)
	l.timer = time.AfterFunc(quietPingDelay, func() { l.update(l.checkLiveness) })
	return l
}

func (l *bridgeLink) getStatus() linkStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.status
}

func (l *bridgeLink) isRevoked(listed *directory.Directory) bool {
	endpoint, _ := listed.FindBridge(l.endpoint.Name)
	return !endpoint.PublicKey.Equal(l.endpoint.PublicKey)
}

func (l *bridgeLink) getRoundTrip() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.roundTrip
}

func (l *bridgeLink) update(change func(now time.Time)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.status
	change(time.Now())
	if l.status != previous {
		l.onChange()
	}
}

func (l *bridgeLink) resetDelivery() {
	l.update(func(time.Time) { l.status.hasDelivered, l.status.hasReachedOwner = false, false })
}

// ReadDatagrams implements carrier.Conn. It returns endBridgeEnded after carrier.SignalEnd.
func (l *bridgeLink) ReadDatagrams() (datagrams [][]byte, err error) {
	for len(datagrams) == 0 {
		if err := l.getStatus().err; err != nil {
			return nil, err
		}
		if datagrams, err = l.BridgeConn.ReadDatagrams(); err != nil {
			return nil, err
		}
		var token []byte
		if datagrams, token = carrier.ExtractRenewedToken(datagrams); token != nil {
			l.onToken(token)
		}
		var signals carrier.HopSignal
		datagrams, signals = carrier.ExtractHopSignals(datagrams)
		l.update(func(now time.Time) { l.recordReceive(now, datagrams, signals) })
	}
	return datagrams, nil
}

func (l *bridgeLink) recordReceive(now time.Time, datagrams [][]byte, signals carrier.HopSignal) {
	if signals&carrier.SignalEnd != 0 {
		l.status.err = endBridgeEnded
	}
	l.status.needsRedial = l.status.needsRedial || signals&carrier.SignalRedial != 0
	l.status.isUnused = l.status.isUnused || signals&carrier.SignalUnused != 0
	// A later reply measures an outage, after which TCP may resume in only one direction.
	if !l.pingTime.IsZero() && !l.status.hasTimedOut {
		l.setRoundTrip(now, now.Sub(l.pingTime))
	}
	l.status.isAccepted, l.status.isSilent, l.status.hasDelivered = true, false, l.status.hasDelivered || len(datagrams) > 0
	l.status.hasReachedOwner = l.status.hasReachedOwner || slices.ContainsFunc(datagrams, func(datagram []byte) bool { return len(datagram) >= minOwnerDatagramSize })
	l.status.hasTimedOut = false
	l.recordChannels(datagrams, channelAnswered)
	l.receiveTime, l.requestTime, l.repeatTime, l.pingTime = now, time.Time{}, time.Time{}, time.Time{}
}

// recordChannels needs mutex.
func (l *bridgeLink) recordChannels(datagrams [][]byte, packetState channelState) {
	l.channels.recordDatagrams(datagrams, packetState)
	l.status.hasPaths = l.channels.answeredCount > 0
}

// splitDatagrams returns the datagrams of the channels that an owner has answered over l, and the others.
func (l *bridgeLink) splitDatagrams(datagrams [][]byte) (own, others [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, datagram := range datagrams {
		if l.channels.isAnswered(datagram) {
			own = append(own, datagram)
		} else {
			others = append(others, datagram)
		}
	}
	return own, others
}

func (l *bridgeLink) setRoundTrip(now time.Time, sample time.Duration) {
	l.remeasureTime = time.Time{}
	if sample > max(2*l.roundTrip, minPongTimeout/pongRoundTrips) {
		l.remeasureTime = now.Add(quietPingDelay)
	}
	l.roundTrip = sample
}

// WriteDatagrams implements carrier.Conn.
func (l *bridgeLink) WriteDatagrams(datagrams [][]byte) error {
	l.update(func(now time.Time) {
		l.status.isUnused = false
		l.recordChannels(datagrams, channelUnanswered)
		if l.requestTime.IsZero() {
			l.requestTime = now
		} else if l.repeatTime.IsZero() && now.Sub(l.requestTime) >= replyDelay {
			l.repeatTime = now
			l.checkLiveness(now)
		}
	})
	return l.BridgeConn.WriteDatagrams(datagrams)
}

// sendPing needs mutex. TCP delivers the ping, so it is never repeated.
func (l *bridgeLink) sendPing(now time.Time) {
	l.pingTime = now
	carrier.WriteHopSignal(l.BridgeConn, carrier.SignalPing)
}

// checkLiveness does what is due at now and sets the timer. It needs mutex.
func (l *bridgeLink) checkLiveness(now time.Time) {
	if l.status.err != nil {
		return
	}
	delay := quietPingDelay - now.Sub(l.receiveTime)
	if !l.repeatTime.IsZero() {
		delay = min(delay, replyDelay+l.roundTrip-now.Sub(l.repeatTime))
	}
	if !l.remeasureTime.IsZero() {
		delay = min(delay, l.remeasureTime.Sub(now))
	}
	if delay <= 0 && l.pingTime.IsZero() {
		l.sendPing(now)
	}
	if !l.pingTime.IsZero() {
		delay = min(max(pongRoundTrips*l.roundTrip, minPongTimeout), maxPongTimeout) - now.Sub(l.pingTime)
	}
	if delay <= 0 {
		l.status.isSilent, delay = true, maxPongTimeout-now.Sub(l.pingTime)
	}
	if delay <= 0 {
		l.status.hasTimedOut, delay = true, quietPingDelay
	}
	l.timer.Reset(delay)
}

// closeWithError keeps the first err.
func (l *bridgeLink) closeWithError(err error) {
	l.update(func(time.Time) {
		if l.status.err == nil {
			l.status.err = err
		}
		l.timer.Stop()
	})
	_ = l.Close() // err is the error that matters.
}
