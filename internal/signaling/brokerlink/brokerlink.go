// Package brokerlink carries the signaling requests of sessions from their owner to a broker. A link is
// HTTP/2 over the cluster's mutual TLS, and a request is a POST whose header names its Origin.
//
//nolint:staticcheck // http.Server, which replaces http2.Server, cannot serve one connection with another ALPN.
package brokerlink

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/token"
)

// Protocol names the link among those between nodes.
const Protocol = "pathfrost-requests/1"

const (
	originHeader = "Pathfrost-Origin"
	// sessionKeySize bytes start an encoded Origin.
	sessionKeySize = 8
	// maxPendingRequests bounds a link's goroutines at the broker. Three links hold an offer of each
	// session that loses a relay when a site goes offline.
	maxPendingRequests = 1024
	maxHeaderSize      = 1 << 10
	// silenceTimeout ends the link of a bridge that sends no PING, and a request whose body does not arrive.
	silenceTimeout = 15 * time.Second
)

// Origin is what an owner knows of the client of a request. It has no address.
type Origin struct {
	// Session is token.Ticket.Session.
	Session uint64
	// Source is that of the session's newest match that has one.
	Source token.SourceTag
}

// getCellKey returns the argument of cell.Set.Select. The sessions of one prefix share it, so that
// further sessions reach no further cell's budgets.
func (o Origin) getCellKey() uint64 {
	if o.Source.IsFromBroker() {
		return binary.BigEndian.Uint64(o.Source[len(o.Source)-sessionKeySize:])
	}
	return o.Session
}

func (o Origin) marshal() string {
	return hex.EncodeToString(append(binary.BigEndian.AppendUint64(nil, o.Session), o.Source[:]...))
}

// parseOrigin ignores trailing bytes, which a later release may add.
func parseOrigin(text string) (Origin, error) {
	decoded, err := hex.DecodeString(text)
	decoder := signaling.NewDecoder(decoded)
	origin := Origin{decoder.ReadUint64(), token.ReadSourceTag(decoder)}
	if err != nil || !decoder.IsValid() {
		return Origin{}, fmt.Errorf("%s has %d characters, expected at least %d hexadecimal digits", originHeader, len(text), 2*(sessionKeySize+len(origin.Source)))
	}
	return origin, nil
}

// Handler returns the HTTP status and body of the reply to a request. ctx ends if its client stops
// waiting. Status 503 means that the broker has not acted on the request.
type Handler func(ctx context.Context, origin Origin, body []byte) (status int, reply []byte)

// Serve is a broker's end of one link. It returns when conn fails.
func Serve(ctx context.Context, conn net.Conn, handle Handler) {
	// A negative IdleTimeout keeps a link without requests open.
	server := &http2.Server{MaxConcurrentStreams: maxPendingRequests, IdleTimeout: -1, ReadIdleTimeout: silenceTimeout, PingTimeout: silenceTimeout, WriteByteTimeout: silenceTimeout}
	// The server's errors only say how a link ended, and the bridge dials again.
	base := &http.Server{ReadTimeout: silenceTimeout, MaxHeaderBytes: maxHeaderSize, ErrorLog: log.New(io.Discard, "", 0)}
	_ = http2.ConfigureServer(base, server) // It fails only for a list of cipher suites, which base lacks.
	server.ServeConn(conn, &http2.ServeConnOpts{
		Context: ctx, BaseConfig: base,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			origin, originErr := parseOrigin(request.Header.Get(originHeader))
			body, bodyErr := io.ReadAll(http.MaxBytesReader(writer, request.Body, signaling.MaxRequestSize))
			if err := errors.Join(originErr, bodyErr); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			status, reply := handle(request.Context(), origin, body)
			writer.WriteHeader(status)
			_, _ = writer.Write(reply) // The bridge sees a failed write as a failed request.
		}),
	})
}
