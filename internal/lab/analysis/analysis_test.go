package analysis

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/report"
	"pathfrost.org/pathfrost/internal/lab/scenario"
	"pathfrost.org/pathfrost/internal/nat"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// newDownload returns a 40 s download that receives getRate(t) bytes per second, every 10 ms.
func newDownload(getRate func(seconds float64) int64) history.Stream {
	stream := history.Stream{Client: "client", Label: "download", Start: getTime(0), Opened: getTime(0), End: getTime(40)}
	stream.Down.Size = 1e12
	for tick := 1; tick < 4000; tick++ {
		if byteCount := getRate(float64(tick)/100) / 100; byteCount > 0 {
			stream.Down.Deliveries = append(stream.Down.Deliveries, history.Delivery{Time: getTime(float64(tick) / 100), ByteCount: byteCount})
			stream.Down.ReceivedBytes += byteCount
		}
	}
	return stream
}

// newDip returns a download at 100 kB/s that gets rate from 20 s to end, and rateAfter from then on.
func newDip(end float64, rate, rateAfter int64) history.Stream {
	return newDownload(func(seconds float64) int64 {
		if seconds <= 20 {
			return 100_000
		} else if seconds < end {
			return rate
		}
		return rateAfter
	})
}

// analyzeLoss analyzes one client whose only relay is lost at 20 s.
func analyzeLoss(stream history.Stream, share float64) map[string]report.Figure {
	client := &Node{Name: "client", Role: scenario.Client, Started: getTime(0), Events: []Event{
		{Time: getTime(0), Message: "session_created"}, {Time: getTime(0), Message: "path_attached", Match: "m"},
		{Time: getTime(25), Message: "path_closed", Match: "m", Reason: "timeout"},
	}}
	relay := &Node{
		Name: "relay", Role: scenario.Relay, Capacity: 1, Started: getTime(0), Impaired: getTime(20), Stopped: getTime(20),
		Events: []Event{{Time: getTime(0), Message: "match_started", Match: "m"}},
	}
	result := report.New("test", 1)
	Analyze(&Record{
		Start: getTime(0), End: getTime(40), Nodes: []*Node{client, relay}, History: history.History{Streams: []history.Stream{stream}},
		Losses: []Loss{{Time: getTime(20), Relay: relay, Kind: scenario.Blackhole, Shares: map[string]float64{"client": share}}},
	}, result)
	return result.Figures
}

func TestStallDefinition(t *testing.T) {
	broken := newDip(40, 0, 0)
	broken.Down.Ending = history.Reset
	for name, test := range map[string]struct {
		stream   history.Stream
		expected float64
	}{
		"unaffected":                 {newDip(20, 0, 100_000), 0.01},
		"a third of the rate":        {newDip(25, 33_000, 100_000), 0.04},
		"3 s gap, then a burst":      {newDip(23, 0, 1e9), 3},
		"3 s gap, then the old rate": {newDip(23, 0, 100_000), 4},
		"5 s trickle, then a burst":  {newDip(25, 10_000, 1e9), 5},
		"silent until the end":       {newDip(40, 0, 0), 20},
		"broken":                     {broken, math.Inf(1)},
		"chat":                       {newChat(0.125, 20, 22.125), 2},
	} {
		figures := analyzeLoss(test.stream, 1)
		if actual := float64(figures["stall.no_spare.silent.p99_s"]); figures["stall.count"] != 1 || (actual != test.expected && math.Abs(actual-test.expected) > 0.021) {
			t.Errorf("%s: %v samples with a stall of %v s, expected one of %v s", name, figures["stall.count"], actual, test.expected)
		}
	}
}

func TestSamplesNeedPendingBytesOnTheLostRelay(t *testing.T) {
	finished := newDownload(func(seconds float64) int64 { return 1000 * int64(countIf(seconds < 19)) })
	finished.Down.Size = finished.Down.ReceivedBytes
	if figures := analyzeLoss(finished, 1); figures["stall.count"] != 0 {
		t.Error("a finished download produced a sample")
	}
	figures := analyzeLoss(newDip(20, 0, 100_000), 0.01)
	for name, expected := range map[string]report.Figure{"stall.count": 0, "stall.idle_spare_lost.count": 1, "slots.per_session": 0.5, "paths.healthy_closed": 0, "served.share": 1} {
		if actual, found := figures[name]; !found || actual != expected {
			t.Errorf("%s is %v, expected %v", name, actual, expected)
		}
	}
	stalled := newDip(40, 0, 0)
	stalled.Down.LongestWait = 20 * time.Second
	if figures := analyzeLoss(stalled, 1); figures["served.share"] != 0 {
		t.Error("a client that has been waiting for 20 s counts as served")
	}
}

func TestLongestIntervalMatchesExhaustiveSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times, sizes := []float64{0}, []int64{0}
		var deliveries []history.Delivery
		for _, size := range rapid.SliceOfN(rapid.Int64Range(1, 20), 0, 30).Draw(t, "sizes") {
			times, sizes = append(times, times[len(times)-1]+float64(rapid.IntRange(1, 5).Draw(t, "gap"))), append(sizes, size)
			deliveries = append(deliveries, history.Delivery{Time: getTime(times[len(times)-1]), ByteCount: size})
		}
		end, horizon, rate := times[len(times)-1]+1, float64(rapid.IntRange(0, 50).Draw(t, "horizon")), float64(rapid.IntRange(0, 5).Draw(t, "rate"))
		times, expected := append(times, end), 0.0
		for first := 0; first < len(sizes) && times[first] <= horizon; first++ {
			for last, insideBytes := first+1, int64(0); last < len(times); last++ {
				if length := times[last] - times[first]; float64(insideBytes) <= rate*length {
					expected = max(expected, length)
				}
				if last < len(sizes) {
					insideBytes += sizes[last]
				}
			}
		}
		if actual := findLongestInterval(deliveries, getTime(0), getTime(horizon), getTime(end), rate); actual != expected {
			t.Fatalf("longest interval %v, expected %v", actual, expected)
		}
	})
}

func TestUnderruns(t *testing.T) {
	for gapEnd, expected := range map[float64]int{20.9: 0, 21.2: 1, 40: 1} {
		stream := newDip(gapEnd, 0, 100_000)
		if actual := countUnderruns(&stream, 100_000); actual != expected {
			t.Errorf("gap from 20 s to %v s: %d underruns, expected %d", gapEnd, actual, expected)
		}
	}
}

// By König's theorem a maximum matching is as large as a minimum vertex cover, and
// a minimum cover takes whole classes.
func TestMaximumMatchingEqualsMinimumCover(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawCounts := func(name string) [nat.ClassCount]int {
			return [nat.ClassCount]int(rapid.SliceOfN(rapid.IntRange(0, 20), nat.ClassCount, nat.ClassCount).Draw(t, name))
		}
		clients, slots := drawCounts("clients"), drawCounts("slots")
		expected := min(
			clients[nat.Open]+clients[nat.PortRestricted]+clients[nat.Symmetric],
			clients[nat.Open]+clients[nat.PortRestricted]+slots[nat.Open],
			clients[nat.Open]+slots[nat.Open]+slots[nat.PortRestricted],
			slots[nat.Open]+slots[nat.PortRestricted]+slots[nat.Symmetric],
		)
		if actual := computeMaximumMatching(clients, slots); actual != expected {
			t.Fatalf("matching of size %d, expected %d", actual, expected)
		}
	})
}

func TestBadMatchesAreCounted(t *testing.T) {
	newNode := func(name string, role scenario.Role, router string, events ...Event) *Node {
		node := &Node{Name: name, Role: role, Capacity: 1, IsClassMeasured: true, Started: getTime(0), Events: events}
		if err := node.NAT.UnmarshalText([]byte(router)); err != nil {
			t.Fatal(err)
		}
		return node
	}
	newEvent := func(seconds float64, message, match string) Event {
		return Event{Time: getTime(seconds), Message: message, Match: match}
	}
	result := report.New("test", 1)
	Analyze(&Record{Start: getTime(0), End: getTime(40), Nodes: []*Node{
		newNode("broker", scenario.Broker, "none",
			Event{Time: getTime(5), Message: "poll_handed_out", Match: "wasted", ClientClass: "port-restricted", RelayClass: "open"},
			Event{Time: getTime(9), Message: "poll_handed_out", Match: "impossible", ClientClass: "symmetric", RelayClass: "port-restricted"}),
		newNode("open", scenario.Relay, "full", newEvent(5, "match_started", "wasted")),
		newNode("restricted", scenario.Relay, "port", Event{Time: getTime(0), Message: "nat_classified", Class: "port-restricted"}, newEvent(9, "match_started", "impossible")),
		newNode("served", scenario.Client, "port", newEvent(6, "offer_matched", "wasted"), newEvent(7, "path_attached", "wasted")),
		newNode("waiting", scenario.Client, "sym-random", newEvent(1, "offer_refused", ""), newEvent(10, "offer_matched", "impossible"), newEvent(15, "match_failed", "impossible")),
	}}, result)
	for name, expected := range map[string]report.Figure{
		"matches.open_slot_wasted": 1, "matches.impossible": 1, "matches.carried_data_share": 0.5, "matches.random_carried_data_share": 0.75,
		"served.maximum_matching": 2, "served.count": 0, "classes.unknown": 3,
	} {
		if actual := result.Figures[name]; actual != expected {
			t.Errorf("%s is %v, expected %v", name, actual, expected)
		}
	}
}

