package scale

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/lab/network"
)

func TestStreamCrossesALossyLinkInOrderAndWaitsForRetransmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newLinkDirection(network.Link{Delay: 50 * time.Millisecond, Loss: 0.2}, network.Upstream, rand.New(rand.NewPCG(1, 0)))
		sender, source := net.Pipe()
		destination, receiver := net.Pipe()
		go link.copyStream(destination, source, time.Second)
		sent, start := make([]byte, 40*segmentSize), time.Now()
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() { _, _ = sender.Write(sent); _ = sender.Close() }()
		received, err := io.ReadAll(receiver)
		if elapsed := time.Since(start); err != nil || !bytes.Equal(received, sent) || elapsed < 1050*time.Millisecond {
			t.Errorf("received %d of %d bytes after %v with error %v, expected all after a retransmission", len(received), len(sent), elapsed, err)
		}
	})
}
