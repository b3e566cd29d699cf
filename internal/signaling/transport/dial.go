package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/cluster/resolver"
)

const (
	// connectTimeout bounds one TCP connection and its TLS handshake. It allows three
	// lost packets in a row; other addresses and fronts are tried in the meantime.
	connectTimeout = 10 * time.Second
	// dialTimeout bounds the lookups and connections for one front.
	dialTimeout = 15 * time.Second
)

// sourceDialer is a connection for which Options.DialContext resolved the name.
const sourceDialer resolver.Source = "application's dialer"

// dialRequest describes a connection to a front or a DNS over HTTPS server.
type dialRequest struct {
	// url has the scheme https, or http for HTTP/1.1 without TLS.
	url *url.URL
	// serverName is that of directory.Front.
	serverName string
	// pass, if not empty, is sent in the handshake.
	pass  []byte
	isDoH bool
	// minTimeout, if longer, replaces connectTimeout.
	minTimeout time.Duration
	// onStalled, if set, is called if a SYN or a ClientHello stays unacknowledged, or the latter is reset.
	onStalled func(recoveryCheck)
	// delayHello, if set, runs between the TCP and TLS handshakes.
	delayHello func(context.Context) error
	// hasSocket is set once any address has accepted a TCP connection.
	hasSocket *atomic.Bool
}

// stageError is the failure of one connection attempt.
type stageError struct {
	stage RequestStage
	err   error
}

func (e *stageError) Error() string { return e.err.Error() }

func (e *stageError) Unwrap() error { return e.err }

// dialFront connects to f by the first way that works.
func (f *front) dialFront(ctx context.Context, pass []byte) (_ *connection, failure *FrontError) {
	t, target := f.transport, f.route
	minTimeout, finishAttempt := f.handshakeTimeout.StartAttempt()
	defer func() { finishAttempt(failure == nil || failure.Stage == StageTLS) }()
	ctx, cancel := context.WithTimeout(ctx, t.roundTrip.scaleTimeout(max(dialTimeout, minTimeout), 8))
	defer cancel()
	parsed, err := url.Parse(target.baseURL)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, newFrontError(StageConnect, safeError("the front's URL is not http or https"))
	}
	conn, attempts := t.dialServer(ctx, dialRequest{url: parsed, serverName: target.serverName, pass: pass, minTimeout: minTimeout, onStalled: f.markDialStalled, delayHello: f.delaySpeculativeHello})
	if conn == nil {
		return nil, newDialError(attempts)
	}
	t.options.Logger.Debug("front_connected", "front", t.getFrontNumber(f))
	if target.isBehindCDN {
		conn.pingLimiter = rate.NewLimiter(rate.Every(cdnPingInterval), 1)
	}
	return conn, nil
}

// dialServer returns a connection, or nil and the attempts that failed.
func (t *Transport) dialServer(ctx context.Context, request dialRequest) (*connection, []Attempt) {
	request.hasSocket = new(atomic.Bool)
	proxyURL, proxyErr := t.options.FindProxy(request.url)
	result, failures := resolver.Race(ctx, t.resolver, resolver.Request[*connection]{
		Host: request.url.Hostname(), HasProxy: proxyURL != nil || proxyErr != nil, SkipsDoH: request.isDoH, Discard: (*connection).close,
		DistrustsFailedAddresses: !request.isDoH,
		Attempt: func(ctx context.Context, candidate resolver.Candidate) (*connection, error) {
			if candidate.Source != resolver.SourceProxy {
				return t.connectTo(ctx, request, candidate, nil)
			}
			if proxyErr != nil {
				return nil, safeError("the proxy setting is not a URL") // The setting may hold a password.
			}
			return t.connectTo(ctx, request, candidate, proxyURL)
		},
	})
	// An application's dialer may carry only TCP, or know a resolver that Go cannot find.
	if result == nil && t.canDialNames && !slices.ContainsFunc(failures, func(failure resolver.Failure) bool {
		return !failure.IsLookup || failure.Source == resolver.SourceSystem && !errors.Is(failure.Err, resolver.ErrNoAnswer)
	}) {
		conn, err := t.connectTo(ctx, request, resolver.Candidate{Source: sourceDialer}, nil)
		if err == nil {
			result = &resolver.Result[*connection]{Value: conn}
		} else {
			failures = append(failures, resolver.Failure{Source: sourceDialer, Err: err})
		}
	}
	var attempts []Attempt
	for _, failure := range failures {
		attempts = append(attempts, newAttempt(failure))
	}
	if result == nil {
		return nil, attempts
	}
	result.Value.failedAttempts = attempts
	return result.Value, nil
}

