//go:build linux || darwin

package splice

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// startThroughPipe puts a direct route before the stream: socket, a pipe, and a connection whose peer is spliced to stream.
func startThroughPipe(t *testing.T, socket *net.TCPConn, stream *fakeStream, result chan<- error) {
	destinationSocket, peer := connectSockets(t)
	applicationEnd, destinationEnd := NewPipe(nil)
	errs := make(chan error, 2)
	for socket, end := range map[*net.TCPConn]*PipeEnd{socket: applicationEnd, destinationSocket: destinationEnd} {
		reset := func() { end.Abort(refusalError{isAbort: true}) }
		go func() {
			errs <- runSplicer(newSplicer(newKernelSocket(socket, tuning.SendOptions{ReadsAhead: true}), end, reset, testStallTimeout))
		}()
	}
	peerResult := make(chan error)
	startOnGoroutines(t, peer, stream, peerResult)
	go func() {
		// After a failure the peer may close with a FIN, and the route then stays open with its application.
		err := <-peerResult
		if err == nil {
			err = cmp.Or(<-errs, <-errs)
		}
		result <- err
	}()
}

func TestPipeDeliversWhatPrecededItsEnding(t *testing.T) {
	for name, test := range map[string]struct {
		end            func(*PipeEnd)
		readErr, cause error
	}{
		"reset":            {func(e *PipeEnd) { e.Abort(errStreamReset) }, errStreamReset, errStreamReset},
		"FIN and reset":    {func(e *PipeEnd) { _ = e.CloseWrite(); e.Abort(errStreamReset) }, nil, errStreamReset},
		"reset and close":  {func(e *PipeEnd) { e.Abort(errStreamReset); _ = e.Close() }, errStreamReset, errStreamReset},
		"close before EOF": {func(e *PipeEnd) { _ = e.Close() }, nil, refusalError{}},
		"FIN":              {func(e *PipeEnd) { _ = e.CloseWrite() }, nil, nil},
	} {
		for _, hideWriterTo := range []bool{false, true} {
			writer, reader := NewPipe(nil)
			_, _ = writer.Write([]byte("bytes"))
			test.end(writer)
			var received bytes.Buffer
			var source io.Reader = reader
			if hideWriterTo {
				source = iotest.OneByteReader(reader)
			}
			_, err := io.Copy(&received, source)
			if cause := context.Cause(reader.Context()); received.String() != "bytes" || !errors.Is(err, test.readErr) || !errors.Is(cause, test.cause) {
				t.Errorf("%s: read %q and %v, and the cause is %v; expected %v and %v", name, &received, err, cause, test.readErr, test.cause)
			}
		}
	}
}

func TestPipeConfirmsNoDiscardedByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, reader := NewPipe(nil)
		time.AfterFunc(time.Second, reader.CloseRead)
		size, err := writer.Write(make([]byte, 2*bufferSize))
		if size != bufferSize || err == nil || writer.Drain(t.Context()) == nil || writer.CloseWrite() == nil {
			t.Errorf("the write took %d bytes and returned %v, expected %d, and an error from it, Drain and CloseWrite", size, err, bufferSize)
		}
	})
}

func TestBlockedPipesShareABudgetOfBuffers(t *testing.T) {
	const pipeCount, maxHeldBytes = 500, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		var heldBytes atomic.Int64
		var writers sync.WaitGroup
		budget := NewCopyBudget(1 << 20)
		for range pipeCount {
			writer, reader := NewPipe(budget)
			time.AfterFunc(time.Second, reader.CloseRead)
			writers.Go(func() {
				size, _ := writer.Write(make([]byte, 2*bufferSize))
				heldBytes.Add(int64(size))
			})
		}
		writers.Wait()
		if heldBytes.Load() > maxHeldBytes {
			t.Errorf("%d blocked pipes held %d bytes, expected at most %d", pipeCount, heldBytes.Load(), maxHeldBytes)
		}
	})
}
