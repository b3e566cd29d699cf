package bridge

import (
	"io"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/testutil/require"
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

// A low-water mark left on the socket would hold back the last bytes for ever.
func TestCoalescedFlowDeliversItsTail(t *testing.T) {
	c := startCluster(t, 1, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client := c.newClient()
	client.addPath("bridge-1")
	stream, err := client.OpenStream(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	origin, err := listener.Accept()
	require.NoError(t, err)
	defer origin.Close()
	const segmentCount, segmentSize = 150, 400
	for range segmentCount {
		_, _ = origin.Write(make([]byte, segmentSize))
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(3 * coalesceInterval)
	_, _ = origin.Write([]byte{1})
	_ = stream.SetDeadline(time.Now().Add(waitTimeout))
	_, err = io.ReadFull(stream, make([]byte, segmentCount*segmentSize+1))
	require.NoError(t, err)
}
