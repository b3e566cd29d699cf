package transport

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/sockopt"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// maxPassingSize is the TCP payload of a packet of 1,324 bytes.
const maxPassingSize = 1272

// forwardSmallSegments copies from source until a write of its peer exceeds maxPassingSize while hasBlackHole
// is set. TCP delivers nothing behind a segment that it cannot retransmit.
func forwardSmallSegments(destination, source net.Conn, hasBlackHole *atomic.Bool) {
	defer destination.Close()
	buffer := make([]byte, 1<<16)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		if size > maxPassingSize && hasBlackHole.Load() {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		_, _ = destination.Write(buffer[:size])
	}
}

func TestOfferPassesAnMTUBlackHoleBesideTheStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resumeWindow = time.Minute
		network := newTestNetwork(t, time.Now())
		network.roundTrip = 100 * time.Millisecond
		network.certificate.Certificate = slices.Repeat(network.certificate.Certificate, 8) // A public chain has about 3 kB.
		network.addFront("a.front.example", "h2").setHandler(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == signaling.ClientPath {
				echoBody(writer, request)
			} else {
				serveStandby(standby.StatusOpen)(writer, request)
			}
		})
		var hasBlackHole atomic.Bool
		options := network.getOptions("")
		options.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			wire, err := network.dial(ctx, protocol, address)
			if err != nil {
				return nil, err
			}
			if size := sockopt.GetMaxSegmentSize(ctx); size > 0 && size <= maxPassingSize {
				return wire, nil
			}
			clientEnd, filterEnd := net.Pipe()
			go forwardSmallSegments(filterEnd, wire, &hasBlackHole)
			go forwardSmallSegments(wire, filterEnd, new(atomic.Bool))
			return clientEnd, nil
		}
		link := &directory.Link{RootKey: make([]byte, ed25519.PublicKeySize), Bootstrap: &network.directory}
		transport := NewClient(directory.NewStore(link, nil, nil), options)
		defer transport.Close()
		carrier := requireStandbyResult(t, transport, "bridge-1", time.Second, nil)
		hasBlackHole.Store(true)
		require.NoError(t, postNonce(t.Context(), transport))

		require.NoError(t, carrier.WriteDatagrams([][]byte{make([]byte, 1000), make([]byte, 1000)}))
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), resumeWindow)
		defer cancel()
		for postNonceWith(ctx, transport, signaling.Request{IsUrgent: true}) != nil {
			if time.Sleep(time.Second); ctx.Err() != nil {
				t.Fatalf("no offer got a reply within %v of the standby's first large response", resumeWindow)
			}
		}
	})
}

func TestFilteredHelloKeepsTheUsualSegmentSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, _ := newFilteredTransport(t, dropsHello)
		if postNonce(t.Context(), transport) == nil || sockopt.GetMaxSegmentSize(transport.limitSegmentSize(t.Context())) != 0 {
			t.Error("the request succeeded, or the next dial lowers the MSS")
		}
	})
}
