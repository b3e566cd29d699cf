//go:build !unix

package bridge

import "math"

// getOpenFileLimit reports that the system has no such limit.
func getOpenFileLimit() (int64, error) { return math.MaxInt32, nil }
