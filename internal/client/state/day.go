package state

import (
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

// dayFileName holds the last date, in UTC, on which the client counted itself as a user.
const dayFileName = "last-day"

// DayRecorder tells the first use of each day, across restarts. It is safe for concurrent use.
type DayRecorder struct {
	files files
	saver statefile.Saver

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

// RecordUse reports whether now is the first use on its day. That use blocks for up to a second.
func (r *DayRecorder) RecordUse(now time.Time) bool {
	day := now.UTC().Format(time.DateOnly)
	r.mutex.Lock()
	isFirstUse := day != r.lastDay && !r.files.isReadOnly
	r.lastDay = day
	r.mutex.Unlock()
	if isFirstUse {
		_ = r.saver.Save(func() error { return r.files.write(dayFileName, []byte(day)) }) // Without it a restart counts the user again.
	}
	return isFirstUse
}

// Flush waits for a write in progress.
func (r *DayRecorder) Flush() { r.saver.Flush() }
