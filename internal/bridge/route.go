package bridge

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/forward"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/path"
)

const (
	// A carrier without a channel is closed, which frees its relay's slot.
	// firstChannelTimeout covers ICE and DTLS, which the relay runs beside its dial.
	firstChannelTimeout = 30 * time.Second
	// nextChannelTimeout lets a client use the carrier for another session.
	nextChannelTimeout = 10 * time.Second
	// releaseTimeout lets the close signal of a retired path reach the client.
	releaseTimeout = time.Second
	// closeRepeatInterval limits the answers to datagrams on a closed channel.
	closeRepeatInterval = 100 * time.Millisecond
	// maxHeldDatagrams is what a channel keeps while its link is dialed.
	maxHeldDatagrams = 16
	// maxOwnerCandidates bounds the peers tried for a session that this node declines.
	maxOwnerCandidates = 4
)

// ingressCarrier is a relay's WebSocket. Its one goroutine passes each channel's
// datagrams to the owner of that channel's session.
type ingressCarrier struct {
	node   *node
	conn   carrier.Conn
	socket *batch.Conn
	match  *matchEntry
	// sentBytes counts since the last maintenance. offeredRate and pacingRate, in bytes per
	// second, belong to the maintenance goroutine.
	sentBytes   atomic.Int64
	offeredRate float64
	pacingRate  int

	// channels and isUsed belong to the carrier's goroutine. channels holds those that
	// are open and the last few that have closed.
	channels []*ingressChannel
	isUsed   [path.ChannelCount]bool

	// mutex guards the fields below.
	mutex      sync.Mutex
	openCount  int
	closeTimer *time.Timer
}

// routeDatagrams returns when the carrier has ended, with a refusal if it had no channel.
func (c *ingressCarrier) routeDatagrams() refusal {
	c.closeTimer.Reset(firstChannelTimeout)
	datagrams, err := c.conn.ReadDatagrams()
	for ; err == nil; datagrams, err = c.conn.ReadDatagrams() {
		for number, run := range path.GroupByChannel(datagrams) {
			if channel := c.findOrOpenChannel(number, run); channel != nil {
				channel.passToOwner(run)
			}
		}
	}
	for _, channel := range c.channels {
		channel.closeOwnerEnd(path.StatusClosed)
	}
	switch {
	case len(c.channels) > 0:
		return refusalNone
	case errors.Is(err, carrier.ErrProtocol):
		return refusalMalformed
	}
	return refusalNoPreamble
}

// findOrOpenChannel returns nil for packets that have overtaken their attach signal.
func (c *ingressCarrier) findOrOpenChannel(number uint8, datagrams [][]byte) *ingressChannel {
	for _, channel := range c.channels {
		if channel.number == number {
			return channel
		}
	}
	index := slices.IndexFunc(datagrams, func(datagram []byte) bool { return !path.IsPacket(datagram) })
	if index < 0 || c.isUsed[number] {
		return nil
	}
	c.isUsed[number] = true
	if len(c.channels) > path.MaxOpenChannels {
		oldest := slices.IndexFunc(c.channels, (*ingressChannel).isClosed)
		c.channels = slices.Delete(c.channels, oldest, oldest+1)
	}
	channel := &ingressChannel{carrier: c, number: number}
	c.channels = append(c.channels, channel)
	openCount := c.countOpenChannels(+1, 0)
	switch header, err := path.ParseHeader(datagrams[index]); {
	case errors.Is(err, path.ErrUnsupportedVersion):
		channel.refuse(path.StatusUnsupportedVersion, refusalVersion)
	case err != nil:
		channel.refuse(path.StatusMalformed, refusalMalformed)
	case header.Kind == path.KindClose:
		channel.refuse(path.StatusClosed, refusalHandshake)
	case openCount > path.MaxOpenChannels || !c.match.limiter.Allow():
		channel.refuse(path.StatusOverloaded, refusalTokenLimit)
	default:
		channel.findOwner(header)
	}
	return channel
}

// countOpenChannels adds delta, and closes the carrier after timeout if none is left.
func (c *ingressCarrier) countOpenChannels(delta int, timeout time.Duration) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.openCount += delta; c.openCount == 0 {
		c.closeTimer.Reset(timeout)
	} else {
		c.closeTimer.Stop()
	}
	return c.openCount
}

// ingressChannel joins one channel of a carrier to its owner. It implements
// channelOutput for this node, and forward.Receiver for another.
type ingressChannel struct {
	carrier *ingressCarrier
	number  uint8
	// closeSignal is set when the channel ends. repeatTime belongs to the carrier's goroutine.
	closeSignal atomic.Pointer[[][]byte]
	repeatTime  time.Time

	// mutex guards the fields below, and serializes the calls to owner.
	mutex sync.Mutex
	// owner is nil while a link is dialed, and held then keeps the first datagrams.
	owner forward.Receiver
	held  [][]byte
}

// remoteOwner presents a forwarding channel as the Receiver at its far end.
type remoteOwner struct{ *forward.Channel }

func (o remoteOwner) ReceiveDatagrams(datagrams [][]byte) {
	_ = o.WriteDatagrams(datagrams) // HandleClose reports the end of the link.
}

func (o remoteOwner) HandleClose(reason []byte) { o.Close(reason) }

