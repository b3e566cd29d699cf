package session

import "testing"

// TestLargeSessionsDoNotExhaustTheBudgetOfOthers allocates every block of each
// stream's initial window with one byte per block.
func TestLargeSessionsDoNotExhaustTheBudgetOfOthers(t *testing.T) {
	budget := NewMemoryBudget(64 << 20)
	other, otherPath := newGreetedEngine(Config{Budget: budget})
	other.receive(otherPath, encodeOpen(1))

	const streamCount = defaultMaxStreams
	var largeEngines []*engine
	for range 4 {
		e, path := newGreetedEngine(Config{Budget: budget})
		e.receive(path, encodeRepeated(streamCount, func(index uint64) []byte { return encodeOpen(index + 1) }))
		largeEngines = append(largeEngines, e)
	}
	for _, e := range largeEngines {
		for offset := uint64(blockSize - 1); offset < InitialWindow; offset += blockSize {
			e.receive(e.paths[0], encodeRepeated(streamCount, func(index uint64) []byte { return encodeData(index+1, offset, 0, "x") }))
		}
	}

	other.receive(otherPath, encodeOpen(2))
	for offset := uint64(5); offset+maxFrameSize <= InitialWindow; offset += maxFrameSize {
		other.receive(otherPath, encodeFrames(frame{kind: frameData, streamID: 1, offset: offset, length: maxFrameSize}))
	}
	if other.streams[1] == nil || other.streams[2] == nil {
		t.Fatalf("open stream kept: %t, new stream admitted: %t, with %d bytes used; expected both",
			other.streams[1] != nil, other.streams[2] != nil, budget.UsedBytes())
	}
}

func TestSmallSessionsGrowWhileAnotherHoldsHalfOfTheBudget(t *testing.T) {
	const limitBytes = 1536 << 20
	for sixteenths, expectsGrowth := range map[int64]bool{9: true, 10: true, 11: false} {
		budget := NewMemoryBudget(limitBytes)
		budget.usedBytes.Store(limitBytes / 16 * sixteenths)
		e, path := newGreetedEngine(Config{Budget: budget})
		e.receive(path, encodeOpen(1))
		stream := e.streams[1]
		e.acceptStream(stream)
		// A byte behind a gap asks for twice the window.
		e.receive(path, encodeData(1, InitialWindow-1, 0, "x"))
		e.updateWindow(stream)
		e.receive(path, encodeFrames(frame{kind: frameWindow, streamID: 1, offset: 1 << 20}))
		e.appendData(stream, make([]byte, InitialWindow))
		stream.sentOffset = stream.writeOffset
		if window, room := stream.receiveLimit-stream.readOffset, e.getWriteRoom(stream); (window > InitialWindow) != expectsGrowth || (room > 0) != expectsGrowth {
			t.Errorf("at %d/16 of the budget the window is %d and the write room %d; expected growth: %t", sixteenths, window, room, expectsGrowth)
		}
	}
}
