package network

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var epoch = time.Unix(1e9, 0)

func newTestShaper(link Link) *Shaper {
	return &Shaper{link: link, rate: link.Up, random: rand.New(rand.NewPCG(1, 2))}
}

func TestShaperSerializesAndDropsAtTheTail(t *testing.T) {
	shaper := newTestShaper(Link{Delay: 50 * time.Millisecond, Up: 100_000, Queue: 95 * time.Millisecond})
	for index := range 12 {
		due, ok := shaper.Schedule(epoch, 1000)
		if expected := time.Duration(60+10*index) * time.Millisecond; ok != (index < 10) || (ok && due.Sub(epoch) != expected) {
			t.Errorf("packet %d: accepted %v, due after %v; expected %v for the first 10 only", index, ok, due.Sub(epoch), expected)
		}
	}
}

func TestJitterKeepsOrder(t *testing.T) {
	shaper := newTestShaper(Link{Jitter: 20 * time.Millisecond})
	var previous time.Time
	var longest time.Duration
	for index := range 1000 {
		now := epoch.Add(time.Duration(index) * time.Millisecond)
		due, _ := shaper.Schedule(now, 100)
		if due.Before(previous) {
			t.Fatalf("packet %d overtook its predecessor", index)
		}
		previous, longest = due, max(longest, due.Sub(now))
	}
	if longest < 19*time.Millisecond || longest > 20*time.Millisecond {
		t.Errorf("longest delay %v, expected just under 20ms", longest)
	}
}

func TestLossRateAndBurstLength(t *testing.T) {
	const packetCount = 1_000_000
	for burst, expectedRunLength := range map[time.Duration]float64{0: 1.05, 50 * time.Millisecond: 50} {
		shaper := newTestShaper(Link{Loss: 0.05, Burst: burst})
		var lostCount, runCount float64
		wasLost := false
		for index := range packetCount {
			_, ok := shaper.Schedule(epoch.Add(time.Duration(index)*time.Millisecond), 100)
			if !ok {
				if lostCount++; !wasLost {
					runCount++
				}
			}
			wasLost = !ok
		}
		if rate, runLength := lostCount/packetCount, lostCount/runCount; math.Abs(rate/0.05-1) > 0.1 || math.Abs(runLength/expectedRunLength-1) > 0.1 {
			t.Errorf("burst %v: loss %.3f in runs of %.1f packets, expected 0.05 and %v", burst, rate, runLength, expectedRunLength)
		}
	}
}

func sumWords(data []byte) (sum int) {
	for index, value := range data {
		sum += int(value) << (8 * (1 - index%2))
	}
	return sum
}

func FuzzParseAndCorruptPacket(f *testing.F) {
	f.Add(append([]byte{0x45, 9: byte(UDP)}, bytes.Repeat([]byte{1, 2, 3, 4, 5}, 60)...))
	f.Add(append([]byte{0x60, 6: byte(TCP)}, bytes.Repeat([]byte{0x50, 2, 3}, 90)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if packet, ok := parsePacket(bytes.Clone(data)); ok {
			packet.IsOutbound = true
			if CorruptPayload(&packet); sumWords(packet.Data) != sumWords(data) {
				t.Error("corruption changed the Internet checksum")
			}
		}
	})
}
