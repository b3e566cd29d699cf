package front

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"runtime"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/front/standbyserver"
	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/internal/transport/forward"
)

// standbyRequestShare is the part of a front's requests that standby carriers hold at worst. Idle ones hold a quarter of that.
const standbyRequestShare = 2.0 / 3

// freeStandbyRequestRate, per second and core, takes about a sixth of the core.
const freeStandbyRequestRate = 1200

func (h *handler) newStandbyServer(settings Config, server *httpserver.Server, probe *delayProbe, roleTelemetry *telemetry.Telemetry) (*standbyserver.Server, error) {
	budget, maxRequests := settings.GetStandbyBudget(), server.GetMaxStreams()
	if h.isBehindProxy {
		// A proxy may need a connection for each request.
		_, maxRequests = server.CountConnections()
	}
	budget.MaxCarriers = max(min(budget.MaxCarriers, int(float64(maxRequests)*standbyRequestShare)/standbyserver.MaxWaitingRequests), 1)
	return standbyserver.New(standbyserver.Options{
		Config: budget, Loop: server.GetLoop(), StateDirectory: settings.StateDirectory, AcceptsPings: !h.isBehindProxy,
		FreeRequestRate: float64(freeStandbyRequestRate * runtime.GOMAXPROCS(0)),
		FetchGrant:      h.fetchGrant, GetSchedulingDelay: h.admission.getDelay, GetWorkTime: probe.getWorkTime, GetNewcomerDelay: h.queue.GetNewcomerDelay, Registry: roleTelemetry.Registry, Logger: roleTelemetry.Logger,
		DialBridge: func(ctx context.Context, certificate tls.Certificate, node cluster.Node, protocol string) (net.Conn, error) {
			return cluster.DialNodeWithTimeout(ctx, certificate, node, protocol, forward.DialTimeout)
		},
		GetClientRegion: func(source netip.Addr) string { return h.balancer.GetClientRegion(source) },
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

// dispatchStandby leaves whoever lacks the link to the site.
func (h *handler) dispatchStandby(request *httpserver.Request, respond func(httpserver.Response)) (_ httpserver.Canceler, isTaken bool) {
	source := h.findSource(request)
	if len(request.Body) > signaling.MaxRequestSize || !source.IsValid() {
		return nil, false
	}
	waiting, err := h.standby.StartRequest(request.Body, source, func(reply standbyserver.Reply) {
		if reply.Body == nil {
			respond(httpserver.Response{Status: http.StatusServiceUnavailable}) // The peer has gone, so this is neither sent nor counted.
			return
		}
		response := h.makeResponse(routeStandby, http.StatusOK, reply.Body)
		response.NeedsTailProbe, response.IsBare = reply.NeedsTailProbe, !h.isBehindProxy
		respond(response)
	})
	if errors.Is(err, standbyserver.ErrStarting) {
		respond(h.makeFailure(routeStandby, http.StatusServiceUnavailable))
		return nil, true
	}
	return waiting, err == nil
}

// serveStandbyStatus lets a broker authenticate the operator's request: only that is served.
func (h *handler) serveStandbyStatus(ctx context.Context, writer http.ResponseWriter, request *httpserver.Request) (isServed bool) {
	source := h.findSource(request)
	defer h.siteRequests.releaseSlot()
	if !h.siteRequests.acquireSlot() || !frontcheck.IsRequest(request.Body) || !source.IsValid() || !h.admission.hasCPUTime(classSite) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	response, err := h.balancer.Send(ctx, upstream.Request{Path: signaling.ClientPath, ClientAddress: source, Body: request.Body})
	if err != nil || response.StatusCode != http.StatusOK {
		return false
	}
	body, _ := json.Marshal(h.standby.GetStatus()) // It has only numbers and a string.
	h.makeResponse(routeStandby, http.StatusOK, body).Write(writer)
	return true
}
