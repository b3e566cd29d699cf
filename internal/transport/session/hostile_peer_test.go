package session

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/wire"
)

// encodeFrames encodes frames whose payloads are zeros.
func encodeFrames(frames ...wire.Frame) (output []byte) {
	for _, frame := range frames {
		output = append(frame.AppendHeader(output), make([]byte, frame.Length)...)
	}
	return output
}

func encodeData(stream wire.StreamID, offset wire.Offset, flags wire.Flags, payload string) []byte {
	frame := wire.Frame{Type: wire.TypeData, Flags: flags, Stream: stream, Offset: offset, Length: len(payload)}
	return append(frame.AppendHeader(nil), payload...)
}

func encodeOpen(stream wire.StreamID) []byte { return encodeData(stream, 0, 0, "\x00\x03a:1") }

func encodeAck(end wire.PacketNumber) []byte {
	return (&wire.Ack{Ranges: []wire.PacketRange{{End: end}}}).Append(nil)
}

func encodeRepeated(count int, encode func(index int) []byte) (output []byte) {
	for index := range count {
		output = append(output, encode(index)...)
	}
	return output
}

// scriptedPeer sends packets to an engine, and discards its replies.
type scriptedPeer struct {
	*engine
	path      *pathState
	sentCount uint64
}

func (*scriptedPeer) WritePackets([]Packet) {}
func (*scriptedPeer) Close() error          { return nil }

func (p *scriptedPeer) send(payload []byte) {
	p.receive(p.path, Packet{Number: p.sentCount, Payload: payload})
	p.sentCount++
}

// newScriptedPeer returns a peer that has exchanged hellos with its engine.
func newScriptedPeer(config Config) *scriptedPeer {
	p := &scriptedPeer{engine: newEngine(&config)}
	p.path, _ = p.addPath(p, simulatedOptions) // A new engine accepts a path.
	p.advance()
	p.send(slices.Concat(encodeAck(1), encodeFrames(wire.Frame{Type: wire.TypeHello}), make([]byte, simulatedOptions.MinPacketSize)))
	return p
}

func TestProtocolViolationsEndTheSession(t *testing.T) {
	open := encodeOpen(1)
	cases := map[string][]byte{
		"unknown frame type 14":             {14},
		"hello in a packet of 1 bytes":      encodeFrames(wire.Frame{Type: wire.TypeHello}),
		"but only 1 were sent":              encodeAck(2),
		"never opened":                      encodeFrames(wire.Frame{Type: wire.TypeWindow, Stream: 7}),
		"exceeds the window limit":          encodeData(1, InitialWindow, 0, "x"),
		"exceeds the final offset":          slices.Concat(open, encodeData(1, 9, wire.FlagFIN, ""), encodeData(1, 9, 0, "x")),
		"invalid final offset 2":            slices.Concat(open, encodeData(1, 2, wire.FlagFIN, "")),
		"stream 0: invalid final offset":    encodeData(controlStreamID, 0, wire.FlagFIN, ""),
		"invalid reset of stream 0":         encodeFrames(wire.Frame{Type: wire.TypeReset}),
		"destination length 65535":          encodeData(1, 0, 0, "\xff\xff"),
		"ends inside its header":            encodeData(1, 0, wire.FlagFIN, "\x00\x09a"),
		"datagram fragment from 8192":       encodeFrames(wire.Frame{Type: wire.TypeDatagram, Stream: 1, Offset: MaxDatagramSize, Length: 1}),
		"control message of 16777216 bytes": encodeData(controlStreamID, 0, 0, "\x01\x00\x00\x00"),
	}
	for expected, input := range cases {
		p := newScriptedPeer(Config{})
		p.send(input)
		new(controlReader).readMessage(p.engine)
		p.advance()
		if !errors.Is(p.err, ErrProtocol) || !strings.Contains(p.err.Error(), expected) {
			t.Errorf("got error %v, expected a protocol violation containing %q", p.err, expected)
		}
	}
}

