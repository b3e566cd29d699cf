package bridge

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestBlockedStreamsStayWithinTheCopyBudget(t *testing.T) {
	const streamCount, smallBufferSize = 40, 4 << 10
	c := newCluster(t, 1)
	c.copyLimit = 64 << 10
	node, client, listener := c.startNode("bridge-1"), c.newClient(), c.listenAsOrigin()
	current := client.addPath("bridge-1")
	var streams, origins []net.Conn
	for range streamCount {
		stream, origin := client.openStreamTo(listener)
		streams, origins = append(streams, stream), append(origins, origin)
	}
	require.NoError(t, current.Close())
	expected := bytes.Repeat([]byte("0123456"), 50_000)
	for _, origin := range origins {
		go func() { _, _ = origin.Write(expected) }()
	}
	require.WaitUntil(t, waitTimeout, "the streams are blocked", func() bool { return node.owner.copyBudget.UsedBytes() >= streamCount*smallBufferSize })
	time.Sleep(100 * time.Millisecond)
	if used, limit := node.owner.copyBudget.UsedBytes(), c.copyLimit+(streamCount+1)*smallBufferSize; used > limit {
		t.Errorf("%d blocked streams hold %d bytes of copy buffers, expected at most %d", streamCount, used, limit)
	}
	client.addPath("bridge-1")
	for _, stream := range streams {
		actual, deadlineErr := make([]byte, len(expected)), stream.SetDeadline(time.Now().Add(waitTimeout))
		_, err := io.ReadFull(stream, actual)
		require.NoError(t, errors.Join(deadlineErr, err))
		if !bytes.Equal(actual, expected) {
			t.Fatal("the download differs from what was sent")
		}
	}
}

// Coalescing one small buffer at a time would hold the flow at 40 kB/s.
func TestSteadyFlowCanSpeedUpWithSmallCopyBuffers(t *testing.T) {
	const segmentCount, segmentSize, burstSize = 150, 400, 4 << 20
	c := newCluster(t, 1)
	c.copyLimit = 1
	c.startNode("bridge-1")
	client := c.newClient()
	client.addPath("bridge-1")
	stream, origin := client.openStreamTo(c.listenAsOrigin())
	go func() {
		for range segmentCount {
			_, _ = origin.Write(make([]byte, segmentSize))
			time.Sleep(10 * time.Millisecond)
		}
		_, _ = origin.Write(make([]byte, burstSize))
	}()
	require.NoError(t, stream.SetDeadline(time.Now().Add(waitTimeout)))
	_, err := io.CopyN(io.Discard, stream, segmentCount*segmentSize+burstSize)
	require.NoError(t, err)
}
