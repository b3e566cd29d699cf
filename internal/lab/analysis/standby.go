package analysis

import (
	"time"

	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// startupDuration is how long after its launch a client may still be waiting for its first relay.
const startupDuration = 16 * time.Second

// findByteCounts returns the client's last cumulative counts before end, or zeros.
func findByteCounts(client *Node, end time.Time) (last Event) {
	for _, event := range client.Events {
		if event.Message == "session_bytes" && event.Time.Before(end) {
			last = event
		}
	}
	return last
}

func (a *analyzer) addStandbyFigures() {
	standbyBytes, totalBytes := map[string]float64{}, map[string]float64{}
	for _, client := range a.nodesByRole[scenario.Client] {
		final, startup := findByteCounts(client, a.End), findByteCounts(client, client.Started.Add(startupDuration))
		for name, base := range map[string]Event{
			"standby.byte_share": {}, "standby.by_cohort." + client.Cohort + ".byte_share": {}, "standby.byte_share_after_startup": startup,
		} {
			standbyBytes[name] += final.StandbyBytes - base.StandbyBytes
			totalBytes[name] += final.TotalBytes - base.TotalBytes
		}
	}
	for name, total := range totalBytes {
		a.report.SetRatio(name, standbyBytes[name], total)
	}
	a.addSummary("standby.byte_share", "standby.byte_share_after_startup")
}
