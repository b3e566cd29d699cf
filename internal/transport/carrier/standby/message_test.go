package standby

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

func FuzzParseRequest(f *testing.F) {
	f.Add(RequestMessage{Number: 7, IsClosing: true}.Marshal())
	f.Add(RequestMessage{Opening: &Opening{3, "a", "d", []string{"b", "c"}}, NeedsResponse: true, RoundTrip: time.Second, Datagrams: [][]byte{{1}, {2, 3}}}.Marshal())
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed, err := ParseRequest(body); err == nil {
			if again, err := ParseRequest(parsed.Marshal()); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Fatalf("%+v was encoded as %+v, with error %v", parsed, again, err)
			}
		}
	})
}

func FuzzParseResponse(f *testing.F) {
	f.Add(ResponseMessage{Status: StatusRefused, RetryAfter: time.Minute}.Marshal())
	f.Add(ResponseMessage{SilenceChangeCount: 1, HoldDuration: time.Second, SealedDirectory: []byte("sealed"), Datagrams: [][]byte{{1}}}.Marshal())
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed, err := ParseResponse(body); err == nil && !bytes.Equal(parsed.Marshal(), body) {
			t.Fatalf("%x was parsed as %+v", body, parsed)
		}
	})
}

func TestLargestRequestFits(t *testing.T) {
	name := strings.Repeat("n", 63)
	request := RequestMessage{Opening: &Opening{Owner: name, AvoidedBridges: slices.Repeat([]string{name}, MaxAvoidedBridges)}}
	if size := len(request.Marshal()) + MaxRequestBatchSize; size > MaxRequestSize {
		t.Errorf("a request can have %d bytes, expected at most %d", size, MaxRequestSize)
	}
	request.Opening.AvoidedBridges = append(request.Opening.AvoidedBridges, name)
	if _, err := ParseRequest(request.Marshal()); err == nil {
		t.Error("too many avoided bridges were accepted")
	}
}

func TestQueueDropsLargeDatagramsFirst(t *testing.T) {
	large, small, now := make([]byte, carrier.MaxDatagramSize), make([]byte, 50), time.Now()
	for name, delay := range map[string]time.Duration{"full": 0, "stale": 2 * maxQueueDelay} {
		var queue Queue
		for queue.Push(large, MaxQueueSize, now) && (delay == 0 || queue.GetSize() < MaxQueueSize/2) {
		}
		if queue.Push(large, MaxQueueSize, now.Add(delay)) || !queue.Push(small, MaxQueueSize, now.Add(delay)) {
			t.Errorf("a %s queue takes a large datagram, or drops a small one", name)
		}
		for queue.Push(small, MaxQueueSize, now.Add(delay)) {
		}
		if size := queue.GetSize(); size > MaxQueueSize+smallAllowance {
			t.Errorf("a %s queue holds %d bytes", name, size)
		}
	}
}
