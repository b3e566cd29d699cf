package scale

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
)

const (
	// shareSeconds is the period before a loss that decides whether the relay
	// carried the session or was an idle spare.
	shareSeconds = 2
	// stallMargin leaves out relay losses whose stall could be cut short by the end
	// of the run, or be confused with that of a bridge fault.
	stallMargin = 12 * time.Second
)

// analyzeUsers joins this host's clients with the relays that served them.
func (h *host) analyzeUsers(ctx context.Context, users []*user, streams history.History) error {
	record := &analysis.Record{Start: h.Start, End: h.Start.Add(h.plan.Duration), History: streams}
	userByName, userByOffer, offers := map[string]*user{}, map[string]*user{}, map[string]bool{}
	users = slices.DeleteFunc(users, func(u *user) bool { return u.started.IsZero() })
	for _, u := range users {
		events := u.log.listEvents()
		userByName[u.name] = u
		record.Nodes = append(record.Nodes, &analysis.Node{Name: u.name, Cohort: u.cohort.Name, Role: scenario.Client, Started: u.started, Stopped: u.left, Events: events})
		for _, event := range events {
			if event.Message == "offer_sent" {
				userByOffer[event.Offer], offers[event.Offer] = u, true
			}
		}
	}
	for index := range streams.Streams {
		u := userByName[streams.Streams[index].Client]
		u.streams = append(u.streams, &streams.Streams[index])
	}
	recordsByHost, err := h.fetchRelayRecords(ctx, offers)
	if err != nil {
		return err
	}
	for index, relays := range recordsByHost {
		for _, relay := range relays {
			h.addRelay(record, relay, netip.MustParseAddr(h.hosts.Relays[index]), userByOffer)
		}
	}
	slices.SortFunc(record.Losses, func(a, b analysis.Loss) int { return a.Time.Compare(b.Time) })
	h.addFaults(record, users)
	addUDPBlocks(record, users)

	stalls, violations := analysis.AnalyzeShard(record)
	h.addViolations(violations)
	for _, violation := range history.LimitViolations(violations, loggedIncidentCount) {
		for word := range strings.FieldsSeq(violation.Detail) {
			if u := userByName[strings.TrimRight(word, ",:")]; u != nil {
				h.logIncident(violation.String(), incident{user: u, start: violation.Time})
			}
		}
	}
	lastLoss := record.End.Add(-stallMargin)
	// The outage of a session that loses its owner would extend its last stalls.
	losesOwner := map[string]bool{}
	if fault, exists := h.findBridgeLoss(); exists {
		lastLoss = h.Start.Add(fault.at - stallMargin)
		for _, u := range users {
			losesOwner[u.name] = h.losesOwner(u)
		}
	}
	incidents := map[string][]incident{}
	for _, stall := range stalls {
		// A drain that times out resets the stream, which is counted as drained_owner.
		if slices.ContainsFunc(h.faults, func(f fault) bool {
			return f.action == scenario.Close && stall.Time.Sub(h.Start.Add(f.at)).Abs() < stallMargin && h.isOwnedBy(userByName[stall.Client], f)
		}) {
			continue
		}
		for _, group := range stall.Groups {
			if strings.Contains(group, ".by_") || !stall.Time.Before(lastLoss) || losesOwner[stall.Client] {
				continue
			}
			prefixes := []string{h.findPhaseAt(stall.Time) + "." + group}
			if group == "stall" || group == "stall.spare_held" || group == "stall.no_spare" || group == "stall.control" {
				prefixes = userByName[stall.Client].listPrefixes(prefixes[0])
			}
			if group == "stall" {
				incidents[prefixes[0]] = append(incidents[prefixes[0]], incident{userByName[stall.Client], stall.Time, stall.Seconds})
			}
			if group == "stall.no_spare.silent" {
				for step, duration := range measureReplacement(userByName[stall.Client].log.listEvents(), stall.Time) {
					for _, prefix := range userByName[stall.Client].listPrefixes(h.findPhaseAt(stall.Time) + ".replacement." + step) {
						h.addSample(prefix, "s", duration.Seconds())
					}
				}
			}
			for _, prefix := range prefixes {
				h.addSample(prefix, "s", stall.Seconds)
			}
		}
	}
	for _, u := range users {
		h.countClass("clients", u.network.nat.GetClass(), &u.log)
		h.addEventFigures(u)
		h.addStandbyShares(u)
		h.addStreamFigures(u, incidents)
	}
	h.logWorstIncidents(incidents)
	return nil
}

// listPrefixes returns prefix, and its subsets for the user's cohort, NAT class and routers.
func (u *user) listPrefixes(prefix string) []string {
	return []string{prefix, prefix + ".by_cohort." + u.cohort.Name, prefix + ".by_class." + u.network.nat.GetClass().String(), prefix + ".by_nat." + u.network.nat.String()}
}

func (u *user) isPresent(at time.Time) bool {
	return u.started.Before(at) && (u.left.IsZero() || u.left.After(at))
}

