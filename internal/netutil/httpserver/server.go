// Package httpserver is the HTTP server that every public role uses: TLS from
// files or ACME, bounded timeouts, connection counts and memory, and an error log that
// never contains a peer's address.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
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
	// cdnIdleTimeout is longer than Cloudflare's 900 s, the longest of the common CDNs.
	cdnIdleTimeout = 16 * time.Minute
	// keepAliveIdleTime keeps a connection in the table of a cloud's NAT, which forgets it after 4 minutes or more.
	// Go's default of 15 s would wake a phone's radio four times a minute.
	keepAliveIdleTime = 2 * time.Minute
	// maxHeaderBytes leaves room for the headers that a CDN adds.
	maxHeaderBytes = 16 << 10
	// maxFrameSize is the smallest value that HTTP/2 allows; it bounds the read
	// buffer of each connection.
	maxFrameSize = 16 << 10
	// These are the mean costs of connections of which two in five hold a request, or with HTTP/2 all hold two.
	meanHTTP1ConnectionCost = 64 << 10
	meanHTTP2ConnectionCost = http2ConnectionCost + 2*dispatchedCost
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
	// ServerNameAlias, when set, is a TLS server name that gets the certificate of the first of TLS.ACMEDomains.
	ServerNameAlias string
	// IsBehindCDN keeps idle connections open for longer than a CDN reuses them.
	IsBehindCDN bool
	// StateDirectory holds the ACME account and certificates.
	StateDirectory string
	// MaxConnections bounds the open connections of both listeners together,
	// hijacked ones included. A connection beyond it replaces an idle one, or is closed at once. Zero
	// means no limit. Any other value is lowered to what the memory budget holds.
	MaxConnections int
	// MemoryBudget bounds the bytes that all connections hold until they are closed or hijacked.
	// Zero is for a process that holds little else: see memorybudget.Budget.FollowHost.
	MemoryBudget int64
	// IsHTTP1Only is for a server of WebSockets. A hijacked connection is then that of
	// WrapListener, or a *tls.Conn directly over it.
	IsHTTP1Only bool
	// Dispatch, when set, may take a POST from the handler.
	Dispatch Dispatcher
	// OpenListener opens each TCP listener. Nil means listenWithRareKeepAlives.
	OpenListener func(network, address string) (net.Listener, error)
	// TuneListener, when set, is called with each TCP listener.
	TuneListener func(*net.TCPListener)
	// FilterTLSListener, when set, wraps the TCP listener of Listen below all other layers, so a connection
	// that it closes replaces no other. It must return the others unchanged.
	FilterTLSListener func(net.Listener) net.Listener
	// WrapListener, when set, wraps each TCP listener, below TLS. Its connections must be
	// *batch.Conn values or have a NetConn method.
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
	// certificateFiles is nil unless the certificate comes from files.
	certificateFiles *certificateFiles

	// HTTP may be adjusted between Listen and Serve.
	HTTP *http.Server

	tlsListener, plainListener net.Listener
	limiter                    *connectionLimiter
	handler                    http.Handler
	connections                *connectionSet
	// loop serves the HTTP/2 connections. It is nil without a TCP listener for them.
	loop    *eventloop.Loop
	logger  *slog.Logger
	budget  *memorybudget.Budget
	options Options
	// listCertificates returns those being served. It is nil without TLS.
	listCertificates func() []*tls.Certificate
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
		HTTP2:          &http.HTTP2Config{MaxReadFrameSize: maxFrameSize, WriteByteTimeout: writeTimeout},
		ErrorLog:       log.New(errorLogWriter{logger}, "", 0),
	}
}

// Listen opens the listeners. Connections wait in the kernel until Serve.
func Listen(options Options, handler http.Handler, logger *slog.Logger) (*Server, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.OpenListener == nil {
		options.OpenListener = listenWithRareKeepAlives
	}
	budgetBytes := cmp.Or(options.MemoryBudget, memorybudget.GetHostBudget())
	server := &Server{HTTP: New(options.Dispatch.wrapHandler(handler), logger), handler: handler, options: options, budget: memorybudget.New(budgetBytes), connections: newConnectionSet(), logger: logger}
	meanConnectionCost := int64(meanHTTP2ConnectionCost)
	if options.IsHTTP1Only || options.IsBehindCDN {
		meanConnectionCost = meanHTTP1ConnectionCost
	}
	server.limiter = newConnectionLimiter(int(min(int64(options.MaxConnections), budgetBytes/meanConnectionCost)), server.isShortOfMemory)
	if options.IsBehindCDN {
		server.HTTP.IdleTimeout = cdnIdleTimeout
	}
	server.HTTP.ConnContext = addConnToContext
	disableHTTP2(server.HTTP)
	if options.Listen != "" {
		if err := server.configureTLS(options, logger); err != nil {
			return nil, err
		}
		listener, err := server.openListener(options.Listen, options.FilterTLSListener)
		if err != nil {
			server.Close()
			return nil, fmt.Errorf("listen: %w", err)
		}
		server.tlsListener = listener
		logger.Info("listening for HTTPS", telemetry.ListenKey, listener.Addr().String())
	}
	if options.PlainListen != "" {
		listener, err := server.openListener(options.PlainListen, nil)
		if err != nil {
			server.Close()
			return nil, fmt.Errorf("plain_listen: %w", err)
		}
		server.plainListener = listener
		logger.Info("listening for HTTP", telemetry.ListenKey, listener.Addr().String())
	}
	return server, nil
}

