package standby

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pingedFront answers its first request at once, and holds the others.
type pingedFront struct {
	*scriptedFront
	response                 ResponseMessage
	replies                  chan error
	pingCount, reportedCount atomic.Int64
	// checkCount counts the later requests that need a response. They get one at once, unless isBlocked.
	checkCount atomic.Int64
	isBlocked  atomic.Bool
}

func (f *pingedFront) Post(ctx context.Context, body []byte) ([]byte, error) {
	request, err := ParseRequest(body)
	f.reportedCount.Add(int64(request.PingCount))
	isCheck := request.Number > 1 && request.NeedsResponse
	if isCheck {
		f.checkCount.Add(1)
	}
	if request.Number > 1 && !request.IsClosing && (!isCheck || f.isBlocked.Load()) {
		select {
		case <-time.After(MaxHoldDuration):
		case <-ctx.Done():
		}
	}
	response := f.response
	response.CarrierTag, response.HoldDuration = request.CarrierID.GetTag(), MaxHoldDuration
	return response.Marshal(), err
}

func (f *pingedFront) Ping() error {
	f.pingCount.Add(1)
	return <-f.replies
}

func openWithPingedFront(t *testing.T, response ResponseMessage, request Request) (*Conn, *pingedFront) {
	front := &pingedFront{scriptedFront: newScriptedFront(nil), response: response, replies: make(chan error)}
	conn := Open(t.Context(), request, Config{
		GetDirectoryVersion: func() uint64 { return 0 }, SelectFront: func(context.Context) (Front, error) { return front, nil },
	})
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The held requests end.
	time.Sleep(time.Second)
	return conn, front
}

func TestFrontIsLateWhileAPingIsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lateCount atomic.Int64
		conn, front := openWithPingedFront(t, ResponseMessage{AcceptsPings: true}, Request{OnFrontLate: func() { lateCount.Add(1) }})
		for delay, isExpectedLate := range map[time.Duration]bool{lateReplyMargin / 2: false, 2 * lateReplyMargin: true} {
			conn.CheckFront()
			conn.CheckFront()
			time.Sleep(delay)
			if conn.IsFrontLate() != isExpectedLate {
				t.Errorf("IsFrontLate is %t after %v without a reply", !isExpectedLate, delay)
			}
			front.replies <- nil
			if synctest.Wait(); conn.IsFrontLate() {
				t.Errorf("the front is late although it has replied after %v", delay)
			}
		}
		time.Sleep(2 * MaxHoldDuration)
		if front.pingCount.Load() != 2 || front.reportedCount.Load() != 2 || lateCount.Load() != 1 {
			t.Errorf("%d pings were sent, %d reported and %d late, expected 2, 2 and 1", front.pingCount.Load(), front.reportedCount.Load(), lateCount.Load())
		}
	})
}

func TestFrontBehindAProxyGetsNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, front := openWithPingedFront(t, ResponseMessage{}, Request{})
		conn.CheckFront()
		if synctest.Wait(); front.pingCount.Load() != 0 {
			t.Error("a front that accepts no pings got one")
		}
	})
}

func TestFrontBehindAProxyIsCheckedWithRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, front := openWithPingedFront(t, ResponseMessage{}, Request{})
		for range 60 {
			conn.CheckFront()
			time.Sleep(time.Second)
		}
		if count := front.checkCount.Load(); count < 15 || count > 30 || conn.IsFrontLate() {
			t.Errorf("%d checks in a minute and IsFrontLate %t, expected 15 to 30 and false", count, conn.IsFrontLate())
		}
		front.isBlocked.Store(true)
		for startTime := time.Now(); !conn.IsFrontLate(); time.Sleep(100 * time.Millisecond) {
			if conn.CheckFront(); time.Since(startTime) > minRequestCheckDelay+time.Second {
				t.Fatalf("the front is not late %v after its block", time.Since(startTime))
			}
		}
	})
}

func TestFrontThatIsShortOfCPUGetsFewPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, front := openWithPingedFront(t, ResponseMessage{AcceptsPings: true, CheckInterval: time.Hour}, Request{})
		close(front.replies)
		for range 60 {
			conn.CheckFront()
			time.Sleep(time.Second)
		}
		if count := front.pingCount.Load(); count != 4 {
			t.Errorf("the front got %d pings in a minute, expected 4", count)
		}
	})
}
