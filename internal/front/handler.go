package front

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	signalingPathPrefix = "/v1/"
	// brokerTimeout is longer than any poll that a broker may hold.
	brokerTimeout = 35 * time.Second
	// retryAfterSeconds is the hint that goes with the front's own refusals.
	retryAfterSeconds = "2"
)

// handler routes each request to the brokers or to the site.
type handler struct {
	brokerHost     string
	site           http.Handler
	trustedProxies httpserver.TrustedProxies
	balancer       *upstream.Balancer
	maxRequests    int64
	requestCount   atomic.Int64
	responses      *prometheus.CounterVec
}

func (h *handler) registerMetrics(registry *prometheus.Registry) {
	h.responses = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "pathfrost_front_responses_total", Help: "Responses to signaling requests, by route (client or relay) and HTTP status.",
	}, []string{"route", "status"})
	registry.MustRegister(
		h.responses,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pathfrost_front_requests", Help: "Requests waiting for a broker."},
			func() float64 { return float64(h.requestCount.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pathfrost_front_responsive_brokers", Help: "Broker nodes that answer health checks."},
			func() float64 { return float64(h.balancer.CountResponsiveNodes()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "pathfrost_front_retries_total", Help: "Requests sent again to another broker node."},
			func() float64 { return float64(h.balancer.RetryCount()) }),
	)
}

// normalizeHost drops the port, a final dot and letter case.
func normalizeHost(host string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch path := request.URL.Path; {
	case path == signaling.RelayPath && request.Method == http.MethodPost:
		// A page cannot set the Host header, so relays are routed by path. Their
		// POST has no custom header, so a browser sends no preflight.
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		h.serveSignaling(writer, request, "relay")
	case strings.HasPrefix(path, signalingPathPrefix) && request.Method == http.MethodPost && normalizeHost(request.Host) == h.brokerHost:
		h.serveSignaling(writer, request, "client")
	default:
		h.site.ServeHTTP(writer, request)
	}
}

func (h *handler) serveSignaling(writer http.ResponseWriter, request *http.Request, route string) {
	response := h.forwardRequest(writer, request)
	if request.Context().Err() != nil {
		// A peer that half-closes may still be reading, and must not get an empty 200.
		panic(http.ErrAbortHandler)
	}
	header := writer.Header()
	header.Set("Cache-Control", "no-store, no-transform")
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(response.Body)))
	if retryAfter := response.Header.Get("Retry-After"); retryAfter != "" {
		header.Set("Retry-After", retryAfter)
	}
	h.responses.WithLabelValues(route, strconv.Itoa(response.StatusCode)).Inc()
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(response.Body)
}

// forwardRequest returns a broker's response or the front's own refusal. Only the
// path, the body and the sender's address reach the broker.
func (h *handler) forwardRequest(writer http.ResponseWriter, request *http.Request) *upstream.Response {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, signaling.MaxRequestSize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return &upstream.Response{StatusCode: http.StatusRequestEntityTooLarge}
	} else if err != nil {
		return &upstream.Response{StatusCode: http.StatusBadRequest}
	}
	defer h.requestCount.Add(-1)
	if h.requestCount.Add(1) > h.maxRequests {
		return newRefusal(http.StatusServiceUnavailable)
	}
	ctx, cancel := context.WithTimeout(request.Context(), brokerTimeout)
	defer cancel()
	response, err := h.balancer.Send(ctx, upstream.Request{
		Path: request.URL.Path, ClientAddress: h.trustedProxies.GetClientAddress(request), Body: body,
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return newRefusal(http.StatusGatewayTimeout)
	} else if err != nil {
		return newRefusal(http.StatusBadGateway)
	}
	return response
}

func newRefusal(statusCode int) *upstream.Response {
	return &upstream.Response{StatusCode: statusCode, Header: http.Header{"Retry-After": {retryAfterSeconds}}}
}
