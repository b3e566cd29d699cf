package state

import (
	"sync"
	"time"
)

// dayFileName holds the last date, in UTC, on which the client counted itself as a user.
const dayFileName = "last-day"

// DayRecorder tells the first use of each day, across restarts. It is safe for concurrent use.
type DayRecorder struct {
	files files

	// mutex guards lastDay.
	mutex   sync.Mutex
	lastDay string
}

// NewDayRecorder keeps its state in memory only if stateDirectory is empty. A read-only
// one, such as that of a diagnosis, reports no first use.
func NewDayRecorder(stateDirectory string, isReadOnly bool) *DayRecorder {
	stored := files{path: stateDirectory, isReadOnly: isReadOnly}
	return &DayRecorder{files: stored, lastDay: string(stored.read(dayFileName))}
}

// RecordUse reports whether now is the first use on its day.
func (r *DayRecorder) RecordUse(now time.Time) bool {
	day := now.UTC().Format(time.DateOnly)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if day == r.lastDay || r.files.isReadOnly {
		return false
	}
	r.lastDay = day
	_ = r.files.write(dayFileName, []byte(day)) // Without it a restart counts the user again.
	return true
}
