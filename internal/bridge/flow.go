package bridge

import (
	"errors"
	"io"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// serveFlow forwards one UDP flow until the client closes it.
func (s *ownedSession) serveFlow(stream *session.Stream) {
	owner := s.owner
	if !owner.exit.CarriesUDP() {
		stream.Reject(session.CodeDenied)
		return
	}
	releasePort, isAdmitted := owner.exit.AcquireFlowPort(exit.SessionKey(s.ticketSession))
	if !isAdmitted {
		owner.metrics.dials.WithLabelValues("ports_exhausted").Inc()
		stream.Reject(session.CodeLimit)
		return
	}
	defer releasePort()
	// The stream has one descriptor already. This one is for the other IP version.
	owner.capacity.acquireDescriptor(newStreamThreshold)
	defer owner.capacity.releaseDescriptor()
	_ = stream.Accept() // A failure also fails the first read.
	count := func(outcome exit.Outcome) { owner.metrics.datagrams.WithLabelValues(string(outcome)).Inc() }
	err := owner.exit.ServeFlow(stream.Context(), stream, exit.FlowConfig{
		Session: exit.SessionKey(s.ticketSession), Source: s.firstMatch.Source, Count: count, HeldBytes: s.heldBytes, AcquireDescriptors: s.acquireFlowDescriptors,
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
	capacity, threshold := s.owner.capacity, newStreamThreshold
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
