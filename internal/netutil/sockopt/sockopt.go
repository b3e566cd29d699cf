// Package sockopt sets options on sockets from the Control function of a dialer or listener.
package sockopt

import (
	"errors"
	"syscall"
)

// Apply calls setOption with the descriptor of socket, and returns the errors of both.
func Apply(socket syscall.RawConn, setOption func(descriptor uintptr) error) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) { optionErr = setOption(descriptor) })
	return errors.Join(err, optionErr)
}
