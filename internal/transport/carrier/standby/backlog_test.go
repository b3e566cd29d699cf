package standby

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const backlogRoundTrip = 300 * time.Millisecond

// backloggedFront answers each request after backlogRoundTrip, with datagramCount large datagrams.
type backloggedFront struct {
	*scriptedFront
	datagramCount atomic.Int64
}

func (f *backloggedFront) Post(ctx context.Context, body []byte) ([]byte, error) {
	time.Sleep(backlogRoundTrip)
	return f.scriptedFront.Post(ctx, body)
}

func TestFullResponsesAddRequestsBeyondThoseThatAFrontHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		front := &backloggedFront{}
		front.scriptedFront = newScriptedFront(func(request RequestMessage) []byte {
			datagrams := slices.Repeat([][]byte{make([]byte, carrier.MaxDatagramSize)}, int(front.datagramCount.Load()))
			return ResponseMessage{CarrierTag: request.CarrierID.GetTag(), Datagrams: datagrams}.Marshal()
		})
		conn := Open(t.Context(), Request{}, Config{GetDirectoryVersion: func() uint64 { return 0 }, SelectFront: func(context.Context) (Front, error) { return front, nil }})
		const fullCount, roundTripCount = MaxResponseBatchSize / (carrier.MaxDatagramSize + carrier.BatchOverhead), 10
		for _, step := range [...]struct{ datagramCount, expectedCount int64 }{{fullCount, maxPollCount}, {fullCount / 2, MaxHeldRequests}} {
			front.datagramCount.Store(step.datagramCount)
			time.Sleep(3 * backlogRoundTrip)
			front.requestCount.Store(0)
			time.Sleep(roundTripCount*backlogRoundTrip + backlogRoundTrip/5)
			if count := front.requestCount.Load() / roundTripCount; count < step.expectedCount-1 || count > step.expectedCount+1 {
				t.Errorf("responses of %d datagrams cause %d requests in a round trip, expected %d", step.datagramCount, count, step.expectedCount)
			}
		}
		require.NoError(t, conn.Close())
		time.Sleep(time.Minute)
	})
}

func TestStaleQueueKeepsItsBurst(t *testing.T) {
	queue, now := Queue{BurstSize: 2 * MaxQueueSize}, time.Now()
	for queue.Push(make([]byte, carrier.MaxDatagramSize), MaxQueueSize, now) {
	}
	if size, count := queue.GetSize(), queue.TrimStale(now.Add(2*maxTrimDelay)); size <= MaxQueueSize || count > 0 {
		t.Errorf("the queue took %d bytes and dropped %d datagrams, expected over %d and none", size, count, MaxQueueSize)
	}
}
