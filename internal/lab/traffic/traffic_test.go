package traffic

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/payload"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// forwardFunc copies the origin's reply to the application, and may damage it.
type forwardFunc func(application *net.TCPConn, origin io.Reader)

func forwardIntact(application *net.TCPConn, origin io.Reader) { _, _ = io.Copy(application, origin) }

func listenLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newTestApplication returns an application whose proxy forwards replies with forward.
func newTestApplication(t *testing.T, forward forwardFunc) *Application {
	originListener, proxyListener := listenLoopback(t), listenLoopback(t)
	handleConnection := func(conn *net.TCPConn) {
		defer conn.Close()
		const greetingSize, connectRequestSize = 3, 10
		_, _ = io.CopyN(io.Discard, conn, greetingSize)
		_, _ = conn.Write([]byte{5, 0})
		_, _ = io.CopyN(io.Discard, conn, connectRequestSize)
		upstream, err := net.Dial("tcp", originListener.Addr().String())
		if err != nil {
			return
		}
		defer upstream.Close()
		_, _ = conn.Write([]byte{5, 0, 0, 1, 9: 0})
		go func() {
			forward(conn, upstream)
			_ = conn.CloseWrite()
		}()
		_, _ = io.Copy(upstream, conn)
	}
	go func() {
		for {
			conn, err := proxyListener.Accept()
			if err != nil {
				return
			}
			go handleConnection(conn.(*net.TCPConn))
		}
	}()
	return &Application{Client: "client", Origin: NewOrigin(originListener), Dial: new(net.Dialer).DialContext, ProxyAddress: proxyListener.Addr().String()}
}

func TestEveryWorkloadCompletes(t *testing.T) {
	application := newTestApplication(t, forwardIntact)
	for _, request := range []Request{
		NewDownload("download", 1_000_001, 0), NewDownload("paced", 10_000, 100_000), NewUpload("upload", 1_000_001, 0),
		NewChat("chat", 100, time.Millisecond, 20*time.Millisecond),
	} {
		if !application.RunStream(t.Context(), request) {
			t.Errorf("%s did not complete", request.Label)
		}
	}
	if !application.RunPage(t.Context(), "web", 100_000, 10, rand.New(rand.NewPCG(1, 1))) {
		t.Error("the page did not complete")
	}
	record := application.Origin.Close()
	if violations := record.Check(); len(violations) > 0 || len(record.Streams) != 14 {
		t.Fatalf("%d streams with violations %v, expected 14 and none", len(record.Streams), violations)
	}
	for _, stream := range record.Streams {
		if !stream.IsComplete() || stream.Down.Ending != history.CleanEOF {
			t.Errorf("stream %d (%s) is incomplete or has no clean EOF", stream.ID, stream.Label)
		}
	}
	if paced := record.Streams[1]; paced.End.Sub(paced.Start) < 4*PacingInterval {
		t.Errorf("five paced chunks took only %v", paced.End.Sub(paced.Start))
	}
	if messages := record.Streams[3].Messages; len(messages) != 20 || !messages[19].Replied.After(messages[19].Sent) {
		t.Errorf("chat recorded %v, expected 20 round trips", messages)
	}
}