func (h *host) fetchRelayRecords(ctx context.Context, offers map[string]bool) ([][]relayRecord, error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(offers); err != nil {
		return nil, err
	}
	recordsByHost := make([][]relayRecord, len(h.hosts.Relays))
	var fetches errgroup.Group
	for index, address := range h.hosts.Relays {
		fetches.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+net.JoinHostPort(address, fmt.Sprint(h.hosts.BasePort)), bytes.NewReader(body.Bytes()))
			if err != nil {
				return err
			}
			response, err := new(http.Transport).RoundTrip(request)
			if err != nil {
				return fmt.Errorf("fetch the records of relay host %s: %w", address, err)
			}
			defer response.Body.Close()
			return gob.NewDecoder(response.Body).Decode(&recordsByHost[index])
		})
	}
	return recordsByHost, fetches.Wait()
}

func (h *host) addRelay(record *analysis.Record, relay relayRecord, address netip.Addr, userByOffer map[string]*user) {
	node := relay.toNode()
	record.Nodes = append(record.Nodes, node)
	users := map[*user]bool{}
	for _, event := range relay.Events {
		if u := userByOffer[event.Offer]; u != nil && !users[u] {
			users[u] = true
			addBlockLosses(record, u, node)
		}
	}
	if relay.Lost.IsZero() {
		return
	}
	loss := analysis.Loss{Time: relay.Lost, Relay: node, Kind: relay.Kind, Rates: map[string]float64{}, Shares: map[string]float64{}}
	for u := range users {
		loss.Rates[u.name], loss.Shares[u.name] = u.getRate(address, relay.Ports, int32(relay.Lost.Sub(h.Start).Seconds()))
	}
	record.Losses = append(record.Losses, loss)
}

// getRate returns the bytes per second that the user exchanged with the given
// ports in the whole seconds before lossSecond, and their fraction of all.
func (u *user) getRate(address netip.Addr, ports []uint16, lossSecond int32) (rate, share float64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var relayBytes, totalBytes float64
	for key, byteCount := range u.bytesBySecond {
		if key.second < lossSecond && key.second >= lossSecond-shareSeconds {
			totalBytes += float64(byteCount)
			if key.remote.Addr() == address && slices.Contains(ports, key.remote.Port()) {
				relayBytes += float64(byteCount)
			}
		}
	}
	if totalBytes == 0 {
		return 0, 1 // With no evidence, the loss counts.
	}
	return relayBytes / shareSeconds, relayBytes / totalBytes
}

// isOwnedBy reports whether the user had a session on the fault's node at that time: the
// newest one, or an older one with a path. A client prefers its oldest working session.
func (h *host) isOwnedBy(u *user, fault fault) (isOwned bool) {
	// Hosts' clocks and external faults are not exact. A drain moves users at once, so it gets no margin.
	margin := connectionTestDelay
	if fault.action == scenario.Close {
		margin = 0
	}
	pathCount := 0
	for _, event := range u.log.listEvents() {
		switch {
		// A session that the node accepted just before its fault is logged just after it.
		case event.Message == "session_created" && event.Owner == fault.node && event.Time.Sub(h.Start.Add(fault.at)).Abs() < connectionTestDelay:
			return true
		case !event.Time.Before(h.Start.Add(fault.at + margin)):
		case event.Message == "session_created":
			isOwned = event.Owner == fault.node
		case event.Message == "path_attached" && event.Owner == fault.node:
			pathCount++
		case event.Message == "path_closed" && event.Owner == fault.node && event.Time.Before(h.Start.Add(fault.at)):
			pathCount--
		}
	}
	return isOwned || pathCount > 0
}

// addFaults tells the checker of the faults. A bridge's fault excuses only the
// sessions that it owned.
func (h *host) addFaults(record *analysis.Record, users []*user) {
	for _, fault := range h.faults {
		// Hosts' clocks and external faults are not exact.
		start := h.Start.Add(fault.at - time.Second)
		if kind, isSignaling := map[scenario.Role]history.FaultKind{scenario.Broker: history.BrokerFault, scenario.Front: history.SignalingOutage}[fault.role]; isSignaling {
			declared := history.Fault{Kind: kind, Start: start}
			if fault.duration > 0 {
				declared.End = start.Add(fault.duration + history.FaultRecoveryTime + time.Second)
			}
			record.History.Faults = append(record.History.Faults, declared)
			continue
		}
		for _, u := range users {
			if h.isOwnedBy(u, fault) {
				record.History.Faults = append(record.History.Faults, history.Fault{Kind: history.EndpointFault, Client: u.name, Start: start})
				if fault.duration == 0 && (fault.action == scenario.Freeze || fault.action == scenario.External) {
					record.History.Faults = append(record.History.Faults, history.Fault{Kind: history.SilentBridge, Client: u.name, Start: start, End: start.Add(2 * time.Second)})
				}
			}
		}
	}
}

// listAttachedMatches returns the matches that have a path at a time, by a client's events, the oldest first.
func listAttachedMatches(events []analysis.Event, at time.Time) (matches []string) {
	for _, event := range events {
		switch {
		case event.Match == "" || !event.Time.Before(at):
		case event.Message == "path_attached" && !slices.Contains(matches, event.Match):
			matches = append(matches, event.Match)
		case event.Message == "match_ended":
			matches = slices.DeleteFunc(matches, func(match string) bool { return match == event.Match })
		}
	}
	return matches
}

