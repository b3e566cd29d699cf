package scale

import (
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/analysis"
	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay/native"
	"pathfrost.org/pathfrost/internal/signaling/transport"
)

const (
	// blackholeDuration keeps a silent relay's sockets open for longer than a poll is held.
	blackholeDuration = 25 * time.Second
	// shutdownDelay is how long relays and servers outlast the run, so that client
	// hosts can end their streams and fetch the relays' records.
	shutdownDelay = 20 * time.Second
)

// relayRecord is one relay's life, as a client host needs it.
type relayRecord struct {
	Name     string
	Capacity int
	Events   []analysis.Event
	// Lost is zero if the relay outlived the run.
	Lost time.Time
	Kind scenario.Action
	// Ports were open when it was lost.
	Ports []uint16
}

func (r relayRecord) toNode() *analysis.Node {
	return &analysis.Node{Name: r.Name, Role: scenario.Relay, Capacity: r.Capacity, Events: r.Events, Impaired: r.Lost, Stopped: r.Lost}
}

// relayHost runs this host's relays.
type relayHost struct {
	*host
	// mutex guards relays, and the record of each.
	mutex  sync.Mutex
	relays []*runningRelay
}

// runningRelay is one relay, from its start.
type runningRelay struct {
	record  relayRecord
	cohort  string
	network *peerNetwork
	log     eventLog
	// losses receives the events that end the relay.
	losses chan relayLoss
}

type relayLoss struct {
	kind       scenario.Action
	isReplaced bool
}

func (h *host) runRelays(ctx context.Context, hostIndex int) error {
	r := &relayHost{host: h}
	listener, err := net.Listen("tcp", net.JoinHostPort(h.Address, fmt.Sprint(h.hosts.BasePort)))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(r.serveRecords), ReadHeaderTimeout: shutdownDelay}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, cohort := range h.plan.Relays {
		// A cohort's proportions are exact over all hosts, so each draws all of it.
		random := h.newRandom("cohort " + cohort.Name)
		routers, capacities, sites := cohort.NAT.Assign(cohort.Count, random), cohort.Capacity.Assign(cohort.Count, random), cohort.Site.Assign(cohort.Count, random)
		settings, _ := h.plan.getRelaySettings(cohort) // ReadScenario has checked them.
		for index := hostIndex; index < cohort.Count; index += len(h.hosts.Relays) {
			settings.Capacity, settings.Site = cmp.Or(capacities[index], history.MaxMatchesPerRelay), sites[index]
			go r.maintainRelay(ctx, cohort, scenario.GetNodeName(cohort.Name, index), routers[index], settings)
		}
	}
	for index, event := range h.plan.Timeline {
		if h.plan.isRelayTarget(event.Target) {
			go r.applyEvent(ctx, index, event, hostIndex)
		}
	}
	if !h.waitUntil(ctx, h.plan.Duration+shutdownDelay) {
		return ctx.Err()
	}
	record := &analysis.Record{Start: h.Start, End: time.Now()}
	for _, relay := range r.listRecords() {
		record.Nodes = append(record.Nodes, relay.toNode())
		if !relay.Lost.IsZero() {
			h.addTotal(h.findPhaseAt(relay.Lost)+".relays.lost", 1)
		}
	}
	_, violations := analysis.AnalyzeShard(record)
	h.addViolations(violations)
	return nil
}

func (r *relayHost) listRecords() []relayRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records := make([]relayRecord, len(r.relays))
	for index, relay := range r.relays {
		records[index] = relay.record
		records[index].Events = relay.log.listEvents()
	}
	return records
}

// applyEvent ends this host's share of the event's relays.
func (r *relayHost) applyEvent(ctx context.Context, eventIndex int, event scenario.Event, hostIndex int) {
	at := scenario.DrawDuration(event.At, r.newRandom(fmt.Sprint("event ", eventIndex)), 0)
	if event.Count > 0 {
		event.Count = getShare(event.Count, hostIndex, len(r.hosts.Relays))
		if event.Count == 0 {
			return
		}
	}
	if at >= r.plan.Duration || !r.waitUntil(ctx, at) {
		return
	}
	r.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(r.relays), func(relay *runningRelay) bool {
		return !relay.record.Lost.IsZero() || (event.Target != relay.cohort && event.Target != string(scenario.Relay))
	})
	r.mutex.Unlock()
	random := r.newRandom(fmt.Sprint("event ", eventIndex, " host ", hostIndex))
	targets := scenario.SelectTargets(event, random, candidates, func(relay *runningRelay) (nat.Class, int) {
		return relay.network.nat.GetClass(), analysis.CountMatches(relay.log.listEvents())
	})
	for index, relay := range targets {
		r.waitUntil(ctx, at+event.GetTargetDelay(index, len(targets)))
		select {
		case relay.losses <- relayLoss{event.Action.Draw(random), !event.NoReplacement}:
		default: // Another event has already ended it.
		}
	}
}

