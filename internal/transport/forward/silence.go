package forward

import (
	"net"
	"os"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

// silenceCheckInterval is the precision of stallTimeout and silenceTimeout.
const silenceCheckInterval = statusInterval / 2

// silenceReader ends its link's silence with each byte.
type silenceReader struct{ link *link }

func (r silenceReader) Read(buffer []byte) (int, error) {
	size, err := r.link.conn.Read(buffer)
	if size > 0 {
		r.link.silentCheckCount.Store(0)
		r.link.isStalled.Store(false)
		r.link.replacementSilence.Store(0)
	}
	return size, err
}

// checkSilence counts checks instead of time, so a pause of this process is no silence of the peer.
func (l *link) checkSilence() {
	silence := time.Duration(l.silentCheckCount.Add(1)-1) * silenceCheckInterval
	if silence < stallTimeout {
		return
	}
	roundTrip, replacementSilence := l.getRoundTrip(), time.Duration(l.replacementSilence.Load())
	switch {
	case silence >= max(silenceTimeout, silenceRoundTrips*roundTrip), replacementSilence > 0 && silence >= replacementSilence+replacementGrace+roundTrip:
		l.writer.fail(os.ErrDeadlineExceeded)
	case silence >= stallRoundTrips*roundTrip && !l.isStalled.Load():
		l.markStalled()
	}
}

// recordReplacement follows the first status on a further link to the same peer.
func (l *link) recordReplacement() {
	if l.isStalled.Load() {
		l.replacementSilence.CompareAndSwap(0, l.silentCheckCount.Load()*int64(silenceCheckInterval))
	}
}

// suitsNewSessions ignores the round trip, since a new session can go to another node.
func (l *link) suitsNewSessions() bool {
	return l.peerTakesSessions.Load() && time.Duration(l.silentCheckCount.Load())*silenceCheckInterval <= stallTimeout
}

func (l *link) getRoundTrip() time.Duration { return min(l.options.GetRoundTrip(l.conn), maxRoundTrip) }

func readRoundTrip(conn net.Conn) time.Duration {
	counters, _ := tcpinfo.ReadCounters(conn)
	return counters.RoundTrip
}
