package standby

import "time"

// spacingBurst messages pass at once, which covers a chat's exchange and the first replies after a relay's loss.
const spacingBurst = 4

// Spacer keeps one direction's messages with datagrams a ResponseMessage.Spacing apart on average. It
// never delays a sparse session. The zero value is ready.
type Spacer struct {
	// usedCount is the part of spacingBurst that was in use after the message at lastTime.
	usedCount float64
	lastTime  time.Time
}

// GetSendTime returns when the next message may leave. That is at most spacing after the last.
func (s *Spacer) GetSendTime(spacing time.Duration) time.Time {
	return s.lastTime.Add(time.Duration((s.usedCount + 1 - spacingBurst) * float64(spacing)))
}

// AddMessage counts one that leaves at now.
func (s *Spacer) AddMessage(spacing time.Duration, now time.Time) {
	if spacing == 0 {
		*s = Spacer{}
		return
	}
	s.usedCount, s.lastTime = min(max(s.usedCount-float64(now.Sub(s.lastTime))/float64(spacing), 0)+1, spacingBurst), now
}
