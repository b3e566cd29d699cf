package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/wire"
)

// exhaustBudget takes all of budget for another session, and returns the function that releases it.
func exhaustBudget(budget *MemoryBudget) (release func()) {
	size := budget.limitBytes - budget.UsedBytes()
	budget.usedBytes.Add(size)
	return func() { budget.usedBytes.Add(-size) }
}

func TestPathWhoseOnlyPacketWasRefusedIsNotAcknowledged(t *testing.T) {
	budget := NewMemoryBudget(1 << 20)
	p := newScriptedPeer(Config{Budget: budget})
	p.send(encodeOpen(1))
	exhaustBudget(budget)
	options := simulatedOptions
	options.ID = 1
	second, _ := p.addPath(p, options) // The engine has room for a path.
	// Packet 0, the hello, is lost.
	p.receive(second, Packet{Number: 1, Payload: encodeData(1, 6, 0, "x")})
	p.closePath(second, ErrPathLost)
	p.advance()
	if p.err != nil || second.receiver.HasPackets() {
		t.Fatalf("error is %v, or the refused packet was recorded", p.err)
	}
}

func TestFullyReceivedStreamRestoresALoweredLimit(t *testing.T) {
	budget := NewMemoryBudget(1 << 20)
	p := newScriptedPeer(Config{Budget: budget})
	p.send(encodeOpen(1))
	stream, tail := p.streams[1], encodeData(1, 9, wire.FlagFIN, "tail")
	release := exhaustBudget(budget)
	p.send(tail)
	release()
	// A copy and a late packet are stored. If their acknowledgement is lost, the peer must be able to resend them.
	p.send(slices.Concat(encodeData(1, 5, 0, "head"), tail))
	_, _ = p.read(stream, make([]byte, 8))
	p.now = p.now.Add(sweepInterval)
	p.advance()
	if stream.receiveLimit < stream.finalOffset {
		t.Fatalf("the limit stays at %d, below the final offset %d", stream.receiveLimit, stream.finalOffset)
	}
}

func TestPausedControlStreamResumes(t *testing.T) {
	p := newScriptedPeer(Config{})
	p.send(slices.Concat(encodeOpen(1), encodeRepeated(maxGapCount, func(index int) []byte { return encodeData(1, wire.Offset(7+2*index), 0, "x") })))
	p.send(encodeData(controlStreamID, 4, 0, "x"))
	p.send(encodeFrames(wire.Frame{Type: wire.TypeReset, Stream: 1}))
	p.now = p.now.Add(sweepInterval)
	p.advance()
	if p.control.receiveLimit == 0 {
		t.Fatal("the control stream has no credit, although no gap is left")
	}
}

func TestSessionBufferLimitHoldsAgainstWindowsGrantedEarlier(t *testing.T) {
	const streamCount, sessionBytes = 64, 4 << 20
	budget := NewMemoryBudget(256 << 20)
	p := newScriptedPeer(Config{Budget: budget, Limits: Limits{SessionBufferBytes: sessionBytes, StreamBufferBytes: sessionBytes / 2}})
	for id := wire.StreamID(1); id <= streamCount; id++ {
		p.send(encodeOpen(id))
		for range 5 { // One byte after a gap raises the window.
			p.send(encodeData(id, p.streams[id].maxReceiveLimit-1, 0, "x"))
		}
	}
	payload := strings.Repeat("x", 1000)
	for _, stream := range p.getSortedStreams() {
		for offset, limit := wire.Offset(6), stream.maxReceiveLimit; offset+1000 <= limit; offset += 1000 {
			p.send(encodeData(stream.id, offset, 0, payload))
		}
	}
	if used, limit := budget.UsedBytes(), int64(sessionBytes+streamCount*(InitialWindow+blockSize)); p.err != nil || used > limit {
		t.Fatalf("the session holds %d bytes, expected at most %d; error %v", used, limit, p.err)
	}
}

func TestWindowUpdatesDoNotGrowTheSendQueue(t *testing.T) {
	p := newScriptedPeer(Config{})
	p.send(slices.Concat(encodeOpen(1), encodeOpen(2), encodeOpen(3)))
	for _, stream := range p.getSortedStreams() {
		_, _ = p.write(stream, make([]byte, minBacklog))
	}
	for serial := range uint64(100_000) {
		p.now = p.now.Add(time.Microsecond)
		p.send(encodeFrames(wire.Frame{Type: wire.TypeWindow, Stream: 3, Offset: wire.Offset(serial % 2 * InitialWindow), Value: serial + 1}))
		p.advance()
	}
	for class := range p.sendQueue.queues {
		if count := p.sendQueue.queues[class].Len(); p.err != nil || count > 100 {
			t.Errorf("class %d has %d tickets for 3 streams; error %v", class, count, p.err)
		}
	}
}

func TestAcknowledgementsPerPacketAreBounded(t *testing.T) {
	p := newScriptedPeer(Config{})
	p.send(slices.Repeat(encodeAck(1), 150))
	requireError(t, "the session", p.err, ErrProtocol)
}

func TestIdleStreamSurvivesTheLossOfItsNextPacket(t *testing.T) {
	budget := NewMemoryBudget(1 << 20)
	p := newScriptedPeer(Config{Budget: budget})
	p.send(encodeOpen(1))
	stream := p.streams[1]
	p.budget.charge(1<<19, false)
	p.now = p.now.Add(overShareTimeout)
	p.send(encodeData(1, 9, 0, "tail"))
	p.sweepStreams()
	if stream.err != nil {
		t.Fatalf("the stream failed before the retransmission: %v", stream.err)
	}
	// Further data behind the gap is no progress.
	p.now = p.now.Add(overShareTimeout)
	p.send(encodeData(1, 13, 0, "more"))
	p.sweepStreams()
	if stream.err == nil {
		t.Fatalf("the stream holds memory after %v without progress", overShareTimeout)
	}
}
