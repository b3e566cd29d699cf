// Package sctp is the least SCTP (RFC 9260) that makes a data channel a datagram
// pipe: one unordered stream, with no retransmission and no congestion control.
// The session provides both. docs/protocol/carrier.md specifies it.
//
// An Association is a pure state machine: it has no goroutine, lock or clock.
package sctp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// Peer is the kind of the other end.
type Peer uint8

const (
	// Browser is a relay with a complete SCTP implementation.
	Browser Peer = iota
	// NativeRelay and NativeClient run this package, and need no handshake.
	NativeRelay
	NativeClient
)

// causeUserAbort is the error cause with which a browser closes a peer connection.
const causeUserAbort = 12

// ErrRejected means that a browser from which loss was hidden aborted with an error.
var ErrRejected = errors.New("the browser's SCTP aborted the association with an error")

// Config configures an Association. Its functions must not call the Association.
type Config struct {
	Peer Peer
	// IsConformant acknowledges a browser's data only as RFC 9260 allows. The browser's
	// congestion control then limits a download on a lossy link to a fifth or less.
	// It is for a browser release that rejects the alternative; see
	// journal/datagram-carrier.md.
	IsConformant bool
	// SendPacket and DeliverDatagram must not retain their argument.
	SendPacket      func(packet []byte)
	DeliverDatagram func(datagram []byte)
	DeliverText     func(text string)
	GetRoundTrip    func() time.Duration
	// IsThrottled, if set, reports whether the uplink has room for only a few SACKs a second.
	IsThrottled func() bool
	// GetQueueDelay, if set, returns how long packets seem to wait on the uplink.
	GetQueueDelay func() time.Duration
}

// Association is one end of a data channel.
type Association struct {
	config        Config
	writer        packetWriter
	isEstablished bool
	// isConformant is the configured value, until the peer misbehaves.
	isConformant, hidesLoss bool
	localTag                uint32
	nextTSN, initialTSN     tsn
	acknowledger            acknowledger
	forwarder               gapForwarder
	reassembler             *reassembler // nil until the first fragment
	lastReceiveTime         time.Time
	// unansweredTime is that of the first datagram since lastReceiveTime, or zero.
	unansweredTime time.Time

	handshake          *handshake // nil unless one is in progress
	handshakeStartTime time.Time
	restartCount       int
}

// New sends an INIT to a browser. Only a conformant association with a browser is not established at once.
func New(config Config, now time.Time) *Association {
	a := &Association{
		config: config, writer: packetWriter{send: config.SendPacket}, isConformant: config.IsConformant,
		acknowledger: &livenessAcknowledger{isRelay: config.Peer == NativeClient}, isEstablished: config.Peer != Browser, lastReceiveTime: now,
	}
	if !a.isEstablished {
		if !a.isConformant {
			a.openProvisionally()
		}
		a.startHandshake(now)
	}
	return a
}

// IsEstablished reports whether datagrams can be written.
func (a *Association) IsEstablished() bool { return a.isEstablished }

// HidesLoss reports whether the peer is told that lost data has arrived.
func (a *Association) HidesLoss() bool { return a.hidesLoss }

// GetRestartCount returns how many restarts were started.
func (a *Association) GetRestartCount() int { return a.restartCount }

// GetLastReceiveTime returns the time of the last HandlePacket, or of New.
func (a *Association) GetLastReceiveTime() time.Time { return a.lastReceiveTime }

// WriteDatagrams sends datagrams, with the control chunks that are waiting.
func (a *Association) WriteDatagrams(now time.Time, datagrams [][]byte) {
	if a.handshake != nil && a.handshake.cookie != nil && a.getQueueDelay() == 0 {
		// If the last COOKIE ECHO was lost, the browser would discard this packet.
		a.writer.addChunk(chunkCookieEcho, 0, a.handshake.cookie, nil)
	}
	if len(datagrams) > 0 {
		a.unansweredTime = getEarlier(a.unansweredTime, now)
	}
	a.acknowledger.writeSACKs(now, &a.writer)
	a.forwarder.writeForwardTSN(now, a.nextTSN-1, &a.writer)
	for _, datagram := range datagrams {
		a.writeMessage(protocolBinary, datagram)
	}
	a.writer.flush()
}

func (a *Association) getQueueDelay() time.Duration {
	if a.config.GetQueueDelay == nil {
		return 0
	}
	return a.config.GetQueueDelay()
}

// WriteText sends a string message.
func (a *Association) WriteText(text string) {
	a.writeMessage(protocolString, []byte(text))
	a.writer.flush()
}

func (a *Association) writeMessage(protocol uint32, payload []byte) {
	a.writer.addData(a.nextTSN, protocol, payload)
	a.nextTSN++
}

// Abort tells the peer that the association has ended.
func (a *Association) Abort() {
	a.writer.addChunk(chunkAbort, 0, []byte{0, causeUserAbort, 0, elementHeaderSize}, nil)
	a.writer.flush()
}

// GetDeadline returns when to call HandleTimeout, or the zero time.
func (a *Association) GetDeadline() time.Time {
	if a.handshake == nil {
		return a.acknowledger.getDeadline()
	}
	return getEarlier(a.handshake.deadline, a.acknowledger.getDeadline())
}

// HandleTimeout sends what is due at now.
func (a *Association) HandleTimeout(now time.Time) {
	if a.handshake != nil && isDue(a.handshake.deadline, now) {
		a.handleHandshakeTimeout(now)
	}
	if isDue(a.acknowledger.getDeadline(), now) {
		a.acknowledger.writeSACKs(now, &a.writer)
	}
	a.writer.flush()
}

