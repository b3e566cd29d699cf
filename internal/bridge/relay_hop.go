package bridge

import (
	"time"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// An acknowledgement is due within hopDeviationCount deviations of the round trip, as in RFC 6298. At
// least minHopMargin covers the 40 ms for which Linux and Windows delay one.
const hopDeviationCount, minHopMargin = 4, 60 * time.Millisecond

// relayHop implements session.HopMonitor. socket is nil for a channel that another process has forwarded.
type relayHop struct{ socket *batch.Conn }

func (h relayHop) GetHopState() session.HopState {
	if h.socket == nil {
		return session.HopState{}
	}
	counters, isKnown := tcpinfo.ReadCounters(h.socket)
	if !isKnown {
		return session.HopState{}
	}
	return session.HopState{
		RoundTrip: counters.RoundTrip, AckSilence: counters.AckSilence,
		AckTimeout: counters.RoundTrip + max(hopDeviationCount*counters.RoundTripDeviation, minHopMargin),
	}
}
