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
	userByOffer, offers := map[string]*user{}, map[string]bool{}
	users = slices.DeleteFunc(users, func(u *user) bool { return u.started.IsZero() })
	for _, u := range users {
		events := u.log.listEvents()
		record.Nodes = append(record.Nodes, &analysis.Node{Name: u.name, Cohort: u.cohort.Name, Role: scenario.Client, Started: u.started, Events: events})
		for _, event := range events {
			if event.Message == "offer_sent" {
				userByOffer[event.Offer], offers[event.Offer] = u, true
			}
		}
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

	stalls, violations := analysis.AnalyzeShard(record)
	h.addViolations(violations)
	lastLoss := record.End.Add(-stallMargin)
	// The outage of a session that loses its owner would extend its last stalls.
	losesOwner := map[string]bool{}
	if fault, exists := h.plan.findBridgeFault(); exists {
		lastLoss = h.Start.Add(fault.At - stallMargin)
		for _, u := range users {
			losesOwner[u.name] = h.isOwnedBy(u, fault)
		}
	}
	for _, stall := range stalls {
		for _, group := range stall.Groups {
			if !strings.Contains(group, ".by_") && stall.Time.Before(lastLoss) && !losesOwner[stall.Client] {
				h.addSample(h.findPhaseAt(stall.Time)+"."+group, "s", stall.Seconds)
			}
		}
	}
	streamsByUser := map[string][]*history.Stream{}
	for index := range streams.Streams {
		stream := &streams.Streams[index]
		streamsByUser[stream.Client] = append(streamsByUser[stream.Client], stream)
	}
	for _, u := range users {
		h.countClass("clients", u.network.class, &u.log)
		h.addEventFigures(u)
		h.addStreamFigures(u, streamsByUser[u.name])
	}
	return nil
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
	if relay.Lost.IsZero() {
		return
	}
	loss := analysis.Loss{Time: relay.Lost, Relay: node, Kind: relay.Kind, Shares: map[string]float64{}}
	for _, event := range relay.Events {
		if u := userByOffer[event.Offer]; u != nil {
			loss.Shares[u.name] = u.getShare(address, relay.Ports, int32(relay.Lost.Sub(h.Start).Seconds()))
		}
	}
	record.Losses = append(record.Losses, loss)
}

// getShare returns the fraction of the user's UDP bytes, in the whole seconds
// before lossSecond, that it exchanged with the given ports.
func (u *user) getShare(address netip.Addr, ports []uint16, lossSecond int32) float64 {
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
		return 1 // With no evidence, the loss counts.
	}
	return relayBytes / totalBytes
}

// isOwnedBy reports whether the user's newest session at the fault was on its node.
func (h *host) isOwnedBy(u *user, fault Fault) (isOwned bool) {
	for _, event := range u.log.listEvents() {
		if event.Message == "session_created" && event.Time.Before(h.Start.Add(fault.At+connectionTestDelay)) {
			isOwned = event.Owner == fault.Node
		}
	}
	return isOwned
}

// addFaults tells the checker of the faults. A bridge's fault excuses only the
// sessions that it owned.
func (h *host) addFaults(record *analysis.Record, users []*user) {
	for _, fault := range h.plan.Faults {
		// Hosts' clocks and external faults are not exact.
		start := h.Start.Add(fault.At - time.Second)
		if strings.HasPrefix(fault.Node, "broker") {
			record.History.Faults = append(record.History.Faults, history.Fault{Kind: history.BrokerFault, Start: start})
			continue
		}
		for _, u := range users {
			if h.isOwnedBy(u, fault) {
				record.History.Faults = append(record.History.Faults, history.Fault{Kind: history.EndpointFault, Client: u.name, Start: start})
			}
		}
	}
}

func (h *host) addEventFigures(u *user) {
	events := u.log.listEvents()
	for _, event := range events {
		phase := h.findPhaseAt(event.Time)
		switch event.Message {
		case "offer_sent":
			h.addTotal(phase+".offers."+event.Kind, 1)
		case "offer_refused":
			h.addTotal(phase+".offers.refused."+event.Reason, 1)
		case "offer_failed":
			h.addTotal(phase+".offers.failed", 1)
		case "match_failed":
			h.addTotal(phase+".matches.failed."+strings.ReplaceAll(event.Stage, " ", "_"), 1)
		}
	}
	for index, phase := range h.plan.Phases {
		end := h.Start.Add(h.plan.getPhaseEnd(index) - time.Second)
		attached := map[string]bool{}
		for _, event := range events {
			if event.Message == "path_attached" && event.Time.Before(end) {
				attached[event.Match] = true
			} else if event.Message == "match_ended" && event.Time.Before(end) {
				delete(attached, event.Match)
			}
		}
		if u.started.Before(end) {
			h.addTotal(phase.Name+".clients.started", 1)
			h.addTotal(phase.Name+".clients.with_relay", float64(min(len(attached), 1)))
			h.addTotal(phase.Name+".clients.matches", float64(len(attached)))
		}
	}
}

func (h *host) addStreamFigures(u *user, streams []*history.Stream) {
	fault, hasFault := h.plan.findBridgeFault()
	group := "other_owner"
	if hasFault && h.isOwnedBy(u, fault) {
		group = "lost_owner"
	}
	if hasFault && u.started.Before(h.Start.Add(fault.At)) {
		h.addSample("new_connection."+group, "s", cmp.Or(u.connectionTime.Seconds(), math.Inf(1)))
	}
	firstOpen := math.Inf(1)
	bytesByPhase := map[string]int64{}
	for _, stream := range streams {
		if !stream.Opened.IsZero() {
			firstOpen = min(firstOpen, stream.Opened.Sub(u.started).Seconds())
		}
		if stream.Label == mainLabel && stream.IsBroken() {
			h.addTotal("streams.broken."+group, 1)
		}
		for _, delivery := range slices.Concat(stream.Up.Deliveries, stream.Down.Deliveries) {
			bytesByPhase[h.findPhaseAt(delivery.Time)] += delivery.ByteCount
		}
	}
	h.addTotal("streams.broken."+group, 0)
	h.addSample("first_connection."+u.cohort.Name, "s", firstOpen)
	for index, phase := range h.plan.Phases {
		h.addTotal(phase.Name+".payload_mbit", 8*float64(bytesByPhase[phase.Name])/(h.plan.getPhaseEnd(index)-phase.Start).Seconds()/1e6)
	}
}
