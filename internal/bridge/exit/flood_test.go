package exit

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/egress"
)

func TestOneReplyDoesNotPermitAFlood(t *testing.T) {
	f, peer, payload := startFlow(t, newLoopbackExit(), true), listenUDP(t), strings.Repeat("x", 8000)
	startTime, sentBytes := time.Now(), 0
	f.exchange(peer, peer.LocalAddr().String())
	for range 2000 {
		if f.send(peer.LocalAddr().String(), payload) == egress.OutcomeSent {
			sentBytes += len(payload)
		}
	}
	const minBytes = oneWayBurstBytes - reservedOneWayBytes
	if limit := egress.ReplyCreditBytes + oneWayBurstBytes + int(time.Since(startTime).Seconds()*oneWayByteRate); sentBytes > limit || sentBytes < minBytes {
		t.Errorf("%d bytes were sent after one reply, expected %d to %d", sentBytes, minBytes, limit)
	}
}

func TestAnsweredDatagramsAreLimitedByPrefix(t *testing.T) {
	const datagramSize, seconds = 1250, 10
	for _, test := range []struct {
		name                      string
		sessionCount, prefixCount int
		// sessionMbit is what each session offers. It gets a reply to one in replyInterval of the datagrams that pass.
		sessionMbit, replyInterval int
		minMbit, maxMbit           int
	}{
		{"one reply", 1, 1, 500, 1e9, 15, 17},
		{"one reply to each session of a prefix", 10, 1, 50, 1e9, 15, 18},
		{"a host that keeps answering", 10, 1, 50, 10, 185, 200},
		{"one-way tunnels behind one NAT", 3, 1, 5, 4500, 15, 15},
		{"one-way tunnels of many prefixes", 20, 20, 5, 4500, 100, 100},
		{"an upload with coalesced acknowledgements", 1, 1, 180, 64, 180, 180},
		{"calls behind one NAT", 90, 1, 2, 20, 180, 180},
	} {
		guard, startTime, datagramCount, sentCounts := newFloodGuard(), time.Now(), test.sessionMbit*100*seconds, make([]int, test.sessionCount)
		hosts, totalCount := make([]*flowHost, test.sessionCount), 0
		consents := make([]egress.Consent, test.sessionCount)
		for index := range hosts {
			config := FlowConfig{Session: SessionKey(index), Source: token.SourceTag{1, byte(index % test.prefixCount)}, AllowUpload: func(int) bool { return true }}
			hosts[index] = &flowHost{config: config, exit: &Exit{floodGuard: guard}}
		}
		for step := range datagramCount {
			now := startTime.Add(seconds * time.Second * time.Duration(step) / time.Duration(datagramCount))
			for index, host := range hosts {
				if !host.AllowDatagram(now, netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), datagramSize, &consents[index]) {
					continue
				}
				if sentCounts[index]%test.replyInterval == 0 {
					consents[index].RecordReply(now)
				}
				sentCounts[index]++
				totalCount++
			}
		}
		if mbit := totalCount / (100 * seconds); mbit < test.minMbit || mbit > test.maxMbit {
			t.Errorf("%s: %d Mbit/s passed, expected %d to %d", test.name, mbit, test.minMbit, test.maxMbit)
		}
	}
}

// sendOneWayStreams returns the percentage that passes of each rate in mbits. The sessions have one prefix, and a reply in each replyInterval.
func sendOneWayStreams(replyInterval time.Duration, mbits ...int) (percentages []int) {
	return sendStreamsOfSessions(len(mbits), replyInterval, mbits...)
}

// sendStreamsOfSessions is sendOneWayStreams with the streams assigned round-robin to sessionCount sessions.
func sendStreamsOfSessions(sessionCount int, replyInterval time.Duration, mbits ...int) (percentages []int) {
	const datagramSize, stepCount = 1250, 20_000
	guard, startTime := newFloodGuard(), time.Now()
	consents, offeredCounts, sentCounts := make([]egress.Consent, len(mbits)), make([]int, len(mbits)), make([]int, len(mbits))
	for step := range stepCount {
		now := startTime.Add(time.Duration(step) * time.Millisecond)
		for index, mbit := range mbits {
			if now.Sub(startTime)%replyInterval == 0 {
				consents[index].RecordReply(now)
			}
			for ; offeredCounts[index] < (step+1)*mbit/10; offeredCounts[index]++ {
				if guard.allowAnsweredDatagram(now, SessionKey(index%sessionCount), token.SourceTag{1}, netip.MustParseAddr("192.0.2.1"), datagramSize, &consents[index]) {
					sentCounts[index]++
				}
			}
		}
	}
	for index := range mbits {
		percentages = append(percentages, 100*sentCounts[index]/offeredCounts[index])
	}
	return percentages
}

func TestFastOneWayStreamLeavesTheSlowOnesOfItsPrefix(t *testing.T) {
	if percentages := sendOneWayStreams(5*time.Second, 50, 3, 3, 3); slices.Min(percentages[1:]) < 100 || percentages[0] > 25 {
		t.Errorf("%v percent of 50, 3, 3 and 3 Mbit/s passed, expected at most 25 of the first and all of the others", percentages)
	}
}

func TestFastOneWayStreamPasses(t *testing.T) {
	if percentage := sendOneWayStreams(time.Second, 25)[0]; percentage < 100 {
		t.Errorf("%d percent of 25 Mbit/s passed, expected all", percentage)
	}
}

func TestPortsThatKeepReplyingShareOneRate(t *testing.T) {
	percentages := sendOneWayStreams(time.Second, 100, 100, 100, 100, 3)
	if mbit := percentages[0] + percentages[1] + percentages[2] + percentages[3]; mbit > 50 || percentages[4] < 100 {
		t.Errorf("%v percent of four times 100 and of 3 Mbit/s passed, expected at most 50 Mbit/s of the former and all of the last", percentages)
	}
}

func TestFastOneWayStreamLeavesTheSlowOneOfItsSession(t *testing.T) {
	for _, replyInterval := range []time.Duration{time.Second, 5 * time.Second} {
		for _, fastMbit := range []int{25, 100} {
			if percentage := sendStreamsOfSessions(1, replyInterval, fastMbit, 2)[1]; percentage < 100 {
				t.Errorf("%d percent of 2 Mbit/s passed beside %d Mbit/s with a reply in %v, expected all", percentage, fastMbit, replyInterval)
			}
		}
	}
}

func TestStreamAboveTheSlowRateKeepsItsSessionsReserve(t *testing.T) {
	for _, replyInterval := range []time.Duration{time.Second, 5 * time.Second} {
		for _, mbit := range []int{4, 5, 8} {
			if percentage := sendOneWayStreams(replyInterval, 100, mbit)[1]; percentage*mbit < 380 {
				t.Errorf("%d percent of %d Mbit/s passed beside another session's 100 with a reply in %v, expected 3.8 Mbit/s", percentage, mbit, replyInterval)
			}
		}
	}
}
