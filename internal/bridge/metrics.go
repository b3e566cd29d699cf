package bridge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pathfrost.org/pathfrost/internal/netutil/protocol"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// refusal is the reason that a carrier or one of its channels did not become a path.
type refusal string

const (
	refusalNone             refusal = ""
	refusalEvicted          refusal = "evicted" // too many connections without a token
	refusalNoToken          refusal = "no_token"
	refusalInvalidToken     refusal = "invalid_token"
	refusalTokenLimit       refusal = "token_limit"
	refusalNoPreamble       refusal = "no_preamble" // usually a match whose ICE failed
	refusalMalformed        refusal = "malformed"
	refusalVersion          refusal = "version"
	refusalOwnerUnreachable refusal = "owner_unreachable"
	refusalDraining         refusal = "draining"
	refusalOverloaded       refusal = "overloaded"
	refusalHandshake        refusal = "handshake" // abandoned, replayed or not authentic
	refusalUnknownSession   refusal = "unknown_session"
	refusalPathLimit        refusal = "path_limit"
	refusalRevoked          refusal = "revoked"
)

func getRefusal(status path.Status) refusal {
	switch status {
	case path.StatusUnsupportedVersion:
		return refusalVersion
	case path.StatusOwnerUnreachable:
		return refusalOwnerUnreachable
	case path.StatusDraining:
		return refusalDraining
	case path.StatusOverloaded:
		return refusalOverloaded
	case path.StatusUnknownSession:
		return refusalUnknownSession
	case path.StatusMalformed:
		return refusalMalformed
	default:
		return refusalHandshake
	}
}

// routeKind says where a channel was passed to, or came from.
type routeKind string

const (
	routeNone       routeKind = ""
	routeDirect     routeKind = "direct"
	routeForwarded  routeKind = "forwarded"
	routeReceived   routeKind = "received"
	routeStandby    routeKind = "standby"
	routeGeneration routeKind = "other_process"
)

// nodeMetrics has only fixed label values, so it can hold no address or destination.
type nodeMetrics struct {
	counters                                                                          *counterSet
	carriers, denyListEntries, denyListInvalid                                        prometheus.Gauge
	sessionsCreated, sparesClosed, sentBytes, receivedBytes, reinjected, forwardDrops prometheus.Counter
	spoolRefusals                                                                     prometheus.Counter
	routes, refusals, dials, datagrams, sessionsEnded, versionMismatches              *prometheus.CounterVec
}

func (m *nodeMetrics) countRefusal(reason refusal) { m.refusals.WithLabelValues(string(reason)).Inc() }

func (m *nodeMetrics) countRoute(kind routeKind) {
	if kind != routeNone {
		m.routes.WithLabelValues(string(kind)).Inc()
	}
}

func (m *nodeMetrics) countMismatch(mismatch *protocol.MismatchError) {
	requester := "older"
	if mismatch.IsLocalOutdated() {
		requester = "newer"
	}
	m.versionMismatches.WithLabelValues(requester).Inc()
}

