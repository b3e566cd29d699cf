//go:build !linux

package bridge

import "net"

// setReceiveLowWater has an effect only on Linux.
func setReceiveLowWater(*net.TCPConn, int) {}
