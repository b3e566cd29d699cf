package analysis

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// stallSample is one session's stall at one relay loss. The report lists them all.
type stallSample struct {
	// Time is the loss, in seconds from time 0.
	Time     report.Figure   `json:"time_s"`
	Stall    report.Figure   `json:"stall_s"`
	Gap      report.Figure   `json:"gap_s"`
	Client   string          `json:"client"`
	Relay    string          `json:"relay"`
	Kind     scenario.Action `json:"kind"`
	Traffic  string          `json:"traffic"`
	Share    report.Figure   `json:"share"`
	HasSpare bool            `json:"has_spare"`
	cohort   string
}

// listGroups returns the figure prefixes to which the sample contributes.
func (s stallSample) listGroups() []string {
	if s.Share < MinCarryingShare {
		return []string{"stall.idle_spare_lost"}
	}
	spare, notice := "no_spare", "signalled"
	if s.HasSpare {
		spare = "spare_held"
	}
	if s.Kind == scenario.Blackhole || s.Kind == scenario.Freeze || s.Kind == scenario.FreezeTab {
		notice = "silent"
	}
	return []string{
		"stall", "stall." + spare, "stall." + notice, "stall." + spare + "." + notice,
		"stall.by_kind." + string(s.Kind), "stall.by_cohort." + s.cohort, "stall.by_traffic." + s.Traffic,
	}
}

func (a *analyzer) addStallFigures() {
	var samples []stallSample
	for _, client := range a.nodesByRole[scenario.Client] {
		samples = append(samples, a.listStallSamples(client)...)
	}
	groups := map[string][]float64{"stall": nil}
	for _, sample := range samples {
		for _, group := range sample.listGroups() {
			groups[group] = append(groups[group], float64(sample.Stall))
		}
		if sample.Share >= MinCarryingShare && sample.Traffic != string(scenario.Chat) {
			groups["stall.gap"] = append(groups["stall.gap"], float64(sample.Gap))
		}
	}
	chart := report.Chart{Title: "Stall per relay loss", XLabel: "seconds", YLabel: "percent of samples"}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		a.report.AddDistribution(group, "s", groups[group])
		if kind, isKind := strings.CutPrefix(group, "stall.by_kind."); isKind {
			chart.Series = append(chart.Series, report.NewCumulativeSeries(kind, groups[group]))
		}
	}
	a.report.Set("relays.lost", float64(len(a.Losses)))
	if len(chart.Series) == 0 {
		return
	}
	a.report.Charts, a.report.Details["stalls"] = append(a.report.Charts, chart), samples
	a.addSummary("stall.count", "stall.p50_s", "stall.p99_s", "stall.max_s", "stall.spare_held.count", "stall.spare_held.p99_s", "stall.no_spare.p99_s")
	for _, series := range chart.Series {
		a.addSummary("stall.by_kind." + series.Name + ".p99_s")
	}
}

func (a *analyzer) listStallSamples(client *Node) []stallSample {
	var losses []Loss
	for _, loss := range a.Losses {
		if a.isCarried(client, loss) {
			losses = append(losses, loss)
		}
	}
	var samples []stallSample
	for index, loss := range losses {
		// A later loss takes over the attribution, unless it is part of the same incident.
		horizon := loss.Time.Add(attributionWindow)
		for _, next := range losses[index+1:] {
			if next.Time.Sub(loss.Time) > time.Second && next.Shares[client.Name] >= MinCarryingShare {
				horizon = getEarliest(horizon, next.Time)
			}
		}
		worst, traffic := measureSession(a.streamsByClient[client.Name], loss.Time, horizon)
		if traffic == "" {
			continue
		}
		hasSpare := slices.ContainsFunc(a.matchesByClient[client.Name], func(m *match) bool {
			return m.isAttached(loss.Time) && m.relay != nil && m.relay != loss.Relay && !isWithin(loss.Time, m.relay.Stopped, time.Time{})
		})
		samples = append(samples, stallSample{
			Time: report.Figure(loss.Time.Sub(a.Start).Seconds()), Stall: report.Figure(worst.length), Gap: report.Figure(worst.gap),
			Client: client.Name, Relay: loss.Relay.Name, Kind: loss.Kind, Traffic: traffic,
			Share: report.Figure(loss.Shares[client.Name]), HasSpare: hasSpare, cohort: client.Cohort,
		})
	}
	return samples
}

// isCarried reports whether the client's session had a path through the lost relay.
func (a *analyzer) isCarried(client *Node, loss Loss) bool {
	if a.HasSessionPerStream {
		return loss.Shares[client.Name] >= MinCarryingShare
	}
	return slices.ContainsFunc(a.matchesByClient[client.Name], func(m *match) bool { return m.relay == loss.Relay && m.isAttached(loss.Time) })
}

// measureSession returns the worst stall among the session's downstream data,
// upstream data and chats, and which that was: "" if nothing was pending.
func measureSession(streams []*history.Stream, loss, horizon time.Time) (worst stall, traffic string) {
	consider := func(name string) func(stall, bool) {
		return func(candidate stall, isPending bool) {
			if isPending && (traffic == "" || candidate.length > worst.length) {
				worst, traffic = candidate, name
			}
		}
	}
	// Each transfer counts in the direction in which it has more bytes.
	selectFlow := func(isUpstream bool) func(*history.Stream) *history.Flow {
		return func(stream *history.Stream) *history.Flow {
			switch {
			case len(stream.Messages) > 0 || stream.Up.Size == stream.Down.Size || (stream.Up.Size > stream.Down.Size) != isUpstream:
				return nil
			case isUpstream:
				return &stream.Up
			}
			return &stream.Down
		}
	}
	consider("down")(measureTransfers(streams, selectFlow(false), loss, horizon))
	consider("up")(measureTransfers(streams, selectFlow(true), loss, horizon))
	for _, stream := range streams {
		consider(string(scenario.Chat))(measureChat(stream, loss, horizon))
		if traffic != "" && stream.IsBroken() && isWithin(loss, stream.Opened, stream.End) && !stream.GetLastProgress().After(horizon) {
			return stall{math.Inf(1), math.Inf(1)}, traffic
		}
	}
	return worst, traffic
}
