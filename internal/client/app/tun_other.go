//go:build !linux

package app

import (
	"errors"

	"pathfrost.org/pathfrost/client"
)

var errTUNUnsupported = errors.New("tun: only Linux is supported")

func prepareTUN(*client.Config) (serveFunc, socketControl, error) { return nil, nil, errTUNUnsupported }

// ResetTUN has an effect only on Linux.
func ResetTUN() error { return errTUNUnsupported }