// findOwner does not block, since the carrier may have other channels.
func (c *ingressChannel) findOwner(header path.Header) {
	n := c.carrier.node
	bridges := n.member.View().Directory.Bridges
	self := path.GetNodeID(n.publicKey)
	isNewSession := header.Kind == path.KindHello
	if isNewSession && n.canOwnSession() && !slices.Contains(header.Avoid, self) || !isNewSession && header.Owner == self {
		c.ownLocally()
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(bridges), func(bridge directory.Endpoint) bool {
		id := path.GetNodeID(bridge.PublicKey)
		return id == self || slices.Contains(header.Avoid, id) || !isNewSession && id != header.Owner
	})
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	go c.forwardChannel(candidates[:min(len(candidates), maxOwnerCandidates)], isNewSession)
}

// forwardChannel gives the channel to the first of candidates that takes it. This node
// is the last resort for a new session.
func (c *ingressChannel) forwardChannel(candidates []directory.Endpoint, isNewSession bool) {
	n, header := c.carrier.node, forward.Header{Match: c.carrier.match.Match, Channel: c.number}
	for _, candidate := range candidates {
		if channel, err := n.forwarder.Open(candidate.Name, header, isNewSession, c); err == nil {
			n.metrics.routes.WithLabelValues("forwarded").Inc()
			n.logger.Debug("carrier_forwarded", "owner", candidate.Name)
			c.setOwner(remoteOwner{channel})
			return
		}
	}
	if isNewSession {
		c.ownLocally()
	} else {
		c.refuse(path.StatusOwnerUnreachable, refusalOwnerUnreachable)
	}
}

func (c *ingressChannel) ownLocally() {
	n := c.carrier.node
	n.metrics.routes.WithLabelValues("direct").Inc()
	c.setOwner(n.newOwnedChannel(c.number, c.carrier.match.Match, c))
}

func (c *ingressChannel) setOwner(owner forward.Receiver) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed() {
		owner.HandleClose(nil)
	} else if len(c.held) > 0 {
		owner.ReceiveDatagrams(c.held)
	}
	c.owner, c.held = owner, nil
}

// passToOwner handles datagrams from the client.
func (c *ingressChannel) passToOwner(datagrams [][]byte) {
	closeIndex := slices.IndexFunc(datagrams, isCloseSignal)
	if closeSignal := c.closeSignal.Load(); closeSignal != nil {
		if closeIndex < 0 && time.Since(c.repeatTime) >= closeRepeatInterval {
			c.repeatTime = time.Now()
			_ = c.WriteDatagrams(*closeSignal) // The reader reports the end of the carrier.
		}
		return
	}
	if closeIndex >= 0 {
		header, _ := path.ParseHeader(datagrams[closeIndex])
		defer c.closeOwnerEnd(header.Status)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.owner != nil {
		c.owner.ReceiveDatagrams(datagrams)
	} else {
		for _, datagram := range datagrams[:min(len(datagrams), maxHeldDatagrams-len(c.held))] {
			c.held = append(c.held, bytes.Clone(datagram))
		}
	}
}

func isCloseSignal(datagram []byte) bool {
	header, err := path.ParseHeader(datagram)
	return err == nil && header.Kind == path.KindClose
}

// closeOwnerEnd ends the channel for a reason on the client's side.
func (c *ingressChannel) closeOwnerEnd(status path.Status) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.markClosed(path.MarshalClose(c.number, status)) && c.owner != nil {
		c.owner.HandleClose(nil)
	}
}

func (c *ingressChannel) isClosed() bool { return c.closeSignal.Load() != nil }

// markClosed reports whether the channel was open.
func (c *ingressChannel) markClosed(closeSignal []byte) bool {
	if !c.closeSignal.CompareAndSwap(nil, &[][]byte{closeSignal}) {
		return false
	}
	timeout := nextChannelTimeout
	if header, _ := path.ParseHeader(closeSignal); header.Status == path.StatusReleased {
		timeout = releaseTimeout
	}
	c.carrier.countOpenChannels(-1, timeout)
	return true
}

func (c *ingressChannel) refuse(status path.Status, reason refusal) {
	c.carrier.node.metrics.countRefusal(reason)
	c.Close(path.MarshalClose(c.number, status))
}

// Close sends closeSignal to the client, and keeps it to answer later datagrams.
func (c *ingressChannel) Close(closeSignal []byte) {
	if c.markClosed(closeSignal) {
		_ = c.WriteDatagrams([][]byte{closeSignal}) // The reader reports the end of the carrier.
	}
}

// WriteDatagrams sends datagrams to the client.
func (c *ingressChannel) WriteDatagrams(datagrams [][]byte) error {
	byteCount := 0
	for _, datagram := range datagrams {
		byteCount += len(datagram)
	}
	c.carrier.sentBytes.Add(int64(byteCount))
	return c.carrier.conn.WriteDatagrams(datagrams)
}

// ReceiveDatagrams handles datagrams from the owner on another node.
func (c *ingressChannel) ReceiveDatagrams(datagrams [][]byte) {
	_ = c.WriteDatagrams(datagrams) // The reader reports the end of the carrier.
}

// HandleClose handles the end of the channel at the owner on another node, or of the link.
func (c *ingressChannel) HandleClose(closeSignal []byte) {
	if len(closeSignal) == 0 || len(closeSignal) > carrier.MinDatagramSize {
		c.refuse(path.StatusOwnerUnreachable, refusalOwnerUnreachable)
	} else {
		c.Close(bytes.Clone(closeSignal))
	}
}
