package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"runtime/debug"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/http2server"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
)

const (
	// These three are the values that net/http announces.
	maxHTTP2Streams    = 250
	maxHTTP2HeaderSize = maxHeaderBytes + 320
	http2WindowSize    = 1 << 20
	// maxBodySize is above the limit of every role. A longer body is cut one byte later.
	maxBodySize = 16 << 10
	// maxHTTP2BufferedSize holds 60 incomplete requests of the largest size.
	maxHTTP2BufferedSize = 512 << 10
	// streamCost covers a handler's stack, its context and its request, and fieldCost the entry of one header field.
	streamCost = 12 << 10
	fieldCost  = 128
)

// http2Peer runs a goroutine with the server's handler for each request of one HTTP/2 connection.
type http2Peer struct {
	server     *Server
	conn       net.Conn
	connection *http2server.Connection
	account    *memorybudget.Account
	address    netip.Addr
	// idleTime is since when the connection has no request, or nil.
	idleTime  atomic.Pointer[time.Time]
	idleTimer *time.Timer
}

// serveHTTP2 returns at once if the event loop can watch conn, and otherwise at its end.
func (s *Server) serveHTTP2(conn net.Conn, firstInput []byte) {
	accounted := findBudgetConn(conn)
	p := &http2Peer{server: s, conn: conn, account: accounted.account, address: parseHop(conn.RemoteAddr().String())}
	p.connection = http2server.New(conn, &http2server.Options{
		MaxStreams: maxHTTP2Streams, MaxHeaderSize: maxHTTP2HeaderSize, MaxBodySize: maxBodySize, MaxBufferedSize: maxHTTP2BufferedSize,
		ReceiveWindowSize: http2WindowSize, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, ChargeMemory: p.account.Add, OnBusyChange: p.setBusy,
	}, p.startRequest)
	if !s.connections.addHTTP2(p.connection) {
		_ = conn.Close()
		return
	}
	accounted.startHTTP2()
	p.idleTime.Store(new(time.Now()))
	p.idleTimer = time.AfterFunc(time.Hour, p.checkIdleTime)
	p.idleTimer.Reset(s.HTTP.IdleTimeout) // The callback reads idleTimer, so it must not run before the assignment.
	if socket, isWatchable := findLayer[*eventloop.Conn](conn); isWatchable {
		p.connection.Attach(s.loop, socket, firstInput, p.finish)
	} else {
		p.connection.Serve(firstInput)
		p.finish()
	}
}

func (p *http2Peer) finish() {
	p.idleTimer.Stop()
	p.server.connections.removeHTTP2(p.connection)
}

// setBusy leaves the timer alone, since most connections change their state far more often than it expires.
func (p *http2Peer) setBusy(isBusy bool) {
	var idleTime *time.Time
	if !isBusy {
		idleTime = new(time.Now())
	}
	p.idleTime.Store(idleTime)
	p.account.SetBusy(isBusy)
	p.server.limiter.markIdle(p.conn, !isBusy)
}

func (p *http2Peer) checkIdleTime() {
	timeLeft := p.server.HTTP.IdleTimeout
	if idleTime := p.idleTime.Load(); idleTime != nil {
		timeLeft -= time.Since(*idleTime)
	}
	if timeLeft > 0 {
		p.idleTimer.Reset(timeLeft)
	} else {
		p.connection.Shutdown()
	}
}

func (p *http2Peer) startRequest(received http2server.Request, stream *http2server.Stream) http2server.Canceler {
	if canceler, isTaken := p.dispatchRequest(received, stream); isTaken {
		return canceler
	}
	// The handler copies the body.
	cost := streamCost + 2*len(received.Body)
	for _, field := range received.Fields {
		cost += fieldCost + len(field.Name) + len(field.Value)
	}
	p.account.Add(int64(cost))
	ctx, cancel := context.WithCancel(addConnToContext(context.Background(), p.conn))
	writer := &responseWriter{peer: p, stream: stream, cost: cost, cancel: cancel}
	if request := p.newRequest(ctx, received); request != nil {
		writer.isHead = request.Method == http.MethodHead
		go writer.runHandler(p.server.handler, request)
	} else {
		go writer.runHandler(http.HandlerFunc(rejectRequest), nil)
	}
	return CancelFunc(cancel)
}

func rejectRequest(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusBadRequest)
}

func getHost(received http2server.Request) string {
	return cmp.Or(received.GetField(":authority"), received.GetField("host"))
}

// newRequest returns nil if the path is malformed.
func (p *http2Peer) newRequest(ctx context.Context, received http2server.Request) *http.Request {
	request := http.Request{
		Proto: "HTTP/2.0", ProtoMajor: 2, RemoteAddr: p.conn.RemoteAddr().String(), Host: getHost(received), Header: make(http.Header, len(received.Fields)),
		ContentLength: int64(len(received.Body)), Body: io.NopCloser(bytes.NewReader(bytes.Clone(received.Body))),
	}
	values := make([]string, len(received.Fields))
	for index, field := range received.Fields {
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":path":
			request.RequestURI = field.Value
		case ":authority", ":scheme":
		default:
			if name := http.CanonicalHeaderKey(field.Name); request.Header[name] != nil {
				request.Header[name] = append(request.Header[name], field.Value)
			} else {
				values[index], request.Header[name] = field.Value, values[index:index+1:index+1]
			}
		}
	}
	var err error
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil {
		return nil
	}
	return request.WithContext(ctx)
}

func (w *responseWriter) runHandler(handler http.Handler, request *http.Request) {
	isComplete := false
	defer func() {
		// The value of a panic may hold a peer's address.
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it in the same way.
			w.peer.server.logger.Error("HTTP handler panicked", "stack", string(debug.Stack()))
		}
		if !isComplete {
			w.stream.Reset()
		}
		w.cancel()
		w.peer.account.Add(-int64(w.cost))
	}()
	// TLS may have held hundreds of further requests of a connection that has been evicted.
	if w.peer.account.WaitForEvictions() {
		handler.ServeHTTP(w, request)
		_ = w.sendBody(true) // Nobody is left to tell.
		isComplete = true
	}
}
