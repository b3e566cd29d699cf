package rtc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
	"pathfrost.org/pathfrost/internal/transport/carrier/sctp"
)

// hop is either end of a data channel.
type hop interface {
	carrier.ClientConn
	carrier.RelayConn
	carrier.RetransmitCounter
}

// channel is the negotiated data channel with ID 0. It drives an sctp.Association,
// and implements hop.
type channel struct {
	*carrier.ReceiveQueue
	*carrier.Control
	agent *ice.Agent
	// tcpConn is nil over UDP.
	tcpConn     *icetcp.Conn
	closeOnce   sync.Once
	isThrottled *atomic.Bool

	// mutex guards the fields below, and is held while a packet is sent.
	mutex sync.Mutex
	// The reader's goroutine replaces transport and association when it switches to the relay's backup.
	transport   net.Conn
	association *sctp.Association
	// texts are the string messages of the packet being read.
	texts []string
	timer *time.Timer
	// timerDeadline is the zero time unless timer is running.
	timerDeadline time.Time
}

func (p *peer) openChannel(ctx context.Context, remote nat.Descriptor) (*channel, error) {
	c := &channel{ReceiveQueue: carrier.NewReceiveQueue(), agent: p.agent, tcpConn: p.tcpConn, isThrottled: cmp.Or(p.isThrottled, new(atomic.Bool))}
	c.Control = carrier.NewControl(func(text string) {
		_ = c.update(func(time.Time) { c.association.WriteText(text) }) // The reader reports a closed channel.
	})
	buffer := make([]byte, stunsocket.MaxPacketSize)
	if err := c.openAssociation(ctx, p, remote, buffer); err != nil {
		return nil, err
	}
	go c.receivePackets(p, buffer)
	return c, nil
}

// openAssociation runs the handshakes of DTLS and SCTP with remote.
func (c *channel) openAssociation(ctx context.Context, p *peer, remote nat.Descriptor, buffer []byte) error {
	ctx, cancel := context.WithTimeout(ctx, carrier.MaxSetupTimeout)
	defer cancel()
	sealer := new(recordSealer)
	transport, err := p.handshakeDTLS(ctx, remote, sealer)
	if err != nil {
		return fmt.Errorf("DTLS: %w", err)
	}
	config := sctp.Config{
		IsConformant: p.sctpPolicy.isConformant(), GetRoundTrip: p.agent.GetRoundTrip, IsThrottled: c.isThrottled.Load, GetQueueDelay: p.agent.GetQueueDelay,
		SendPacket:      sealer.takeOverWrites(transport, p.isOfferer),
		DeliverDatagram: func(datagram []byte) { c.Push(datagram) },
		DeliverText:     func(text string) { c.texts = append(c.texts, text) },
	}
	if !p.isOfferer {
		config.Peer = sctp.NativeClient
	} else if remote.MasksHelloTime {
		config.Peer = sctp.NativeRelay
	}
	err = c.update(func(now time.Time) { c.transport, c.association = transport, sctp.New(config, now) })
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	for err == nil && !c.isEstablished() {
		err = c.receivePacket(buffer)
	}
	if err != nil {
		_ = c.Close()
		_ = transport.Close() // An earlier Close has missed it.
		return fmt.Errorf("SCTP: %w", errors.Join(context.Cause(ctx), err))
	}
	if p.isOfferer {
		c.openRecordsInline(transport)
	}
	return nil
}

// openRecordsInline handles application records on the socket's goroutine. Pion goes on reading all others.
func (c *channel) openRecordsInline(transport *dtls.Conn) {
	opener, err := newRecordOpener(transport)
	if err != nil {
		return // Pion reads these too.
	}
	// Two sockets may call the handler while the selected route changes.
	var mutex sync.Mutex
	c.agent.SetDataHandler(func(packet []byte) bool {
		mutex.Lock()
		defer mutex.Unlock()
		plaintext, isTaken := opener.openRecord(packet)
		if plaintext != nil && c.Err() == nil {
			if err := c.handlePacket(plaintext); err != nil {
				c.End(err)
				go c.Close() // Close waits for this handler.
			}
		}
		return isTaken
	})
}

