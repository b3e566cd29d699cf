//go:build !linux

package bridge

import "net"

// These have an effect only on Linux.

func setReceiveLowWater(net.Conn, int) {}

func setPacingRate(net.Conn, int) {}
