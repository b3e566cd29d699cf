package app

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/telemetry"
)

const (
	// reconnectNoticeDelay hides the pauses that a healthy lossy path also has.
	reconnectNoticeDelay = 2 * time.Second
	// Data used is logged every usageInterval in which it grew by usageStep bytes.
	usageInterval, usageStep = time.Minute, 1_000_000
)

// reportStatus logs each new status message and the data used, until ctx ends.
func reportStatus(ctx context.Context, running *client.Client, roleTelemetry *telemetry.Telemetry) {
	logger := roleTelemetry.Logger
	usageTicker := time.NewTicker(usageInterval)
	defer usageTicker.Stop()
	var logged client.Status
	var loggedBytes int64
	logUsage := func(minGrowth int64) {
		status := running.Status()
		if total := status.BytesSent + status.BytesReceived; total-loggedBytes >= minGrowth {
			loggedBytes = total
			logger.Info("Data used: "+formatMegabytes(total)+".", "received", formatMegabytes(status.BytesReceived), "sent", formatMegabytes(status.BytesSent))
		}
	}
	defer logUsage(0)
	for ctx.Err() == nil {
		status := running.Status()
		if logged.State == client.StateConnected && (status.State == client.StateReconnecting || status.IsOnStandby) && status.Message != logged.Message {
			_ = backoff.Sleep(ctx, reconnectNoticeDelay)
			status = running.Status()
		}
		roleTelemetry.SetReady(status.State == client.StateConnected || status.State == client.StateIdle)
		switch {
		case status.Message == logged.Message:
		case status.FailedStage != "":
			logger.Warn(status.Message, "stage", status.FailedStage)
		default:
			logger.Info(status.Message)
		}
		logged = status
		select {
		case <-status.Changed:
		case <-usageTicker.C:
			logUsage(usageStep)
		case <-ctx.Done():
		}
	}
}

func formatMegabytes(byteCount int64) string { return fmt.Sprintf("%.1f MB", float64(byteCount)/1e6) }

func registerMetrics(registry *prometheus.Registry, running *client.Client) {
	addGauge := func(name, help string, getValue func(client.Status) int) {
		options := prometheus.GaugeOpts{Name: "pathfrost_client_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(running.Status())) }))
	}
	addCounter := func(name, help string, getValue func(client.Status) int64) {
		options := prometheus.CounterOpts{Name: "pathfrost_client_" + name, Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(getValue(running.Status())) }))
	}
	addGauge("relays", "Relays in use.", func(status client.Status) int { return status.RelayCount })
	addGauge("paths", "Data channels that carry traffic.", func(status client.Status) int { return status.PathCount })
	addGauge("sessions", "Open sessions.", func(status client.Status) int { return status.SessionCount })
	addGauge("connections", "Open application connections.", func(status client.Status) int { return status.ConnectionCount })
	addCounter("sent_bytes_total", "Data sent on the network.", func(status client.Status) int64 { return status.BytesSent })
	addCounter("received_bytes_total", "Data received from the network.", func(status client.Status) int64 { return status.BytesReceived })
}
