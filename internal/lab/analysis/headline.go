package analysis

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// stallSample is one session's stall at one relay loss, or at a control time,
// which has no Relay. The report lists them all.
type stallSample struct {
	// Time is the loss, in seconds from time 0.
	Time       report.Figure   `json:"time_s"`
	Stall      report.Figure   `json:"stall_s"`
	Gap        report.Figure   `json:"gap_s"`
	Client     string          `json:"client"`
	Relay      string          `json:"relay"`
	Kind       scenario.Action `json:"kind"`
	Traffic    string          `json:"traffic"`
	Share      report.Figure   `json:"share"`
	HasSpare   bool            `json:"has_spare"`
	IsCarrying bool            `json:"carrying"`
	cohort     string
}

// listGroups returns the figure prefixes to which the sample contributes.
func (s stallSample) listGroups() []string {
	if s.Relay == "" {
		return []string{"stall.control", "stall.control.by_cohort." + s.cohort, "stall.control.by_traffic." + s.Traffic}
	} else if !s.IsCarrying {
		return []string{"stall.idle_spare_lost"}
	}
	spare, notice := "no_spare", "signalled"
	if s.HasSpare {
		spare = "spare_held"
	}
	if slices.Contains([]scenario.Action{scenario.Blackhole, scenario.Freeze, scenario.FreezeTab, scenario.Censor, scenario.Partition, scenario.ChangeLink}, s.Kind) {
		notice = "silent"
	}
	share := "minor_share"
	if s.Share >= MinCarryingShare {
		share = "major_share"
	}
	return []string{
		"stall", "stall." + share, "stall." + spare, "stall." + notice, "stall." + spare + "." + notice,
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
			if phase := scenario.FindPhase(a.Phases, time.Duration(float64(sample.Time)*float64(time.Second))); phase != "" {
				groups[phase+"."+group] = append(groups[phase+"."+group], float64(sample.Stall))
			}
		}
		if sample.IsCarrying && sample.Traffic != string(scenario.Chat) {
			groups["stall.gap"] = append(groups["stall.gap"], float64(sample.Gap))
		}
	}
	chart := report.Chart{Title: "Stall per relay loss", XLabel: "seconds", YLabel: "percent of samples"}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		a.report.AddPoolableDistribution(group, groups[group])
		if kind, isKind := strings.CutPrefix(group, "stall.by_kind."); isKind {
			chart.Series = append(chart.Series, report.NewCumulativeSeries(kind, groups[group]))
		}
	}
	a.report.Set("relays.lost", float64(len(a.Losses)))
	a.report.Details["stalls"] = samples
	if len(chart.Series) == 0 {
		return
	}
	a.report.Charts = append(a.report.Charts, chart)
	a.addSummary("stall.count", "stall.p50_s", "stall.p90_s", "stall.p99_s", "stall.max_s", "stall.spare_held.count", "stall.spare_held.p99_s", "stall.no_spare.p99_s", "stall.control.p90_s", "stall.control.p99_s")
	for _, series := range chart.Series {
		a.addSummary("stall.by_kind." + series.Name + ".p99_s")
	}
}

// listStallSamples returns the client's samples at its losses and at control times.
func (a *analyzer) listStallSamples(client *Node) (samples []stallSample) {
	var losses []Loss
	for _, loss := range a.Losses {
		if a.hasPathThrough(client, loss) {
			losses = append(losses, loss)
		}
	}
	addSample := func(sample stallSample, at, recovered time.Time) {
		w := window{loss: at, horizon: at.Add(attributionWindow), recovered: recovered, isControl: sample.Relay == ""}
		if recovered.After(w.horizon) {
			w.horizon = recovered
		}
		for _, next := range losses {
			if next.Time.Sub(at) > incidentWindow && next.IsCarrying(client.Name) {
				w.nextLoss = getEarliest(w.nextLoss, next.Time)
			}
		}
		if worst, traffic := measureSession(a.streamsByClient[client.Name], w); traffic != "" {
			sample.Time, sample.Stall, sample.Gap = report.Figure(at.Sub(a.Start).Seconds()), report.Figure(worst.length), report.Figure(worst.gap)
			sample.Client, sample.cohort, sample.Traffic = client.Name, client.Cohort, traffic
			samples = append(samples, sample)
		}
	}
	for _, loss := range losses {
		// A spare that is lost in the same incident is no spare.
		hasSpare := slices.ContainsFunc(a.matchesByClient[client.Name], func(m *match) bool {
			return m.isAttached(loss.Time) && a.isLive(m, loss.Time, losses) && a.isLive(m, loss.Time.Add(incidentWindow), losses)
		})
		addSample(stallSample{
			Relay: loss.Relay.Name, Kind: loss.Kind, Share: report.Figure(loss.Shares[client.Name]), IsCarrying: loss.IsCarrying(client.Name), HasSpare: hasSpare,
		}, loss.Time, a.findRecovery(client, loss, losses))
	}
	for _, at := range a.drawControlTimes(client, losses) {
		addSample(stallSample{}, at, at.Add(attributionWindow))
	}
	return samples
}

