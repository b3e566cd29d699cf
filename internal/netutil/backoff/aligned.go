package backoff

import "time"

// GetAlignedDelay returns the time until the wall clock's next multiple of interval. Periodic work that
// waits so shares its wake-ups, and a node receives the periodic messages of near peers in few.
func GetAlignedDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