// serveRecords takes a set of offer IDs, and returns the relays that answered them
// with the events of those matches.
func (r *relayHost) serveRecords(writer http.ResponseWriter, request *http.Request) {
	var offers map[string]bool
	if err := gob.NewDecoder(request.Body).Decode(&offers); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	var selected []relayRecord
	for _, relay := range r.listRecords() {
		var events []analysis.Event
		for _, event := range relay.Events {
			if offers[event.Offer] || slices.ContainsFunc(events, func(earlier analysis.Event) bool { return earlier.Match == event.Match }) {
				events = append(events, event)
			}
		}
		relay.Events = events
		if len(events) > 0 {
			selected = append(selected, relay)
		}
	}
	_ = gob.NewEncoder(writer).Encode(selected)
}

// maintainRelay runs one relay after another, until one is not replaced or the run ends.
func (r *relayHost) maintainRelay(ctx context.Context, cohort scenario.RelayCohort, name string, router scenario.NAT, settings native.Config) {
	random, site := r.newRandom(name), settings.Site
	start := scenario.DrawDuration(cohort.Start, random, 0)
	for generation := 1; r.waitUntil(ctx, start); generation++ {
		relay := &runningRelay{
			record: relayRecord{Name: fmt.Sprint(name, ".", generation), Capacity: settings.Capacity}, cohort: cohort.Name,
			network: r.newPeerNetwork(cohort.Cohort, router, random), losses: make(chan relayLoss, 1),
		}
		settings.Site = cmp.Or(site, cohort.DrawSite(random), name)
		stop, err := r.startRelay(ctx, settings, relay.network, &relay.log, random)
		if err != nil {
			r.addFailure(err)
			return
		}
		r.mutex.Lock()
		r.relays = append(r.relays, relay)
		r.mutex.Unlock()

		loss := relayLoss{cmp.Or(cohort.Loss.Draw(random), scenario.Close), true}
		select {
		case <-ctx.Done():
			return
		case loss = <-relay.losses:
		case <-time.After(scenario.DrawDuration(cohort.Lifetime, random, r.plan.Duration)):
		}
		if time.Since(r.Start) >= r.plan.Duration {
			return
		}
		r.mutex.Lock()
		relay.record.Lost, relay.record.Kind, relay.record.Ports = time.Now(), loss.kind, relay.network.listOpenPorts()
		r.mutex.Unlock()
		if loss.kind == scenario.Blackhole {
			relay.network.isBlackholed.Store(true)
			time.AfterFunc(blackholeDuration, stop)
		} else {
			stop()
		}
		if !loss.isReplaced || !cohort.ReplaceAfter.IsSet() {
			return
		}
		start = time.Since(r.Start) + scenario.DrawDuration(cohort.ReplaceAfter, random, 0)
	}
}

// startRelay returns a function that makes the relay announce its exit and stop.
func (r *relayHost) startRelay(ctx context.Context, settings native.Config, network *peerNetwork, log *eventLog, random *rand.Rand) (func(), error) {
	settings.StateDirectory, settings.Link, settings.AllowPrivateCandidates = "", r.drawLink(random), true
	link, err := directory.ParseLink(settings.Link)
	if err != nil {
		return nil, err
	}
	fronts := transport.NewRelay(directory.NewStore(link, nil, nil), transport.Options{DialContext: network.dialFront})
	options := native.Options{Logger: log.newLogger(), Network: network, Transport: fronts}
	if !network.nat.HasRouter() {
		options.ListenTCP = network.listenOverLink
	}
	relay, err := native.New(settings, options)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	go func() {
		relay.Run(ctx)
		_ = fronts.Close()
		r.countClass("relays", network.nat.GetClass(), log)
	}()
	return stop, nil
}

// countClass counts whether the class that a peer last measured is its real one.
func (h *host) countClass(role string, actual nat.Class, log *eventLog) {
	measured := nat.Unknown.String()
	for _, event := range log.listEvents() {
		if event.Message == "nat_classified" {
			measured = event.Class
		}
	}
	h.addTotal(fmt.Sprintf("%s.%s.measured_as.%s", role, actual, measured), 1)
}
