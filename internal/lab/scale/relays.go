package scale

import (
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
	"pathfrost.org/pathfrost/internal/lab/traffic"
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
	Name   string
	Events []analysis.Event
	// Lost is zero if the relay outlived the run.
	Lost time.Time
	Kind scenario.Action
	// Ports were open when it was lost.
	Ports []uint16
}

func (r relayRecord) toNode() *analysis.Node {
	return &analysis.Node{Name: r.Name, Role: scenario.Relay, Capacity: history.MaxMatchesPerRelay, Events: r.Events, Impaired: r.Lost, Stopped: r.Lost}
}

// relayHost holds the records of this host's relays.
type relayHost struct {
	*host
	// mutex guards records and logs, which have the same indexes.
	mutex   sync.Mutex
	records []relayRecord
	logs    []*eventLog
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
		for index := range h.plan.getShare(cohort.Cohort, hostIndex, len(h.hosts.Relays)) {
			go r.maintainRelay(ctx, cohort, formatPeerName(cohort.Cohort, hostIndex, index))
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
	records := slices.Clone(r.records)
	for index := range records {
		records[index].Events = r.logs[index].listEvents()
	}
	return records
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
		if relay.Events = events; len(events) > 0 {
			selected = append(selected, relay)
		}
	}
	_ = gob.NewEncoder(writer).Encode(selected)
}

// maintainRelay runs one relay after another until the cohort vanishes or ctx ends.
func (r *relayHost) maintainRelay(ctx context.Context, cohort RelayCohort, name string) {
	random := r.newRandom(name)
	never := r.plan.Duration + 2*shutdownDelay
	class, vanishTime := cohort.NAT.Draw(random), scenario.DrawDuration(cohort.Vanish, random, never)
	now := scenario.DrawDuration(cohort.Start, random, 0)
	for generation := 0; now < vanishTime && r.waitUntil(ctx, now); generation++ {
		network := newPeerNetwork(class)
		log := &eventLog{}
		stop, err := r.startRelay(ctx, fmt.Sprint(cohort.Name, "-", random.IntN(max(cohort.SiteCount, 1))), network, log, random)
		if err != nil {
			r.addFailure(err)
			return
		}
		r.mutex.Lock()
		recordIndex := len(r.records)
		r.records, r.logs = append(r.records, relayRecord{Name: fmt.Sprint(name, ".", generation)}), append(r.logs, log)
		r.mutex.Unlock()

		if now = min(now+scenario.DrawDuration(cohort.Lifetime, random, never), vanishTime); now >= r.plan.Duration || !r.waitUntil(ctx, now) {
			return
		}
		kind, stopDelay := scenario.Close, time.Duration(0)
		if random.Float64() < cohort.SilentShare {
			kind, stopDelay = scenario.Blackhole, blackholeDuration
		}
		r.mutex.Lock()
		record := &r.records[recordIndex]
		record.Lost, record.Kind, record.Ports = time.Now(), kind, network.listOpenPorts()
		r.mutex.Unlock()
		network.isBlackholed.Store(kind == scenario.Blackhole)
		go func() {
			traffic.Sleep(ctx, stopDelay)
			stop()
		}()
	}
}

// startRelay returns a function that makes the relay announce its exit and stop.
func (r *relayHost) startRelay(ctx context.Context, site string, network *peerNetwork, log *eventLog, random *rand.Rand) (func(), error) {
	settings := native.DefaultConfig()
	settings.StateDirectory, settings.Link, settings.Site, settings.AllowPrivateCandidates = "", r.drawLink(random), site, true
	link, err := directory.ParseLink(settings.Link)
	if err != nil {
		return nil, err
	}
	fronts := transport.NewRelay(directory.NewStore(link, nil, nil), transport.Options{DialContext: network.dialFront})
	relay, err := native.New(settings, native.Options{Logger: log.newLogger(), Network: network, Transport: fronts})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	go func() {
		relay.Run(ctx)
		_ = fronts.Close()
		r.countClass("relays", network.class, log)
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