// newChat returns a 40 s chat with a round trip of 0.25 s, whose replies are held between two times.
func newChat(interval, holdStart, holdEnd float64) history.Stream {
	chat := history.Stream{Client: "client", Start: getTime(0), Opened: getTime(0), End: getTime(40)}
	for sent := 0.0; sent < 39; sent += interval {
		replied := sent + 0.25
		if replied > holdStart {
			replied = max(replied, holdEnd)
		}
		chat.Messages = append(chat.Messages, history.Message{Sent: getTime(sent), Replied: getTime(replied)})
	}
	return chat
}

func TestLaterLossIsChargedOnlyToAStallInProgress(t *testing.T) {
	broken := newDip(40, 0, 0)
	broken.Down.Ending = history.Reset
	for name, test := range map[string]struct {
		stream                   history.Stream
		loss, nextLoss, expected float64
	}{
		"harmless, then a gap":      {newDip(23, 0, 1e9), 14, 20, 0.01},
		"bytes in flight at a loss": {newDip(23, 0, 1e9), 14, 19.9, 0.01},
		"harmless, then broken":     {broken, 14, 20, 0.01},
		"harmless, then a chat":     {newChat(0.125, 20, 23), 14, 20, 0},
		"gap across both":           {newDip(25, 0, 1e9), 20, 22, 5},
		"broken across both":        {broken, 20, 22, math.Inf(1)},
		"chat across both":          {newChat(0.125, 20, 25.125), 20, 22, 5},
	} {
		w := window{loss: getTime(test.loss), horizon: getTime(test.loss + 10), recovered: getTime(test.loss + 1), nextLoss: getTime(test.nextLoss)}
		if actual, traffic := measureSession([]*history.Stream{&test.stream}, w); traffic == "" || (actual.length != test.expected && math.Abs(actual.length-test.expected) > 0.021) {
			t.Errorf("%s: a stall of %v s in the traffic %q, expected %v s", name, actual.length, traffic, test.expected)
		}
	}
}

func TestChatSentAfterTheLossIsASample(t *testing.T) {
	if figures := analyzeLoss(newChat(7, 20, 24.25), 1); figures["stall.count"] != 1 || figures["stall.max_s"] != 3 {
		t.Errorf("%v samples up to %v s, expected one of 3 s", figures["stall.count"], figures["stall.max_s"])
	}
	chat := newChat(7, 40, 40)
	if _, isExposed := measureChat(&chat, window{loss: getTime(15), horizon: getTime(25), recovered: getTime(16)}); isExposed {
		t.Error("a message sent after the recovery produced a sample")
	}
}

func TestRelayWithASmallShareOfAFastSessionCarriesIt(t *testing.T) {
	loss := Loss{Shares: map[string]float64{"striped": 0.05, "probed": 0.05}, Rates: map[string]float64{"striped": 20_000, "probed": 1000}}
	if !loss.IsCarrying("striped") || loss.IsCarrying("probed") {
		t.Errorf("carrying at 20 kB/s: %v, at 1 kB/s: %v; expected only the first", loss.IsCarrying("striped"), loss.IsCarrying("probed"))
	}
}

func TestControlSeesOrdinaryPausesButNotTheLoss(t *testing.T) {
	stream := newDownload(func(seconds float64) int64 {
		if seconds > 20 || math.Mod(seconds, 5) > 4 {
			return 0
		}
		return 100_000
	})
	figures := analyzeLoss(stream, 1)
	if figures["stall.control.count"] == 0 || figures["stall.control.min_s"] < 1 || figures["stall.control.max_s"] > 2 || figures["stall.count"] != 1 {
		t.Errorf("%v control samples from %v to %v s, expected pauses of 1 to 2 s", figures["stall.control.count"], figures["stall.control.min_s"], figures["stall.control.max_s"])
	}
}
