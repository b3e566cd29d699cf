package tun

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// drainTimeout bounds the delivery of buffered bytes before a reset, as in the proxy.
	drainTimeout      = 5 * time.Second
	drainPollInterval = 10 * time.Millisecond
	// uploadBufferSize is held by each connection, so it is small.
	uploadBufferSize = 8 << 10
)

var errApplicationReset = errors.New("the application reset the connection")

// tunnelConn is what Tunnel.DialContext returns.
type tunnelConn interface {
	splice.Stream
	Reset(code session.Code)
}

// localConn is an application's connection, as the user-space stack sees it.
type localConn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
}

func acceptConnection(request *tcp.ForwarderRequest) (*localConn, error) {
	var queue waiter.Queue
	endpoint, err := request.CreateEndpoint(&queue)
	if request.Complete(err != nil); err != nil {
		return nil, errApplicationReset
	}
	return &localConn{gonet.NewTCPConn(&queue, endpoint), endpoint}, nil
}

// serveTCP runs on a goroutine of its own for each SYN.
func (s *server) serveTCP(request *tcp.ForwarderRequest) {
	if !s.enterHandler() {
		request.Complete(true)
		return
	}
	defer s.handlers.Done()
	destination := toAddrPort(request.ID().LocalAddress, request.ID().LocalPort)
	if destination.Port() == dnsPort {
		if local, err := acceptConnection(request); err == nil {
			s.serveDNSConnection(local)
		}
		return
	}
	conn, err := s.tunnel.DialContext(s.ctx, "tcp", destination.String())
	if err != nil {
		request.Complete(true)
		return
	}
	remote := conn.(tunnelConn)
	local, err := acceptConnection(request)
	if err != nil {
		remote.Reset(session.CodeAborted)
		return
	}
	spliceConnection(s.ctx, local, remote)
}

// spliceConnection passes a FIN on as a FIN, and every other ending as a reset that
// follows the buffered bytes.
func spliceConnection(ctx context.Context, local *localConn, remote tunnelConn) {
	resetBoth := sync.OnceFunc(func() {
		local.endpoint.Abort()
		remote.Reset(session.CodeAborted)
	})
	defer context.AfterFunc(ctx, resetBoth)()
	finished, markFinished := context.WithCancel(ctx)
	defer markFinished()
	// After a failure, an end that does not read must not hold up the reset.
	startDrainTimeout := sync.OnceFunc(func() {
		go func() {
			if backoff.Sleep(finished, drainTimeout) == nil {
				resetBoth()
			}
		}()
	})
	stopWatching := context.AfterFunc(remote.Context(), startDrainTimeout)

	var upload sync.WaitGroup
	var uploadErr error
	upload.Go(func() {
		// A failure of remote is left to the download, which has its unread bytes.
		if uploadErr = copyToTunnel(remote, local); uploadErr != nil && remote.Context().Err() == nil {
			startDrainTimeout()
			_ = remote.Drain(ctx)
			resetBoth()
		}
	})
	_, downloadErr := io.Copy(local, remote)
	if downloadErr == nil {
		downloadErr = local.CloseWrite()
	}
	if downloadErr == nil {
		upload.Wait()
	}
	if downloadErr != nil || uploadErr != nil {
		startDrainTimeout()
		local.waitUntilAcknowledged(ctx)
		local.endpoint.Abort()
		upload.Wait()
		_ = remote.Drain(ctx)
		resetBoth()
	}
	stopWatching()
	_ = remote.Close()
	_ = local.Close()
}

func copyToTunnel(remote tunnelConn, local *localConn) error {
	if _, err := io.CopyBuffer(remote, local, make([]byte, uploadBufferSize)); err != nil {
		return err
	}
	// The stack reports a reset to one call only. If that was a write, reads return io.EOF.
	if tcp.EndpointState(local.endpoint.State()) == tcp.StateError {
		return errApplicationReset
	}
	return remote.CloseWrite()
}

// waitUntilAcknowledged also returns when the connection is reset. With a send buffer
// of one byte, only an empty one is writable.
func (c *localConn) waitUntilAcknowledged(ctx context.Context) {
	c.endpoint.SocketOptions().SetSendBufferSize(1, false)
	for c.endpoint.Readiness(waiter.WritableEvents)&waiter.WritableEvents == 0 && backoff.Sleep(ctx, drainPollInterval) == nil {
	}
}
