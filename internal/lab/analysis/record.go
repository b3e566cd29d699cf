// Package analysis turns the record of a lab run into figures, plots and a
// history for the promise checker. docs/lab.md defines each figure.
package analysis

import (
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// Record is everything observed during a run.
type Record struct {
	// Start is the scenario's time 0.
	Start, End time.Time
	// History holds the streams and faults; Analyze adds matches and offers.
	History history.History
	Phases  []scenario.Phase
	Nodes   []*Node
	Losses  []Loss
	Tasks   []Task
	// HasSessionPerStream is true for a system in which each application
	// connection has its own relays, and which logs no events.
	HasSessionPerStream bool
	// CensoredPacketCount is the number of packets that the censor dropped.
	CensoredPacketCount int64
}

// DirectRole is the Role of a host that reaches the origin without a client.
const DirectRole scenario.Role = "direct"

// Node is one process. A restart or a replacement is another Node.
type Node struct {
	Name, Cohort string
	Role         scenario.Role
	NAT          scenario.NAT
	// IsClassMeasured is false if the scenario made the class wrong or unknown.
	IsClassMeasured bool
	Capacity        int
	Started         time.Time
	// Impaired is when a fault or a censor rule first affected the node, and
	// Stopped when it left service for good. Both are zero if that never happened.
	Impaired, Stopped time.Time
	Events            []Event
	Usage             []Usage
}

// CountMatches returns the number of matches that a relay holds after events.
func CountMatches(events []Event) (matchCount int) {
	for _, event := range events {
		switch event.Message {
		case "match_started":
			matchCount++
		case "match_ended":
			matchCount--
		}
	}
	return matchCount
}

// Usage is a sample of a node's cumulative counters.
type Usage struct {
	Time time.Time
	// SentBytes and ReceivedBytes count IP bytes on the access link.
	SentBytes, ReceivedBytes int64
	CPUSeconds               float64
	ResidentBytes            int64
}

// Event is one JSON log line of a role.
type Event struct {
	Time         time.Time `json:"time"`
	Message      string    `json:"msg"`
	Offer        string    `json:"offer"`
	Match        string    `json:"match"`
	Path         any       `json:"path"`
	Kind         string    `json:"kind"`
	IsTCP        bool      `json:"is_tcp"`
	Reason       string    `json:"reason"`
	Owner        string    `json:"owner"`
	Stage        string    `json:"stage"`
	Class        string    `json:"class"`
	ClientClass  string    `json:"client_class"`
	RelayClass   string    `json:"relay_class"`
	Method       string    `json:"method"`
	PollAgeMS    float64   `json:"poll_age_ms"`
	RetryAfterMS float64   `json:"retry_after_ms"`
	StandbyBytes float64   `json:"standby_bytes"`
	TotalBytes   float64   `json:"total_bytes"`
}

// Loss is a relay leaving service, or being cut off from clients or bridges.
type Loss struct {
	// End is zero if the loss is permanent.
	Time, End time.Time
	Relay     *Node
	Kind      scenario.Action
	// Clients, if not nil, names the only clients that lose the relay.
	Clients []string
	// Rates holds, for each client that was exchanging packets with the relay's
	// address, their recent UDP bytes per second. Shares holds the same as a
	// fraction of all of the client's.
	Rates, Shares map[string]float64
}

// A relay carries a session's data if it has MinCarryingShare of the client's
// bytes, or more bytes per second than the probes of an idle spare.
const (
	MinCarryingShare = 0.1
	minCarryingRate  = 4000
)

// IsCarrying reports whether the relay was more than an idle spare of the client.
func (l Loss) IsCarrying(client string) bool {
	return l.Shares[client] >= MinCarryingShare || l.Rates[client] >= minCarryingRate
}

// Task is one run of a workload: a transfer, a chat or a whole web page.
type Task struct {
	Client, Label string
	Kind          scenario.WorkloadKind
	// Rate is the pace in bytes per second, or 0.
	Rate       float64
	Start, End time.Time
	IsComplete bool
	// SiteBytes were fetched from the site, so no stream of the history has them.
	SiteBytes int64
	// ObjectTimes holds how long each of a burst's connections took.
	ObjectTimes []time.Duration
}

// analyzer holds a record with the indexes that several figures share.
type analyzer struct {
	*Record
	report               *report.Report
	nodesByRole          map[scenario.Role][]*Node
	streamsByClient      map[string][]*history.Stream
	matches              []*match
	matchesByClient      map[string][]*match
	payloadBytesByClient map[string]float64
}

// newAnalyzer builds the indexes, and adds the matches and offers to the history.
func newAnalyzer(record *Record, result *report.Report) *analyzer {
	a := &analyzer{
		Record: record, report: result, nodesByRole: map[scenario.Role][]*Node{},
		streamsByClient: map[string][]*history.Stream{}, matchesByClient: map[string][]*match{}, payloadBytesByClient: map[string]float64{},
	}
	for _, node := range a.Nodes {
		a.nodesByRole[node.Role] = append(a.nodesByRole[node.Role], node)
	}
	for index := range a.History.Streams {
		stream := &a.History.Streams[index]
		a.streamsByClient[stream.Client] = append(a.streamsByClient[stream.Client], stream)
		a.payloadBytesByClient[stream.Client] += float64(stream.Up.ReceivedBytes + stream.Down.ReceivedBytes)
	}
	for _, task := range a.Tasks {
		a.payloadBytesByClient[task.Client] += float64(task.SiteBytes)
	}
	a.joinMatches()
	a.collectOffers()
	return a
}

// Analyze adds the run's figures, plots and promise violations to result.
func Analyze(record *Record, result *report.Report) {
	a := newAnalyzer(record, result)
	result.SetViolations(a.History.Check())
	result.Set("run.duration_s", a.End.Sub(a.Start).Seconds())
	result.Set("censor.dropped_packets", float64(a.CensoredPacketCount))
	a.addStallFigures()
	a.addTrafficFigures()
	a.addServiceFigures()
	a.addCostFigures()
	if !a.HasSessionPerStream {
		a.addSessionFigures()
		a.addMatchingFigures()
		a.addStandbyFigures()
	}
}

// getEnd returns when the node left service, or the end of the run.
func (a *analyzer) getEnd(node *Node) time.Time { return getEarliest(node.Stopped, a.End) }

// getEarliest returns the earliest time that is not zero, or zero.
func getEarliest(times ...time.Time) (earliest time.Time) {
	for _, candidate := range times {
		if !candidate.IsZero() && (earliest.IsZero() || candidate.Before(earliest)) {
			earliest = candidate
		}
	}
	return earliest
}

func getLatest(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// isWithin reports whether start <= at < end; a zero start never matches and a zero end is open.
func isWithin(at, start, end time.Time) bool {
	return !start.IsZero() && !at.Before(start) && (end.IsZero() || at.Before(end))
}

func (a *analyzer) addSummary(names ...string) { a.report.Summary = append(a.report.Summary, names...) }
