package session

import "pathfrost.org/pathfrost/internal/transport/wire"

// handshake is the state of a path's first frames. Each endpoint sends a hello in a
// full-size packet, because a censor may pass small packets and drop large ones.
type handshake struct {
	needsHello, isHelloAcknowledged, hasHello bool
	// needsConfirm asks for a confirm frame. One numbered confirmFrom or above confirms
	// the path when it is acknowledged.
	needsConfirm, isConfirmed bool
	confirmFrom               wire.PacketNumber
	// hasConfirm is set at the server by the client's confirm frame.
	hasConfirm bool
	// isPeerRecent is FlagRecent of the peer's hello.
	isPeerRecent bool
	wasVerified  bool
}

// isVerified reports whether a full-size packet has passed in each direction.
func (h *handshake) isVerified() bool { return h.isHelloAcknowledged && h.hasHello }

// sendHandshake sends the hello or confirm frame that path is waiting to send.
func (e *engine) sendHandshake(path *pathState) {
	if !path.needsHello && !path.needsConfirm {
		return
	}
	e.startPacket(path)
	e.appendHandshake(path)
	if path.nextNumber == 0 && path.packetSize < path.maxSize {
		// The first hello also probes the largest size.
		e.output.padTo(path.maxSize)
	}
	e.finishPacket(path)
}

func (e *engine) appendHandshake(path *pathState) {
	if path.needsHello {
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
	if path.needsConfirm {
		e.output.appendReliable(wire.Frame{Type: wire.TypeConfirm}, nil)
	}
	path.needsHello, path.needsConfirm = false, false
}

// repeatHandshake schedules whichever of its frames path has not had acknowledged.
func (p *pathState) repeatHandshake() {
	p.needsHello, p.needsConfirm = !p.isHelloAcknowledged, p.confirmFrom > 0 && !p.isConfirmed
}

// advanceHandshake acts on what has arrived. The client's confirm frame follows its
// acknowledgement of the server's hello, so both ends have verified the path when the
// server reads it, and the client knows so from the reply.
func (e *engine) advanceHandshake(path *pathState) {
	if path.isVerified() && !path.wasVerified {
		path.wasVerified, e.events.hasStateChange = true, true
		if e.isClient {
			path.requestConfirmation()
		}
	}
	path.isConfirmed = path.isConfirmed || (path.hasConfirm && path.isVerified() && path.confirmFrom == 0)
}

func (p *pathState) requestConfirmation() {
	p.needsConfirm, p.isConfirmed, p.confirmFrom = true, false, p.nextNumber
}
