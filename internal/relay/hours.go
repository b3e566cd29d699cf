package relay

import (
	"fmt"
	"time"
)

const hoursPerDay = 24

// Hours is the part of each local day in which a relay serves clients. It may span midnight, and is the
// whole day if Start and End are the same time, as in the zero value.
type Hours struct{ Start, End int }

func (h Hours) validate() error {
	if min(h.Start, h.End) < 0 || max(h.Start, h.End) > hoursPerDay {
		return fmt.Errorf("hours: %d-%d is outside the range 0 to %d", h.Start, h.End, hoursPerDay)
	}
	return nil
}

func (h Hours) contains(now time.Time) bool {
	countFromStart := func(hour int) int { return (hour - h.Start + hoursPerDay) % hoursPerDay }
	return countFromStart(h.End) == 0 || countFromStart(now.Hour()) < countFromStart(h.End)
}
