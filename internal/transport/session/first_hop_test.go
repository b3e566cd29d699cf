package session

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

type unansweredWriter struct{ packetCount atomic.Int64 }

func (w *unansweredWriter) WritePackets(packets []Packet) { w.packetCount.Add(int64(len(packets))) }

func (*unansweredWriter) Close() error { return nil }

func TestNewPathBehindAQueueIsNotProbedEarly(t *testing.T) {
	for firstHopRTT, isQueued := range map[time.Duration]bool{0: false, 900 * time.Millisecond: false, 1400 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			client, writer := New(Config{IsClient: true}), new(unansweredWriter)
			defer client.Close()
			_, err := client.AddPath(writer, PathOptions{MinPacketSize: 900, MaxPacketSize: 900, FirstHopRTT: firstHopRTT})
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			if count := writer.packetCount.Load(); (count == 1) != isQueued {
				t.Errorf("FirstHopRTT %v: %d packets were sent in 2 s, expected 1 only behind a queue", firstHopRTT, count)
			}
		})
	}
}
