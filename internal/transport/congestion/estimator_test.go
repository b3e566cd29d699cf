package congestion

import (
	"math"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/monotime"
)

const millisecond = time.Millisecond

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s is %.4g, expected %.4g within %.0f%%", name, actual, expected, 100*tolerance)
	}
}

func TestMeterFollowsARateAndDecays(t *testing.T) {
	var meter Meter
	var now monotime.Time
	for range 1000 {
		now = now.Add(10 * millisecond)
		meter.Add(now, 100)
	}
	requireNear(t, "the steady rate", meter.GetRate(now), 10e3, 0.01)
	requireNear(t, "the rate a second later", meter.GetRate(now.Add(time.Second)), 10e3/math.E, 0.01)
}

func TestPacerKeepsItsRateAndCreditsOneBurst(t *testing.T) {
	const rate, burst = 100e3, 50 * millisecond
	var pacer Pacer
	start := monotime.Time(time.Hour)
	sentBytes, burstBytes := 0, 0
	for now := start; now.Sub(start) < 10*time.Second; now = pacer.GetSendTime(now) {
		pacer.Charge(now, 1000, rate, burst)
		sentBytes += 1000
		if now == start {
			burstBytes = sentBytes
		}
	}
	requireNear(t, "the rate", float64(sentBytes)/10, rate, 0.01)
	requireNear(t, "the first burst", float64(burstBytes), rate*burst.Seconds(), 0.2)
}

func TestDelayFilterSeparatesAQueueFromSpikesAndClockOffset(t *testing.T) {
	const offset = -time.Hour
	var filter delayFilter
	var now monotime.Time
	addSamples := func(duration time.Duration, getDelay func(index int) time.Duration) {
		for index := range int(duration / (10 * millisecond)) {
			now = now.Add(10 * millisecond)
			filter.addSample(now, offset+getDelay(index), 50*millisecond)
		}
	}
	addSamples(time.Second, func(index int) time.Duration { return time.Duration(index%2) * 80 * millisecond })
	if queue, peak := filter.getQueue(), filter.getPeak(); queue != 0 || peak != 80*millisecond {
		t.Errorf("with spikes the queue is %v and the peak %v, expected 0 and 80 ms", queue, peak)
	}
	addSamples(time.Second, func(int) time.Duration { return 30 * millisecond })
	if queue := filter.getQueue(); queue != 30*millisecond {
		t.Errorf("the standing queue is %v, expected 30 ms", queue)
	}
	addSamples(2*basePeriod, func(int) time.Duration { return 30 * millisecond })
	if queue := filter.getQueue(); queue != 0 {
		t.Errorf("after two base periods the queue is %v, expected 0", queue)
	}
}

func TestCapacityComesOnlyFromPacketsSentTogether(t *testing.T) {
	estimator := capacityEstimator{lastSentAt: monotime.LongAgo}
	for index := range 2 * precisePairCount {
		sentAt := monotime.Time(time.Duration(index/2) * time.Second)
		if index == 2*precisePairCount-1 && estimator.getRate(precisePairCount) != 0 {
			t.Error("the rate is known before the last pair")
		}
		receivedAt := sentAt.Add(time.Duration(index%2) * 4 * millisecond)
		estimator.addArrival(0, Arrival{Size: 1000, SentAt: sentAt, ReceivedAt: receivedAt, State: SendState{isConsecutive: true}}, minWindow)
	}
	requireNear(t, "the capacity", estimator.getRate(precisePairCount), 250e3, 0.001)
}

func TestRecentCapacityIsRightAtTheEndOfAReceiveBatch(t *testing.T) {
	const batchSize, packetTime, window = 16, 200 * time.Microsecond, 500 * PacketSize
	var estimator capacityEstimator
	for index := range 100 * batchSize {
		receivedAt := monotime.Time(time.Duration(index/batchSize*batchSize) * packetTime)
		estimator.addArrival(receivedAt, Arrival{Size: PacketSize, ReceivedAt: receivedAt, State: SendState{isConsecutive: true}}, window)
	}
	requireNear(t, "the recent time per packet", estimator.recentSecondsPerByte*PacketSize, packetTime.Seconds(), 0.1)
}
