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
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// refusalLogInterval keeps a misconfigured front from logging each of its requests.
const refusalLogInterval = time.Minute

func parseTrustedFronts(settings Config) (httpserver.TrustedProxies, error) {
	fronts, err := httpserver.ParseTrustedProxies("trusted_fronts", settings.TrustedFronts)
	return fronts, cmp.Or(err, fronts.CheckIsExclusive("trusted_fronts"))
}

// frontFilter passes on only the requests of trusted fronts that name their user. The limits
// for each prefix and the exclusions could not apply to any other request.
type frontFilter struct {
	broker        *Broker
	logger        *slog.Logger
	trustedFronts atomic.Pointer[httpserver.TrustedProxies]
	refusals      prometheus.Counter
	refusalLogs   rate.Sometimes
}

// newFrontFilter also makes the filter and the exclusions of b follow the manifest.
func newFrontFilter(b *Broker, roleTelemetry *telemetry.Telemetry) (*frontFilter, error) {
	f := &frontFilter{broker: b, logger: roleTelemetry.Logger, refusalLogs: rate.Sometimes{Interval: refusalLogInterval}}
	f.refusals = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "pathfrost_broker_untrusted_requests_total", Help: "Requests refused because their front is not in trusted_fronts or forwards no address.",
	})
	roleTelemetry.Registry.MustRegister(f.refusals)
	return f, b.member.WatchSettings(f.applySettings)
}

func (f *frontFilter) applySettings(view *cluster.View) error {
	settings, err := cluster.ApplySettings(view, f.broker.settings)
	if err != nil {
		return err
	}
	fronts, err := parseTrustedFronts(settings)
	if err != nil {
		return err
	}
	// A seized front is dropped even if the exclusions are wrong.
	f.trustedFronts.Store(&fronts)
	return f.broker.geography.setExclusions(settings)
}

// ResolveClientAddress implements longpoll.AddressResolver.
func (f *frontFilter) ResolveClientAddress(peer netip.Addr, forwardedFor []string) netip.Addr {
	return f.trustedFronts.Load().ResolveClientAddress(peer, forwardedFor)
}

// Handle implements longpoll.Handler.
func (f *frontFilter) Handle(request longpoll.Request, responder longpoll.Responder) longpoll.Canceler {
	request.IsPeerTrusted = f.trustedFronts.Load().Contains(request.Peer)
	isFrontsOwn := frontgrant.IsReservedRequest(request.Body)
	switch err := f.broker.member.CheckMembership(); {
	case frontcheck.IsRequest(request.Body):
		// It is authenticated, and its reply tells the operator what is wrong.
		return f.broker.Handle(request, responder)
	case err != nil:
		responder.Respond(http.StatusServiceUnavailable, []byte("this broker node is revoked, or its peers have not accepted its manifest\n"))
	case !request.IsPeerTrusted:
		f.refuseRequest(responder, "the front's address is not in trusted_fronts")
	case !isFrontsOwn && !request.IsForwarded && !request.Peer.IsLoopback():
		f.refuseRequest(responder, "the front sets no X-Forwarded-For header")
	default:
		return f.broker.Handle(request, responder)
	}
	return nil
}

func (f *frontFilter) refuseRequest(responder longpoll.Responder, reason string) {
	f.refusals.Inc()
	f.refusalLogs.Do(func() { f.logger.Error("refusing requests; `pathfrost check` names the front", "reason", reason) })
	responder.Respond(http.StatusForbidden, []byte(reason+"\n"))
}
