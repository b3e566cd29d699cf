package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling/transport/fronttest"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// newBufferedPipe is a net.Pipe whose writes do not wait for the reader.
func newBufferedPipe() (clientEnd, serverEnd net.Conn) {
	clientEnd, clientWire := net.Pipe()
	serverEnd, serverWire := net.Pipe()
	go fronttest.ForwardBytes(serverWire, clientWire, 0, func() bool { return true })
	go fronttest.ForwardBytes(clientWire, serverWire, 0, func() bool { return true })
	return clientEnd, serverEnd
}

func TestDoHOverHTTP1AnswersAfterACancelledQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.addFront("doh.front.example", "http/1.1").setHandler(delayEcho(time.Second))
		conn, err := network.newTransport(NewClient, "").connectDoH(t.Context(), "https://doh.front.example/dns-query")
		require.NoError(t, err)
		defer conn.Close()
		exchangeQuery := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := conn.ExchangeQuery(ctx, []byte("query"))
			return err
		}
		require.NoError(t, exchangeQuery(time.Minute))
		_ = exchangeQuery(time.Millisecond) // A transfer cancels the duplicates of an answered query.
		synctest.Wait()
		knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error { return exchangeQuery(time.Minute) })
	})
}

func TestFirefoxHelloCompletesAHandshakeWithP256(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		runHandshake := func(browser browserKind) error {
			clientEnd, serverEnd := newBufferedPipe()
			defer clientEnd.Close()
			server := tls.Server(serverEnd, &tls.Config{Certificates: []tls.Certificate{network.certificate}, CurvePreferences: []tls.CurveID{tls.CurveP256}})
			go func() {
				defer serverEnd.Close()
				_, _ = io.Copy(io.Discard, server)
			}()
			_, err := handshakeAsBrowser(t.Context(), clientEnd, handshakeOptions{serverName: "a.front.example", verifiedName: "a.front.example", directory: &network.directory, browser: browser})
			return err
		}
		require.NoError(t, runHandshake(chromium))
		require.NoError(t, runHandshake(safari))
		knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error { return runHandshake(firefox) })
	})
}

func TestRequestReachesAFrontWhoseInitialWindowIsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := newBufferedPipe()
		var hasHeaders atomic.Bool
		go func() {
			defer serverEnd.Close()
			framer := http2.NewFramer(serverEnd, serverEnd)
			_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
			_, err := io.CopyN(io.Discard, serverEnd, int64(len(http2.ClientPreface)))
			for err == nil {
				var frame http2.Frame
				if frame, err = framer.ReadFrame(); err == nil && frame.Header().Type == http2.FrameHeaders {
					hasHeaders.Store(true)
				}
			}
		}()
		conn, err := newConnection(t.Context(), clientEnd, clientEnd, http2.NextProtoTLS)
		require.NoError(t, err)
		defer conn.http2.Close()
		synctest.Wait()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://front.example/", strings.NewReader("offer"))
		require.NoError(t, err)
		go func() { _, _ = fetchReply(conn, request, 1) }()
		time.Sleep(time.Second)
		knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error {
			if !hasHeaders.Load() {
				return errors.New("the front got no HEADERS frame, which it awaits before it opens the stream's window")
			}
			return nil
		})
	})
}

// countStandbyHandshakes runs a busy standby for 5 s through a front that allows maxStreams on a connection.
func countStandbyHandshakes(t *testing.T, maxStreams int) (handshakeCount int64) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, time.Now())
		network.roundTrip = 100 * time.Millisecond
		front := &testFront{accepted: make(chan net.Conn), closed: make(chan struct{})}
		network.fronts[network.addFront("a.front.example", "h2").address.String()+":443"] = front
		server := &http.Server{Handler: serveStandby(standby.StatusOpen), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams}, ErrorLog: log.New(io.Discard, "", 0)}
		defer server.Close()
		go func() {
			_ = server.Serve(tls.NewListener(front, &tls.Config{Certificates: []tls.Certificate{network.certificate}, NextProtos: []string{http2.NextProtoTLS}}))
		}()
		link := &directory.Link{RootKey: make([]byte, ed25519.PublicKeySize), Bootstrap: &network.directory}
		transport := NewClient(directory.NewStore(link, nil, nil), network.getOptions(""))
		defer transport.Close()
		carrier := requireStandbyResult(t, transport, "bridge-1", time.Second, nil)
		go func() {
			for _, err := carrier.ReadDatagrams(); err == nil; _, err = carrier.ReadDatagrams() {
			}
		}()
		for range 500 {
			require.NoError(t, carrier.WriteDatagrams(slices.Repeat([][]byte{make([]byte, 1000)}, 7)))
			time.Sleep(10 * time.Millisecond)
		}
		handshakeCount = front.dialCount.Load()
	})
	return handshakeCount
}

func TestBusyStandbyMakesFewHandshakesAtALowStreamLimit(t *testing.T) {
	const lowLimit, usualLimit, maxHandshakeCount = 8, 128, 4
	if count := countStandbyHandshakes(t, usualLimit); count != 1 {
		t.Fatalf("%d handshakes at a limit of %d streams, expected 1", count, usualLimit)
	}
	knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error {
		if count := countStandbyHandshakes(t, lowLimit); count > maxHandshakeCount {
			return fmt.Errorf("%d handshakes in 5s at a limit of %d streams, expected at most %d", count, lowLimit, maxHandshakeCount)
		}
		return nil
	})
}

func TestDoHTemplateIsExpandedWithoutVariables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, mux := newTestNetwork(t, time.Now()), http.NewServeMux()
		mux.HandleFunc("/dns-query", echoBody)
		network.addFront("doh.front.example", "h2").setHandler(mux.ServeHTTP)
		exchangeQuery := func(serverURL string) error {
			conn, err := network.newTransport(NewClient, "").connectDoH(t.Context(), serverURL)
			require.NoError(t, err)
			defer conn.Close()
			_, err = conn.ExchangeQuery(t.Context(), []byte("query"))
			return err
		}
		require.NoError(t, exchangeQuery("https://doh.front.example/dns-query"))
		knownbug.ExpectFailure(t, "legal-server-settings-fail", func() error { return exchangeQuery("https://doh.front.example/dns-query{?dns}") })
	})
}
