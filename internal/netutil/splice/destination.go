package splice

import (
	"context"
	"io"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// RunDestination is Run for the socket of a remote peer, whose dialer had PrepareDialer. It takes the role of an exit on this host.
func RunDestination(shutdown context.Context, socket *net.TCPConn, stream *PipeEnd, resetStream func()) error {
	kernel := newKernelSocket(socket, tuning.SendOptions{})
	// Without memory for a spool, the window grows only as far as the application's own TCP has made room.
	limiter := tuning.NewReceiveLimiter(socket, stream.getPeerReader, tuning.NewSpoolBudget(0, func() {}).NewShare().NewAccount())
	s := newSplicer(limitedSocket{kernel, limiter}, stream, resetStream, stallTimeout)
	s.watchShutdown(shutdown, kernel)
	return runSplicer(s)
}

// limitedSocket reads through a tuning.ReceiveLimiter.
type limitedSocket struct {
	*kernelSocket
	limiter *tuning.ReceiveLimiter
}

func (s limitedSocket) CopyTo(destination io.Writer) error {
	if err := copyFromSocket(readRecorder{destination, s.limiter}, s.limiter, pipeBudget); err != nil {
		return err
	}
	return s.classifyEOF()
}

// readRecorder takes the bytes of each read of a limitedSocket.
type readRecorder struct {
	destination io.Writer
	limiter     *tuning.ReceiveLimiter
}

func (r readRecorder) Write(data []byte) (int, error) {
	r.limiter.RecordRead(time.Now(), len(data))
	return r.destination.Write(data)
}
