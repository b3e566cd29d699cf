//go:build linux || darwin

package mobile

import (
	"errors"
	"fmt"

	"pathfrost.org/pathfrost/internal/client/direct"
)

// FindBadDirectRoute returns the number of the first line of text that is no valid entry, from 1, or 0.
func FindBadDirectRoute(text string) int {
	if lineErr, isBadLine := errors.AsType[*direct.LineError](direct.CheckList(text)); isBadLine {
		return lineErr.LineNumber
	}
	return 0
}

// SetDirectRoutes replaces Config.DirectRoutes, and resets the direct connections that text no longer covers.
// After an error the previous list stays in use.
func (t *Tunnel) SetDirectRoutes(text string) error {
	list, err := direct.ParseList(text)
	if err != nil {
		return fmt.Errorf("direct routes: %w", err)
	}
	t.routes.SetList(list)
	return nil
}

// setDirectMemory gives routes fractions of the tunnel's spoolBytes in addition, and returns their sum.
func setDirectMemory(routes *direct.Router, spoolBytes int64) (totalBytes int64) {
	const spoolDivisor, bufferDivisor = 2, 16
	routes.SetSpoolLimit(spoolBytes / spoolDivisor)
	routes.SetBufferLimit(spoolBytes / bufferDivisor)
	return spoolBytes/spoolDivisor + spoolBytes/bufferDivisor
}
