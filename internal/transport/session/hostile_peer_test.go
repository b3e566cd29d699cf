package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

// encodeFrames encodes frames whose payloads are zeros.
func encodeFrames(frames ...frame) (output []byte) {
	for _, f := range frames {
		output = append(f.appendHeader(output), make([]byte, f.length)...)
	}
	return output
}

func encodeData(streamID, offset, flags uint64, payload string) []byte {
	f := frame{kind: frameData, flags: flags, streamID: streamID, offset: offset, length: uint64(len(payload))}
	return append(f.appendHeader(nil), payload...)
}

func encodeOpen(streamID uint64) []byte { return encodeData(streamID, 0, 0, "\x00\x03a:1") }

func encodeRepeated(count int, encode func(index uint64) []byte) (output []byte) {
	for index := range uint64(count) {
		output = append(output, encode(index)...)
	}
	return output
}

// newGreetedEngine returns an engine with one path that has received the peer's hello.
func newGreetedEngine(config Config) (*engine, *pathState) {
	e := newEngine(&config)
	path, _ := e.addPath(PathOptions{}) // A new engine accepts a path.
	path.takeOutput().release()
	e.receive(path, encodeFrames(frame{kind: frameHello}))
	return e, path
}

func TestProtocolViolationsEndTheSession(t *testing.T) {
	open := encodeOpen(1)
	cases := map[string][]byte{
		"unknown frame type 99":             {99},
		"exceeds 62 bits":                   append([]byte{byte(frameAck)}, bytes.Repeat([]byte{0x80}, 10)...),
		"payload length 16385":              encodeFrames(frame{kind: frameData, length: maxFrameSize + 1}),
		"exactly one hello":                 encodeFrames(frame{kind: frameHello}),
		"exceeds sent position":             encodeFrames(frame{kind: frameAck, offset: 1 << 20}),
		"exceeds sent offset":               slices.Concat(open, encodeFrames(frame{kind: frameStreamAck, streamID: 1, offset: 1})),
		"never opened":                      encodeFrames(frame{kind: frameWindow, streamID: 7}),
		"exceeds the window limit":          encodeData(1, InitialWindow, 0, "x"),
		"exceeds the final offset":          slices.Concat(open, encodeData(1, 9, flagFIN, ""), encodeData(1, 9, 0, "x")),
		"invalid final offset 2":            slices.Concat(open, encodeData(1, 2, flagFIN, "")),
		"stream 0: invalid final offset":    encodeData(controlStreamID, 0, flagFIN, ""),
		"invalid reset of stream 0":         encodeFrames(frame{kind: frameReset}),
		"destination length 65535":          encodeData(1, 0, 0, "\xff\xff"),
		"ends inside its header":            encodeData(1, 0, flagFIN, "\x00\x09a"),
		"released limit":                    slices.Concat(open, encodeFrames(frame{kind: frameRelease, streamID: 1, offset: 1 << 30, value: 1})),
		"control message of 16777216 bytes": encodeData(controlStreamID, 0, 0, "\x01\x00\x00\x00"),
		"reassembly gaps":                   encodeRepeated(maxGapCount+1, func(index uint64) []byte { return encodeData(1, 2*index+1, 0, "x") }),
		"gaps between stream IDs":           encodeRepeated(maxGapCount+1, func(index uint64) []byte { return encodeOpen(2*index + 2) }),
		"wait for acknowledgements":         encodeRepeated(2*maxQueuedControlFrames, func(index uint64) []byte { return encodeOpen(index + 1) }),
	}
	for expected, input := range cases {
		e, path := newGreetedEngine(Config{})
		e.receive(path, input)
		new(controlReader).readMessage(e)
		e.advance()
		if !errors.Is(e.err, ErrProtocol) || !strings.Contains(e.err.Error(), expected) {
			t.Errorf("got error %v, expected a protocol violation containing %q", e.err, expected)
		}
	}
}

func TestPeerThatNeverReadsCausesBoundedOutput(t *testing.T) {
	e, path := newGreetedEngine(Config{})
	for range 200_000 {
		e.receive(path, []byte{byte(framePing)})
		e.advance()
	}
	if size := path.getOutputSize(); size > maxOutputBytes+maxHeaderSize {
		t.Fatalf("%d bytes of output are queued, limit %d", size, maxOutputBytes)
	}
	e.now += acknowledgementTimeout
	e.receive(path, []byte{byte(framePing)})
	if e.advance(); !errors.Is(path.err, ErrPathTimeout) {
		t.Fatalf("path error is %v, expected ErrPathTimeout", path.err)
	}
}

