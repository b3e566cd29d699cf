package direct

import (
	"context"
	"net"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/netutil/openfiles"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
)

const (
	// maxStreams is a session's stream limit.
	maxStreams  = 1024
	dialTimeout = 30 * time.Second
)

// connection is a destination's socket, which is spliced to a pipe as the exit splices one to a session.
type connection struct {
	destination udp.Address
	target      netip.AddrPort
	socket      *net.TCPConn
	pipe        *splice.PipeEnd
}

// abort sends nothing more to the destination but a reset.
func (c *connection) abort() {
	_ = c.socket.Close()
	c.pipe.Abort(&session.ResetError{Code: session.CodeDenied})
}

// Dial connects to a destination for which IsDirect is true. Its errors are *session.OpenError.
func (r *Router) Dial(ctx context.Context, destination udp.Address) (proxy.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	resolved, err := r.resolveTargets(ctx, destination)
	if err != nil {
		return nil, newOpenError(err)
	}
	socket, target, err := egress.RaceTargets(ctx, resolved.TargetList, func(ctx context.Context, target netip.AddrPort) (*net.TCPConn, error) {
		return egress.DialTarget(ctx, netip.Addr{}, target, egress.JoinControls(splice.PrepareDialer, r.control))
	})
	if err != nil {
		return nil, newOpenError(egress.ClassifyError(err))
	}
	applicationEnd, destinationEnd := splice.NewPipe(r.copyBudget.Load())
	if err := r.startSplice(&connection{destination, target, socket, destinationEnd}); err != nil {
		_ = socket.Close()
		return nil, newOpenError(err)
	}
	return stream{applicationEnd}, nil
}

func (r *Router) startSplice(opened *connection) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !r.rules.Load().AllowsPeer(opened.destination, "", opened.target): // The list may have changed during the dial.
		return egress.ErrDenied
	case len(r.connections) >= maxStreams || r.shutdown.Err() != nil:
		return egress.ErrResourceLimit
	case openfiles.CheckConn(opened.socket) != nil: // A dial returns a duplicate of the descriptor that r.control has checked.
		return egress.ErrResourceLimit
	}
	r.connections[opened] = struct{}{}
	account := r.spools.NewAccount()
	r.splices.Go(func() {
		_ = splice.RunDestination(r.shutdown, opened.socket, opened.pipe, account, func() {
			opened.pipe.Abort(&session.ResetError{Code: session.CodeAborted, Remote: true})
		})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.connections, opened)
	})
	return nil
}

// newOpenError takes one of the errors of package egress.
func newOpenError(err error) error {
	code, isKnown := map[error]session.Code{
		egress.ErrDenied: session.CodeDenied, egress.ErrNameNotFound: session.CodeNameNotFound, egress.ErrRefused: session.CodeRefused,
		egress.ErrTimeout: session.CodeTimeout, egress.ErrResourceLimit: session.CodeLimit,
	}[err]
	if !isKnown {
		code = session.CodeHostUnreachable
	}
	return &session.OpenError{Code: code}
}

// stream implements proxy.Stream.
type stream struct{ *splice.PipeEnd }

func (s stream) Reset(code session.Code) { s.Abort(&session.ResetError{Code: code}) }
