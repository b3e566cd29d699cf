package rtc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newConfig() rtc.Config {
	return rtc.Config{Discovery: discovery.New(discovery.Config{}), AllowPrivate: true}
}

// useLoopback keeps test traffic on loopback whatever interfaces the host has.
func useLoopback(descriptor carrier.Descriptor) carrier.Descriptor {
	port := descriptor.Candidates[0].Address.Port()
	descriptor.Candidates = []carrier.Candidate{{Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}}
	return descriptor
}

type connectResult struct {
	conn    carrier.MessageConn
	err     error
	endTime time.Time
}

// connectPair passes each descriptor through its edit function on the way.
func connectPair(t testing.TB, clientConfig, relayConfig rtc.Config, editOffer, editAnswer func(carrier.Descriptor) carrier.Descriptor) (client, relay connectResult) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	offer, err := rtc.NewOffer(ctx, clientConfig)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = offer.Close() })
	answer, err := rtc.NewAnswer(ctx, relayConfig, editOffer(offer.Descriptor()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = answer.Close() })
	done := make(chan struct{})
	go func() {
		defer close(done)
		relay.conn, relay.err = answer.Connect(ctx)
	}()
	client.conn, client.err = offer.Connect(ctx, editAnswer(answer.Descriptor()))
	client.endTime = time.Now()
	<-done
	return client, relay
}

func connectLoopback(t testing.TB) (client, relay carrier.MessageConn) {
	t.Helper()
	clientResult, relayResult := connectPair(t, newConfig(), newConfig(), useLoopback, useLoopback)
	if err := errors.Join(clientResult.err, relayResult.err); err != nil {
		t.Fatal(err)
	}
	return clientResult.conn, relayResult.conn
}

func checkTransfer(t testing.TB, sender, receiver carrier.MessageConn, sizes ...int) {
	t.Helper()
	for _, size := range sizes {
		expected := make([]byte, size)
		_, _ = rand.Read(expected)
		if err := sender.WriteMessage(expected); err != nil {
			t.Fatal(err)
		}
		actual, err := receiver.ReadMessage()
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("read %d bytes with error %v, expected the %d bytes written", len(actual), err, size)
		}
	}
}

func TestMessagesArriveWithAndWithoutSNAP(t *testing.T) {
	for name, editOffer := range map[string]func(carrier.Descriptor) carrier.Descriptor{
		"SNAP": useLoopback,
		"SCTP handshake": func(offer carrier.Descriptor) carrier.Descriptor {
			offer.SCTPInit = nil
			return useLoopback(offer)
		},
		"offer without candidates": func(offer carrier.Descriptor) carrier.Descriptor {
			offer.Candidates = nil
			return offer
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, relay := connectPair(t, newConfig(), newConfig(), editOffer, useLoopback)
			if err := errors.Join(client.err, relay.err); err != nil {
				t.Fatal(err)
			}
			checkTransfer(t, client.conn, relay.conn, 1, 2049, carrier.MaxMessageSize, 7)
			checkTransfer(t, relay.conn, client.conn, carrier.MaxMessageSize, 1)
		})
	}
}

func TestCloseAfterFlushDeliversMessageThenEOF(t *testing.T) {
	client, relay := connectLoopback(t)
	if err := relay.WriteMessage(make([]byte, carrier.MaxMessageSize)); err != nil {
		t.Fatal(err)
	}
	if err := relay.(interface{ Flush(context.Context) error }).Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	_ = relay.Close()
	if message, err := client.ReadMessage(); err != nil || len(message) != carrier.MaxMessageSize {
		t.Fatalf("read %d bytes with error %v, expected the flushed message", len(message), err)
	}
	if _, err := client.ReadMessage(); !errors.Is(err, io.EOF) {
		t.Errorf("client error is %v, expected io.EOF", err)
	}
	if _, err := relay.ReadMessage(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("relay error is %v, expected net.ErrClosed", err)
	}
}

func TestWrongFingerprintIsRefused(t *testing.T) {
	corruptFingerprint := func(descriptor carrier.Descriptor) carrier.Descriptor {
		descriptor.Fingerprint[0] ^= 1
		return useLoopback(descriptor)
	}
	if client, _ := connectPair(t, newConfig(), newConfig(), useLoopback, corruptFingerprint); !errors.Is(client.err, rtc.ErrHandshake) {
		t.Errorf("client error is %v, expected ErrHandshake", client.err)
	}
	if _, relay := connectPair(t, newConfig(), newConfig(), corruptFingerprint, useLoopback); !errors.Is(relay.err, rtc.ErrHandshake) {
		t.Errorf("relay error is %v, expected ErrHandshake", relay.err)
	}
}

func TestPrivateCandidatesGetNoPackets(t *testing.T) {
	listener, err := stunsocket.Listen(stunsocket.HostNetwork{}, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	usernames := make(chan string, 1000)
	listener.SetHandler(func(packet []byte, _ netip.AddrPort) {
		message, _ := stunsocket.Decode(packet)
		_, senderUfrag, _ := ice.ParseUsername(message)
		usernames <- senderUfrag
	})
	var permissiveUfrag string
	for _, allowPrivate := range []bool{false, true} {
		config := newConfig()
		config.AllowPrivate = allowPrivate
		answer, err := rtc.NewAnswer(t.Context(), config, carriertest.NewDescriptor(listener.GetAddress()))
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Close()
		permissiveUfrag = answer.Descriptor().Ufrag
	}
	for range 3 {
		if <-usernames != permissiveUfrag {
			t.Fatal("a relay without AllowPrivate sent a check to a loopback candidate")
		}
	}
}

// TestMain fails if any of these connections leaves a goroutine.
func TestRepeatedConnectionsDoNotLeak(t *testing.T) {
	for range 50 {
		client, relay := connectLoopback(t)
		checkTransfer(t, client, relay, 100)
		_, _ = client.Close(), relay.Close()
	}
}

func BenchmarkSetup(b *testing.B) {
	for b.Loop() {
		client, relay := connectLoopback(b)
		_, _ = client.Close(), relay.Close()
	}
}

func BenchmarkTransfer(b *testing.B) {
	client, relay := connectLoopback(b)
	message := make([]byte, 16<<10)
	b.SetBytes(int64(len(message)))
	go func() {
		for relay.WriteMessage(message) == nil {
		}
	}()
	for b.Loop() {
		if _, err := client.ReadMessage(); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkIdleMemory reports the heap and stack memory of one idle end.
func BenchmarkIdleMemory(b *testing.B) {
	measureMemory := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapInuse + statistics.StackInuse)
	}
	before := measureMemory()
	for b.Loop() {
		client, relay := connectLoopback(b)
		checkTransfer(b, client, relay, 100)
	}
	b.ReportMetric(float64(measureMemory()-before)/float64(2*b.N)/1024, "KiB/end")
}
