// Package httpserver is the HTTP server that every public role uses: TLS from
// files or ACME, bounded timeouts and connection counts, and an error log that
// never contains a peer's address.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/telemetry"
)

const (
	// readTimeout bounds the TLS handshake and the reading of one request. It
	// does not limit how long a handler holds a request or a hijacked connection.
	readTimeout = 15 * time.Second
	// writeTimeout bounds one request from its header to the last byte of its
	// response. It covers a long poll, or the volunteer page on a 200 kbit/s link.
	writeTimeout = 2 * time.Minute
	// idleTimeout is longer than nginx's 60 s upstream keep-alive timeout, so
	// that the proxy closes first and never sends into a closing connection.
	idleTimeout = 5 * time.Minute
	// maxHeaderBytes leaves room for the headers that a CDN adds.
	maxHeaderBytes = 16 << 10
	// maxFrameSize is the smallest value that HTTP/2 allows; it bounds the read
	// buffer of each connection.
	maxFrameSize = 16 << 10
	// shutdownTimeout is how long requests in progress may take after the
	// context of Serve ends. Handlers that hold requests release them sooner.
	shutdownTimeout = 2 * time.Second
)

// Options describes the listeners of one role. The error messages use the
// configuration keys listen, plain_listen and tls.
type Options struct {
	// Listen is the host:port for HTTPS (HTTP/1.1 and HTTP/2); empty for none.
	Listen string
	// PlainListen is the host:port for cleartext HTTP/1.1 and HTTP/2 with prior
	// knowledge; empty for none.
	PlainListen string
	// TLS is required when Listen is set.
	TLS TLSConfig
	// StateDirectory holds the ACME account and certificates.
	StateDirectory string
	// MaxConnections bounds the open connections of both listeners together,
	// hijacked ones included. A connection beyond it is closed at once. Zero
	// means no limit.
	MaxConnections int
	// MaxStreams bounds the concurrent requests of one HTTP/2 connection. Zero
	// means net/http's default of 250.
	MaxStreams int
	// LongPollBodySize, if not zero, serves HTTP/2 with package http2server, which needs
	// half of the memory for each connection. A request's body is cut one byte after it.
	LongPollBodySize int
	// WrapListener, when set, wraps each TCP listener, below TLS.
	WrapListener func(net.Listener) net.Listener
}

// Validate returns an error that names the invalid key.
func (o Options) Validate() error {
	if o.Listen == "" && o.PlainListen == "" {
		return errors.New("listen: set listen, plain_listen or both")
	}
	if o.PlainListen != "" {
		if err := config.ValidateHostPort("plain_listen", o.PlainListen); err != nil {
			return err
		}
	}
	if o.Listen == "" {
		return nil
	}
	if err := config.ValidateHostPort("listen", o.Listen); err != nil {
		return err
	}
	return o.TLS.Validate()
}

// Server is a set of open listeners.
type Server struct {
	// HTTP may be adjusted between Listen and Serve.
	HTTP *http.Server

	tlsListener, plainListener net.Listener
	limiter                    *connectionLimiter
	longPollBodySize           int
	logger                     *slog.Logger
	// acme is nil unless the certificates come from ACME.
	acme *acmeCertificates
	// These two are nil without tls.acme_http_listen.
	challengeListener net.Listener
	challengeServer   *http.Server
}

// New returns an http.Server with this package's limits and error log, for a
// caller that has its own listener.
func New(handler http.Handler, logger *slog.Logger) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:        handler,
		Protocols:      &protocols,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2:          &http.HTTP2Config{MaxReadFrameSize: maxFrameSize},
		ErrorLog:       log.New(errorLogWriter{logger}, "", 0),
	}
}

// Listen opens the listeners. Connections wait in the kernel until Serve.
func Listen(options Options, handler http.Handler, logger *slog.Logger) (*Server, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	server := &Server{HTTP: New(handler, logger), longPollBodySize: options.LongPollBodySize, logger: logger}
	server.HTTP.HTTP2.MaxConcurrentStreams = options.MaxStreams
	limiter := newConnectionLimiter(options.MaxConnections)
	server.limiter = limiter
	wrapListener := limiter.wrapListener
	if options.WrapListener != nil {
		wrapListener = func(listener net.Listener) net.Listener { return options.WrapListener(limiter.wrapListener(listener)) }
	}
	if options.Listen != "" {
		if err := server.configureTLS(options, logger); err != nil {
			return nil, err
		}
		listener, err := net.Listen("tcp", options.Listen)
		if err != nil {
			server.Close()
			return nil, fmt.Errorf("listen: %w", err)
		}
		server.tlsListener = wrapListener(listener)
		logger.Info("listening for HTTPS", telemetry.ListenKey, listener.Addr().String())
	}
	if options.PlainListen != "" {
		listener, err := net.Listen("tcp", options.PlainListen)
		if err != nil {
			server.Close()
			return nil, fmt.Errorf("plain_listen: %w", err)
		}
		server.plainListener = wrapListener(listener)
		logger.Info("listening for HTTP", telemetry.ListenKey, listener.Addr().String())
	}
	return server, nil
}

// TLSAddr returns the address of the HTTPS listener, which must exist.
func (s *Server) TLSAddr() net.Addr { return s.tlsListener.Addr() }

// PlainAddr returns the address of the cleartext listener, which must exist.
func (s *Server) PlainAddr() net.Addr { return s.plainListener.Addr() }

// CountConnections returns the open connections, or 0 without MaxConnections.
func (s *Server) CountConnections() int {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	return s.limiter.openCount
}

// Serve answers requests until ctx ends or a listener fails. It then gives
// requests in progress two seconds and closes every connection that was not
// hijacked. Request contexts do not derive from ctx.
func (s *Server) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	var longPolls []*longPollListener
	// The copy is made first, because net/http modifies TLSConfig when it starts to serve.
	for listener, tlsConfig := range map[net.Listener]*tls.Config{s.tlsListener: s.HTTP.TLSConfig.Clone(), s.plainListener: nil} {
		switch {
		case listener == nil:
		case s.longPollBodySize > 0:
			wrapped := newLongPollListener(listener, tlsConfig, s.HTTP.Handler, s.longPollBodySize, s.logger)
			longPolls = append(longPolls, wrapped)
			group.Go(func() error { return s.HTTP.Serve(wrapped) })
		case tlsConfig != nil:
			group.Go(func() error { return s.HTTP.ServeTLS(listener, "", "") })
		default:
			group.Go(func() error { return s.HTTP.Serve(listener) })
		}
	}
	if s.challengeServer != nil {
		group.Go(func() error { return s.challengeServer.Serve(s.challengeListener) })
	}
	if s.acme != nil {
		go s.acme.obtainAll(ctx)
	}
	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = s.HTTP.Shutdown(shutdownContext)
	for _, listener := range longPolls {
		listener.closeConnections(shutdownContext)
	}
	s.Close()
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close closes the listeners and every connection that was not hijacked.
func (s *Server) Close() {
	_ = s.HTTP.Close()
	if s.challengeServer != nil {
		_ = s.challengeServer.Close()
	}
	for _, listener := range []net.Listener{s.tlsListener, s.plainListener, s.challengeListener} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
