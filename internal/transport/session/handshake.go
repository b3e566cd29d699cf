package session

import (
	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// frameState is the progress of a handshake frame that this endpoint sends.
type frameState uint8

const (
	frameUnneeded frameState = iota
	frameDue
	frameSent
	frameAcknowledged
	// frameAnswered is an acknowledged hello whose path has been reported as verified.
	frameAnswered
)

// repeat makes a frame that is in flight due again.
func (s *frameState) repeat() {
	if *s == frameSent {
		*s = frameDue
	}
}

// handshake is the state of a path's first frames. Each endpoint sends a hello in a
// full-size packet, because a censor may pass small packets and drop large ones.
type handshake struct {
	// Only a confirm frame numbered confirmFrom or above counts. The server needs none of its own
	// until it has been paused.
	hello, confirm frameState
	confirmFrom    wire.PacketNumber
	peer           peerState
	// confirmSentAt is when the last acknowledged confirm frame was sent, even if a pause has voided it, or zero.
	confirmSentAt monotime.Time
}

// peerState is the progress of the peer's handshake frames.
type peerState uint8

const (
	peerSilent      peerState = iota
	peerHello                 // its hello has arrived
	peerRecentHello           // that had FlagRecent
	peerConfirmed             // the client's confirm frame has arrived too
)

func (h *handshake) hasHello() bool { return h.peer != peerSilent }

func (h *handshake) recordHello(flags wire.Flags) {
	switch {
	case h.peer == peerConfirmed:
	case flags&wire.FlagRecent != 0:
		h.peer = peerRecentHello
	default:
		h.peer = peerHello
	}
}

// isVerified reports whether a full-size packet has passed in each direction.
func (h *handshake) isVerified() bool { return h.hello >= frameAcknowledged && h.hasHello() }

// isConfirmed reports whether both endpoints have verified the path since this one was last paused.
func (h *handshake) isConfirmed() bool { return h.confirm == frameAcknowledged }

// sendHandshake sends the hello or confirm frame that path is waiting to send.
func (e *engine) sendHandshake(path *pathState) {
	if path.hello != frameDue && path.confirm != frameDue {
		return
	}
	e.startPacket(path)
	e.appendHandshake(path)
	if path.nextNumber == 0 && path.packetSize < path.maxSize && !e.isThrottled() {
		// The first hello also probes the largest size.
		e.output.padTo(path.maxSize)
	}
	e.finishPacket(path)
}

func (e *engine) appendHandshake(path *pathState) {
	if path.hello == frameDue {
		path.hello = frameSent
		hello := wire.Frame{Type: wire.TypeHello}
		if e.isMetered {
			hello.Flags = wire.FlagMetered
		}
		if e.isRecentlyConfirmed() {
			hello.Flags |= wire.FlagRecent
		}
		e.output.appendReliable(hello, nil)
		e.output.padTo(path.minSize)
	}
	if path.confirm == frameDue {
		path.confirm = frameSent
		e.output.appendReliable(wire.Frame{Type: wire.TypeConfirm}, nil)
	}
}

// repeatHandshake schedules whichever of its frames path has not had acknowledged.
func (p *pathState) repeatHandshake() {
	p.hello.repeat()
	p.confirm.repeat()
}

// advanceHandshake acts on what has arrived. The client's confirm frame follows its
// acknowledgement of the server's hello, so both ends have verified the path when the
// server reads it, and the client knows so from the reply.
func (e *engine) advanceHandshake(path *pathState) {
	if path.isVerified() && path.hello != frameAnswered {
		path.hello, e.events.hasStateChange = frameAnswered, true
		path.readHopState()
		if e.isClient {
			path.requestConfirmation()
		}
	}
	if path.confirm == frameUnneeded && path.peer == peerConfirmed && path.isVerified() {
		path.confirm = frameAcknowledged
	}
}

func (p *pathState) requestConfirmation() {
	p.confirm, p.confirmFrom = frameDue, p.nextNumber
}
