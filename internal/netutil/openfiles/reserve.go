package openfiles

import (
	"cmp"
	"fmt"
	"syscall"
)

// A client keeps a third of its limit, up to maxReserve, for its session. Port guessing opens
// 200 sockets, and carriers, signaling and state files need a few dozen.
const reserveDivisor, maxReserve = 3, 256

// errReserved wraps EMFILE, so callers treat it like the limit itself.
var errReserved = fmt.Errorf("the remaining descriptors are reserved for the tunnel: %w", syscall.EMFILE)

// CheckSocket returns an error if socket, which serves an application, has one of the highest descriptors
// that the limit allows. The caller must then close it. The kernel assigns the lowest free descriptor, so
// that bounds all such sockets together without a count. It has the signature of net.Dialer.Control.
func CheckSocket(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		if limit := GetLimit(); limit < maxLimit && int(descriptor) >= limit-min(limit/reserveDivisor, maxReserve) {
			err = errReserved
		}
	})
	return cmp.Or(controlErr, err)
}

// CheckConn is CheckSocket for an open connection.
func CheckConn(conn syscall.Conn) error {
	socket, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return CheckSocket("", "", socket)
}
