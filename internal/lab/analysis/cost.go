package analysis

import (
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

// idleAfter is how long after its last payload byte a session counts as idle. It
// leaves out the faster probing that follows traffic.
const idleAfter = 15 * time.Second

// getUsage returns a node's counters since its first sample.
func getUsage(node *Node) (usage Usage) {
	if len(node.Usage) == 0 {
		return usage
	}
	first, last := node.Usage[0], node.Usage[len(node.Usage)-1]
	return Usage{
		SentBytes: last.SentBytes - first.SentBytes, ReceivedBytes: last.ReceivedBytes - first.ReceivedBytes,
		CPUSeconds: last.CPUSeconds - first.CPUSeconds, ResidentBytes: last.ResidentBytes - first.ResidentBytes,
	}
}

func (a *analyzer) addCostFigures() {
	payloadBytes := 0.0
	for _, client := range a.nodesByRole[scenario.Client] {
		payloadBytes += a.payloadBytesByClient[client.Name]
	}
	a.addCohortCostFigures()
	a.report.Set("payload.bytes", payloadBytes)
	for role, nodes := range a.nodesByRole {
		var total Usage
		for _, node := range nodes {
			usage := getUsage(node)
			total.SentBytes, total.ReceivedBytes = total.SentBytes+usage.SentBytes, total.ReceivedBytes+usage.ReceivedBytes
			total.CPUSeconds, total.ResidentBytes = total.CPUSeconds+usage.CPUSeconds, total.ResidentBytes+usage.ResidentBytes
		}
		a.report.SetRatio(string(role)+".cpu_cores", total.CPUSeconds, a.End.Sub(a.Start).Seconds())
		switch role {
		case scenario.Client:
			a.report.SetRatio("wire.client_bytes_per_payload_byte", float64(total.SentBytes+total.ReceivedBytes), payloadBytes)
			a.report.SetRatio("wire.client_received_bytes_per_payload_byte", float64(total.ReceivedBytes), payloadBytes)
		case scenario.Relay:
			a.report.SetRatio("wire.relay_sent_bytes_per_payload_byte", float64(total.SentBytes), payloadBytes)
		case scenario.Bridge:
			a.report.SetRatio("bridge.memory_per_client_kib", float64(total.ResidentBytes)/1024, float64(len(a.nodesByRole[scenario.Client])))
		default:
			continue
		}
		a.report.SetRatio(string(role)+".cpu_s_per_gb", total.CPUSeconds, payloadBytes/1e9)
	}
	var idleBytes, idleSeconds float64
	for _, client := range a.nodesByRole[scenario.Client] {
		for index := 1; index < len(client.Usage); index++ {
			if previous, current := client.Usage[index-1], client.Usage[index]; a.isIdle(client, previous.Time, current.Time) {
				idleBytes += float64(current.SentBytes + current.ReceivedBytes - previous.SentBytes - previous.ReceivedBytes)
				idleSeconds += current.Time.Sub(previous.Time).Seconds()
			}
		}
	}
	a.report.SetRatio("wire.idle_bytes_per_s", idleBytes, idleSeconds)
	a.addSummary("wire.relay_sent_bytes_per_payload_byte", "wire.client_bytes_per_payload_byte", "wire.idle_bytes_per_s")
}

func (a *analyzer) addCohortCostFigures() {
	wireBytes, payloadBytes := map[string]float64{}, map[string]float64{}
	for _, node := range slices.Concat(a.nodesByRole[scenario.Client], a.nodesByRole[DirectRole]) {
		usage := getUsage(node)
		wireBytes[node.Cohort] += float64(usage.SentBytes + usage.ReceivedBytes)
		payloadBytes[node.Cohort] += a.payloadBytesByClient[node.Name]
	}
	for cohort := range wireBytes {
		a.report.SetRatio("wire.by_cohort."+cohort+".bytes_per_payload_byte", wireBytes[cohort], payloadBytes[cohort])
	}
}

// isIdle reports whether the client had an open stream, nothing pending and no recent payload.
func (a *analyzer) isIdle(client *Node, start, end time.Time) (hasOpenStream bool) {
	for _, stream := range a.streamsByClient[client.Name] {
		for _, flow := range []*history.Flow{&stream.Up, &stream.Down} {
			isStalled := flow.LongestWait > idleAfter && isWithin(start, stream.Start, stream.End)
			if isStalled || len(sliceDeliveries(flow.Deliveries, start.Add(-idleAfter), end)) > 0 {
				return false
			}
		}
		hasOpenStream = hasOpenStream || (stream.Down.ReceivedBytes > 0 && isWithin(start, stream.Down.Deliveries[0].Time, stream.End))
	}
	return hasOpenStream
}

// period is a time span whose end is not zero.
type period struct{ start, end time.Time }

// listSessions returns the lifetimes of the client's sessions.
func (a *analyzer) listSessions(client *Node) (sessions []period) {
	for _, event := range client.Events {
		if event.Message != "session_created" && event.Message != "session_broken" && event.Message != "session_closed" {
			continue
		}
		if last := len(sessions) - 1; last >= 0 {
			sessions[last].end = getEarliest(sessions[last].end, event.Time)
		}
		if event.Message == "session_created" {
			sessions = append(sessions, period{event.Time, a.getEnd(client)})
		}
	}
	return sessions
}

// getSlotPeriod returns when the match held a slot of a relay in service.
func (a *analyzer) getSlotPeriod(m *match) period {
	return period{m.Start, getEarliest(m.End, a.getEnd(m.relay))}
}

// addPeriod adds the part of each second that span covers to that second's point.
func (a *analyzer) addPeriod(points []report.Point, span period) (seconds float64) {
	start, end := span.start.Sub(a.Start).Seconds(), span.end.Sub(a.Start).Seconds()
	for second := max(0, int(start)); second < len(points) && float64(second) < end; second++ {
		points[second][1] += max(0, min(end, float64(second+1))-max(start, float64(second)))
	}
	return max(0, end-start)
}

func (a *analyzer) addSessionFigures() {
	slots := make([]report.Point, int(a.End.Sub(a.Start).Seconds()))
	for second := range slots {
		slots[second][0] = float64(second) + 0.5
	}
	sessions, capacity := slices.Clone(slots), slices.Clone(slots)
	var slotSeconds, sessionSeconds float64
	a.report.Set("slots.held_at_end", 0)
	for _, match := range a.matches {
		if match.relay != nil {
			span := a.getSlotPeriod(match)
			slotSeconds += a.addPeriod(slots, span)
			a.report.Add("slots.held_at_end", countIf(span.end.Equal(a.End)))
		}
	}
	for _, relay := range a.nodesByRole[scenario.Relay] {
		for range relay.Capacity {
			a.addPeriod(capacity, period{relay.Started, a.getEnd(relay)})
		}
	}
	healthyCloseCount := 0.0
	for _, client := range a.nodesByRole[scenario.Client] {
		for _, session := range a.listSessions(client) {
			sessionSeconds += a.addPeriod(sessions, session)
		}
		healthyCloseCount += a.countHealthyCloses(client)
	}
	for _, node := range a.Nodes {
		for _, event := range node.Events {
			// Sentences are for users; event names have no spaces.
			if !strings.Contains(event.Message, " ") {
				a.report.Add("events."+string(node.Role)+"."+event.Message, 1)
			} else if node.Role == scenario.Client && strings.Contains(event.Message, "UDP") {
				a.report.Add("clients.udp_warnings", 1)
			}
		}
	}
	a.report.Set("slots.seconds", slotSeconds)
	a.report.SetRatio("slots.per_session", slotSeconds, sessionSeconds)
	a.report.Set("paths.healthy_closed", healthyCloseCount)
	a.report.SetRatio("paths.healthy_closed_per_session_hour", healthyCloseCount, sessionSeconds/time.Hour.Seconds())
	a.addSummary("slots.per_session", "paths.healthy_closed", "paths.healthy_closed_per_session_hour")
	a.report.Charts = append(a.report.Charts, report.Chart{
		Title: "Relay slots", XLabel: "seconds", YLabel: "count",
		Series: []report.Series{{Name: "slots in use", Points: slots}, {Name: "sessions", Points: sessions}, {Name: "capacity", Points: capacity}},
	})
}

// countHealthyCloses counts paths that ended, other than by a deliberate release,
// while no fault had touched their relay, their client or any bridge.
func (a *analyzer) countHealthyCloses(client *Node) (count float64) {
	for _, event := range client.Events {
		if event.Message != "path_closed" {
			continue
		}
		a.report.Add("paths.closed."+event.Reason+".count", 1)
		index := slices.IndexFunc(a.matchesByClient[client.Name], func(m *match) bool { return m.ID == event.Match && m.relay != nil })
		if index < 0 || isDeliberateClose(event.Reason) {
			continue
		}
		involved := append([]*Node{client, a.matchesByClient[client.Name][index].relay}, a.nodesByRole[scenario.Bridge]...)
		count += countIf(!slices.ContainsFunc(involved, func(node *Node) bool { return isWithin(event.Time, node.Impaired, time.Time{}) }))
	}
	return count
}

// isDeliberateClose reports whether a path_closed reason means that one end gave
// up a path that it knew to be healthy.
func isDeliberateClose(reason string) bool {
	return slices.Contains([]string{"retired", "closed"}, reason)
}
