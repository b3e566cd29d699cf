package analysis

import (
	"testing"

	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

func TestStandbyShareWeighsClientsByTheirBytes(t *testing.T) {
	newCounts := func(seconds, standbyBytes, totalBytes float64) Event {
		return Event{Time: getTime(seconds), Message: "session_bytes", StandbyBytes: standbyBytes, TotalBytes: totalBytes}
	}
	result := report.New("test", 1)
	Analyze(&Record{Start: getTime(0), End: getTime(40), Nodes: []*Node{
		{Name: "light", Cohort: "light", Role: scenario.Client, Started: getTime(0), Events: []Event{newCounts(10, 40, 50), newCounts(30, 50, 100)}},
		{Name: "heavy", Cohort: "heavy", Role: scenario.Client, Started: getTime(10), Events: []Event{newCounts(20, 50, 150), newCounts(38, 50, 300)}},
	}}, result)
	for name, expected := range map[string]report.Figure{
		"standby.byte_share": 0.25, "standby.by_cohort.light.byte_share": 0.5, "standby.byte_share_after_startup": 0.05,
	} {
		if actual := result.Figures[name]; actual != expected {
			t.Errorf("%s is %v, expected %v", name, actual, expected)
		}
	}
}
