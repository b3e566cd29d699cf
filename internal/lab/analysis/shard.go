package analysis

import (
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// Stall is one sample of the headline number.
type Stall struct {
	Client  string
	Time    time.Time
	Seconds float64
	// Groups are the figure prefixes to which the sample contributes.
	Groups []string
}

// AnalyzeShard returns the raw stall samples and the promise violations of one
// host's part of a run, for merging with those of other hosts.
func AnalyzeShard(record *Record) ([]Stall, []history.Violation) {
	a := newAnalyzer(record, report.New("", 0))
	var stalls []Stall
	for _, client := range a.nodesByRole[scenario.Client] {
		for _, sample := range a.listStallSamples(client) {
			at := record.Start.Add(time.Duration(float64(sample.Time) * float64(time.Second)))
			stalls = append(stalls, Stall{Client: client.Name, Time: at, Seconds: float64(sample.Stall), Groups: sample.listGroups()})
		}
	}
	return stalls, a.History.Check()
}
