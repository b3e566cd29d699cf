package httpserver

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
)

// RegisterMetrics exports the use of the memory budget and the certificates' expiry.
func (s *Server) RegisterMetrics(registry prometheus.Registerer) {
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pathfrost_http_memory_budget_used_ratio", Help: "Share of the memory budget that connections hold."},
			func() float64 {
				usage := s.budget.GetUsage()
				return float64(usage.UsedBytes) / float64(usage.LimitBytes)
			}),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "pathfrost_http_evictions_total", Help: "Connections closed to stay within the memory budget."},
			func() float64 { return float64(s.budget.GetUsage().EvictionCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pathfrost_certificate_expiry_timestamp_seconds", Help: "When the first TLS certificate expires; +Inf without one."},
			s.getFirstExpiry),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pathfrost_certificate_files_invalid", Help: "1 while tls.certificate_file and tls.key_file cannot be loaded."},
			func() float64 {
				if s.HasInvalidCertificateFiles() {
					return 1
				}
				return 0
			}),
	)
}

func (s *Server) getFirstExpiry() float64 {
	first := math.Inf(1)
	if s.listCertificates != nil {
		for _, certificate := range s.listCertificates() {
			first = min(first, float64(certificate.Leaf.NotAfter.Unix()))
		}
	}
	return first
}
