// Package rawconn reads and writes sockets by raw system calls. An ordinary call wakes the runtime's
// monitor thread whenever the process was idle, which costs a server of many small messages a
// quarter of its CPU time (journal/cells.md). The sockets are non-blocking, so no call needs that thread.
package rawconn

import "net"

// Listener applies Wrap to each connection.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(conn), nil
}
