//go:build !linux

package bridge

import (
	"net"
	"time"
)

// These have an effect only on Linux.

func setReceiveLowWater(net.Conn, int) {}

func setPacingRate(net.Conn, int) {}

// readCPUTime counts one whole core.
func readCPUTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