func (h *host) addEventFigures(u *user) {
	events, sendEvents := u.log.listEvents(), map[string]analysis.Event{}
	for _, event := range events {
		phase := h.findPhaseAt(event.Time)
		switch event.Message {
		case "offer_sent":
			sendEvents[event.Offer] = event
			h.addTotal(phase+".offers."+event.Kind, 1)
		case "offer_refused":
			h.addTotal(phase+".offers.refused."+event.Reason, 1)
			sent := sendEvents[event.Offer]
			for _, subset := range []string{"", ".by_kind." + sent.Kind, ".by_reason." + event.Reason} {
				h.addSample(phase+".offers.refusal_time"+subset, "s", event.Time.Sub(sent.Time).Seconds())
			}
		case "offer_failed":
			h.addTotal(phase+".offers.failed", 1)
		case "match_failed":
			h.addTotal(phase+".matches.failed."+strings.ReplaceAll(event.Stage, " ", "_"), 1)
		}
	}
	for index, phase := range h.plan.Phases {
		end := h.Start.Add(h.plan.getPhaseEnd(index) - time.Second)
		attached := listAttachedMatches(events, end)
		if u.isPresent(end) {
			for _, prefix := range u.listPrefixes(phase.Name + ".clients") {
				h.addShare(prefix+".with_relay_share", len(attached) > 0)
				h.addShare(prefix+".with_spare_share", len(attached) > 1)
			}
			h.addTotal(phase.Name+".clients.started", 1)
			h.addTotal(phase.Name+".clients.with_relay", float64(min(len(attached), 1)))
			h.addTotal(phase.Name+".clients.matches", float64(len(attached)))
		}
	}
}

// findBreakCause returns "lost_owner" or "drained_owner" if a fault of the user's
// bridge overlaps the stream, and otherwise "other_owner".
func (h *host) findBreakCause(u *user, stream *history.Stream) string {
	for _, f := range slices.Backward(h.faults) {
		if at := h.Start.Add(f.at); stream.End.After(at.Add(-time.Second)) && stream.Start.Before(at.Add(time.Second)) && h.isOwnedBy(u, f) {
			if f.action == scenario.Close {
				return "drained_owner"
			}
			return "lost_owner"
		}
	}
	return "other_owner"
}

func (h *host) addStreamFigures(u *user, incidents map[string][]incident) {
	fault, hasFault := h.findBridgeLoss()
	group := "other_owner"
	if h.losesOwner(u) {
		group = "lost_owner"
	}
	// A user who left before connecting again says nothing about how long it takes.
	if hasFault && u.started.Before(h.Start.Add(fault.at)) && (u.left.IsZero() || u.connectionTime > 0) {
		figure, seconds := "new_connection."+group, cmp.Or(u.connectionTime.Seconds(), math.Inf(1))
		incidents[figure] = append(incidents[figure], incident{u, h.Start.Add(fault.at), seconds})
		for _, prefix := range u.listPrefixes(figure) {
			h.addSample(prefix, "s", seconds)
		}
	}
	firstOpen := math.Inf(1)
	bytesByPhase := map[string]int64{}
	for _, stream := range u.streams {
		if !stream.Opened.IsZero() {
			firstOpen = min(firstOpen, stream.Opened.Sub(u.started).Seconds())
		}
		if stream.Label != connectionTestLabel && stream.IsBroken() {
			cause := h.findBreakCause(u, stream)
			for _, prefix := range u.listPrefixes("streams.broken." + cause) {
				h.addTotal(prefix, 1)
			}
			if cause == "other_owner" {
				h.logIncident("stream broken with a healthy owner", incident{u, stream.GetLastProgress(), stream.End.Sub(stream.GetLastProgress()).Seconds()})
			}
		}
		for _, delivery := range slices.Concat(stream.Up.Deliveries, stream.Down.Deliveries) {
			bytesByPhase[h.findPhaseAt(delivery.Time)] += delivery.ByteCount
		}
	}
	h.addTotal("streams.broken.other_owner", 0)
	h.addTotal("streams.broken."+group, 0)
	if !u.left.IsZero() {
		h.addShare(h.findPhaseAt(u.left)+".clients.left_unserved_share", math.IsInf(firstOpen, 1))
	}
	incidents["first_connection"] = append(incidents["first_connection"], incident{u, u.started, firstOpen})
	h.addSample("first_connection."+u.cohort.Name, "s", firstOpen)
	h.addSample("first_connection.by_class."+u.network.nat.GetClass().String(), "s", firstOpen)
	h.addSample("first_connection.by_nat."+u.network.nat.String(), "s", firstOpen)
	for index, phase := range h.plan.Phases {
		h.addTotal(phase.Name+".payload_mbit", 8*float64(bytesByPhase[phase.Name])/(h.plan.getPhaseEnd(index)-phase.Start).Seconds()/1e6)
	}
}