// disableHTTP2 leaves net/http only HTTP/1.1.
func disableHTTP2(server *http.Server) {
	server.Protocols.SetHTTP2(false)
	server.Protocols.SetUnencryptedHTTP2(false)
}

func listenWithRareKeepAlives(network, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: keepAliveIdleTime}).Listen(context.Background(), network, address)
}

// openListener returns a listener with the layers below TLS. filter may be nil.
func (s *Server) openListener(address string, filter func(net.Listener) net.Listener) (net.Listener, error) {
	listener, err := s.options.OpenListener("tcp", address)
	if err != nil {
		return nil, err
	}
	tcpListener, isTCP := listener.(*net.TCPListener)
	if isTCP && s.options.TuneListener != nil {
		s.options.TuneListener(tcpListener)
	}
	if filter != nil {
		listener = filter(listener)
	}
	if isTCP && !s.options.IsHTTP1Only {
		if s.loop == nil {
			if s.loop, err = eventloop.New(); err != nil {
				return nil, errors.Join(err, listener.Close())
			}
		}
		listener = eventloop.Listener{Listener: listener}
	}
	listener = budgetListener{s.limiter.wrapListener(listener), s.budget}
	if s.options.WrapListener != nil {
		listener = s.options.WrapListener(listener)
	}
	return listener, nil
}

// TLSAddr returns the address of the HTTPS listener, which must exist.
func (s *Server) TLSAddr() net.Addr { return s.tlsListener.Addr() }

// PlainAddr returns the address of the cleartext listener, which must exist.
func (s *Server) PlainAddr() net.Addr { return s.plainListener.Addr() }

// CountConnections returns the open connections and their limit, or zeros without MaxConnections.
func (s *Server) CountConnections() (openCount, maxCount int) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	return s.limiter.openCount, s.limiter.maxCount
}

// GetMaxStreams returns how many HTTP/2 requests that Options.Dispatch holds would fill the memory budget.
func (s *Server) GetMaxStreams() int { return int(s.budget.GetUsage().LimitBytes / dispatchedCost) }

// GetLoop returns the event loop of the HTTP/2 connections, which ends with the server.
func (s *Server) GetLoop() *eventloop.Loop { return s.loop }

// addProtocolLayers adds TLS, unless tlsConfig is nil, and the server of HTTP/2.
func (s *Server) addProtocolLayers(listener net.Listener, tlsConfig *tls.Config) net.Listener {
	switch {
	case !s.options.IsHTTP1Only:
		return s.startProtocolListener(listener, tlsConfig)
	case tlsConfig != nil:
		return tls.NewListener(listener, tlsConfig)
	default:
		return listener
	}
}

// listProtocols returns the ALPN identifiers in order of preference.
func (s *Server) listProtocols() []string {
	protocols := []string{"h2", "http/1.1"}
	if s.options.IsHTTP1Only {
		protocols = protocols[1:]
	}
	if s.acme != nil {
		protocols = append(protocols, acme.ALPNProto)
	}
	return protocols
}

// Serve answers requests until ctx ends or a listener fails. It then gives
// requests in progress two seconds and closes every connection that was not
// hijacked. Request contexts do not derive from ctx.
func (s *Server) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	s.HTTP.ConnState = s.limiter.trackIdleConnections(releaseAtHijack(s.HTTP.ConnState))
	if s.tlsListener != nil {
		// The copy is made first, because net/http modifies TLSConfig when it starts to serve.
		tlsConfig := s.HTTP.TLSConfig.Clone()
		tlsConfig.NextProtos = s.listProtocols()
		group.Go(func() error { return s.HTTP.Serve(s.addProtocolLayers(s.tlsListener, tlsConfig)) })
	}
	if s.plainListener != nil {
		group.Go(func() error { return s.HTTP.Serve(s.addProtocolLayers(s.plainListener, nil)) })
	}
	if s.challengeServer != nil {
		disableHTTP2(s.challengeServer)
		group.Go(func() error { return s.challengeServer.Serve(s.challengeListener) })
	}
	if s.options.MemoryBudget == 0 {
		group.Go(func() error {
			s.budget.FollowHost(ctx)
			return nil
		})
	}
	if s.acme != nil {
		go s.acme.obtainAll(ctx)
		go s.acme.watchRenewals(ctx)
	}
	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	var shutdowns sync.WaitGroup
	shutdowns.Go(func() { s.connections.drain(shutdownContext) })
	_ = s.HTTP.Shutdown(shutdownContext)
	shutdowns.Wait()
	s.Close()
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close closes the listeners and every connection that was not hijacked.
func (s *Server) Close() {
	_ = s.HTTP.Close()
	s.connections.abort()
	if s.loop != nil {
		s.loop.Close()
	}
	if s.challengeServer != nil {
		_ = s.challengeServer.Close()
	}
	for _, listener := range []net.Listener{s.tlsListener, s.plainListener, s.challengeListener} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
