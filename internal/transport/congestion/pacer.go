package congestion

import (
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

// Bursts have two packets, which the capacity estimate needs. A chunk of up to MaxChunkSize
// leaves in one write.
const minBurstBytes, MaxChunkSize = 1.5 * PacketSize, 16 << 10

// maxPacingDebt bounds how far packets that do not wait for a congestion pacer advance its nextSendTime.
const maxPacingDebt = time.Second

// Pacer spaces bursts at a rate. The zero value permits a burst at once.
type Pacer struct {
	// nextSendTime is when the bytes sent so far will have left at their rate.
	nextSendTime monotime.Time
	burst        time.Duration
}

// GetSendTime returns now if a packet may leave, or else when a whole burst may.
func (p *Pacer) GetSendTime(now monotime.Time) monotime.Time {
	if p.nextSendTime <= now {
		return now
	}
	return p.nextSendTime.Add(p.burst)
}

// Charge records size bytes sent at rate bytes per second. Up to burst of unused
// time is credited, which also makes up for a timer that fires late.
func (p *Pacer) Charge(now monotime.Time, size int, rate float64, burst time.Duration) {
	p.burst = burst
	p.nextSendTime = max(p.nextSendTime, now.Add(-burst)).Add(monotime.ConvertSeconds(float64(size) / rate))
}

func (p *Pacer) chargePacket(now monotime.Time, packet Departure, rate float64, burst time.Duration) {
	burst = max(burst, monotime.ConvertSeconds(minBurstBytes/rate))
	credit := burst
	if packet.IsChunk {
		credit = max(burst, monotime.ConvertSeconds(MaxChunkSize/rate))
	}
	p.Charge(now, packet.Size, rate, credit)
	// A packet that waited adds less than burst, so it is charged in full at any rate.
	p.nextSendTime = min(p.nextSendTime, now.Add(max(maxPacingDebt, burst)))
	p.burst = burst
}
