package analysis

import (
	"fmt"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
)

// servedWindow is how long a client may have waited, at the end of the run, and
// still count as served.
const servedWindow = 10 * time.Second

// isServed reports whether the client has received data, and at the end of the
// run was either still receiving or owed nothing.
func (a *analyzer) isServed(client *Node) bool {
	var lastProgress time.Time
	streams, windowStart := a.streamsByClient[client.Name], a.End.Add(-servedWindow)
	for _, stream := range streams {
		if stream.Up.ReceivedBytes+stream.Down.ReceivedBytes > 0 && stream.GetLastProgress().After(lastProgress) {
			lastProgress = stream.GetLastProgress()
		}
	}
	hasPendingBytes := func(stream *history.Stream) bool {
		isFailing := stream.Opened.IsZero() || stream.IsBroken() || max(stream.Up.LongestWait, stream.Down.LongestWait) > servedWindow
		return isFailing && !stream.IsComplete() && stream.End.After(lastProgress) && stream.Start.Before(windowStart)
	}
	return !lastProgress.IsZero() && (lastProgress.After(windowStart) || !slices.ContainsFunc(streams, hasPendingBytes))
}

func getClassName(router scenario.NAT) string {
	if router.GetClass() == nat.Unknown {
		return "blocked"
	}
	return router.GetClass().String()
}

func (a *analyzer) addServiceFigures() {
	var clientCounts, slotCounts [nat.ClassCount]int
	groups, firstBytes := map[string][2]float64{}, samples{}
	for _, client := range a.nodesByRole[scenario.Client] {
		if !client.Stopped.IsZero() {
			continue
		}
		clientCounts[client.NAT.GetClientClass()]++
		isServed := countIf(a.isServed(client))
		for _, group := range []string{"served", "served.by_class." + getClassName(client.NAT), "served.by_cohort." + client.Cohort} {
			groups[group] = [2]float64{groups[group][0] + isServed, groups[group][1] + 1}
		}
		if firstByte := a.getFirstByte(client); !firstByte.IsZero() {
			firstBytes.add("served.by_cohort."+client.Cohort+".launch_to_first_byte", firstByte.Sub(client.Started))
		}
	}
	for prefix, values := range firstBytes {
		a.report.AddDistribution(prefix, "s", values)
	}
	for group, counts := range groups {
		a.report.Set(group+".count", counts[0])
		a.report.SetRatio(group+".share", counts[0], counts[1])
	}
	for _, relay := range a.nodesByRole[scenario.Relay] {
		if relay.Stopped.IsZero() {
			slotCounts[relay.NAT.GetClass()] += relay.Capacity
		}
	}
	maximum := float64(computeMaximumMatching(clientCounts, slotCounts))
	a.report.Set("served.maximum_matching", maximum)
	a.report.SetRatio("served.share_of_maximum", groups["served"][0], maximum)
	a.addSummary("served.share", "served.by_class.open.share", "served.by_class.port-restricted.share", "served.by_class.symmetric.share")
}

// computeMaximumMatching returns the size of a maximum bipartite matching. The
// slots that each client class can use are nested, so serving the most
// constrained class first is optimal.
func computeMaximumMatching(clientCounts, slotCounts [nat.ClassCount]int) (matchCount int) {
	classes := []nat.Class{nat.Symmetric, nat.PortRestricted, nat.Open}
	for _, clientClass := range classes {
		for _, relayClass := range classes {
			if nat.IsCompatible(clientClass, relayClass) {
				count := min(clientCounts[clientClass], slotCounts[relayClass])
				clientCounts[clientClass] -= count
				slotCounts[relayClass] -= count
				matchCount += count
			}
		}
	}
	return matchCount
}

