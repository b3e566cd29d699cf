package scale

import (
	"maps"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/lab/analysis"
)

func TestReplacementFollowsTheOfferThatLedToAPath(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(1e9+seconds, 0) }
	events := []analysis.Event{
		{Time: getTime(-1), Message: "offer_sent", Offer: "earlier"},
		{Time: getTime(1), Message: "offer_sent", Offer: "failed"},
		{Time: getTime(2), Message: "path_attached"}, // The standby has no match.
		{Time: getTime(3), Message: "offer_sent", Offer: "second"},
		{Time: getTime(6), Message: "offer_matched", Offer: "second", Match: "m"},
		{Time: getTime(10), Message: "path_attached", Match: "m"},
	}
	expected := map[string]time.Duration{"detection": time.Second, "failed_attempts": 2 * time.Second, "signaling": 3 * time.Second, "connection": 4 * time.Second, "total": 10 * time.Second}
	if actual := measureReplacement(events, getTime(0)); !maps.Equal(actual, expected) {
		t.Errorf("steps are %v, expected %v", actual, expected)
	}
}
