package standby

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// scriptedFront answers each request at once, with the result of respond.
type scriptedFront struct {
	respond      func(RequestMessage) []byte
	requestCount atomic.Int64
	reported     chan error
}

func newScriptedFront(respond func(RequestMessage) []byte) *scriptedFront {
	return &scriptedFront{respond: respond, reported: make(chan error, 1)}
}

func (f *scriptedFront) Post(_ context.Context, body []byte) ([]byte, error) {
	f.requestCount.Add(1)
	request, err := ParseRequest(body)
	return f.respond(request), err
}

func (*scriptedFront) GetRoundTrip() time.Duration { return 0 }

func (f *scriptedFront) ReportError(err error) { f.reported <- err }

func openWithFronts(t *testing.T, fronts ...*scriptedFront) *Conn {
	return Open(t.Context(), Request{}, Config{GetDirectoryVersion: func() uint64 { return 0 }, SelectFront: func(context.Context) (Front, error) {
		next := fronts[0]
		fronts = fronts[1:]
		return next, nil
	}})
}

func echoRequest(request RequestMessage) []byte {
	return ResponseMessage{CarrierTag: request.CarrierID.GetTag(), Datagrams: request.Datagrams}.Marshal()
}

func TestFirstDatagramsGoToTheFirstFrontThatAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blockPage := newScriptedFront(func(RequestMessage) []byte { return []byte("<html>") })
		cache := newScriptedFront(func(RequestMessage) []byte { return ResponseMessage{Datagrams: [][]byte{{9}}}.Marshal() })
		refusing := newScriptedFront(func(request RequestMessage) []byte {
			return ResponseMessage{CarrierTag: request.CarrierID.GetTag(), Status: StatusRefused}.Marshal()
		})
		conn := openWithFronts(t, blockPage, cache, refusing, newScriptedFront(echoRequest))
		// Only after the acceptance is a repeated datagram sent.
		for _, expectedCount := range []int{1, 2} {
			require.NoError(t, conn.WriteDatagrams([][]byte{[]byte("hello"), []byte("hello")}))
			if datagrams, err := conn.ReadDatagrams(); err != nil || len(datagrams) != expectedCount || string(datagrams[0]) != "hello" {
				t.Fatalf("received %q with error %v, expected %d hellos", datagrams, err, expectedCount)
			}
		}
		if err := <-blockPage.reported; !errors.Is(err, ErrForeignResponse) || !errors.Is(<-cache.reported, ErrForeignResponse) {
			t.Errorf("a block page or a cached response was not reported as %v", ErrForeignResponse)
		}
		if refused, isRefused := errors.AsType[*RefusedError](<-refusing.reported); !isRefused || refused.RetryAfter != minRetryAfter {
			t.Errorf("a refusal without a hint was reported as %v", refused)
		}
		require.NoError(t, conn.Close())
		if _, err := conn.ReadDatagrams(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("after Close the error is %v", err)
		}
	})
}

func TestFrontThatHoldsNoRequestGetsABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		front := newScriptedFront(echoRequest)
		conn := openWithFronts(t, front)
		time.Sleep(10 * time.Second)
		if count, maxCount := front.requestCount.Load(), int64(10*time.Second/minRequestInterval)+2*requestBurst; count > maxCount {
			t.Errorf("%d requests were sent in 10 s, expected at most %d", count, maxCount)
		}
		require.NoError(t, conn.Close())
	})
}

// throttledFront takes a round trip for each roundTripSize bytes of a request. It holds those without datagrams.
type throttledFront struct{ *scriptedFront }

func (f throttledFront) Post(ctx context.Context, body []byte) ([]byte, error) {
	request, _ := ParseRequest(body)
	if request.Datagrams == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(time.Duration(2+len(body)/roundTripSize) * f.GetRoundTrip())
	return f.scriptedFront.Post(ctx, body)
}

func (throttledFront) GetRoundTrip() time.Duration { return time.Second }

func TestFirstRequestOnAThrottledUplinkIsNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fronts := []Front{throttledFront{newScriptedFront(echoRequest)}}
		conn := Open(t.Context(), Request{}, Config{GetDirectoryVersion: func() uint64 { return 0 }, SelectFront: func(context.Context) (Front, error) {
			if len(fronts) == 0 {
				return nil, ErrFrontFailed
			}
			defer func() { fronts = nil }()
			return fronts[0], nil
		}})
		require.NoError(t, conn.WriteDatagrams([][]byte{make([]byte, 1100), make([]byte, 700)}))
		_, err := conn.ReadDatagrams()
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		time.Sleep(time.Minute) // The held requests end.
	})
}
