// Package longpoll is the broker's HTTP server.
package longpoll

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"pathfrost.org/pathfrost/internal/httpserver"
)

// Status is an HTTP status code.
type Status int

// The statuses that a Handler replies with.
const (
	StatusOK          Status = 200
	StatusBadRequest  Status = 400
	StatusUnavailable Status = 503
)

// Responder is one request's way back.
type Responder interface {
	// Respond sends the response. It is called once, from any goroutine, and does not block.
	Respond(status Status, body []byte)
	// CanHold reports whether the server can afford to keep the request open.
	CanHold() bool
}

// Canceler is told when a request's peer has gone. Respond must still be called.
type Canceler interface{ Cancel() }

// Handler serves requests.
type Handler interface {
	// Handle must not block, or keep body. It may return nil.
	Handle(body []byte, address netip.Addr, responder Responder) Canceler
}

// Options configures Serve.
type Options struct {
	Handler        Handler
	Paths          []string
	MaxBodySize    int
	TrustedProxies httpserver.TrustedProxies
}

type response struct {
	status Status
	body   []byte
}

type responder chan response

func (r responder) Respond(status Status, body []byte) { r <- response{status, body} }
func (responder) CanHold() bool                        { return true }

// Serve answers requests on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	server := httpserver.New(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost || !slices.Contains(options.Paths, request.URL.Path) {
			http.NotFound(writer, request)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, int64(options.MaxBodySize)))
		if err != nil {
			http.Error(writer, "request body is truncated or too large", http.StatusBadRequest)
			return
		}
		responses := make(responder, 1)
		canceler := options.Handler.Handle(body, options.TrustedProxies.GetClientAddress(request), responses)
		select {
		case reply := <-responses:
			writer.WriteHeader(int(reply.status))
			_, _ = writer.Write(reply.body)
		case <-request.Context().Done():
			if canceler != nil {
				canceler.Cancel()
			}
		}
	}), slog.New(slog.DiscardHandler))
	server.HTTP2.MaxConcurrentStreams = 10000
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
