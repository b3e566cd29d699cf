package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/splice"
)

// disconnectPollInterval is above most dials, so that few replies are split by a probe.
const disconnectPollInterval = 500 * time.Millisecond

var errApplicationGone = errors.New("the application disconnected during the dial")

// dialWhileConnected cancels the dial if the application disconnects. It returns
// how many bytes of the reply it has already sent.
func dialWhileConnected(ctx context.Context, socket *net.TCPConn, in *input, parsed *request, dial func(context.Context) (abort func(), err error)) (int, error) {
	dialContext, cancelDial := context.WithCancel(ctx)
	defer cancelDial()
	var sentCount int
	var watchErr error
	watchDone := make(chan struct{})
	go func() {
		defer close(watchDone)
		sentCount, watchErr = watchSocket(dialContext, socket, in, parsed.replyPrefix)
		cancelDial()
	}()
	abort, err := dial(dialContext)
	cancelDial()
	_ = socket.SetReadDeadline(time.Now())
	<-watchDone
	_ = socket.SetReadDeadline(time.Time{})
	if watchErr != nil {
		// The watcher has consumed the reset, so a later read would return a clean EOF.
		if err == nil {
			abort()
		}
		return sentCount, errApplicationGone
	}
	return sentCount, err
}

// watchSocket returns an error when the application has disconnected, and nil when
// ctx ends. A FIN may be a half-close, so it is followed by probe, a prefix of every
// reply, which only a closed socket answers with a reset. A FIN after early data is
// not probed: the application expects that data to be delivered.
func watchSocket(ctx context.Context, socket *net.TCPConn, in *input, probe []byte) (sentCount int, err error) {
	_, err = in.Peek(1)
	hasFIN := errors.Is(err, io.EOF)
	if hasFIN || errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	for err == nil && backoff.Sleep(ctx, disconnectPollInterval) == nil {
		if hasFIN && sentCount == 0 {
			sentCount, err = socket.Write(probe)
		}
		err = errors.Join(err, splice.TakeSocketError(socket))
	}
	return sentCount, err
}
