package broker

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// refusalLogInterval keeps a misconfigured front from logging each of its requests.
const refusalLogInterval = time.Minute

func parseTrustedFronts(settings Config) (httpserver.TrustedProxies, error) {
	fronts, err := httpserver.ParseTrustedProxies("trusted_fronts", settings.TrustedFronts)
	return fronts, cmp.Or(err, fronts.CheckIsExclusive("trusted_fronts"))
}

// frontGate passes on only the requests of trusted fronts that name their user. The limits
// for each prefix and the exclusions could not apply to any other request.
type frontGate struct {
	broker        *Broker
	logger        *slog.Logger
	trustedFronts atomic.Pointer[httpserver.TrustedProxies]
	refusals      prometheus.Counter
	refusalLogs   rate.Sometimes
}

// newFrontGate also makes the gate and the exclusions of b follow the manifest.
func newFrontGate(b *Broker, roleTelemetry *telemetry.Telemetry) (*frontGate, error) {
	g := &frontGate{broker: b, logger: roleTelemetry.Logger, refusalLogs: rate.Sometimes{Interval: refusalLogInterval}}
	g.refusals = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "pathfrost_broker_untrusted_requests_total", Help: "Requests refused because their front is not in trusted_fronts or forwards no address.",
	})
	roleTelemetry.Registry.MustRegister(g.refusals)
	return g, b.member.WatchSettings(g.applySettings)
}

func (g *frontGate) applySettings(view *cluster.View) error {
	settings, err := cluster.ApplySettings(view, g.broker.settings)
	if err != nil {
		return err
	}
	fronts, err := parseTrustedFronts(settings)
	if err != nil {
		return err
	}
	// A seized front is dropped even if the exclusions are wrong.
	g.trustedFronts.Store(&fronts)
	return g.broker.geography.setExclusions(settings)
}

// ResolveClientAddress implements longpoll.AddressResolver.
func (g *frontGate) ResolveClientAddress(peer netip.Addr, forwardedFor []string) netip.Addr {
	return g.trustedFronts.Load().ResolveClientAddress(peer, forwardedFor)
}

// Handle implements longpoll.Handler.
func (g *frontGate) Handle(request longpoll.Request, responder longpoll.Responder) longpoll.Canceler {
	request.IsPeerTrusted = g.trustedFronts.Load().Contains(request.Peer)
	isPassKeyRequest := string(request.Body) == signaling.PassKeyRequest
	switch err := g.broker.member.CheckMembership(); {
	case frontcheck.IsRequest(request.Body):
		// It is authenticated, and its reply tells the operator what is wrong.
		return g.broker.Handle(request, responder)
	case err != nil:
		responder.Respond(http.StatusServiceUnavailable, []byte("this broker node is revoked\n"))
	case !request.IsPeerTrusted:
		g.refuseRequest(responder, "the front's address is not in trusted_fronts")
	case !isPassKeyRequest && !request.IsForwarded && !request.Peer.IsLoopback():
		g.refuseRequest(responder, "the front sets no X-Forwarded-For header")
	default:
		return g.broker.Handle(request, responder)
	}
	return nil
}

func (g *frontGate) refuseRequest(responder longpoll.Responder, reason string) {
	g.refusals.Inc()
	g.refusalLogs.Do(func() { g.logger.Error("refusing requests; `pathfrost check` names the front", "reason", reason) })
	responder.Respond(http.StatusForbidden, []byte(reason+"\n"))
}
