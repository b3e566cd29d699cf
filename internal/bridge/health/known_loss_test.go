package health

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestBridgeThatLosesIncomingPacketsIsImpaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		verdicts := startNetwork(t, 1, 2).applyFault(hostFault{inboundLossShare: 0.15}, 30*time.Second, "bridge-1")
		knownbug.ExpectFailure(t, "bridge-misses-one-way-faults", func() error {
			if expected := fmt.Sprintf(`map["bridge-1":[%q]]`, FaultLoss); verdicts != expected {
				return fmt.Errorf("the verdicts are %s, expected %s", verdicts, expected)
			}
			return nil
		})
	})
}
