package longpoll

import (
	"net"
	"net/http"
	"net/netip"
	"sync"

	"golang.org/x/net/http2/hpack"

	"pathfrost.org/pathfrost/internal/netutil/http2server"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
)

const (
	// maxStreams bounds the requests of one connection. One goroutine reads them,
	// so a limit below a node's polls also spreads a front over several cores.
	maxStreams = 16384
	// maxBufferedSize holds a response to every stream.
	maxBufferedSize = 32 << 20
	// receiveWindowSize never stalls a front.
	receiveWindowSize = 16 << 20
)

// serveHTTP2 serves a connection whose first bytes are already in buffered.
func serveHTTP2(s *server, conn net.Conn, account *memorybudget.Account, peer netip.Addr, buffered []byte) {
	account.Add(http2ConnectionCost)
	protectAccount := sync.OnceFunc(account.Protect)
	options := &http2server.Options{
		MaxStreams: maxStreams, MaxHeaderSize: maxHeaderSize, MaxBodySize: s.MaxBodySize, MaxBufferedSize: maxBufferedSize, ReceiveWindowSize: receiveWindowSize,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout, ChargeMemory: account.Add,
	}
	// The caller closes conn to stop.
	http2server.ServeConn(conn, buffered, options, func(request http2server.Request, stream *http2server.Stream) http2server.Canceler {
		responder, path := http2Responder{stream}, s.findPath(request.GetField(":method"), request.GetField(":path"))
		switch {
		case path == "":
			responder.Respond(http.StatusNotFound, []byte(notFoundText))
			return nil
		case len(request.Body) > s.MaxBodySize:
			responder.Respond(http.StatusRequestEntityTooLarge, []byte(tooLargeText))
			return nil
		}
		forwardedFor := make([]string, 0, 2)
		for _, field := range request.Fields {
			if field.Name == "x-forwarded-for" {
				forwardedFor = append(forwardedFor, field.Value)
			}
		}
		client := s.TrustedProxies.ResolveClientAddress(peer, forwardedFor)
		if client != peer { // Only a trusted proxy can name another client.
			protectAccount()
		}
		return s.Handler.Handle(Request{Path: path, Body: request.Body, Peer: peer, Client: client, IsForwarded: len(forwardedFor) > 0}, responder)
	})
}

type http2Responder struct{ stream *http2server.Stream }

// CanHold implements Responder. A stream needs no descriptor of its own.
func (http2Responder) CanHold() bool { return true }

// Respond implements Responder.
func (r http2Responder) Respond(status int, body []byte) {
	r.stream.Respond(status, []hpack.HeaderField{{Name: "cache-control", Value: "no-store"}}, body)
}
