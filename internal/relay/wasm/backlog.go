//go:build js && wasm

package wasm

import (
	"context"
	"sync"
	"syscall/js"
)

// backlogCheckBytes is how much is written between two reads of the statistics.
const backlogCheckBytes = 1 << 20

// backlogEstimator bounds a data channel's send queue while bufferedAmount is over
// its limit. That alone proves nothing: Firefox was seen to report several times
// the credit window during a fast download. The estimate is the bytes written less
// the UDP bytes sent, so packet headers make it err in the peer's favour.
type backlogEstimator struct {
	connection js.Value

	// mutex guards the fields below.
	mutex sync.Mutex
	// lastSentBytes is 0 until the first check of an episode.
	lastSentBytes  int
	uncheckedBytes int
	backlogBytes   int
}

func (e *backlogEstimator) reset() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastSentBytes, e.uncheckedBytes, e.backlogBytes = 0, 0, 0
}

// addWrite returns how much the queue has grown since reset.
func (e *backlogEstimator) addWrite(ctx context.Context, byteCount int) (int, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.uncheckedBytes += byteCount; e.uncheckedBytes < backlogCheckBytes {
		return e.backlogBytes, nil
	}
	report, err := awaitCall(ctx, e.connection, "getStats")
	if err != nil {
		return 0, err
	}
	sentBytes, entries := 0, js.Global().Get("Array").Call("from", report.Call("values"))
	for index := range entries.Length() {
		if entry := entries.Index(index); entry.Get("type").String() == "candidate-pair" && entry.Get("bytesSent").Truthy() {
			sentBytes += entry.Get("bytesSent").Int()
		}
	}
	// The sum falls when a candidate pair is removed, which starts a new interval.
	if e.lastSentBytes > 0 && sentBytes >= e.lastSentBytes {
		e.backlogBytes = max(0, e.backlogBytes+e.uncheckedBytes-(sentBytes-e.lastSentBytes))
	}
	e.lastSentBytes, e.uncheckedBytes = sentBytes, 0
	return e.backlogBytes, nil
}
