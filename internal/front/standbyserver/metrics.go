package standbyserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pathfrost.org/pathfrost/internal/front/budget"
)

// These refusals are the server's own, beside those of budget.Refusal.
const refusalOverload, refusalNoBridge = "overload", "no_bridge"

// serverMetrics has only fixed label values.
type serverMetrics struct {
	sentBytes, receivedBytes, drops prometheus.Counter
	refusals                        *prometheus.CounterVec
}

// Summary is what `pathfrost status` shows of a front's standby.
type Summary struct {
	IsEnabled                                        bool
	CarrierCount, ResponsiveBridgeCount, BridgeCount int
	UsedBytes, MonthlyBytes                          int64
	Stage                                            budget.Stage
}

// GetSummary returns the current figures.
func (s *Server) GetSummary() Summary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	grant := s.grant.Load()
	summary := Summary{
		IsEnabled: grant != nil && grant.IsEnabled, CarrierCount: s.openCount, BridgeCount: len(s.bridges),
		UsedBytes: s.budget.GetUsage().ByteCount, MonthlyBytes: s.options.getLimits().MonthlyBytes, Stage: s.budget.GetStage(),
	}
	for _, link := range s.bridges {
		if link.isResponsive() {
			summary.ResponsiveBridgeCount++
		}
	}
	return summary
}

func (s *Server) registerMetrics() {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("pathfrost_front_standby_", s.options.Registry))
	addGauge := func(name, help string, getValue func(Summary) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(s.GetSummary())) })
	}
	addGauge("carriers", "Open standby carriers.", func(summary Summary) int64 { return int64(summary.CarrierCount) })
	addGauge("bridges", "Bridges that the standby should reach; 0 while it is off.", func(summary Summary) int64 { return int64(summary.BridgeCount) })
	addGauge("responsive_bridges", "Bridges whose heartbeats arrive.", func(summary Summary) int64 { return int64(summary.ResponsiveBridgeCount) })
	addGauge("used_bytes", "The standby's volume in this calendar month.", func(summary Summary) int64 { return summary.UsedBytes })
	addGauge("monthly_bytes", "The setting standby.monthly_gb.", func(summary Summary) int64 { return summary.MonthlyBytes })
	byteCounts := factory.NewCounterVec(prometheus.CounterOpts{Name: "bytes_total", Help: "Standby bytes with their headers, by direction."}, []string{"direction"})
	s.metrics = serverMetrics{
		sentBytes: byteCounts.WithLabelValues("sent"), receivedBytes: byteCounts.WithLabelValues("received"),
		drops:    factory.NewCounter(prometheus.CounterOpts{Name: "drops_total", Help: "Datagrams dropped beyond a carrier's share or queue."}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Refused standby carriers, by limit."}, []string{"reason"}),
	}
	for _, reason := range []string{refusalOverload, refusalNoBridge} {
		s.metrics.refusals.WithLabelValues(reason)
	}
	for refusal := budget.RefusalVolume; refusal <= budget.RefusalPrefix; refusal++ {
		s.metrics.refusals.WithLabelValues(refusal.String())
	}
}
