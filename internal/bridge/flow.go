package bridge

import (
	"errors"
	"io"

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
	releasePort, isAdmitted := n.exit.AcquireFlowPort(exit.SessionKey(s.ticketSession))
	if !isAdmitted {
		n.metrics.dials.WithLabelValues("ports_exhausted").Inc()
		stream.Reject(session.CodeLimit)
		return
	}
	defer releasePort()
	// The stream has one descriptor already. This one is for the other IP version.
	n.capacity.acquireDescriptor(newStreamThreshold)
	defer n.capacity.releaseDescriptor()
	_ = stream.Accept() // A failure also fails the first read.
	count := func(outcome exit.Outcome) { n.metrics.datagrams.WithLabelValues(string(outcome)).Inc() }
	err := n.exit.ServeFlow(stream.Context(), stream, exit.FlowConfig{
		Session: exit.SessionKey(s.ticketSession), Count: count, HeldBytes: s.heldBytes, AcquireDescriptors: s.acquireFlowDescriptors,
		AllowNewPeer: func() bool { return s.dialLimiter.allowImmediately(1) },
		AllowUpload: func(size int) bool {
			limiter := s.uploadLimiter.Load()
			return limiter == nil || limiter.allowDatagram(size)
		},
	})
	if !errors.Is(err, io.EOF) {
		stream.Reset(session.CodeAborted)
	}
	_ = stream.Close()
}

// acquireFlowDescriptors is exit.FlowConfig.AcquireDescriptors.
func (s *ownedSession) acquireFlowDescriptors(count int) (release func(), isAdmitted bool) {
	capacity, threshold := s.node.capacity, newStreamThreshold
	if s.flowDescriptorCount.Add(int32(count)) > fairStreamCount {
		threshold = extraStreamThreshold
	}
	isAdmitted = capacity.getUsedPercent() < threshold
	capacity.descriptorCount.Add(int64(count))
	return func() {
		capacity.descriptorCount.Add(-int64(count))
		s.flowDescriptorCount.Add(-int32(count))
	}, isAdmitted
}
