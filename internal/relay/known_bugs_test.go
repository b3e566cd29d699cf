package relay

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestMatchWithAVoidTokenLeavesAnOldProcess(t *testing.T) {
	var isStillOpen bool
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.refusesToken = true
		_, bridge := f.connectRedialingClient()
		carrier.WriteHopSignal(bridge, carrier.SignalRedial)
		for range 130 {
			// The traffic keeps the old WebSocket from being pinged, and the match from being idle.
			isStillOpen = bridge.WriteDatagrams(newDatagrams(1, 1)) == nil
			f.advanceTime(time.Second)
		}
	})
	knownbug.ExpectFailure(t, "void-token-keeps-old-process", func() error {
		if isStillOpen {
			return errors.New("the WebSocket to the old process is open 130 s after SignalRedial")
		}
		return nil
	})
}
