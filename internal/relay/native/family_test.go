package native

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// silentConn is an established connection that delivers nothing.
type silentConn struct {
	net.Conn
	remote net.IP
}

func (c silentConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.remote} }

func TestRelayLeavesAFamilyThatConnectsAndStaysSilent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			if hop, err := ws.Accept(writer, request); err == nil {
				_ = hop.Close()
			}
		}
	}))
	defer server.Close()
	p := &platform{store: clustertest.New(t, clustertest.Options{Bridges: 1}).NewStore()}
	var isIPv4Silent atomic.Bool
	p.families.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isIPv4 := network == "tcp4"; isIPv4 == isIPv4Silent.Load() {
			conn, _ := net.Pipe()
			return silentConn{conn, map[bool]net.IP{false: net.IPv6loopback, true: net.IPv4(127, 0, 0, 1)}[isIPv4]}, nil
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	dialBridge := func(ctx context.Context) error {
		conn, err := p.DialBridge(ctx, directory.Endpoint{URL: strings.Replace(server.URL, "http", "ws", 1)})
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	for _, isSilent := range []bool{false, true} {
		isIPv4Silent.Store(isSilent)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if dialBridge(ctx) == nil {
			t.Errorf("isIPv4Silent %t: the dial over the silent family succeeded", isSilent)
		}
		cancel()
		ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
		require.NoError(t, dialBridge(ctx))
		_, err := p.PostToProbe(ctx, directory.Endpoint{URL: server.URL}, "/", nil)
		cancel()
		require.NoError(t, err)
	}
}

func TestRelayReturnsToIPv6IfIPv4IsSilent(t *testing.T) {
	for _, dropsSYN := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			selector := familySelector{dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
				if network != "tcp4" {
					return silentConn{remote: net.IPv6loopback}, nil
				} else if !dropsSYN {
					return silentConn{remote: net.IPv4(127, 0, 0, 1)}, nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}}
			// The attempt fails after failureDelay, unless that is negative.
			runAttempt := func(failureDelay time.Duration) (isIPv6 bool, duration time.Duration) {
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				startTime := time.Now()
				dial, recordFailure := selector.startAttempt(ctx)
				conn, err := dial(ctx, "tcp", "bridge.example:443")
				require.NoError(t, err)
				if duration = time.Since(startTime); failureDelay >= 0 {
					time.Sleep(failureDelay)
					cancel()
					recordFailure()
				}
				return conn.(silentConn).remote.To4() == nil, duration
			}
			runAttempt(0) // The bridge restarts during a handshake over IPv6.
			if !dropsSYN {
				runAttempt(10 * time.Second)
			} else if isIPv6, duration := runAttempt(-1); !isIPv6 || duration > ipv4Timeout {
				t.Errorf("isIPv6 is %t after %v, expected true within %v", isIPv6, duration, ipv4Timeout)
			}
			if isIPv6, duration := runAttempt(-1); !isIPv6 || duration > 0 {
				t.Errorf("dropsSYN %t: isIPv6 is %t after %v, expected true at once", dropsSYN, isIPv6, duration)
			}
		})
	}
}

func TestRelayMovesToIPv4AlthoughEveryLookupIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		selector := familySelector{dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			if err := backoff.Sleep(ctx, lookupDuration); err != nil {
				return nil, err
			} else if network == "tcp4" {
				return silentConn{remote: net.IPv4(127, 0, 0, 1)}, nil
			}
			return silentConn{remote: net.IPv6loopback}, nil
		}}
		for _, expectsIPv6 := range []bool{true, false, false} {
			startTime := time.Now()
			dial, recordFailure := selector.startAttempt(t.Context())
			conn, err := dial(t.Context(), "tcp", "bridge.example:443")
			require.NoError(t, err)
			isIPv6 := conn.(silentConn).remote.To4() == nil
			if isIPv6 != expectsIPv6 || time.Since(startTime) != lookupDuration {
				t.Fatalf("isIPv6 is %t after %v, expected %t after %v", isIPv6, time.Since(startTime), expectsIPv6, lookupDuration)
			} else if isIPv6 {
				recordFailure()
			}
		}
	})
}
