package bridge

import (
	"testing"

	"pathfrost.org/pathfrost/internal/bridge/overload"
)

func TestBacklogIsPacedByTheCarriersOfASession(t *testing.T) {
	backlog := overload.Limit{Share: 4000, IsLink: true, HasBacklog: true}
	for name, test := range map[string]struct {
		limit                                    overload.Limit
		carrierCount, sessionCount, expectedRate int
	}{
		"short of CPU":      {overload.Limit{Share: 4000}, 100, 100, 0},
		"no backlog":        {overload.Limit{Share: 4000, IsLink: true}, 200, 100, 6000},
		"no spares":         {backlog, 100, 100, 6000},
		"spares":            {backlog, 200, 100, 3000},
		"forwarded to here": {backlog, 10, 100, 6000},
		"only an ingress":   {backlog, 100, 0, 3000},
	} {
		if rate := computePacingRate(test.limit, test.carrierCount, test.sessionCount); rate != test.expectedRate {
			t.Errorf("%s: the rate is %d B/s, expected %d", name, rate, test.expectedRate)
		}
	}
}
