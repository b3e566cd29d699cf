package rtc

import (
	"encoding/binary"
	"hash/crc32"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// SCTP senders do not pace, and halve their window after a queue overflow, from
// which a fast path needs minutes to recover. A page cannot change that, so during
// a download the client prevents the overflow: it advertises a receive window just
// above the hop's bandwidth-delay product, and asks the relay to spread that window
// over one round trip. Both only ever slow the sender down.
// journal/download-shaping.md has the measurements.

const (
	// shapingGain multiplies the measured capacity. The excess is the longest queue,
	// and the growth per round trip if the capacity was underestimated.
	shapingGain = 1.4
	// minWindowHeadroom covers jitter and delayed acknowledgements on short paths.
	minWindowHeadroom = 40 * time.Millisecond
	// minReceiveWindow leaves enough packets for a fast retransmit after any loss.
	minReceiveWindow = 16 * sctpMTU

	// minRateChange is the fraction by which the pacing rate changes before it is sent.
	minRateChange = 0.05
	// roundTripSlack covers the queue from a capacity that is overestimated by a fifth.
	roundTripSlack = 40 * time.Millisecond

	chunkTypeSelectiveAck = 3
	// receiveWindowOffset locates a_rwnd in a packet that starts with a SACK chunk.
	receiveWindowOffset = sctpHeaderSize + 8
)

// shaper is the transport below SCTP. It measures what arrives, and lowers the
// receive window in the acknowledgements that leave.
type shaper struct {
	net.Conn
	getRoundTrip func() time.Duration
	// sendMessage writes to the data channel. It is set before shaping is enabled.
	sendMessage func([]byte) error
	// packetHandled is signalled when SCTP has processed a packet.
	packetHandled chan struct{}
	// peerWindow is the receive window in the peer's last acknowledgement.
	peerWindow atomic.Uint32

	// mutex guards the fields below.
	mutex        sync.Mutex
	isEnabled    bool
	estimator    capacityEstimator
	minRoundTrip time.Duration
	// roundTrips has the last two samples, the latest first.
	roundTrips [2]time.Duration
	// receiveWindow (bytes) and the rates (bytes per second) are 0 for no limit.
	receiveWindow              uint32
	pacingRate, sentPacingRate int
	isSending                  bool
}

func newShaper(transport net.Conn, getRoundTrip func() time.Duration) *shaper {
	s := &shaper{Conn: transport, getRoundTrip: getRoundTrip, minRoundTrip: getRoundTrip(), packetHandled: make(chan struct{}, 1)}
	s.peerWindow.Store(carrier.WindowSize)
	return s
}

func (s *shaper) setEnabled(isEnabled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isEnabled != s.isEnabled {
		s.isEnabled, s.estimator = isEnabled, capacityEstimator{}
		s.updateLimits()
	}
}

func (s *shaper) getLoad() (capacity float64, queueDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.estimator.getCapacity(), max(s.roundTrips[0]-s.minRoundTrip, 0)
}

// Read implements net.Conn. SCTP calls it again only after the previous packet.
func (s *shaper) Read(buffer []byte) (int, error) {
	select {
	case s.packetHandled <- struct{}{}:
	default:
	}
	size, err := s.Conn.Read(buffer)
	if window, isAck := findReceiveWindow(buffer[:size]); isAck {
		s.peerWindow.Store(window)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Short packets are mostly acknowledgements of an upload.
	if s.isEnabled && size > sctpMTU/2 {
		if s.estimator.addPacket(time.Now(), size) {
			s.updateLimits()
		}
	}
	return size, err
}

// updateLimits needs s.mutex.
func (s *shaper) updateLimits() {
	if latest := s.getRoundTrip(); latest != s.roundTrips[0] {
		s.roundTrips, s.minRoundTrip = [2]time.Duration{latest, s.roundTrips[0]}, min(s.minRoundTrip, latest)
	}
	duration := getWindowDuration(s.minRoundTrip)
	if roundTrip := slices.Min(s.roundTrips[:]); roundTrip > duration+roundTripSlack {
		// This window cannot cause such a queue, and must not yield to the flow that does.
		duration = getWindowDuration(roundTrip)
	}
	s.receiveWindow, s.pacingRate = 0, 0
	if capacity := s.estimator.getCapacity(); capacity > 0 {
		s.receiveWindow = uint32(min(max(capacity*duration.Seconds(), minReceiveWindow), carrier.WindowSize))
		s.pacingRate = int(min(max(capacity*shapingGain, carrier.MinPacingRate), carrier.MaxPacingRate))
	}
	if !s.isSending && s.isPacingRateStale() {
		// The write may block behind an upload, which must not delay SCTP's reader.
		s.isSending = true
		go s.sendPacingRates()
	}
}

func getWindowDuration(roundTrip time.Duration) time.Duration {
	return max(time.Duration(shapingGain*float64(roundTrip)), roundTrip+minWindowHeadroom)
}

func (s *shaper) isPacingRateStale() bool {
	return float64(max(s.pacingRate-s.sentPacingRate, s.sentPacingRate-s.pacingRate)) > minRateChange*float64(s.sentPacingRate)
}

func (s *shaper) sendPacingRates() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isPacingRateStale() {
		s.sentPacingRate = s.pacingRate
		message := carrier.Message{Type: carrier.TypePacingRate, PacingRate: s.pacingRate}
		s.mutex.Unlock()
		_ = s.sendMessage(message.Marshal()) // The channel's reader reports a failure.
		s.mutex.Lock()
	}
	s.isSending = false
}

// Write implements net.Conn. Pion sends each SACK chunk in a packet of its own.
func (s *shaper) Write(packet []byte) (int, error) {
	s.mutex.Lock()
	window := s.receiveWindow
	s.mutex.Unlock()
	if advertised, isAck := findReceiveWindow(packet); isAck && window > 0 && window < advertised {
		packet = slices.Clone(packet)
		binary.BigEndian.PutUint32(packet[receiveWindowOffset:], window)
		if binary.LittleEndian.Uint32(packet[checksumOffset:]) != 0 {
			setChecksum(packet)
		}
	}
	return s.Conn.Write(packet)
}

// findReceiveWindow returns a_rwnd if packet starts with a SACK chunk.
func findReceiveWindow(packet []byte) (window uint32, isAck bool) {
	if len(packet) < receiveWindowOffset+4 || packet[sctpHeaderSize] != chunkTypeSelectiveAck {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[receiveWindowOffset:]), true
}

func setChecksum(packet []byte) {
	clear(packet[checksumOffset:sctpHeaderSize])
	binary.LittleEndian.PutUint32(packet[checksumOffset:], crc32.Checksum(packet, crc32.MakeTable(crc32.Castagnoli)))
}
