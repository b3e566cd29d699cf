package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The tests of names run on the exit and on a client's direct route, which promise the same.

type resolveFunc = func(ctx context.Context, domain string) ([]netip.Addr, error)

func resolveToLoopback(context.Context, string) ([]netip.Addr, error) {
	return parseAddresses("127.0.0.1"), nil
}

// runOnEachEgress runs test with a function that opens a flow, whose names resolve has.
func runOnEachEgress(t *testing.T, test func(t *testing.T, openFlow func(resolveFunc) *testFlow)) {
	t.Parallel()
	t.Run("exit", func(t *testing.T) {
		t.Parallel()
		test(t, func(resolve resolveFunc) *testFlow {
			return startFlow(t, New(Config{AllowedPrefixes: loopbackPrefixes, Resolve: resolve}), true)
		})
	})
	t.Run("direct route", func(t *testing.T) {
		t.Parallel()
		test(t, func(resolve resolveFunc) *testFlow { return startDirectFlow(t, resolve) })
	})
}

func newDirectRouter(t *testing.T, list string, dialer net.Dialer, dialNameServer func(context.Context, string, string) (net.Conn, error)) *direct.Router {
	parsed, err := direct.ParseList(list)
	require.NoError(t, err)
	dialer.Resolver = &net.Resolver{PreferGo: true, Dial: dialNameServer}
	router := direct.NewRouter(&dialer)
	router.SetList(parsed)
	return router
}

// answerQuery answers one query on conn, with a TTL of 0.
func answerQuery(ctx context.Context, conn *dns.Conn, resolve resolveFunc) {
	defer conn.Close()
	query, err := conn.ReadMsg()
	if err != nil {
		return
	}
	response, question := new(dns.Msg).SetReply(query), query.Question[0]
	response.RecursionAvailable = true
	if addresses, err := resolve(ctx, question.Name); err == nil && question.Qtype == dns.TypeA {
		response.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: addresses[0].AsSlice()}}
	}
	_ = conn.WriteMsg(response)
}

// startDirectFlow reports each datagram as sent, since a direct route counts no outcomes.
func startDirectFlow(t *testing.T, resolve resolveFunc) *testFlow {
	router := newDirectRouter(t, ".test\n127.0.0.0/8", net.Dialer{}, func(ctx context.Context, _, _ string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(ctx, &dns.Conn{Conn: server}, resolve)
		return client, nil
	})
	conn, err := router.ListenPacket(t.Context())
	require.NoError(t, err)
	f := &testFlow{t: t, toExit: make(chan []byte), toClient: make(chan []byte, 16), sent: make(chan Outcome, 16), received: make(chan Outcome, 16)}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() {
		defer conn.Close()
		buffer := make([]byte, udp.MaxDatagramSize)
		for size, err := f.ReadDatagram(buffer); err == nil; size, err = f.ReadDatagram(buffer) {
			address, payload, _ := udp.ParseDatagram(buffer[:size])
			_, _ = conn.WriteTo(payload, address)
			f.sent <- egress.OutcomeSent
		}
	})
	workers.Go(func() {
		buffer := make([]byte, udp.MaxDatagramSize)
		for size, source, err := conn.ReadFrom(buffer); err == nil; size, source, err = conn.ReadFrom(buffer) {
			f.toClient <- udp.AppendDatagram(nil, source.(udp.Address), buffer[:size])
			f.received <- egress.OutcomeReceived
		}
	})
	return f
}

func TestFlowFollowsANameThatHasMoved(t *testing.T) {
	fulltier.Require(t)
	runOnEachEgress(t, func(t *testing.T, openFlow func(resolveFunc) *testFlow) {
		server, err := net.ListenPacket("udp", "127.0.0.2:0")
		require.NoError(t, err)
		defer server.Close()
		var hasMoved atomic.Bool
		f := openFlow(func(ctx context.Context, domain string) ([]netip.Addr, error) {
			if hasMoved.Load() {
				return parseAddresses("127.0.0.2"), nil
			}
			return resolveToLoopback(ctx, domain)
		})
		f.send(formatDestination("moved.test", server), "")
		time.Sleep(egress.MinPeerLifetime + time.Second)
		hasMoved.Store(true)
		require.NoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
		f.exchange(server, formatDestination("moved.test", server))
	})
}

// A socket that refuses stands for a destination that was found.
func TestDirectRouteResolvesTheNamesThatTheExitDoes(t *testing.T) {
	refuseTCP := func(network, _ string, _ syscall.RawConn) error {
		if strings.HasPrefix(network, "tcp") {
			return syscall.ECONNREFUSED
		}
		return nil
	}
	codes := map[error]session.Code{ErrRefused: session.CodeRefused, ErrNameNotFound: session.CodeNameNotFound, ErrDenied: session.CodeDenied}
	for _, name := range []string{"name-.blog.test", "www.-name.blog.test", "partial.test", "ipv4only.test", "mailonly.test", "missing.test", "failing.test", "localhost"} {
		_, exitErr := newResolvingExit().Dial(t.Context(), 0, name+":80")
		_, err := newDirectRouter(t, ".test\n.localhost", net.Dialer{Control: refuseTCP}, new(fakeNameServer).dial).Dial(t.Context(), udp.Address{Name: name, Port: 80})
		if openErr, _ := errors.AsType[*session.OpenError](err); openErr == nil || openErr.Code != codes[exitErr] {
			t.Errorf("%s: the direct route's error is %v, and the exit's %v", name, err, exitErr)
		}
	}
}
