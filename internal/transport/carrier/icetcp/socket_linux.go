package icetcp

import (
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// optionMaxRetransmitTimeout is TCP_RTO_MAX_MS, from Linux 6.15.
	optionMaxRetransmitTimeout = 44
	// maxRetransmitTimeout bounds how long a connection stays silent after an outage has ended.
	// Linux would double the timeout up to 120 s.
	maxRetransmitTimeout = 2 * time.Second
	// unacknowledgedTimeout leaves the end of a silent carrier to ICE. Linux would derive a
	// shorter one from maxRetransmitTimeout.
	unacknowledgedTimeout = 2 * carrier.SilenceTimeout
)

// tuneSocket ignores errors: a kernel that refuses an option is only slower on a lossy link.
func tuneSocket(descriptor int) {
	// CUBIC takes each radio loss for congestion.
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds())) == nil {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRetransmitTimeout, int(maxRetransmitTimeout.Milliseconds()))
	}
}