func TestBudgetBoundsUnreadData(t *testing.T) {
	const limit = 1 << 20
	budget := NewMemoryBudget(limit)
	e, path := newGreetedEngine(Config{Budget: budget})
	e.receive(path, encodeRepeated(200, func(index uint64) []byte { return encodeOpen(index + 1) }))
	if expected := 200; len(e.streams) != expected {
		t.Fatalf("%d streams are open, expected %d: idle streams need no buffer", len(e.streams), expected)
	}
	for id := uint64(1); id <= 200; id++ {
		for offset := uint64(5); offset+maxFrameSize <= InitialWindow; offset += maxFrameSize {
			e.receive(path, encodeFrames(frame{kind: frameData, streamID: id, offset: offset, length: maxFrameSize}))
		}
	}
	if e.err != nil || budget.UsedBytes() > limit || e.controlFrames.count == 0 {
		t.Fatalf("error %v, %d bytes used, %d resets; expected resets and at most %d bytes", e.err, budget.UsedBytes(), e.controlFrames.count, limit)
	}
	if e.receive(path, encodeOpen(201)); e.streams[201] != nil {
		t.Fatal("a stream was admitted although the budget is exhausted")
	}
}

func addFrameSeeds(f *testing.F) {
	f.Add(slices.Concat(encodeOpen(1), encodeData(1, 9, flagFIN, "tail"), encodeData(1, 5, 0, "head")), uint8(3))
	f.Add(slices.Concat(encodeData(controlStreamID, 0, 0, "\x00\x00\x00\x01x"), encodeData(1, 0, 0, "\x00reply")), uint8(200))
	f.Add(slices.Concat(encodeOpen(1), encodeFrames(
		frame{kind: frameAck, offset: helloSize + 4}, frame{kind: frameStreamAck, streamID: 1}, frame{kind: framePing},
		frame{kind: frameWindow, streamID: 1, offset: 1 << 40}, frame{kind: frameRelease, streamID: 1, offset: 99, value: 1},
		frame{kind: frameRetire}, frame{kind: frameReset, streamID: 1, value: 2}, frame{kind: frameClose},
	)), uint8(0))
	f.Add(binary.AppendUvarint([]byte{byte(frameAck)}, maxFieldValue+1), uint8(1))
}

// FuzzFrameParser checks that the result does not depend on how the input is split.
func FuzzFrameParser(f *testing.F) {
	addFrameSeeds(f)
	parse := func(input []byte, chunkSize int) (frameEnds []frame, payload []byte, err error) {
		var parser frameParser
		for chunk := range slices.Chunk(input, chunkSize) {
			for len(chunk) > 0 {
				var piece framePiece
				if piece, chunk, err = parser.parseNext(chunk); err != nil {
					return frameEnds, payload, err
				}
				if payload = append(payload, piece.payload...); piece.isLast {
					piece.offset, piece.length = piece.offset+piece.length, 0
					frameEnds = append(frameEnds, piece.frame)
				}
			}
		}
		return frameEnds, payload, nil
	}
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		expectedFrames, expectedPayload, expectedError := parse(input, len(input)+1)
		frames, payload, err := parse(input, int(chunkSize)+1)
		if !slices.Equal(frames, expectedFrames) || !bytes.Equal(payload, expectedPayload) || (err == nil) != (expectedError == nil) {
			t.Fatalf("chunks of %d bytes give %v (%v), expected %v (%v)", int(chunkSize)+1, frames, err, expectedFrames, expectedError)
		}
	})
}

// FuzzEngine feeds bytes to an engine whose streams echo, and checks that it
// neither panics nor leaks memory.
func FuzzEngine(f *testing.F) {
	addFrameSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		budget := NewMemoryBudget(256 << 10)
		e, path := newGreetedEngine(Config{IsClient: chunkSize >= 128, Budget: budget})
		_, _ = e.openStream("a:1") // Only a client can.
		var reader controlReader
		buffer := make([]byte, 4096)
		for chunk := range slices.Chunk(input, int(chunkSize%128)+1) {
			e.now += 100 * time.Millisecond
			e.receive(path, chunk)
			reader.readMessage(e)
			for _, stream := range e.getSortedStreams() {
				if size, _ := e.read(stream, buffer); size > 0 {
					_, _ = e.write(stream, bytes.Repeat(buffer[:size], 100))
				}
			}
			if deadline := e.advance(); deadline <= e.now {
				t.Fatalf("deadline %v is not after the current time %v", deadline, e.now)
			}
			path.takeOutput()
		}
		e.fail(ErrClosed)
		for _, stream := range e.events.changedStreams {
			e.closeStream(stream)
		}
		if used := budget.UsedBytes(); used != 0 {
			t.Fatalf("%d bytes remain allocated", used)
		}
	})
}
