package front

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/front/standbyserver"
	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// standbyRequestShare is the part of a front's requests that standby carriers hold at worst. Idle ones hold a quarter of that.
const standbyRequestShare = 2.0 / 3

// freeStandbyRequestRate, per second and core, takes about a twentieth of the core.
const freeStandbyRequestRate = 250

func (h *handler) newStandbyServer(settings Config, server *httpserver.Server, roleTelemetry *telemetry.Telemetry) (*standbyserver.Server, error) {
	budget, maxRequests := settings.GetStandbyBudget(), server.GetMaxStreams()
	isBehindProxy := settings.OriginSecretFile != "" || len(settings.TrustedProxies) > 0
	if isBehindProxy {
		// A proxy may need a connection for each request.
		_, maxRequests = server.CountConnections()
	}
	budget.MaxCarriers = max(min(budget.MaxCarriers, int(float64(maxRequests)*standbyRequestShare)/standbyserver.MaxWaitingRequests), 1)
	return standbyserver.New(standbyserver.Options{
		Config: budget, StateDirectory: settings.StateDirectory, AcceptsPings: !isBehindProxy,
		FreeRequestRate: float64(freeStandbyRequestRate * runtime.GOMAXPROCS(0)),
		FetchGrant:      h.fetchGrant, GetSchedulingDelay: h.admission.getDelay, GetNewcomerDelay: h.queue.GetNewcomerDelay, Registry: roleTelemetry.Registry, Logger: roleTelemetry.Logger,
		DialBridge: func(ctx context.Context, certificate tls.Certificate, node cluster.Node, protocol string) (net.Conn, error) {
			return cluster.DialNode(ctx, certificate, node, protocol)
		},
		HasCapacity: func(isNewSession bool) bool {
			if isNewSession {
				return !h.isShortOfConnections() && h.admission.hasCPUTime(classStandbySession)
			}
			return h.admission.hasCPUTime(classStandbyAttach)
		},
	})
}

func (h *handler) fetchGrant(ctx context.Context, body []byte) ([]byte, error) {
	response, err := h.balancer.Send(ctx, upstream.Request{Path: signaling.ClientPath, Body: body})
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("the broker has answered with status %d", response.StatusCode)
	case response.StatusCode != http.StatusOK:
		return nil, standbyserver.ErrGrantRefused
	}
	return response.Body, nil
}

// serveStandby answers whoever lacks the link as the site does.
func (h *handler) serveStandby(writer http.ResponseWriter, request *http.Request) {
	body, failure := readBody(writer, request)
	source := h.findSource(request)
	if failure != nil || !source.IsValid() {
		h.serveSite(writer, request)
		return
	}
	if frontcheck.IsRequest(body) {
		h.serveStandbyStatus(writer, request, upstream.Request{Path: signaling.ClientPath, ClientAddress: source, Body: body})
		return
	}
	reply, err := h.standby.HandleRequest(request.Context(), body, source)
	switch {
	case errors.Is(err, standbyserver.ErrNotStandby):
		h.serveSite(writer, request)
	case err != nil:
		h.writeResponse(writer, request, routeStandby, newRefusal(http.StatusServiceUnavailable))
	default:
		h.writeResponse(writer, request, routeStandby, &upstream.Response{StatusCode: http.StatusOK, Body: reply})
	}
}

// serveStandbyStatus lets a broker authenticate the operator's request: only that gets status 200.
func (h *handler) serveStandbyStatus(writer http.ResponseWriter, request *http.Request, check upstream.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), brokerTimeout)
	defer cancel()
	defer h.siteRequests.releaseSlot()
	if h.siteRequests.acquireSlot() && h.admission.hasCPUTime(classSite) {
		if response, err := h.balancer.Send(ctx, check); err == nil && response.StatusCode == http.StatusOK {
			body, _ := json.Marshal(h.standby.GetStatus()) // It has only numbers and a string.
			h.writeResponse(writer, request, routeStandby, &upstream.Response{StatusCode: http.StatusOK, Body: body})
			return
		}
	}
	h.serveSite(writer, request)
}
