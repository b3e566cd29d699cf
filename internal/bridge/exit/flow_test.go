package exit

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"pathfrost.org/pathfrost/internal/transport/egress"
	"pathfrost.org/pathfrost/internal/transport/udp"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// testFlow is the client's end of a flow, and also the udp.Stream that the exit serves.
type testFlow struct {
	udp.Stream
	t                *testing.T
	toExit, toClient chan []byte
	// sent and received get the outcome of each datagram.
	sent, received chan Outcome
}

func (f *testFlow) ReadDatagram(buffer []byte) (int, error) {
	select {
	case datagram := <-f.toExit:
		return copy(buffer, datagram), nil
	case <-f.t.Context().Done():
		return 0, io.EOF
	}
}

func (f *testFlow) WriteDatagram(datagram []byte) error {
	f.toClient <- slices.Clone(datagram)
	return nil
}

func startFlow(t *testing.T, exit *Exit, allowNewPeer bool) *testFlow {
	f := &testFlow{t: t, toExit: make(chan []byte), toClient: make(chan []byte, 16), sent: make(chan Outcome), received: make(chan Outcome, 16)}
	done := make(chan error)
	go func() {
		done <- exit.ServeFlow(t.Context(), f, FlowConfig{HeldBytes: semaphore.NewWeighted(MaxSessionHeldBytes), AcquireDescriptors: func(int) (func(), bool) { return func() {}, true }, AllowUpload: func(int) bool { return true }, AllowNewPeer: func() bool { return allowNewPeer }, Count: func(outcome Outcome) {
			if outcome == egress.OutcomeReceived || outcome == egress.OutcomeUnsolicited {
				f.received <- outcome
			} else {
				f.sent <- outcome
			}
		}})
	}()
	t.Cleanup(func() {
		if err := <-done; !errors.Is(err, io.EOF) {
			t.Errorf("the flow ended with %v", err)
		}
	})
	return f
}

func (f *testFlow) queueDatagram(destination, payload string) {
	address, err := udp.ParseAddress(destination)
	require.NoError(f.t, err)
	f.toExit <- udp.AppendDatagram(nil, address, []byte(payload))
}

func (f *testFlow) send(destination, payload string) Outcome {
	f.queueDatagram(destination, payload)
	return <-f.sent
}

// exchange sends a datagram to peer by destination, and returns the flow's address.
func (f *testFlow) exchange(peer net.PacketConn, destination string) net.Addr {
	f.t.Helper()
	if outcome := f.send(destination, "request"); outcome != egress.OutcomeSent {
		f.t.Fatalf("%s: outcome %s", destination, outcome)
	}
	_, source, err := peer.ReadFrom(make([]byte, 16))
	require.NoError(f.t, err)
	if outcome := f.reply(peer, source); outcome != egress.OutcomeReceived {
		f.t.Fatalf("%s: the reply's outcome is %s", destination, outcome)
	}
	if address, payload, err := udp.ParseDatagram(<-f.toClient); err != nil || address.String() != destination || string(payload) != "reply" {
		f.t.Fatalf("%s: received %q from %v, error %v", destination, payload, address, err)
	}
	return source
}

func (f *testFlow) reply(peer net.PacketConn, source net.Addr) Outcome {
	_, err := peer.WriteTo([]byte("reply"), source)
	require.NoError(f.t, err)
	return <-f.received
}

