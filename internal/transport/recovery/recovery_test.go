package recovery

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/transport/monotime"
	"pathfrost.org/pathfrost/internal/transport/wire"
)

func TestOnlyPacketsThatArrivedAreAcknowledged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var receiver Receiver
		arrivals := map[wire.PacketNumber]monotime.Time{}
		for index, value := range rapid.SliceOfN(rapid.Uint64Max(200), 1, 300).Draw(t, "numbers") {
			number, now := wire.PacketNumber(value), monotime.Time(index+1)*monotime.Time(time.Millisecond)
			if receiver.IsDuplicate(number) {
				continue
			} else if arrivals[number] != 0 {
				t.Fatalf("packet %d was accepted twice", number)
			}
			receiver.Add(now, number)
			arrivals[number] = now
			var ack wire.Ack
			receiver.Describe(now, &ack)
			if len(ack.Ranges) > wire.MaxAckRanges {
				t.Fatalf("%d ranges", len(ack.Ranges))
			}
			for _, interval := range ack.Ranges {
				for reported := interval.Start; reported < interval.End; reported++ {
					if arrivals[reported] == 0 {
						t.Fatalf("packet %d is acknowledged and never arrived", reported)
					}
				}
			}
			for offset, receivedAt := range ack.ReceiveTimes {
				if expected := arrivals[ack.GetLargest()-wire.PacketNumber(offset)]; receivedAt != expected {
					t.Fatalf("receive time %d is %v, expected %v", offset, receivedAt, expected)
				}
			}
			if index%3 == 0 {
				receiver.MarkReported()
			}
		}
	})
}

func TestLossNeedsLaterPacketsOrTimeAndAdaptsToReordering(t *testing.T) {
	const rttDuration = 160 * time.Millisecond
	var history History[struct{}]
	for number := range wire.PacketNumber(12) {
		history.Add(Sent[struct{}]{Number: number, Size: 1})
	}
	rtt, now := NewRTT(rttDuration), monotime.Time(rttDuration)
	check := func(expected []wire.PacketNumber, expectedWait time.Duration, ranges ...wire.PacketRange) {
		t.Helper()
		history.Acknowledge(&wire.Ack{Ranges: ranges}, func(*Sent[struct{}]) {})
		var lost []wire.PacketNumber
		lossAt := history.DetectLosses(now, &rtt, func(packet *Sent[struct{}]) { lost = append(lost, packet.Number) })
		if wait := min(lossAt.Sub(now), time.Hour); !slices.Equal(lost, expected) || wait != expectedWait {
			t.Fatalf("after %v packets %v are lost and the next is due in %v, expected %v and %v", ranges, lost, wait, expected, expectedWait)
		}
	}
	check(nil, rttDuration/reorderingDivisor, wire.PacketRange{Start: 1, End: 3})
	check([]wire.PacketNumber{0}, time.Hour, wire.PacketRange{Start: 1, End: 4})
	// Packet 0 arrives after all, so order no longer proves a loss.
	check(nil, 2*rttDuration/reorderingDivisor, wire.PacketRange{Start: 5, End: 11}, wire.PacketRange{Start: 0, End: 4})
	now = now.Add(2 * rttDuration / reorderingDivisor)
	check([]wire.PacketNumber{4}, time.Hour, wire.PacketRange{Start: 5, End: 11})
	if history.GetBytesInFlight() != 1 {
		t.Fatalf("%d bytes are in flight, expected 1", history.GetBytesInFlight())
	}
}

// RFC 9002, sections 5.2 and 5.3.
func TestAckDelayDoesNotLowerMinRTT(t *testing.T) {
	const elapsed = 170 * time.Millisecond
	rtt := NewRTT(time.Second)
	rtt.AddSample(0, elapsed, 0)
	rtt.AddSample(0, elapsed, elapsed)
	if rtt.Min != elapsed || rtt.GetAckDelay() != maxAckDelay {
		t.Errorf("Min is %v and the acknowledgement delay %v, expected %v and %v", rtt.Min, rtt.GetAckDelay(), elapsed, maxAckDelay)
	}
}

func TestMinRTTFollowsALongerRoute(t *testing.T) {
	const elapsed = 170 * time.Millisecond
	rtt := NewRTT(time.Second)
	rtt.AddSample(0, time.Millisecond, 0)
	for now := monotime.Time(0); now.Sub(0) < 3*minPeriod; now = now.Add(time.Second) {
		rtt.AddSample(now, elapsed, 0)
	}
	if rtt.Min != elapsed {
		t.Errorf("Min is %v, expected %v", rtt.Min, elapsed)
	}
}

func TestOrderProvesALossAgainAfterReorderingEnds(t *testing.T) {
	history, rtt := History[struct{}]{falseLossCount: maxFalseLossCount}, NewRTT(time.Second)
	const lossCount = maxFalseLossCount * trueLossRun
	for number := range wire.PacketNumber(lossCount + 1) {
		history.Add(Sent[struct{}]{Number: number, Size: 1})
	}
	history.Acknowledge(&wire.Ack{Ranges: []wire.PacketRange{{Start: lossCount, End: lossCount + 1}}}, func(*Sent[struct{}]) {})
	history.DetectLosses(monotime.Time(time.Minute), &rtt, func(*Sent[struct{}]) {})
	if history.falseLossCount != 0 {
		t.Errorf("falseLossCount is %d after %d true losses, expected 0", history.falseLossCount, lossCount)
	}
}

func TestOnlyDescribeAllRepeatsOldRanges(t *testing.T) {
	var receiver Receiver
	for _, number := range []wire.PacketNumber{0, 1, 3, 5} {
		receiver.Add(0, number)
	}
	for range reportCount + 1 {
		receiver.MarkReported()
	}
	var recent, all wire.Ack
	receiver.Describe(0, &recent)
	receiver.DescribeAll(0, &all)
	expected := []wire.PacketRange{{Start: 5, End: 6}, {Start: 3, End: 4}, {Start: 0, End: 2}}
	if !slices.Equal(all.Ranges, expected) || !slices.Equal(recent.Ranges, expected[:1]) {
		t.Errorf("DescribeAll gave %v and Describe %v, expected %v and its first range", all.Ranges, recent.Ranges, expected)
	}
}

func TestExpectedReorderingDelaysOnlyTheFirstLoss(t *testing.T) {
	const rttDuration = 160 * time.Millisecond
	var history History[struct{}]
	for number := range wire.PacketNumber(30) {
		history.Add(Sent[struct{}]{Number: number, Size: 1})
	}
	history.ExpectReordering()
	rtt, now, lostCount := NewRTT(rttDuration), monotime.Time(time.Second), 0
	for _, step := range []struct {
		wait          time.Duration
		start, end    wire.PacketNumber
		expectedCount int
	}{{0, 5, 10, 0}, {rttDuration / 4, 0, 10, 0}, {rttDuration, 11, 20, 0}, {rttDuration / 2, 11, 20, 1}, {0, 21, 30, 2}} {
		now = now.Add(step.wait)
		history.Acknowledge(&wire.Ack{Ranges: []wire.PacketRange{{Start: step.start, End: step.end}}}, func(*Sent[struct{}]) {})
		if history.DetectLosses(now, &rtt, func(*Sent[struct{}]) { lostCount++ }); lostCount != step.expectedCount {
			t.Fatalf("%d packets are lost after the step %+v", lostCount, step)
		}
	}
}
