//go:build !linux && !darwin && !windows

package splice

import "net"

func countQueuedBytes(*net.TCPConn) int { return 0 }

func getWindowEdge(*net.TCPConn) uint32 { return 0 }