// newMetrics returns metrics that cover all generations of the node.
func newMetrics(registry prometheus.Registerer, n *node) *nodeMetrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("pathfrost_bridge_", registry))
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counters := newCounterSet()
	addCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		options := prometheus.CounterOpts{Name: name, Help: help}
		vector := factory.NewCounterVec(options, labels)
		counters.addVector(name, vector)
		return vector
	}
	newCounter := func(name, help string) prometheus.Counter { return addCounter(name, help).WithLabelValues() }
	newVector := func(name, help, label string, initialValues ...string) *prometheus.CounterVec {
		vector := addCounter(name, help, label)
		for _, value := range initialValues {
			vector.WithLabelValues(value)
		}
		return vector
	}
	addGaugeFunc := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGaugeFunc("sessions", "Sessions that this node owns.", func() int64 { return int64(n.owner.sessions.countSessions()) + n.otherUsage.Load().SessionCount })
	addGaugeFunc("streams", "Streams that are dialing or open.", func() int64 { return n.owner.streamCount.Load() + n.otherUsage.Load().StreamCount })
	addGaugeFunc("paths", "Paths of this node's sessions.", func() int64 { return n.owner.pathCount.Load() + n.otherUsage.Load().PathCount })
	addGaugeFunc("old_processes", "Processes that an upgrade has replaced and that still run.", func() int64 { return n.otherUsage.Load().ProcessCount })
	addGaugeFunc("memory_bytes", "Memory in use by all of the node's processes, without garbage.", n.capacity.getMemoryBytes)
	addGaugeFunc("load_percent", "Use of the scarcest of sessions, descriptors and memory; new sessions stop near 100.", func() int64 { return int64(n.owner.getLoadPercent()) })
	addGaugeFunc("buffer_bytes", "Bytes in stream buffers.", n.owner.bufferBudget.UsedBytes)
	addGaugeFunc("spool_bytes", "Bytes read from destinations ahead of slow readers, or reserved for that.", n.owner.spoolBudget.UsedBytes)
	addFlagFunc := func(name, help string, isSet func() bool) {
		addGaugeFunc(name, help, func() int64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlagFunc("draining", "1 after SIGTERM.", func() bool { return n.drainDeadline.Load() != nil })
	addFlagFunc("overloaded", "1 while this node's CPU or link is its sessions' bottleneck.", func() bool { return n.owner.isOverloaded() || n.otherUsage.Load().OverloadedCount > 0 })
	addFlagFunc("accept_sessions", "The value of accept_sessions in force.", func() bool { return n.settings.Load().AcceptSessions })
	addGaugeFunc("fair_share_bytes_per_second", "The download rate to which each session is held while the node is overloaded; otherwise 0.", n.owner.fairShare.Load)
	addFlagFunc("exit_healthy", "0 while no exit address reaches any of exit_canaries.", n.owner.exit.IsHealthy)
	addFlagFunc("impaired", "1 while this node's network or name servers are so much worse than another node's that new connections move.", n.owner.isImpaired)
	addFlagFunc("lacks_window_shrinking", "1 unless net.ipv4.tcp_shrink_window is 1.", lacksWindowShrinking)
	addGaugeFunc("exit_canaries", "Entries of exit_canaries in force.", func() int64 { return int64(len(n.settings.Load().ExitCanaries)) })
	addGaugeFunc("exit_addresses_failing", "Exit addresses that reach no canary.", func() int64 { return int64(n.owner.exit.CountFailingAddresses()) })
	payload := newVector("payload_bytes_total", "Stream bytes, each counted once.", "direction")
	return &nodeMetrics{
		carriers:        newGauge("carriers", "Relays' open WebSockets."),
		counters:        counters,
		denyListEntries: newGauge("deny_list_entries", "Entries of the deny list in force."),
		denyListInvalid: newGauge("deny_list_invalid", "1 while deny_list_file cannot be loaded, or an entry of the deny list denies nothing."),
		forwardDrops:    newCounter("forward_drops_total", "Datagrams dropped because a link to another bridge was congested."),
		sessionsCreated: newCounter("sessions_created_total", "Sessions created."),
		spoolRefusals:   newCounter("spool_refusals_total", "Periods of 5 s in which a slow reader's spool had no memory, so that its origin may time out."),
		sparesClosed:    newCounter("spares_closed_total", "Matches closed because relays were scarce."),
		reinjected:      newCounter("reinjected_bytes_total", "Bytes sent again because their path was late or lost."),
		sentBytes:       payload.WithLabelValues("download"),
		receivedBytes:   payload.WithLabelValues("upload"),
		routes:          newVector("carriers_total", "Channels of carriers, by route.", "route", "direct", "forwarded", "received"),
		refusals: newVector("carrier_refusals_total", "Carriers and channels that did not become paths.", "reason",
			string(refusalInvalidToken), string(refusalOwnerUnreachable), string(refusalOverloaded)),
		dials:             newVector("dials_total", "Streams by the result of their dial.", "result", "connected", "denied", "limit", "ports_exhausted"),
		datagrams:         newVector("udp_datagrams_total", "UDP datagrams of applications, by outcome.", "outcome", "sent", "received", "denied", "limit"),
		versionMismatches: newVector("other_version_requests_total", "Channels of clients with another protocol version.", "requester"),
		sessionsEnded:     newVector("sessions_ended_total", "Sessions ended.", "reason", "closed", "timeout"),
	}
}
