package native

import (
	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/relay"
)

func registerMetrics(registry *prometheus.Registry, getStatus func() relay.Status) {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("pathfrost_relay_"+name, help, labels, nil)
	}
	state := describe("state", "Always 1, labelled with the current state and NAT class.", "state", "nat_class")
	matches := describe("matches", "Slots in use, pending matches included.")
	clients := describe("clients", "Matches that join a client to a bridge that answers.")
	served := describe("clients_served_total", "Matches that joined a client to a bridge.")
	relayed := describe("bytes_total", "Bytes forwarded in either direction.")
	today := describe("daily_bytes", "Bytes counted towards the daily limit.")
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		status := getStatus()
		metrics <- prometheus.MustNewConstMetric(state, prometheus.GaugeValue, 1, string(status.State), status.NATClass.String())
		metrics <- prometheus.MustNewConstMetric(matches, prometheus.GaugeValue, float64(status.MatchCount))
		metrics <- prometheus.MustNewConstMetric(clients, prometheus.GaugeValue, float64(status.ClientCount))
		metrics <- prometheus.MustNewConstMetric(served, prometheus.CounterValue, float64(status.ServedCount))
		metrics <- prometheus.MustNewConstMetric(relayed, prometheus.CounterValue, float64(status.RelayedBytes))
		metrics <- prometheus.MustNewConstMetric(today, prometheus.GaugeValue, float64(status.Usage.Bytes))
	}))
}
