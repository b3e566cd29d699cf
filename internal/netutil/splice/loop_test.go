//go:build linux || darwin

package splice

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// driver starts a splice, and sends its result.
type driver func(t *testing.T, socket *net.TCPConn, stream *fakeStream, result chan<- error)

// runWithEachDriver runs test against Run, against Start, and through a direct route.
func runWithEachDriver(t *testing.T, test func(*testing.T, driver)) {
	t.Parallel()
	for name, start := range map[string]driver{"goroutines": startOnGoroutines, "event loop": startOnLoop, "direct route": startThroughPipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, start)
		})
	}
}

func startOnGoroutines(_ *testing.T, socket *net.TCPConn, stream *fakeStream, result chan<- error) {
	go func() {
		result <- runSplicer(newSplicer(newKernelSocket(socket, tuning.SendOptions{ReadsAhead: true}), stream, stream.reset, testStallTimeout))
	}()
}

func startOnLoop(t *testing.T, socket *net.TCPConn, stream *fakeStream, result chan<- error) {
	startWithSpool(t, socket, stream, result, tuning.NewSpoolBudget(1<<30, nil))
}

func startWithSpool(t *testing.T, socket *net.TCPConn, stream *fakeStream, result chan<- error, budget *tuning.SpoolBudget) *loopSplicer {
	loop, err := eventloop.New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return startSplicer(t.Context(), LoopOptions{
		Loop: loop, Socket: socket, Stream: &fakeLoopStream{fakeStream: stream}, Pacer: unlimitedPacer{}, SpoolShare: budget.NewShare(),
		Shutdown: context.Background(), ResetStream: stream.reset, HandleEnd: func(err error) { result <- err },
	}, testStallTimeout)
}

type unlimitedPacer struct{}

func (unlimitedPacer) GetReadDelay() time.Duration            { return 0 }
func (unlimitedPacer) ReserveDiscard(int) time.Duration       { return 0 }
func (unlimitedPacer) GetReadClass() eventloop.Class          { return eventloop.ClassInteractive }
func (unlimitedPacer) RecordRead(int)                         {}
func (unlimitedPacer) GetMaxWriteSize() int                   { return bufferSize }
func (unlimitedPacer) ReserveWrite(int) (time.Duration, bool) { return 0, false }

// fakeLoopStream runs each blocking call on a goroutine, and returns its result at a later try.
type fakeLoopStream struct {
	*fakeStream
	read, write backgroundCall
}

type backgroundCall struct {
	handleReady func()

	// mutex guards the fields below. buffer is nil between calls.
	mutex  sync.Mutex
	buffer []byte
	isDone bool
	err    error
}

func (c *backgroundCall) tryCall(call func([]byte) (int, error), buffer []byte) (result []byte, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDone {
		result, c.buffer, c.isDone = c.buffer, nil, false
		return result, c.err
	}
	if c.buffer == nil {
		c.buffer = bytes.Clone(buffer)
		go func(buffer []byte) {
			size, err := call(buffer)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.buffer, c.isDone, c.err = buffer[:size], true, err
			c.handleReady()
		}(c.buffer)
	}
	return nil, nil
}

func (s *fakeLoopStream) SetReadyHandlers(handleReadable, handleWritable func()) {
	s.read.handleReady, s.write.handleReady = handleReadable, handleWritable
}

func (*fakeLoopStream) GetPeerReader() (level int, capacity float64) { return 0, 0 }

func (*fakeLoopStream) CountDeliveredBytes() int64 { return 0 }

func (s *fakeLoopStream) TryRead(buffer []byte) (int, error) {
	data, err := s.read.tryCall(s.Read, buffer)
	return copy(buffer, data), err
}

func (s *fakeLoopStream) TryWrite(data []byte) (int, error) {
	written, err := s.write.tryCall(s.Write, data)
	return len(written), err
}
