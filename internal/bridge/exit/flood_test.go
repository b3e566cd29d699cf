package exit

import (
	"net/netip"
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
	if limit := egress.ReplyCreditBytes + oneWayBurstBytes + int(time.Since(startTime).Seconds()*oneWayByteRate); sentBytes > limit || sentBytes < oneWayBurstBytes {
		t.Errorf("%d bytes were sent after one reply, expected %d to %d", sentBytes, oneWayBurstBytes, limit)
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
