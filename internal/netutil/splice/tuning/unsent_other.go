//go:build !linux && !darwin

package tuning

import "net"

func setUnsentLimit(*net.TCPConn, int) {}
