//go:build !linux

package app

import (
	"errors"
	"net"

	"pathfrost.org/pathfrost/client"
)

var errTUNUnsupported = errors.New("tun: only Linux is supported")

func prepareTUN(*client.Config, bool) (serveFunc, *net.Dialer, error) {
	return nil, nil, errTUNUnsupported
}

// ResetTUN has an effect only on Linux.
func ResetTUN() error { return errTUNUnsupported }
