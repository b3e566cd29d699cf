//go:build !linux

package tcpinfo

import "net"

// ReadCounters reports false on this system.
func ReadCounters(net.Conn) (_ Counters, isKnown bool) { return Counters{}, false }
