package carrier

import (
	"testing"
	"time"
)

// fakeTCP retransmits a segment before each reading if isLossy is set.
type fakeTCP struct {
	isLossy          bool
	retransmitCount  uint32
	delay, deviation time.Duration
}

func (c *fakeTCP) CountRetransmits() uint32 {
	if c.isLossy {
		c.retransmitCount++
	}
	return c.retransmitCount
}

func (c *fakeTCP) GetQueueDelay() (delay, deviation time.Duration) { return c.delay, c.deviation }

// countDrops passes filter two datagrams of size every 10 ms for duration, and advances now.
func countDrops(filter *OverflowFilter, now *time.Time, size int, duration time.Duration) (dropCount int) {
	for range duration / (10 * time.Millisecond) {
		*now = now.Add(10 * time.Millisecond)
		dropCount += 2 - len(filter.FilterDatagrams(*now, [][]byte{make([]byte, size), make([]byte, size)}))
	}
	return dropCount
}

func TestFilterDropsOnlyAtTheOverflowOfAShortQueue(t *testing.T) {
	const millisecond = time.Millisecond
	overflowing := fakeTCP{isLossy: true, delay: 20 * millisecond, deviation: 5 * millisecond}
	for name, test := range map[string]struct {
		client, bridge      fakeTCP
		size, expectedCount int
	}{
		"overflow":               {fakeTCP{isLossy: true}, overflowing, MaxDatagramSize, 20},
		"small datagrams":        {fakeTCP{isLossy: true}, overflowing, MinDatagramSize - 1, 0},
		"UDP":                    {fakeTCP{}, overflowing, MaxDatagramSize, 0},
		"earlier retransmission": {fakeTCP{retransmitCount: 9}, overflowing, MaxDatagramSize, 0},
		"queue without loss":     {fakeTCP{isLossy: true}, fakeTCP{delay: 20 * millisecond}, MaxDatagramSize, 0},
		"jitter":                 {fakeTCP{isLossy: true}, fakeTCP{isLossy: true, delay: 16 * millisecond, deviation: 18 * millisecond}, MaxDatagramSize, 0},
		"deep queue":             {fakeTCP{isLossy: true}, fakeTCP{isLossy: true, delay: 90 * millisecond}, MaxDatagramSize, 0},
	} {
		now := time.Unix(1e9, 0)
		if count := countDrops(NewOverflowFilter(&test.client, &test.bridge), &now, test.size, time.Second); count != test.expectedCount {
			t.Errorf("%s: %d datagrams were dropped in a second, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestFilterForgetsADeepQueueAndALoss(t *testing.T) {
	now, bridge := time.Unix(1e9, 0), &fakeTCP{isLossy: true, delay: 2 * minDeepQueue}
	filter := NewOverflowFilter(&fakeTCP{isLossy: true}, bridge)
	countDrops(filter, &now, MaxDatagramSize, time.Second)
	bridge.delay = minDeepQueue / 2
	for index, step := range []struct {
		duration              time.Duration
		isLossy, expectsDrops bool
	}{{overflowTTL - time.Second, true, false}, {2 * time.Second, true, true}, {overflowTTL, false, true}, {time.Second, false, false}} {
		bridge.isLossy = step.isLossy
		if count := countDrops(filter, &now, MaxDatagramSize, step.duration); (count > 0) != step.expectsDrops {
			t.Errorf("step %d: %d datagrams were dropped, expected drops: %t", index, count, step.expectsDrops)
		}
	}
}