// HandlePacket returns io.EOF if the peer closed the channel. Any error ends the
// association. It does not verify the checksum, since DTLS has authenticated packet.
func (a *Association) HandlePacket(now time.Time, packet []byte) error {
	if len(packet) < commonHeaderSize {
		return fmt.Errorf("%w: SCTP packet has %d bytes, expected at least %d", carrier.ErrProtocol, len(packet), commonHeaderSize)
	}
	if hider, isHiding := a.acknowledger.(*lossHider); isHiding && !a.unansweredTime.IsZero() {
		hider.handleResponseDelay(now.Sub(a.unansweredTime))
	}
	a.lastReceiveTime, a.unansweredTime = now, time.Time{}
	tag := binary.BigEndian.Uint32(packet[tagOffset:])
	for chunks := cryptobyte.String(packet[commonHeaderSize:]); !chunks.Empty(); {
		header, body, isValid := readElement(&chunks)
		kind := chunkType(header >> 8)
		if !isValid || len(body) < kind.getMinBodySize() {
			return fmt.Errorf("%w: SCTP chunk of type %d is truncated", carrier.ErrProtocol, kind)
		}
		if err := a.handleChunk(now, tag, kind, uint8(header), body); err != nil {
			return err
		}
	}
	if hider, isHiding := a.acknowledger.(*lossHider); isHiding && hider.needsRestart {
		a.requestRestart(now)
	}
	a.HandleTimeout(now)
	return nil
}

func (t chunkType) getMinBodySize() int {
	switch t {
	case chunkData:
		return dataFieldsSize + 1
	case chunkInitAck:
		return initFieldsSize
	case chunkSACK:
		return sackFieldsSize
	case chunkForwardTSN:
		return 4
	default:
		return 0
	}
}

func (a *Association) handleChunk(now time.Time, tag uint32, kind chunkType, flags uint8, body []byte) error {
	// Data of the association before a restart is delivered, but not acknowledged.
	isCurrent := a.isEstablished && tag == a.localTag
	switch {
	case kind == chunkData:
		return a.handleData(now, isCurrent, flags, body)
	case kind == chunkInitAck:
		return a.handleInitAck(now, tag, body)
	case kind == chunkAbort && a.hidesLoss && len(body) >= elementHeaderSize && binary.BigEndian.Uint16(body) != causeUserAbort:
		return ErrRejected
	case kind == chunkAbort, kind == chunkShutdown, kind == chunkReconfig: // RE-CONFIG closes the only stream.
		return io.EOF
	case kind == chunkCookieAck && !isCurrent && a.isEstablished && a.restartCount == 0:
		// If the INIT overtook the provisional cookie, its own cookie cannot restart that association.
		a.handshake = nil
		a.requestRestart(now)
	case !isCurrent:
	case kind == chunkCookieAck && a.handshake != nil && a.handshake.cookie != nil:
		a.handshake = nil
	case kind == chunkSACK:
		a.forwarder.handleSACK(now, body, a.config.GetRoundTrip)
	case kind == chunkForwardTSN:
		a.acknowledger.skipTo(now, readTSN(body))
	case kind == chunkHeartbeat && a.config.Peer == Browser && len(body) <= maxCookieSize:
		// A native peer sends none. An echo to a client would bypass the relay's limits.
		a.writer.addChunk(chunkHeartbeatAck, 0, body, nil)
	case kind == chunkError:
		a.becomeConformant()
	}
	return nil
}

func (a *Association) handleData(now time.Time, isCurrent bool, flags uint8, body []byte) error {
	number, payload, isFragment := readTSN(body), body[dataFieldsSize:], ^flags&(flagBeginning|flagEnd) != 0
	if isCurrent {
		a.acknowledger.addData(now, number, len(payload), isFragment)
	}
	if isFragment {
		if a.reassembler == nil {
			a.reassembler = new(reassembler)
		}
		payload = a.reassembler.addFragment(number, flags, payload)
	}
	switch protocol := binary.BigEndian.Uint32(body[protocolOffset:]); {
	case len(payload) > carrier.MaxDatagramSize:
		return fmt.Errorf("%w: datagram exceeds %d bytes", carrier.ErrProtocol, carrier.MaxDatagramSize)
	case payload == nil:
	case protocol == protocolBinary:
		a.config.DeliverDatagram(payload)
	case protocol == protocolString:
		a.config.DeliverText(string(payload))
	default:
		return fmt.Errorf("%w: message has payload protocol %d, expected %d", carrier.ErrProtocol, protocol, protocolBinary)
	}
	return nil
}

// becomeConformant stops hiding loss from a peer that did not react as dcSCTP does.
func (a *Association) becomeConformant() {
	if hider, isHiding := a.acknowledger.(*lossHider); isHiding {
		a.acknowledger = &conformantAcknowledger{cumulative: hider.highest}
		if hider.highest != hider.acknowledged {
			a.writer.addSACK(hider.highest, nil)
		}
		a.isConformant, a.hidesLoss = true, false
		if a.handshake != nil && a.handshake.cookie == nil {
			a.handshake = nil
		}
	}
}

func isDue(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// getEarlier treats the zero time as no deadline.
func getEarlier(first, second time.Time) time.Time {
	if first.IsZero() || (!second.IsZero() && second.Before(first)) {
		return second
	}
	return first
}