// hasPathThrough reports whether the client's session had a path through the lost relay.
func (a *analyzer) hasPathThrough(client *Node, loss Loss) bool {
	if loss.Clients != nil && !slices.Contains(loss.Clients, client.Name) {
		return false
	} else if a.HasSessionPerStream {
		return loss.IsCarrying(client.Name)
	}
	return slices.ContainsFunc(a.matchesByClient[client.Name], func(m *match) bool { return m.relay == loss.Relay && m.isAttached(loss.Time) })
}

// isLive reports whether, at a time, none of losses affects the match's relay.
func (a *analyzer) isLive(m *match, at time.Time, losses []Loss) bool {
	return m.relay != nil && !isWithin(at, m.relay.Stopped, time.Time{}) &&
		!slices.ContainsFunc(losses, func(loss Loss) bool { return loss.Relay == m.relay && isWithin(at, loss.Time, loss.End) })
}

// findRecovery returns when the loss ended, or when the client had both given up
// its paths through the relay and attached a live one.
func (a *analyzer) findRecovery(client *Node, loss Loss, losses []Loss) time.Time {
	if a.HasSessionPerStream {
		return loss.Time.Add(attributionWindow)
	}
	noticed, replaced := loss.Time, a.End
	for _, m := range a.matchesByClient[client.Name] {
		if m.relay == loss.Relay && m.isAttached(loss.Time) {
			noticed = getLatest(noticed, getEarliest(m.closed, m.released, a.End))
		} else if start := getLatest(loss.Time, m.attached); m.isAttached(start) && a.isLive(m, start, losses) {
			replaced = getEarliest(replaced, start)
		}
	}
	return getEarliest(getLatest(noticed, replaced), loss.End)
}

// The control has a draw for each controlInterval of a run, up to maxControlCount for a client.
const (
	controlInterval = 5 * time.Second
	maxControlCount = 30
)

// drawControlTimes returns random times at which the client had a live path, and no
// loss for attributionWindow before or after. A stall there is the link's own.
func (a *analyzer) drawControlTimes(client *Node, losses []Loss) (times []time.Time) {
	first, last := a.getFirstByte(client), a.getEnd(client).Add(-attributionWindow)
	if first.IsZero() || !first.Before(last) {
		return nil
	}
	random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, a.report.Seed, client.Name))))
	count := min(maxControlCount, 1+int(last.Sub(first)/controlInterval))
	for index := range count {
		at := first.Add(time.Duration((float64(index) + random.Float64()) / float64(count) * float64(last.Sub(first))))
		hasPath := a.HasSessionPerStream || slices.ContainsFunc(a.matchesByClient[client.Name], func(m *match) bool { return m.isAttached(at) && a.isLive(m, at, losses) })
		if hasPath && !slices.ContainsFunc(losses, func(loss Loss) bool { return loss.Time.Sub(at).Abs() < attributionWindow }) {
			times = append(times, at)
		}
	}
	return times
}

// measureSession returns the worst stall among the session's downstream data,
// upstream data and chats, and which that was: "" if nothing was pending.
func measureSession(streams []*history.Stream, w window) (worst stall, traffic string) {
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
	consider("down")(measureTransfers(streams, selectFlow(false), w))
	consider("up")(measureTransfers(streams, selectFlow(true), w))
	for _, stream := range streams {
		consider(string(scenario.Chat))(measureChat(stream, w))
		if traffic != "" && stream.IsBroken() && isWithin(w.loss, stream.Opened, stream.End) && !stream.GetLastProgress().After(w.getOverlapHorizon()) {
			return stall{math.Inf(1), math.Inf(1)}, traffic
		}
	}
	return worst, traffic
}