func TestHooksGetEveryByteAndEachChunksLatency(t *testing.T) {
	const replyDelay = 20 * time.Millisecond
	for _, test := range []struct {
		request    Request
		chunkCount int
	}{
		{NewDownload("download", 10_000, 100_000), 5},
		{NewChat("chat", 100, time.Millisecond, 6*time.Millisecond), 7},
	} {
		application := newTestApplication(t, func(application *net.TCPConn, origin io.Reader) {
			firstByte := make([]byte, 1)
			_, _ = io.ReadFull(origin, firstByte)
			time.Sleep(replyDelay)
			forwardIntact(application, io.MultiReader(bytes.NewReader(firstByte), origin))
		})
		var byteCount atomic.Int64
		var latencies []time.Duration
		test.request.OnDelivery = func(size int64) { byteCount.Add(size) }
		test.request.OnChunk = func(latency time.Duration) { latencies = append(latencies, latency) }
		isComplete := application.RunStream(t.Context(), test.request)
		record := application.Origin.Close().Streams[0]
		if expected := test.request.UpBytes + test.request.DownBytes; !isComplete || byteCount.Load() != expected || len(record.Down.Deliveries) > 0 {
			t.Errorf("%s: complete %v, %d bytes, deliveries %v; expected %d bytes and no deliveries", record.Label, isComplete, byteCount.Load(), record.Down.Deliveries, expected)
		}
		if len(latencies) != test.chunkCount || latencies[0] < replyDelay {
			t.Errorf("%s: latencies %v, expected %d, the first at least %v", record.Label, latencies, test.chunkCount, replyDelay)
		}
	}
}

func TestFaultyProxyBreaksItsPromise(t *testing.T) {
	// The reply fits one read, so the bytes after a fault are always in the same buffer.
	const size = 2000
	edit := func(change func(reply []byte) []byte) forwardFunc {
		return func(application *net.TCPConn, origin io.Reader) {
			reply, _ := io.ReadAll(origin)
			_, _ = application.Write(change(reply))
		}
	}
	for name, test := range map[string]struct {
		forward  forwardFunc
		expected history.Promise
	}{
		"repeats": {edit(func(reply []byte) []byte { return slices.Concat(reply[:1000], reply[900:]) }), history.P1},
		"resets": {func(application *net.TCPConn, origin io.Reader) {
			_, _ = io.ReadAll(origin)
			resetConnection(application)
		}, history.P1},
		"corrupts":  {edit(func(reply []byte) []byte { reply[1000] ^= 1; return reply }), history.P2},
		"truncates": {edit(func(reply []byte) []byte { return reply[:1000] }), history.P2},
		"appends":   {edit(func(reply []byte) []byte { return append(reply, 0) }), history.P2},
		"skips":     {edit(func(reply []byte) []byte { return slices.Concat(reply[:1000], reply[1100:]) }), history.P3},
	} {
		application := newTestApplication(t, test.forward)
		isComplete := application.RunStream(t.Context(), NewDownload(name, size, 0))
		record := application.Origin.Close()
		if violations := record.Check(); isComplete || !slices.ContainsFunc(violations, func(v history.Violation) bool { return v.Promise == test.expected }) {
			t.Errorf("proxy that %s: complete %v, violations %v, expected %s", name, isComplete, violations, test.expected)
		}
	}
}

func TestCancellationIsNoViolation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	application := newTestApplication(t, func(application *net.TCPConn, origin io.Reader) {
		_, _ = io.CopyN(application, origin, 100_000)
		cancel()
	})
	isComplete := application.RunStream(ctx, NewDownload("download", 1e12, 0))
	record := application.Origin.Close()
	if violations := record.Check(); isComplete || record.Streams[0].IsBroken() || len(violations) > 0 {
		t.Errorf("complete %v, violations %v, expected a cancelled stream", isComplete, violations)
	}
}

func TestPayloadDependsOnlyOnOffset(t *testing.T) {
	content := payload.New(7, false)
	whole := content.Generate(nil, 0, 1000)
	if bytes.Equal(whole, payload.New(7, true).Generate(nil, 0, 1000)) || bytes.Equal(whole, payload.New(8, false).Generate(nil, 0, 1000)) {
		t.Error("two flows have the same payload")
	}
	rapid.Check(t, func(t *rapid.T) {
		offset, size := rapid.IntRange(0, 500).Draw(t, "offset"), rapid.IntRange(0, 500).Draw(t, "size")
		if !bytes.Equal(content.Generate(bytes.Repeat([]byte{1}, 600), int64(offset), size), whole[offset:offset+size]) {
			t.Fatal("a slice of the payload differs from the whole")
		}
	})
}