// connectTo makes one candidate's connection, through proxyURL unless that is nil.
func (t *Transport) connectTo(ctx context.Context, request dialRequest, candidate resolver.Candidate, proxyURL *url.URL) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, t.roundTrip.scaleTimeout(max(connectTimeout, request.minTimeout), 6))
	defer cancel()
	host := request.url.Hostname()
	if candidate.Address.IsValid() {
		host = t.options.MapAddress(ctx, candidate.Address).String()
	}
	address := net.JoinHostPort(host, getPort(request.url))
	target := helloTarget{directory.SelectServerName(request.url.Hostname(), request.serverName), address}
	browser := t.hellos.selectBrowser(target)
	for listsTrustAnchors := true; ; listsTrustAnchors = false {
		startTime := time.Now()
		stopWatching := watchDialStage(request.onStalled, func() bool { return !request.hasSocket.Load() && time.Since(startTime) >= t.getSYNTimeout() },
			func() recoveryCheck { return request.hasSocket.Load })
		rawSocket, err := t.dialSocket(t.limitSegmentSize(ctx), address, proxyURL)
		stopWatching()
		if err != nil {
			return nil, &stageError{StageConnect, err}
		}
		request.hasSocket.Store(true)
		socket := &monitoredSocket{Conn: rawSocket, readCounters: t.readCounters}
		t.roundTrip.recordSample(time.Since(startTime)) // If the handshake times out, the next one gets longer.
		if listsTrustAnchors && candidate.Source != sourceDialer {
			if err := candidate.Claim(ctx); err != nil {
				_ = socket.Close()
				return nil, &stageError{StageTLS, err}
			}
		}
		connectDuration := time.Since(startTime)
		if request.delayHello != nil {
			if err := request.delayHello(ctx); err != nil {
				_ = socket.Close()
				return nil, &stageError{StageTLS, err}
			}
		}
		stream, protocol, helloTime := net.Conn(socket), "", time.Now()
		if request.url.Scheme == "https" {
			stopWatching := watchDialStage(request.onStalled, socket.isHelloOverdue, socket.newRecoveryCheck)
			tlsConn, err := handshakeAsBrowser(ctx, socket, handshakeOptions{target.serverName, request.url.Hostname(), t.store.Current(), browser, request.pass, listsTrustAnchors})
			stopWatching()
			t.recordHandshake(target, browser, err)
			if err != nil {
				_ = socket.Close()
				t.checkHandshakeForBlackHole(socket, err)
				if request.onStalled != nil && errors.Is(err, syscall.ECONNRESET) {
					request.onStalled(nil) // An overloaded front sends an alert, and a filter a reset.
				}
				// A server may omit the certificates that the hello's trust anchors stand for.
				if _, lacksIssuer := errors.AsType[x509.UnknownAuthorityError](err); lacksIssuer && listsTrustAnchors && browser == chromium {
					continue
				}
				if isRefusalAlert(err) && candidate.Source != resolver.SourceSystem {
					err = fmt.Errorf("%w: %w", resolver.ErrFinal, err)
				}
				return nil, &stageError{StageTLS, err}
			}
			t.roundTrip.recordSample((connectDuration + time.Since(helloTime)) / 2) // A middlebox may have answered the SYN.
			stream, protocol = tlsConn, tlsConn.ConnectionState().NegotiatedProtocol
		}
		conn, err := newConnection(ctx, socket, stream, protocol)
		if err != nil {
			_ = socket.Close()
			return nil, &stageError{StageRequest, err}
		}
		conn.monitor, conn.handshakeDuration, conn.transport = socket, time.Since(helloTime), t
		conn.browser, conn.host, conn.source, conn.address = browser, request.url.Hostname(), candidate.Source, candidate.Address
		return conn, nil
	}
}

func getPort(target *url.URL) string {
	return cmp.Or(target.Port(), map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}[target.Scheme])
}

// getSystemResolver sends the queries through a custom dialer, unless there is a custom resolver.
func getSystemResolver(options Options) *net.Resolver {
	if options.Resolver == nil && options.DialContext != nil {
		return &net.Resolver{PreferGo: true, Dial: options.DialContext}
	}
	return cmp.Or(options.Resolver, net.DefaultResolver)
}
