package session

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

const (
	// minPacketSize holds two acknowledgements and a frame, and maxPacketSize is Ethernet's.
	minPacketSize, maxPacketSize = 800, 1500
	// largeLossCount large packets lost in a row, while a smaller one passes, show that the
	// path drops them (RFC 8899, section 4.3).
	largeLossCount = 3
	// Probes for the largest size back off between these intervals. They are sent only
	// on a path that carries sizeProbeRate bytes per second, which repays them.
	minSizeProbeInterval, maxSizeProbeInterval = 500 * time.Millisecond, 10 * time.Minute
	sizeProbeRate                              = 8 << 10
)

// sizeProbe selects a path's packet size: maxSize once it has passed, or else minSize.
type sizeProbe struct {
	packetSize, minSize, maxSize int
	largeLosses                  int
	sizeProbeAt                  monotime.Time
	sizeProbeInterval            time.Duration
}

func newSizeProbe(options PathOptions) sizeProbe {
	probe := sizeProbe{packetSize: options.MinPacketSize, minSize: options.MinPacketSize, maxSize: options.MaxPacketSize}
	if options.IsReliable {
		probe.packetSize = probe.maxSize
	}
	return probe
}

func (s *sizeProbe) recordDeliveredSize(size int) {
	if size > s.minSize {
		s.largeLosses = 0
	}
	if size == s.maxSize {
		s.packetSize, s.sizeProbeInterval = size, 0
	}
}

// recordLostSize takes the size of a lost packet, and the largest in the last acknowledgement.
func (s *sizeProbe) recordLostSize(size, deliveredSize int) {
	if size > s.minSize && deliveredSize <= s.minSize {
		s.largeLosses++
		if s.largeLosses >= largeLossCount {
			s.packetSize = s.minSize
		}
	}
}

func (e *engine) sendSizeProbe(path *pathState) {
	if path.packetSize == path.maxSize || e.now < path.sizeProbeAt || path.health != healthResponsive || path.sendMeter.GetRate(e.now) < sizeProbeRate {
		return
	}
	path.sizeProbeInterval = min(max(2*path.sizeProbeInterval, minSizeProbeInterval), maxSizeProbeInterval)
	path.sizeProbeAt = e.now.Add(path.rtt.Smoothed + path.sizeProbeInterval)
	e.startPacket(path)
	e.output.appendPing(wire.Flags(0))
	e.output.padTo(path.maxSize)
	e.finishPacket(path)
}