func TestPeerThatNeverAcknowledgesCausesBoundedState(t *testing.T) {
	p := newScriptedPeer(Config{})
	for index := range 200_000 {
		p.now = p.now.Add(time.Millisecond / 4)
		p.send(encodeFrames(wire.Frame{Type: wire.TypePing}))
		if index == 0 {
			_ = p.sendControl([]byte("x"))
		}
		p.advance()
		if p.path.history.Len() > 200 {
			t.Fatalf("%d packets await acknowledgement", p.path.history.Len())
		}
	}
	requireError(t, "the path", p.path.err, ErrPathTimeout)
}

func TestUnreadDataAndGapsAreBounded(t *testing.T) {
	const limit, streamCount = 1 << 20, 200
	budget := NewMemoryBudget(limit)
	p := newScriptedPeer(Config{Budget: budget})
	p.send(encodeRepeated(streamCount, func(index int) []byte { return encodeOpen(wire.StreamID(index + 1)) }))
	for offset := wire.Offset(7); offset < InitialWindow; offset += 8 {
		p.send(encodeRepeated(streamCount, func(index int) []byte { return encodeData(wire.StreamID(index+1), offset, 0, "x") }))
	}
	if p.err != nil || len(p.streams) != streamCount || budget.UsedBytes() > limit || p.gapCount > maxGapCount {
		t.Fatalf("error %v, %d streams, %d bytes used and %d gaps", p.err, len(p.streams), budget.UsedBytes(), p.gapCount)
	}
	p.send(encodeOpen(streamCount + 1))
	if len(p.streams) != streamCount {
		t.Fatal("a stream was admitted although the budget is exhausted")
	}
}

// FuzzEngine feeds packets to an engine whose streams echo, and checks that it
// neither panics, spins nor leaks memory.
func FuzzEngine(f *testing.F) {
	separator := []byte{0xff, 0xfe}
	f.Add(bytes.Join([][]byte{encodeOpen(1), encodeData(1, 9, wire.FlagFIN, "tail"), encodeData(1, 5, 0, "head"), encodeAck(3)}, separator), false)
	f.Add(slices.Concat(encodeData(controlStreamID, 0, 0, "\x00\x00\x00\x01x"), encodeData(1, 0, 0, "\x00reply")), true)
	f.Add(slices.Concat(encodeOpen(1), encodeFrames(
		wire.Frame{Type: wire.TypeConfirm}, wire.Frame{Type: wire.TypeWindow, Stream: 1, Offset: 1 << 40, Value: 1},
		wire.Frame{Type: wire.TypeDatagram, Stream: 1, Length: 3}, wire.Frame{Type: wire.TypeDatagram, Flags: wire.FlagFIN, Stream: 1, Offset: 3, Length: 1},
		wire.Frame{Type: wire.TypeRetire}, wire.Frame{Type: wire.TypeReset, Stream: 1, Value: 2}, wire.Frame{Type: wire.TypeClose},
	)), false)
	f.Fuzz(func(t *testing.T, input []byte, isClient bool) {
		budget := NewMemoryBudget(256 << 10)
		p := newScriptedPeer(Config{IsClient: isClient, Budget: budget})
		_, _ = p.openStream("a:1") // Only a client can.
		var reader controlReader
		buffer := make([]byte, 4096)
		for packet := range bytes.SplitSeq(input, separator) {
			p.now = p.now.Add(100 * time.Millisecond)
			p.send(packet)
			reader.readMessage(p.engine)
			for _, stream := range p.getSortedStreams() {
				if size, _ := p.read(stream, buffer); size > 0 {
					_, _ = p.write(stream, bytes.Repeat(buffer[:size], 100))
				}
				if size, _ := p.readDatagram(stream, buffer); size > 0 {
					_ = p.writeDatagram(stream, buffer[:size])
				}
			}
			if deadline := p.advance(); deadline <= p.now {
				t.Fatalf("deadline %v is not after the current time %v", deadline, p.now)
			}
		}
		p.fail(ErrClosed)
		for _, stream := range p.events.changedStreams {
			p.closeStream(stream)
		}
		if used := budget.UsedBytes(); used != 0 {
			t.Fatalf("%d bytes remain allocated", used)
		}
	})
}
