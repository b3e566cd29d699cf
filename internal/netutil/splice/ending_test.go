//go:build linux || darwin

package splice

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// queuedSize exceeds the readBufferSize of a reader, and the rest fits into its peer's send queue.
const queuedSize, readBufferSize = 160 << 10, 64 << 10

func TestSocketStaysOpenUntilItsQueueIsSent(t *testing.T) {
	runWithEachDriver(t, func(t *testing.T, start driver) {
		application, stream, result := startSplice(t, start)
		require.NoError(t, errors.Join(application.SetReadBuffer(readBufferSize), application.CloseWrite()))
		response := newPayload(queuedSize)
		_, err := stream.farWriter.Write(response)
		require.NoError(t, errors.Join(err, stream.farWriter.Close()))
		select {
		case err := <-result:
			t.Fatalf("Run returned %v while the socket had unsent bytes", err)
		case <-time.After(testStallTimeout / 10):
		}
		if received, err := io.ReadAll(application); err != nil || !bytes.Equal(received, response) {
			t.Fatalf("application received %d of %d bytes, error %v", len(received), len(response), err)
		}
		require.NoError(t, <-result)
	})
}

func TestAbortIsNoticedWhileTheSocketIsNotRead(t *testing.T) {
	runWithEachDriver(t, func(t *testing.T, start driver) {
		for name, stopReads := range map[string]func(*net.TCPConn, *fakeStream) error{
			"after a FIN": func(application *net.TCPConn, stream *fakeStream) error {
				require.NoError(t, application.CloseWrite())
				_, err := io.ReadAll(stream.farReader)
				return err
			},
			"while the stream is full": func(application *net.TCPConn, stream *fakeStream) error {
				_, _ = application.Write([]byte("blocked"))
				_, err := stream.farReader.Read(make([]byte, 1))
				return err
			},
		} {
			application, stream, result := startSplice(t, start)
			require.NoError(t, stopReads(application, stream))
			require.NoError(t, errors.Join(ResetOnClose(application), application.Close()))
			select {
			case <-stream.ctx.Done():
			case <-time.After(time.Minute):
				t.Fatalf("%s: the stream was not reset", name)
			}
			if err := <-result; err == nil {
				t.Errorf("%s: Run returned nil for a reset socket", name)
			}
		}
	})
}

func TestShutdownLeavesOnlyACompleteDirectionToTheKernel(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, expectedErr := range []error{nil, syscall.ECONNRESET} {
		application, socket := connectSockets(t)
		require.NoError(t, application.SetReadBuffer(readBufferSize))
		stream, result := newFakeStream(), make(chan error)
		shutdown, startShutdown := context.WithCancel(t.Context())
		go func() { result <- Run(shutdown, socket, stream, stream.reset) }()
		response := newPayload(queuedSize)
		_, err := stream.farWriter.Write(response)
		require.NoError(t, err)
		if expectedErr == nil {
			require.NoError(t, stream.farWriter.Close())
		}
		startShutdown()
		<-result
		if received, err := io.ReadAll(application); !errors.Is(err, expectedErr) || err == nil && !bytes.Equal(received, response) {
			t.Errorf("application received %d of %d bytes and error %v, expected error %v", len(received), len(response), err, expectedErr)
		}
	}
}

// steppedSocket has a peer that takes its whole send queue at sentTime, and shows no progress before.
type steppedSocket struct {
	Socket
	sentTime time.Time
	// inputSize is what the peer writes after the stream's reset.
	inputSize int
	ctx       context.Context
	// abortTime is set by Abort.
	abortTime time.Time
}

func (s *steppedSocket) SetDeadline(time.Time) error     { return nil }
func (s *steppedSocket) SetReadDeadline(time.Time) error { return nil }
func (s *steppedSocket) IsConnected() bool               { return true }
func (s *steppedSocket) IsHalfClosed() bool              { return false }
func (s *steppedSocket) WasAborted() bool                { return false }
func (s *steppedSocket) CountQueuedBytes() int           { return 1 }
func (s *steppedSocket) Abort()                          { s.abortTime = time.Now() }

func (s *steppedSocket) CopyTo(destination io.Writer) error {
	<-s.ctx.Done()
	synctest.Wait()
	for buffer := make([]byte, bufferSize); s.inputSize > 0; s.inputSize -= bufferSize {
		if _, err := destination.Write(buffer); err != nil {
			return err
		}
	}
	return net.ErrClosed
}

func (s *steppedSocket) WaitUntilSent(ctx context.Context) bool {
	return backoff.Sleep(ctx, time.Until(s.sentTime)) == nil
}

func TestLimitsOfTheWaitForAReader(t *testing.T) {
	// A reader of 200 B/s needs this long to reopen a window of 128 KiB.
	const stepDuration = 11 * time.Minute
	for name, test := range map[string]struct {
		readDuration, minWait, maxWait time.Duration
		inputSize                      int
	}{
		"slow reader":         {stepDuration, stepDuration, stepDuration, 0},
		"slow writing reader": {stepDuration, stepDuration, stepDuration, maxDiscardedBytes - bufferSize},
		"stopped reader":      {time.Hour, stallTimeout, stallTimeout, 0},
		"endless writer":      {time.Hour, 0, 0, 2 * maxDiscardedBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			stream, startTime := newFakeStream(), time.Now()
			socket := &steppedSocket{sentTime: startTime.Add(test.readDuration), inputSize: test.inputSize, ctx: stream.ctx}
			stream.reset()
			_ = RunSocket(socket, stream, stream.reset)
			if wait := socket.abortTime.Sub(startTime); wait < test.minWait || wait > test.maxWait {
				t.Errorf("%s: reset after %v, expected %v to %v", name, wait, test.minWait, test.maxWait)
			}
		})
	}
}

