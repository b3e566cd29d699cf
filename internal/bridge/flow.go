package bridge

import (
	"errors"
	"io"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// serveFlow forwards one UDP flow until the client closes it.
func (s *ownedSession) serveFlow(stream *session.Stream) {
	n := s.node
	if !n.exit.CarriesUDP() {
		stream.Reject(session.CodeDenied)
		return
	}
	// The stream has one descriptor already. This one is for the other IP version.
	n.capacity.acquireDescriptor(newStreamThreshold)
	defer n.capacity.releaseDescriptor()
	_ = stream.Accept() // A failure also fails the first read.
	count := func(outcome exit.Outcome) { n.metrics.datagrams.WithLabelValues(string(outcome)).Inc() }
	err := n.exit.ServeFlow(stream.Context(), stream, exit.FlowConfig{
		Session: exit.SessionKey(s.ticketSession), AllowNewPeer: s.dialLimiter.Allow, Count: count,
		AllowUpload: func(size int) bool {
			limiter := s.uploadLimiter.Load()
			return limiter == nil || limiter.AllowN(time.Now(), size)
		},
	})
	if !errors.Is(err, io.EOF) {
		stream.Reset(session.CodeAborted)
	}
	_ = stream.Close()
}