func (c *channel) isEstablished() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.association.IsEstablished()
}

func (c *channel) receivePackets(p *peer, buffer []byte) {
	var err error
	for err == nil {
		if err = c.receivePacket(buffer); err != nil && c.agent.HasLostPeer() {
			_ = c.transport.Close() // This ends its reads, and the relay has closed its end.
			err = c.openAssociation(context.Background(), p, c.agent.SwitchToBackup(), buffer)
		}
	}
	c.End(err)
	_ = c.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.association.HidesLoss() {
		p.sctpPolicy.recordEnd(errors.Is(c.Err(), sctp.ErrRejected))
	}
}

func (c *channel) receivePacket(buffer []byte) error {
	size, err := c.transport.Read(buffer)
	if err != nil {
		// The text of a DTLS alert is the peer's choice, and must not reach a log.
		if err = c.agent.Err(); err == nil || errors.Is(err, net.ErrClosed) {
			return io.EOF
		}
		return err
	}
	return c.handlePacket(buffer[:size])
}

// handlePacket takes one SCTP packet.
func (c *channel) handlePacket(packet []byte) (err error) {
	var texts []string
	endErr := c.update(func(now time.Time) {
		err = c.association.HandlePacket(now, packet)
		texts, c.texts = c.texts, nil
	})
	// Control sends under its own mutex, so it is not called under this one.
	for ; err == nil && len(texts) > 0; texts = texts[1:] {
		err = c.HandleText(texts[0])
		c.agent.SetBackup(c.GetBackup())
	}
	return cmp.Or(endErr, err)
}

// update runs change on an open association, and then sets the timer.
func (c *channel) update(change func(now time.Time)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.Err(); err != nil {
		return err
	}
	now := time.Now()
	change(now)
	// A timer that fires early is cheaper than moving it for every packet.
	if deadline := c.association.GetDeadline(); !deadline.IsZero() && (c.timerDeadline.IsZero() || deadline.Before(c.timerDeadline)) {
		c.timerDeadline = deadline
		if c.timer == nil {
			c.timer = time.AfterFunc(deadline.Sub(now), c.handleTimeout)
		} else {
			c.timer.Reset(deadline.Sub(now))
		}
	}
	return nil
}

func (c *channel) handleTimeout() {
	_ = c.update(func(now time.Time) { // A closed channel has nothing to send.
		c.timerDeadline = time.Time{}
		c.association.HandleTimeout(now)
	})
}

// WriteDatagrams implements carrier.Conn. The only queue is the UDP socket's.
func (c *channel) WriteDatagrams(datagrams [][]byte) error {
	return c.update(func(now time.Time) { c.association.WriteDatagrams(now, datagrams) })
}

// SetThrottled implements carrier.Throttler.
func (c *channel) SetThrottled(isThrottled bool) { c.isThrottled.Store(isThrottled) }

// CountRetransmits implements carrier.RetransmitCounter.
func (c *channel) CountRetransmits() uint32 {
	if c.tcpConn == nil {
		return 0
	}
	return c.tcpConn.CountRetransmits()
}

// GetRoundTrip implements carrier.ClientConn.
func (c *channel) GetRoundTrip() time.Duration { return c.agent.GetRoundTrip() }

// GetLastReceiveTime implements carrier.ClientConn.
func (c *channel) GetLastReceiveTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.association.GetLastReceiveTime()
}

// Close implements carrier.Conn. It sends an ABORT and a close_notify, so that the
// peer learns of it within half a round trip unless both are lost.
func (c *channel) Close() error {
	c.closeOnce.Do(func() {
		c.End(net.ErrClosed)
		c.StopRepeating()
		c.mutex.Lock()
		c.association.Abort()
		transport := c.transport
		if c.timer != nil {
			c.timer.Stop()
		}
		c.mutex.Unlock()
		// The errors say only that a layer was already closed.
		_ = transport.Close()
		_ = c.agent.Close()
	})
	return nil
}