func listenUDP(t *testing.T) net.PacketConn {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func newLoopbackExit() *Exit {
	return New(Config{AllowedPrefixes: loopbackPrefixes, DeniedPorts: []uint16{25}, Resolve: func(context.Context, string) ([]netip.Addr, error) {
		return parseAddresses("127.0.0.1"), nil
	}})
}

func TestFlowHasOnePortAndAcceptsOnlyItsPeers(t *testing.T) {
	exit := newLoopbackExit()
	f, first, second, unsolicitedPeer := startFlow(t, exit, true), listenUDP(t), listenUDP(t), listenUDP(t)
	source := f.exchange(first, first.LocalAddr().String())
	_, port, _ := net.SplitHostPort(second.LocalAddr().String())
	if other := f.exchange(second, "named.test:"+port); other.String() != source.String() {
		t.Errorf("two destinations saw %v and %v", source, other)
	}
	if outcome := f.reply(unsolicitedPeer, source); outcome != egress.OutcomeUnsolicited {
		t.Errorf("an unsolicited peer's datagram was %s", outcome)
	}
	list, _ := ParseDenyList("named.test")
	exit.SetRules(exit.config.AllowedPrefixes, exit.config.DeniedPorts, list)
	if sent, received := f.send("named.test:"+port, ""), f.reply(second, source); sent != egress.OutcomeDenied || received != egress.OutcomeUnsolicited || len(f.toClient) > 0 {
		t.Errorf("after a new deny list, the outcomes are %s and %s", sent, received)
	}
}

// Every destination is on loopback, where the policy denies it unless the exit allows that range.
func TestFlowAppliesThePolicy(t *testing.T) {
	peer := listenUDP(t).LocalAddr().String()
	withUpstream := New(Config{AllowedPrefixes: loopbackPrefixes, Upstream: &url.URL{Scheme: "socks5", Host: peer}})
	for _, exit := range []*Exit{New(Config{}), withUpstream} {
		if outcome := startFlow(t, exit, true).send(peer, ""); outcome != egress.OutcomeDenied {
			t.Errorf("outcome %s, expected a denial", outcome)
		}
	}
	if outcome := startFlow(t, newLoopbackExit(), false).send(peer, ""); outcome != egress.OutcomeLimit {
		t.Errorf("beyond the session's dial rate the outcome is %s", outcome)
	}
	// The limit would apply next, so a failure of this test sends nothing either.
	if outcome := startFlow(t, newLoopbackExit(), false).send("127.0.0.1:19", ""); outcome != egress.OutcomeDenied {
		t.Errorf("for an amplification port the outcome is %s", outcome)
	}
	if isAmplifying(ntpPort, []byte{0x23}) || !isAmplifying(ntpPort, []byte{0x17}) || isAmplifying(53, nil) {
		t.Error("expected only DNS and NTP's client mode to pass")
	}
}

func TestOnlyUnansweredDatagramsAreLimited(t *testing.T) {
	f, silent, answering := startFlow(t, newLoopbackExit(), true), listenUDP(t), listenUDP(t)
	f.exchange(answering, answering.LocalAddr().String())
	startTime, sentCount := time.Now(), 0
	for range 1000 {
		if f.send(silent.LocalAddr().String(), "") == egress.OutcomeSent {
			sentCount++
		}
		if outcome := f.send(answering.LocalAddr().String(), ""); outcome != egress.OutcomeSent {
			t.Fatalf("a datagram to a peer that replied was %s", outcome)
		}
	}
	if limit := sessionUnansweredBurst + int(time.Since(startTime).Seconds()*sessionUnansweredRate); sentCount > limit || sentCount < sessionUnansweredBurst-1 {
		t.Errorf("%d unanswered datagrams were sent, expected %d to %d", sentCount, sessionUnansweredBurst-1, limit)
	}
}

func TestReplyGivesConsentToEveryFlowOfItsSession(t *testing.T) {
	exit, answering := newLoopbackExit(), listenUDP(t)
	for range 3 * sessionUnansweredBurst {
		startFlow(t, exit, true).exchange(answering, answering.LocalAddr().String())
	}
	if exit.floodGuard.getConsent(1, answering.LocalAddr().(*net.UDPAddr).AddrPort()).IsValid(time.Now()) {
		t.Error("a session that got no reply has consent")
	}
}

func TestManySessionsShareOneLimitForAHost(t *testing.T) {
	guard, now, allowedCount := newFloodGuard(), time.Now(), 0
	for index := range 10_000 {
		address := netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 14: byte(index >> 8), 15: byte(index)})
		if guard.allowDatagram(now, SessionKey(index), address, 100) {
			allowedCount++
		}
	}
	if allowedCount != exitUnansweredBurst || !guard.allowDatagram(now, 0, netip.MustParseAddr("192.0.2.1"), 100) {
		t.Errorf("%d datagrams to one /64 were allowed, expected %d, and more to another host", allowedCount, exitUnansweredBurst)
	}
}

func TestFewSessionsCannotUseUpTheLimitForAHost(t *testing.T) {
	guard, now, host := newFloodGuard(), time.Now(), netip.MustParseAddr("192.0.2.1")
	for range 60 * sessionUnansweredRate {
		now = now.Add(time.Second / sessionUnansweredRate)
		for session := range SessionKey(50) {
			guard.allowDatagram(now, session, host, 100)
		}
	}
	for session := range SessionKey(100) {
		if !guard.allowDatagram(now, 1000+session, host, 100) {
			t.Fatalf("the first datagram of new session %d was refused", session)
		}
	}
}

func TestSessionHasOneLimitForANetwork(t *testing.T) {
	guard, now, allowedCount := newFloodGuard(), time.Now(), 0
	for index := range 256 * sessionUnansweredBurst {
		if guard.allowDatagram(now, 0, netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 100) {
			allowedCount++
		}
	}
	if allowedCount != networkUnansweredBurst {
		t.Errorf("%d datagrams to one /24 were allowed, expected %d", allowedCount, networkUnansweredBurst)
	}
}