func (s *steppedSocket) Write(data []byte) (int, error) { return len(data), nil }

func TestUploadingApplicationHasTimeToReadTheResponseBeforeItsReset(t *testing.T) {
	for inputSize, expected := range map[int]time.Duration{0: 0, bufferSize: discardedInputResetDelay} {
		synctest.Test(t, func(t *testing.T) {
			stream := newFakeStream()
			socket := &steppedSocket{sentTime: time.Now().Add(time.Second), inputSize: inputSize, ctx: stream.ctx}
			go func() {
				_, _ = stream.farWriter.Write([]byte("response"))
				stream.reset()
			}()
			_ = RunSocket(socket, stream, stream.reset)
			if delay := socket.abortTime.Sub(socket.sentTime); delay != expected {
				t.Errorf("after %d discarded bytes the reset followed the acknowledgement by %v, expected %v", inputSize, delay, expected)
			}
		})
	}
}

// expiringSocket has sent its FIN, and is reset at resetTime.
type expiringSocket struct {
	steppedSocket
	resetTime time.Time
}

func (s *expiringSocket) CopyTo(io.Writer) error { return nil }
func (s *expiringSocket) IsConnected() bool      { return time.Now().Before(s.resetTime) }

func TestExpiryOfAClosedSocketIsNotForwardedAsAnAbort(t *testing.T) {
	for delay, isAbortExpected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			stream, isAborted := newFakeStream(), false
			_ = RunSocket(&expiringSocket{resetTime: time.Now().Add(delay)}, stream, func() { isAborted = true })
			if isAborted != isAbortExpected {
				t.Errorf("a reset %v after the FIN: isAborted is %v, expected %v", delay, isAborted, isAbortExpected)
			}
		})
	}
}

// backloggedSocket has received one byte and a FIN.
type backloggedSocket struct{ expiringSocket }

func (s *backloggedSocket) IsHalfClosed() bool { return true }

func (s *backloggedSocket) CopyTo(destination io.Writer) error {
	_, err := destination.Write(make([]byte, 1))
	return err
}

func TestExpiryOfAClosedSocketCountsFromTheArrivalOfItsFIN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, isAborted := newFakeStream(), false
		time.AfterFunc(40*time.Second, func() { _, _ = io.Copy(io.Discard, stream.farReader) })
		_ = RunSocket(&backloggedSocket{expiringSocket{resetTime: time.Now().Add(time.Minute)}}, stream, func() { isAborted = true })
		if isAborted {
			t.Error("a reset 60 s after the FIN's arrival and 20 s after its read was forwarded as an abort")
		}
	})
}

func TestDiscardedInputIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inputSize, readCount = 100 * bufferSize, 10
		stream := newFakeStream()
		socket := &steppedSocket{sentTime: time.Now().Add(readCount*time.Second - time.Millisecond), inputSize: inputSize, ctx: stream.ctx}
		stream.reset()
		s := newSplicer(socket, stream, stream.reset, stallTimeout)
		s.reserveDiscard = func(int) time.Duration { return time.Second }
		_ = runSplicer(s)
		if size := inputSize - socket.inputSize; size != (readCount-1)*bufferSize {
			t.Errorf("%d bytes were discarded in %d s, expected %d each second", size, readCount, bufferSize)
		}
	})
}

// bufferedStream has taken all writes, and its far end acknowledges one byte a second until stopTime.
type bufferedStream struct {
	*fakeStream
	stopTime, drainedTime time.Time
}

func (s *bufferedStream) CountDeliveredBytes() int64 {
	return min(time.Now().Unix(), s.stopTime.Unix())
}

func (s *bufferedStream) Drain(ctx context.Context) error {
	return backoff.Sleep(ctx, time.Until(s.drainedTime))
}

func TestAcknowledgementsOfTheStreamCountAsProgress(t *testing.T) {
	const drainDuration = 5 * stallTimeout
	for name, test := range map[string]struct {
		readDuration, expectedWait time.Duration
		isResetExpected            bool
	}{
		"slow reader":    {drainDuration, drainDuration, false},
		"stopped reader": {2 * stallTimeout, 3 * stallTimeout, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, isReset := time.Now(), false
			stream := &bufferedStream{newFakeStream(), startTime.Add(test.readDuration), startTime.Add(drainDuration)}
			_ = RunSocket(&expiringSocket{resetTime: startTime.Add(time.Minute)}, stream, func() { isReset = true })
			if wait := time.Since(startTime); isReset != test.isResetExpected || (wait-test.expectedWait).Abs() > stallTimeout/stallCheckCount {
				t.Errorf("%s: isReset is %v after %v, expected %v after %v", name, isReset, wait, test.isResetExpected, test.expectedWait)
			}
		})
	}
}