func (a *analyzer) addMatchingFigures() {
	for _, name := range []string{"matches.count", "matches.carried_data", "matches.tcp.count", "matches.tcp.carried_data", "matches.impossible", "matches.open_slot_wasted", "classes.wrong", "classes.unknown"} {
		a.report.Set(name, 0)
	}
	times, failures := samples{}, []string{}
	for _, match := range a.matches {
		a.report.Add("matches.open_slot_wasted", countIf(a.isOpenSlotWasted(match)))
		// A match that was still connecting at the end, or whose relay was lost first, says nothing about matching.
		decided := getEarliest(match.attached, match.failed)
		if match.relay == nil || match.client == nil || decided.IsZero() || isWithin(decided, match.relay.Stopped, time.Time{}) {
			continue
		}
		carriedData := !match.attached.IsZero()
		for _, prefix := range []string{"matches", "matches.by_pair." + match.client.NAT.String() + "." + match.relay.NAT.String()} {
			a.report.Add(prefix+".count", 1)
			a.report.Add(prefix+".carried_data", countIf(carriedData))
		}
		isMeasured := match.client.IsClassMeasured && match.relay.IsClassMeasured && match.clientClass != nat.Unknown.String() && match.relayClass != nat.Unknown.String()
		isGuessed := slices.ContainsFunc(match.client.Events, func(event Event) bool { return event.Message == "burst_started" && event.Match == match.ID })
		a.report.Add("matches.guessed.count", countIf(isGuessed))
		a.report.Add("matches.guessed.carried_data", countIf(isGuessed && carriedData))
		a.report.Add("matches.tcp.count", countIf(match.isTCP))
		a.report.Add("matches.tcp.carried_data", countIf(match.isTCP && carriedData))
		a.report.Add("matches.impossible", countIf(isMeasured && !carriedData && !isGuessed && !match.isTCP && !match.client.NAT.CanConnect(match.relay.NAT)))
		if carriedData {
			times.add("matches.setup", match.attached.Sub(match.accepted))
		} else {
			failures = append(failures, fmt.Sprintf("%.1f s: %s (%s, matched as %s) with %s (%s, matched as %s)", match.accepted.Sub(a.Start).Seconds(),
				match.client.Name, match.client.NAT, match.clientClass, match.relay.Name, match.relay.NAT, match.relayClass))
		}
	}
	for _, offer := range a.History.Offers {
		if offer.Outcome == history.Matched {
			times.add("offers.match_latency", offer.End.Sub(offer.Start))
		}
	}
	for prefix, values := range times {
		a.report.AddDistribution(prefix, "s", values)
	}
	a.report.SetRatio("matches.carried_data_share", float64(a.report.Figures["matches.carried_data"]), float64(a.report.Figures["matches.count"]))
	a.report.Details["failed_matches"] = failures
	a.addClassFigures()
	a.addSummary("matches.count", "matches.carried_data_share")
}

// addClassFigures compares measured classes with the routers, and computes the
// share of matches that would carry data if slots were drawn at random.
func (a *analyzer) addClassFigures() {
	var connectablePairs, allPairs float64
	for _, client := range a.nodesByRole[scenario.Client] {
		for _, relay := range a.nodesByRole[scenario.Relay] {
			connectablePairs += float64(relay.Capacity) * countIf(client.NAT.CanConnect(relay.NAT))
			allPairs += float64(relay.Capacity)
		}
	}
	a.report.SetRatio("matches.random_carried_data_share", connectablePairs, allPairs)
	for _, node := range slices.Concat(a.nodesByRole[scenario.Client], a.nodesByRole[scenario.Relay]) {
		if class := getLoggedClass(node, a.End); node.IsClassMeasured && class != node.NAT.GetClass() {
			name := "classes.wrong"
			if class == nat.Unknown {
				name = "classes.unknown"
			}
			a.report.Add(name, 1)
			a.report.Add(name+"."+string(node.Role)+"."+node.NAT.String()+"."+class.String(), 1)
		}
	}
}

// getLoggedClass returns the class that the node believed it had at a time.
func getLoggedClass(node *Node, at time.Time) (class nat.Class) {
	for _, event := range node.Events {
		if event.Message == "nat_classified" && event.Time.Before(at) {
			class, _ = nat.ParseClass(event.Class)
		}
	}
	return class
}

// isOpenSlotWasted reports whether the match gave an open relay to a client that
// another relay could serve, while a symmetric client was waiting for a first path.
func (a *analyzer) isOpenSlotWasted(candidate *match) bool {
	clientClass, _ := nat.ParseClass(candidate.clientClass)
	if candidate.client == nil || candidate.relayClass != nat.Open.String() || candidate.isTCP || !nat.IsCompatible(clientClass, nat.PortRestricted) {
		return false
	}
	at := candidate.assignedAt
	isWaiting := func(client *Node) bool {
		return client.NAT.GetClientClass() == nat.Symmetric &&
			slices.ContainsFunc(client.Events, func(event Event) bool { return event.Message == "offer_refused" && event.Time.Before(at) }) &&
			!slices.ContainsFunc(a.matchesByClient[client.Name], func(m *match) bool { return isWithin(at, m.accepted, m.released) })
	}
	if !slices.ContainsFunc(a.nodesByRole[scenario.Client], isWaiting) {
		return false
	}
	usedSlots := map[*Node]int{}
	for _, other := range a.matches {
		if isWithin(at, getEarliest(other.assignedAt, other.Start), other.End) {
			usedSlots[other.relay]++
		}
	}
	return slices.ContainsFunc(a.nodesByRole[scenario.Relay], func(relay *Node) bool {
		class := getLoggedClass(relay, at)
		return class != nat.Open && class != nat.Unknown && nat.IsCompatible(clientClass, class) && isWithin(at, relay.Started, relay.Stopped) && usedSlots[relay] < relay.Capacity
	})
}
