package splice

import (
	"context"
	"net"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
)

// RunDestination is Run for the socket of a remote peer, whose dialer had PrepareDialer. It takes the role
// of an exit on this host, whose spool has the memory of account.
func RunDestination(shutdown context.Context, socket *net.TCPConn, stream *PipeEnd, account *tuning.SpoolAccount, resetStream func()) error {
	kernel := newKernelSocket(socket, tuning.SendOptions{})
	kernel.copyBudget = stream.budget
	s := newSplicer(newSpooledSocket(kernel, stream, account), stream, resetStream, stallTimeout)
	s.watchShutdown(shutdown, kernel)
	return runSplicer(s)
}
