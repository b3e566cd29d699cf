package standbyserver

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pathfrost.org/pathfrost/internal/front/budget"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
)

// These refusals are the server's own, beside those of budget.Refusal.
const refusalOverload, refusalNoBridge, refusalPrecaution, refusalStarved = "overload", "no_bridge", "has_relay", "starved"

// serverMetrics has only fixed label values.
type serverMetrics struct {
	sentBytes, receivedBytes, drops prometheus.Counter
	refusals                        *prometheus.CounterVec
}

// GetStatus returns the current figures.
func (s *Server) GetStatus() frontcheck.StandbyStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := frontcheck.StandbyStatus{
		State: s.getState(), CarrierCount: s.openCount, BridgeCount: len(s.bridges),
		UsedBytes: s.budget.GetUsage().ByteCount, MonthlyBytes: s.options.getLimits().MonthlyBytes,
	}
	for _, link := range s.bridges {
		if link.isResponsive() {
			status.ResponsiveBridgeCount++
		}
	}
	return status
}

// getState needs s.mutex.
func (s *Server) getState() string {
	switch grant := s.grant.Load(); {
	case grant == nil:
		return frontcheck.StandbyNoGrant
	case !grant.IsEnabled:
		return frontcheck.StandbyOff
	}
	return [...]string{budget.StageOpen: frontcheck.StandbyOpen, budget.StageReserve: frontcheck.StandbyReserve, budget.StageSpent: frontcheck.StandbySpent}[s.budget.GetStage()]
}

func (s *Server) registerMetrics() {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("pathfrost_front_standby_", s.options.Registry))
	addGauge := func(name, help string, getValue func(frontcheck.StandbyStatus) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(s.GetStatus())) })
	}
	addGauge("carriers", "Open standby carriers.", func(status frontcheck.StandbyStatus) int64 { return int64(status.CarrierCount) })
	addGauge("bridges", "Bridges that the standby should reach; 0 while it is off.", func(status frontcheck.StandbyStatus) int64 { return int64(status.BridgeCount) })
	addGauge("responsive_bridges", "Bridges whose heartbeats arrive.", func(status frontcheck.StandbyStatus) int64 { return int64(status.ResponsiveBridgeCount) })
	addGauge("used_bytes", "The standby's volume in this calendar month.", func(status frontcheck.StandbyStatus) int64 { return status.UsedBytes })
	addGauge("monthly_bytes", "The setting standby.monthly_gb.", func(status frontcheck.StandbyStatus) int64 { return status.MonthlyBytes })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "spacing_seconds", Help: "How far apart each carrier's requests are kept, for lack of CPU time."}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.throttle.spacing.Seconds()
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "spare_rate_bytes", Help: "Bytes a second from which users keep a spare relay, to save the volume; +Inf while that suffices."}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if advice := s.budget.GetAdvice(time.Now()); advice.NeedsSpare {
			return advice.SpareRate
		}
		return math.Inf(1)
	})
	byteCounts := factory.NewCounterVec(prometheus.CounterOpts{Name: "bytes_total", Help: "Standby bytes with their headers, by direction."}, []string{"direction"})
	s.metrics = serverMetrics{
		sentBytes: byteCounts.WithLabelValues("sent"), receivedBytes: byteCounts.WithLabelValues("received"),
		drops:    factory.NewCounter(prometheus.CounterOpts{Name: "drops_total", Help: "Datagrams dropped beyond a carrier's share or queue."}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Refused standby carriers, by limit."}, []string{"reason"}),
	}
	for _, reason := range []string{refusalOverload, refusalNoBridge, refusalPrecaution, refusalStarved} {
		s.metrics.refusals.WithLabelValues(reason)
	}
	for refusal := budget.RefusalVolume; refusal <= budget.RefusalPrefix; refusal++ {
		s.metrics.refusals.WithLabelValues(refusal.String())
	}
}
