// Package front stands in for a CDN. It serves an ordinary site under its own
// name, and passes signaling requests, which it cannot read, to the brokers.
package front

import (
	"context"
	"fmt"

	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/httpserver"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// Front is a front whose listeners are open.
type Front struct {
	*httpserver.Server
	balancer *upstream.Balancer
}

// Listen validates settings, opens the listeners and starts to monitor the
// brokers. The caller must call Serve.
func Listen(settings Config, roleTelemetry *telemetry.Telemetry) (*Front, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	site, err := newSiteHandler(settings.SiteDirectory)
	if err != nil {
		return nil, fmt.Errorf("site_directory: %w", err)
	}
	// Validate has checked both lists.
	trustedProxies, _ := httpserver.ParseTrustedProxies("trusted_proxies", settings.TrustedProxies)
	brokerAddresses, _ := upstream.ParseURLs(settings.Brokers)
	handler := &handler{
		brokerHost:     normalizeHost(settings.BrokerHost),
		site:           site,
		trustedProxies: trustedProxies,
		maxRequests:    int64(settings.MaxRequests),
	}
	server, err := httpserver.Listen(settings.getServerOptions(), handler, roleTelemetry.Logger)
	if err != nil {
		return nil, err
	}
	handler.balancer = upstream.New(brokerAddresses, roleTelemetry.Logger)
	handler.registerMetrics(roleTelemetry.Registry)
	return &Front{Server: server, balancer: handler.balancer}, nil
}

// Serve answers requests until ctx ends.
func (f *Front) Serve(ctx context.Context) error {
	defer f.balancer.Close()
	return f.Server.Serve(ctx)
}

// Run runs a front until ctx ends.
func Run(ctx context.Context, settings Config, roleTelemetry *telemetry.Telemetry) error {
	front, err := Listen(settings, roleTelemetry)
	if err != nil {
		return err
	}
	roleTelemetry.SetReady(true)
	defer context.AfterFunc(ctx, func() { roleTelemetry.SetReady(false) })()
	return front.Serve(ctx)
}
