package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDailyLimitDrainsAndResumesNextDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usage := Usage{}
		usage.advanceTo(time.Now())
		usage.Bytes = 7e6
		f := startFixture(t, Config{Limits: Limits{Capacity: 2, DailyBytes: 10e6, BitsPerSecond: 8e6}, Usage: usage})
		client, bridge := f.connectClient()
		byteCount := startFlow(bridge, client, 4e6, 1000)
		<-client.Exiting()
		f.advanceTime(DrainTimeout)
		f.expectStatus(StateDailyLimit, 0)
		if byteCount.Load() < 2.9e6 || byteCount.Load() > 3e6 || f.heldPolls != 0 {
			t.Fatalf("%d bytes relayed and %d polls held, expected just under 3,000,000 and none", byteCount.Load(), f.heldPolls)
		}
		f.advanceTime(24*time.Hour + pauseCheckInterval)
		f.connectClient()
		f.expectStatus(StateRelaying, 1)
	})
}

// The virtual clock starts at midnight UTC, and the hours are local.
func TestEndOfTheHoursDrainsAnIdleClientUntilTheyBeginAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hour := time.Now().Hour()
		f := startFixture(t, Config{Limits: Limits{Capacity: 1, Hours: Hours{(hour + 2) % hoursPerDay, (hour + 1) % hoursPerDay}}})
		f.advanceTime(time.Duration(60-time.Now().Minute())*time.Minute - time.Second)
		client, _ := f.connectClient()
		f.advanceTime(signaling.MaxPollHold)
		f.replies <- pollReply{}
		select {
		case <-client.Exiting():
		case <-time.After(time.Second):
			t.Fatal("the client was not told to move when the poll ended")
		}
		f.advanceTime(58 * time.Minute)
		f.expectStatus(StateOutsideHours, 0)
		if f.heldPolls != 0 {
			t.Errorf("%d polls are held outside the hours", f.heldPolls)
		}
		f.advanceTime(2*time.Minute + pauseCheckInterval)
		f.connectClient()
		f.expectStatus(StateRelaying, 1)
	})
}

func TestHoursIncludeTheirStartAndMaySpanMidnight(t *testing.T) {
	for hours, expected := range map[Hours]string{
		{}: "########################", {0, 24}: "########################", {24, 0}: "########################",
		{9, 17}: ".........########.......", {22, 7}: "#######...............##", {22, 24}: "......................##",
	} {
		for hour, mark := range expected {
			if isContained := hours.contains(time.Date(2027, 1, 1, hour, 59, 0, 0, time.Local)); isContained != (mark == '#') {
				t.Errorf("%v contains hour %d: %t", hours, hour, isContained)
			}
		}
	}
}

func TestRaisingDailyLimitResumesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usage := Usage{}
		usage.advanceTo(time.Now())
		usage.Bytes = 10e6
		f := startFixture(t, Config{Limits: Limits{DailyBytes: 10e6}, Usage: usage})
		f.expectStatus(StateDailyLimit, 0)
		if err := f.relay.SetLimits(Limits{Capacity: 1}); err != nil {
			t.Fatal(err)
		}
		f.expectStatus(StateWaiting, 0)
	})
}

func TestInvalidLimitsAreRejected(t *testing.T) {
	for _, limits := range []Limits{{}, {Capacity: 5}, {Capacity: 1, BitsPerSecond: -1}, {Capacity: 1, BitsPerSecond: 1000}, {Capacity: 1, DailyBytes: -1}, {Capacity: 1, Hours: Hours{0, 25}}} {
		if _, err := New(Config{Limits: limits}); err == nil {
			t.Errorf("limits %+v were accepted", limits)
		}
	}
}

// A datagram of one byte uses far more than that of the volunteer's data.
func TestTinyDatagramsCountTheirMinimumCostTowardsTheDailyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{Capacity: 1, DailyBytes: 100 * minDatagramCost}})
		client, _ := f.connectClient()
		for range 101 {
			_ = client.WriteDatagrams([][]byte{{1}})
			synctest.Wait()
		}
		f.advanceTime(DrainTimeout)
		f.expectStatus(StateDailyLimit, 0)
	})
}

func TestDailyCountStaysWhenTheDateGoesBack(t *testing.T) {
	usage := Usage{Day: 20270102, Bytes: 5}
	if usage.advanceTo(time.Date(2027, 1, 1, 23, 0, 0, 0, time.UTC)); usage != (Usage{Day: 20270101, Bytes: 5, ReturnDay: 20270102}) {
		t.Errorf("usage is %+v, expected 5 bytes on day 20270101", usage)
	}
}

func TestEachHundredthOfTheDailyLimitIsReported(t *testing.T) {
	changeCount := 0
	r, _, _ := newGuessingRelay(t, directory.Switches{})
	r.limits.DailyBytes, r.config.OnChange = 200e6, func() { changeCount++ }
	for range 100 {
		require.NoError(t, r.addUsage(100e3, 100e3))
	}
	if changeCount != 5 {
		t.Errorf("OnChange was called %d times for 10 of 200 MB, expected 5", changeCount)
	}
}

func TestDailyCountStaysWhenTheDateReturns(t *testing.T) {
	for _, test := range []struct {
		days          []int
		expectedBytes int64
	}{{[]int{8, 9}, 5}, {[]int{1, 1, 9, 9}, 5}, {[]int{8, 9, 10}, 0}, {[]int{1, 10}, 0}, {[]int{1, 2}, 0}} {
		usage := Usage{Day: 20270109, Bytes: 5}
		for _, day := range test.days {
			usage.advanceTo(time.Date(2027, 1, day, 12, 0, 0, 0, time.UTC))
		}
		if usage.Bytes != test.expectedBytes {
			t.Errorf("after the days %v the count is %d, expected %d", test.days, usage.Bytes, test.expectedBytes)
		}
	}
}
