package session

import (
	"pathfrost.org/pathfrost/internal/transport/congestion"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

// handleAck applies an acknowledgement that arrived on carrier.
func (e *engine) handleAck(carrier *pathState, ack *wire.Ack) error {
	path := carrier
	if ack.IsForeign {
		if path = e.findPath(ack.Path); path == nil {
			return nil
		}
	}
	largest := ack.GetLargest()
	if largest >= path.nextNumber {
		return newProtocolError("acknowledged packet %d, but only %d were sent", largest, path.nextNumber)
	}
	replyAt, wasResponsive := path.getReplyTime(), path.health == healthResponsive
	var newest sentPacket
	ackedBytes, largestSize := 0, 0
	path.history.Acknowledge(ack, func(packet *sentPacket) {
		newest, ackedBytes, largestSize = *packet, ackedBytes+packet.Size, max(largestSize, packet.Size)
		path.recordDeliveredSize(packet.Size)
		for frame := range packet.Content.iterateFrames {
			e.acknowledgeFrame(path, packet.Number, frame)
		}
		if ack.IsForeign {
			return
		}
		delivery := congestion.Delivery{Size: packet.Size, SentAt: packet.SentAt, DeliveredBefore: packet.Content.deliveredBefore}
		if index := largest - packet.Number; index < wire.PacketNumber(len(ack.ReceiveTimes)) {
			delivery.ReceivedAt, delivery.HasReceiveTime = ack.ReceiveTimes[index], true
		}
		path.controller.OnDelivered(e.now, delivery)
	})
	if ackedBytes == 0 {
		return nil
	}
	path.sendMeter.Add(e.now, ackedBytes)
	e.copies.earnCredit(ackedBytes)
	if ack.IsForeign {
		// It shows nothing about the way back on path. A path without packets in flight is
		// probed, so a dead one still becomes suspect.
		return nil
	}
	if path.rtt.HasSample && (wasResponsive || path.health == healthLate) {
		path.rtt.AddLateness(e.now, e.now.Sub(replyAt))
	}
	if newest.Number == largest {
		path.rtt.AddSample(e.now.Sub(newest.SentAt), min(ack.Delay, e.now.Sub(newest.SentAt)))
	}
	e.recordProgress(path, largestSize)
	e.detectLosses(path)
	e.compareWithOtherPaths(path)
	return nil
}

func (e *engine) acknowledgeFrame(path *pathState, number wire.PacketNumber, frame *sentFrame) {
	switch frame.Type {
	case wire.TypeHello:
		path.isHelloAcknowledged = true
	case wire.TypeConfirm:
		path.isConfirmed = path.isConfirmed || number >= path.confirmFrom
	case wire.TypeData:
		e.acknowledgeData(frame.stream, frame.Offset, getSendEnd(&frame.Frame))
	default:
	}
}

func (e *engine) detectLosses(path *pathState) {
	path.lossAt = path.history.DetectLosses(e.now, &path.rtt, func(packet *sentPacket) {
		path.recordLostSize(packet.Size, path.deliveredSize)
		if min(packet.Size, path.minSize) > path.deliveredSize {
			path.recordMissingSize(e.now, packet.Size)
		}
		// The loss of a probe for a larger size, or of what a timeout has answered, is no congestion.
		if packet.Size <= path.packetSize && packet.SentAt >= path.lateAt {
			path.controller.OnLost(e.now, packet.Size, packet.SentAt)
		}
		for frame := range packet.Content.iterateFrames {
			if frame.Type == wire.TypeHello || frame.Type == wire.TypeConfirm {
				path.repeatHandshake()
			}
		}
		e.requeueFrames(packet)
	})
}

// requeueFrames queues the frames of packet that may travel on any path, once.
func (e *engine) requeueFrames(packet *sentPacket) {
	if packet.Content.isRequeued {
		return
	}
	packet.Content.isRequeued = true
	for frame := range packet.Content.iterateFrames {
		switch frame.Type {
		case wire.TypeHello, wire.TypeConfirm:
		case wire.TypeData:
			e.requeueData(frame.stream, frame.Offset, getSendEnd(&frame.Frame))
		default:
			e.controlFrames.Push(frame.Frame)
		}
	}
}

// requeueOldest requeues the next packet of path that has frames to resend. It reports
// false if there is none.
func (e *engine) requeueOldest(path *pathState) bool {
	packet := path.findRescuable()
	if packet != nil {
		e.requeueFrames(packet)
	}
	return packet != nil
}

// findRescuable returns the first packet from rescueFrom on, and then from the oldest,
// whose frames have not been requeued.
func (p *pathState) findRescuable() *sentPacket {
	for _, first := range [...]wire.PacketNumber{p.rescueFrom, 0} {
		for packet := range p.history.Since(first) {
			if !packet.Content.isRequeued && packet.Content.first.Type != wire.TypePadding {
				p.rescueFrom = packet.Number
				return packet
			}
		}
	}
	return nil
}
