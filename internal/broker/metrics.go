package broker

import (
	"net/url"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	metricPrefix = "pathfrost_broker_"
	// maxCountsPerReport bounds the weight of one request in the stage counts.
	maxCountsPerReport = 8
)

// metrics holds counters that are resolved in advance, since a lookup by label
// costs more than the rest of a match's bookkeeping. No label holds an address.
type metrics struct {
	offers        [signaling.KindCount][nat.ClassCount][signaling.ReasonCount]prometheus.Counter
	handOuts      [nat.ClassCount][nat.ClassCount]prometheus.Counter
	outcomes      [witnessCount][nat.ClassCount][nat.ClassCount][signaling.ResultCount]prometheus.Counter
	relayRefusals [signaling.ReasonCount]prometheus.Counter

	admissionRefusals [priorityCount][signaling.ReasonCount]prometheus.Counter
	stages            *prometheus.CounterVec

	hedges, stalePolls, confinedOffers, badRequests, wrongKeyRequests prometheus.Counter
	matchSeconds, refusalSeconds                                      prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: []float64{.0001, .00025, .0005, .001, .002, .003, .005, .007, .01, .015, .02, .03, .04, .05, .1, .25, 1, 2.5},
		})
	}
	m := &metrics{
		stages:           newCounters("client_stage_total", "Attempts that clients report, by stage, front and country.", "stage", "front", "country", "result"),
		hedges:           newCounters("hedges_total", "Offers given to a further relay.").WithLabelValues(),
		stalePolls:       newCounters("stale_polls_total", "Polls not held because they were old, replayed or of unknown age.").WithLabelValues(),
		confinedOffers:   newCounters("confined_offers_total", "Offers confined to their prefix's subset of relays by the disclosure limit.").WithLabelValues(),
		badRequests:      newCounters("bad_requests_total", "Requests that were malformed or failed authentication.").WithLabelValues(),
		wrongKeyRequests: newCounters("wrong_key_requests_total", "Requests sealed to another broker key.").WithLabelValues(),
		matchSeconds:     newHistogram("match_seconds", "Time from an offer's arrival to its answer, less the wait for relays."),
		refusalSeconds:   newHistogram("refusal_seconds", "Time from an offer's arrival to its refusal."),
	}
	m.resolveOfferCounters(
		newCounters("offers_total", "Opened offers by result: matched, or the reason of the refusal.", "kind", "client_class", "result"),
		newCounters("admission_refusals_total", "Requests refused before public-key work.", "priority", "reason"),
		newCounters("relay_refusals_total", "Registrations and polls that were refused.", "reason"),
	)
	m.resolvePairCounters(
		newCounters("hand_outs_total", "Offers given to a relay.", "client_class", "relay_class"),
		newCounters("match_outcomes_total", "Outcomes of matches. Every node counts each one whose witness is a bridge.", "witness", "client_class", "relay_class", "result"),
	)
	return m
}

func (m *metrics) resolveOfferCounters(offers, admissionRefusals, relayRefusals *prometheus.CounterVec) {
	for reason := range signaling.Reason(signaling.ReasonCount) {
		result := reason.String()
		if reason == signaling.ReasonNone {
			result = "matched"
		}
		isRelayReason := reason >= signaling.ReasonExcludedCountry
		if isRelayReason || reason == signaling.ReasonOverloaded || reason == signaling.ReasonRateLimited {
			m.relayRefusals[reason] = relayRefusals.WithLabelValues(result)
		}
		for index, name := range [priorityCount]string{"resume", "registration", "new", "spare"} {
			if reason == signaling.ReasonOverloaded || reason == signaling.ReasonRateLimited {
				m.admissionRefusals[index][reason] = admissionRefusals.WithLabelValues(name, result)
			}
		}
		for kind := range signaling.Kind(signaling.KindCount) {
			for class := range nat.Class(nat.ClassCount) {
				if !isRelayReason {
					m.offers[kind][class][reason] = offers.WithLabelValues(kind.String(), class.String(), result)
				}
			}
		}
	}
}

func (m *metrics) resolvePairCounters(handOuts, outcomes *prometheus.CounterVec) {
	for client := range nat.Class(nat.ClassCount) {
		for relay := range nat.Class(nat.ClassCount) {
			m.handOuts[client][relay] = handOuts.WithLabelValues(client.String(), relay.String())
			for by, name := range [witnessCount]string{"client", "relay", "bridge", "broker"} {
				for result := range signaling.Result(signaling.ResultCount) {
					m.outcomes[by][client][relay][result] = outcomes.WithLabelValues(name, client.String(), relay.String(), result.String())
				}
			}
		}
	}
}

// countStages adds a client's report. Only listed fronts and known stages become labels.
func (m *metrics) countStages(counts []signaling.StageCount, listed *directory.Directory, country string) {
	for _, count := range counts {
		front := ""
		if count.Stage == signaling.StageFront {
			front = findFrontName(listed, count.Front)
		}
		if count.Stage < signaling.StageTotal {
			m.stages.WithLabelValues(count.Stage.String(), front, country, "success").Add(float64(min(count.Successes, maxCountsPerReport)))
			m.stages.WithLabelValues(count.Stage.String(), front, country, "failure").Add(float64(min(count.Failures, maxCountsPerReport)))
		}
	}
}

func findFrontName(listed *directory.Directory, id uint32) string {
	for _, front := range listed.Fronts {
		if signaling.GetFrontID(front.URL) != id {
			continue
		}
		if parsed, err := url.Parse(front.URL); err == nil {
			return parsed.Host
		}
	}
	return "unlisted"
}

// registerGauges exports this node's part of the pool. Sum over nodes for the whole.
func (b *Broker) registerGauges(registry prometheus.Registerer) {
	addGauge := func(name, help string, labels prometheus.Labels, read func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels}, func() float64 {
			b.lock()
			defer b.unlock()
			return float64(read())
		}))
	}
	for class := range nat.Class(nat.ClassCount) {
		labels := prometheus.Labels{"class": class.String()}
		addGauge("relays", "Relays whose poll this node holds.", labels, func() int { return b.pool.relayCount[class] })
		addGauge("slots", "Capacity of those relays.", labels, func() int { return b.pool.capacity[class] })
		addGauge("free_slots", "Free slots of those relays.", labels, func() int {
			freeSlots := &b.pool.freeSlots[class]
			return freeSlots[rankNormal] + freeSlots[rankLastResort] + freeSlots[rankResumeOnly]
		})
		addGauge("scarcity_percent", "Share of sessions asked to release their spares on this class.", labels, func() int {
			return int(b.demand.scarcity[class]) * 100 / 255
		})
	}
	addGauge("active_offers", "Offers that this node is the home of.", nil, func() int { return len(b.offers) })
	addGauge("live_peers", "Other broker nodes that this node reaches in both directions.", nil, b.countLivePeers)
	addGauge("expected_peers", "Other broker nodes in the manifest.", nil, func() int { return b.getKeys().brokerCount - 1 })
	addGauge("live_bridges", "Bridges that report to this node.", nil, func() int { return len(b.bridges) })
}
