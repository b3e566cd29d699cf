// Package telemetry gives each role its logger, its Prometheus registry and the
// private listener for metrics, health and readiness.
package telemetry

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/common/expfmt"
)

// readHeaderTimeout bounds how long a silent connection holds a descriptor.
const readHeaderTimeout = 10 * time.Second

// Telemetry belongs to one running role.
type Telemetry struct {
	Logger   *slog.Logger
	Registry *prometheus.Registry
	isReady  atomic.Bool
	// readinessCheck is nil until SetReadinessCheck.
	readinessCheck atomic.Pointer[func() bool]
}

// New returns a Telemetry that is not ready. A nil logger discards.
func New(logger *slog.Logger) *Telemetry {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	t := &Telemetry{Logger: logger, Registry: prometheus.NewRegistry()}
	t.Registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pathfrost_ready", Help: "1 while the process accepts new work."}, func() float64 {
			if t.checkReadiness() {
				return 1
			}
			return 0
		}),
	)
	return t
}

// SetReady sets what /readyz reports. A role is ready from when its listeners are
// open until it starts to drain.
func (t *Telemetry) SetReady(isReady bool) { t.isReady.Store(isReady) }

// SetReadinessCheck keeps the role from being ready while check returns false,
// whatever SetReady says.
func (t *Telemetry) SetReadinessCheck(check func() bool) { t.readinessCheck.Store(&check) }

func (t *Telemetry) checkReadiness() bool {
	check := t.readinessCheck.Load()
	return t.isReady.Load() && (check == nil || (*check)())
}

// Serve answers /metrics, /healthz and /readyz on listener until ctx ends.
func (t *Telemetry) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(t.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !t.checkReadiness() {
			http.Error(writer, "starting or draining", http.StatusServiceUnavailable)
		}
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout, ErrorLog: slog.NewLogLogger(t.Logger.Handler(), slog.LevelWarn)}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// WriteMetrics writes the registry in the Prometheus text format.
func (t *Telemetry) WriteMetrics(output io.Writer) error {
	families, err := t.Registry.Gather()
	if err != nil {
		return err
	}
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(output, family); err != nil {
			return err
		}
	}
	return nil
}
