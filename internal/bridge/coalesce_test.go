package bridge

import (
	"io"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/test/testutil/faketime"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOnlySteadySmallSegmentsAreCoalesced(t *testing.T) {
	for name, test := range map[string]struct {
		interval    time.Duration
		size        int
		isCoalesced bool
	}{
		"30 kB/s in small segments": {20 * time.Millisecond, 600, true},
		"64 kbit/s audio":           {20 * time.Millisecond, 160, false},
		"occasional large messages": {200 * time.Millisecond, 10_000, false},
		"fast segments":             {time.Millisecond, 1448, false},
		"backlogged download":       {200 * time.Millisecond, fullReadSize, false},
	} {
		var detector flowDetector
		start := time.Now()
		for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += test.interval {
			if actual := detector.addRead(start.Add(elapsed), test.size); actual != (test.isCoalesced && elapsed >= observationPeriod) {
				t.Fatalf("%s: after %v the result is %v", name, elapsed, actual)
			}
		}
	}
}

func TestAudioIsCoalescedOnlyWhileThatIsAllowed(t *testing.T) {
	var isAllowed bool
	detector, now := flowDetector{allowsAudio: func() bool { return isAllowed }}, time.Now()
	for _, isAllowed = range []bool{true, false, true} {
		for range 110 {
			now = now.Add(20 * time.Millisecond)
			detector.addRead(now, 160)
		}
		if detector.isSteady != isAllowed {
			t.Errorf("isSteady is %t, expected %t", detector.isSteady, isAllowed)
		}
	}
}

func TestSteadyFlowWaitsUntilTheClientSends(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		var coalescer readCoalescer
		readSegment := func() time.Duration {
			time.Sleep(coalescer.GetReadDelay() + 20*time.Millisecond)
			coalescer.RecordRead(600)
			return coalescer.GetReadDelay()
		}
		for range 51 {
			readSegment()
		}
		if delay := readSegment(); delay != coalesceInterval-20*time.Millisecond {
			t.Errorf("a steady flow waited %v", delay)
		}
		if !coalescer.recordClientBytes() {
			t.Error("a byte from the client did not resume the reads")
		}
		if interrupted, next := coalescer.GetReadDelay(), readSegment(); interrupted != 0 || next != 0 {
			t.Errorf("after a byte from the client, reads waited %v and %v", interrupted, next)
		}
	})
}

// The detector starts in its steady state, so the wait happens however busy the host is.
func TestOneByteWakesTheReaderAfterACoalescingWait(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	origin, err := listener.Accept()
	require.NoError(t, err)
	defer origin.Close()

	coalescer := readCoalescer{socket: socket, detector: flowDetector{periodStart: time.Now().Add(time.Hour), isSteady: true}}
	coalescer.RecordRead(600)
	if coalescer.resumeTime.IsZero() {
		t.Fatal("a steady flow did not wait")
	}
	for delay := coalescer.GetReadDelay(); delay > 0; delay = coalescer.GetReadDelay() {
		time.Sleep(delay)
	}
	// The low-water mark affects only a read that is already blocked.
	time.AfterFunc(coalesceInterval, func() { _, _ = origin.Write([]byte{1}) })
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err = socket.Read(make([]byte, 1))
	require.NoError(t, err)
}

// A low-water mark left on the socket would hold back the last bytes for ever.
func TestCoalescedFlowDeliversItsTail(t *testing.T) {
	fulltier.Require(t)
	c := startCluster(t, 1, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	stream, origin := client.openStreamTo(c.listenAsOrigin())
	const segmentCount, segmentSize = 150, 400
	for range segmentCount {
		_, _ = origin.Write(make([]byte, segmentSize))
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(3 * coalesceInterval)
	_, _ = origin.Write([]byte{1})
	_ = stream.SetDeadline(time.Now().Add(waitTimeout))
	_, err := io.ReadFull(stream, make([]byte, segmentCount*segmentSize+1))
	require.NoError(t, err)
}

func TestLongResponseIsReadAsBulkUntilTheClientSends(t *testing.T) {
	var coalescer readCoalescer
	requireClass := func(expected eventloop.Class) {
		t.Helper()
		if class := coalescer.GetReadClass(); class != expected {
			t.Errorf("the class is %d, expected %d", class, expected)
		}
	}
	coalescer.RecordRead(minBulkSize - 1)
	requireClass(eventloop.ClassInteractive)
	coalescer.RecordRead(100)
	requireClass(eventloop.ClassBulk)
	coalescer.recordClientBytes()
	requireClass(eventloop.ClassInteractive)
}
