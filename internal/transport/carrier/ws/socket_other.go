//go:build !linux && !darwin

package ws

import "net"

// limitUnsentBytes does nothing: this system has no TCP_NOTSENT_LOWAT.
func limitUnsentBytes(*net.TCPConn) {}
