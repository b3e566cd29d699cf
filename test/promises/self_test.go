//go:build lab

package promises

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func requireViolations(t *testing.T, h *history, expected string) {
	t.Helper()
	violations := checkHistory(h).violations
	if expected == "" && len(violations) > 0 {
		t.Fatalf("expected no violation, got %v", violations)
	}
	if expected != "" && len(violations[expected]) == 0 {
		t.Fatalf("expected %q, got %q", expected, slices.Sorted(maps.Keys(violations)))
	}
}

// serveDefectiveProxy serves one SOCKS5 exchange. deliver passes the whole response to the application.
func serveDefectiveProxy(listener net.Listener, deliver func(application, destination *net.TCPConn, response []byte)) error {
	application, err := listener.Accept()
	if err != nil {
		return err
	}
	defer application.Close()
	var request [3 + 10]byte
	if _, err := io.ReadFull(application, request[:]); err != nil {
		return err
	}
	destination, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: request[7:11], Port: int(binary.BigEndian.Uint16(request[11:]))})
	if err != nil {
		return err
	}
	defer destination.Close()
	// The recorder reports any error below as a violation.
	_, _ = application.Write([]byte{5, 0, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	_, _ = io.Copy(destination, application)
	_ = destination.CloseWrite()
	response, _ := io.ReadAll(destination)
	deliver(application.(*net.TCPConn), destination, response)
	return nil
}

// TestRecorderDetectsDefectiveProxy runs the real recorder against a proxy with one defect.
func TestRecorderDetectsDefectiveProxy(t *testing.T) {
	t.Parallel()
	hangContext, endHang := context.WithCancel(t.Context())
	t.Cleanup(endHang)
	rewrite := func(change func([]byte) []byte) func(_, _ *net.TCPConn, _ []byte) {
		return func(application, _ *net.TCPConn, response []byte) { _, _ = application.Write(change(response)) }
	}
	redial := func(linger int) func(_, _ *net.TCPConn, _ []byte) {
		return func(_, destination *net.TCPConn, _ []byte) {
			if conn, err := net.DialTCP("tcp", nil, destination.RemoteAddr().(*net.TCPAddr)); err == nil {
				_ = conn.SetLinger(linger)
				_ = conn.Close()
			}
		}
	}
	for name, defect := range map[string]struct {
		expected string
		deliver  func(application, destination *net.TCPConn, response []byte)
	}{
		"none":     {"", rewrite(slices.Clone)},
		"flip":     {wrongBytes, rewrite(func(data []byte) []byte { data[1000] ^= 1; return data })},
		"repeat":   {wrongBytes, rewrite(func(data []byte) []byte { return slices.Concat(data[:1024], data[512:]) })},
		"reorder":  {wrongBytes, rewrite(func(data []byte) []byte { return slices.Concat(data[1024:], data[:1024]) })},
		"truncate": {falseEOF, rewrite(func(data []byte) []byte { return data[:len(data)-1] })},
		"discard":  {lostBytes, rewrite(func([]byte) []byte { return nil })},
		"reset":    {earlyBreak, func(application, _ *net.TCPConn, _ []byte) { _ = application.SetLinger(0) }},
		"hang":     {hang, func(_, _ *net.TCPConn, _ []byte) { endHang(); time.Sleep(5 * time.Second) }},
		"redial":   {duplicateDial, redial(0)},
		"replay":   {repeatedRequest, redial(-1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp4", "127.0.0.1:0")
			requireNoError(t, err)
			defer listener.Close()
			result := make(chan error, 1)
			go func() { result <- serveDefectiveProxy(listener, defect.deliver) }()
			r := &recorder{ctx: t.Context(), origin: &node{Address: "127.0.0.1"}, reportError: t.Error}
			if defect.expected == hang {
				r.ctx = hangContext
			}
			r.runStream(&node{Address: listener.Addr().String()}, planExchange(name))
			requireNoError(t, <-result)
			r.listeners.Wait()
			requireViolations(t, &history{Streams: r.streams}, defect.expected)
		})
	}
}

// TestHandshakeTimePrecedesLateAccept uses a connection that was reset in the accept queue, as by a bridge's crash.
func TestHandshakeTimePrecedesLateAccept(t *testing.T) {
	const acceptDelay, tickTolerance = 300 * time.Millisecond, 100 * time.Millisecond
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	dialStart := time.Now()
	dialed, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	dialEnd := time.Now()
	requireNoError(t, errors.Join(dialed.SetLinger(0), dialed.Close()))
	time.Sleep(acceptDelay)
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	defer accepted.Close()
	handshakeTime, err := getHandshakeTime(accepted)
	requireNoError(t, err)
	if handshakeTime.Before(dialStart.Add(-*slack-tickTolerance)) || handshakeTime.After(dialEnd.Add(tickTolerance)) {
		t.Errorf("the handshake time is %s, expected %s to %s", formatTime(handshakeTime), formatTime(dialStart), formatTime(dialEnd))
	}
}

func getTime(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// TestBreakWindows checks both sides of each time bound. Every fault starts at time 0.
func TestBreakWindows(t *testing.T) {
	for _, c := range []struct {
		action                                       action
		role, node                                   string
		duration, applicationError, destinationError float64
		expected                                     string
	}{
		{dropAll, "client", "client-1", 100, 62, 78, ""},
		{dropAll, "client", "client-1", 100, 59.9, 78, earlyBreak},
		{dropAll, "client", "client-1", 100, 62, 59.9, earlyBreak},
		{dropAll, "client", "client-1", 100, 65.1, 78, lateReport},
		{dropAll, "client", "client-1", 100, 62, 80.1, lateReport},
		{dropAll, "client", "client-1", 50, 62, 78, earlyBreak},
		{dropAll, "client", "client-2", 100, 62, 78, earlyBreak},
		{kill, "relay", "relay-1", 100, 62, 78, earlyBreak},
		{kill, "broker", "broker-1", 100, 62, 78, earlyBreak},
		{kill, "bridge", "bridge-1", 5, 7, 0.1, ""},
		{kill, "bridge", "bridge-1", 5, 7, 1.1, lateReport},
		{kill, "client", "client-1", 5, 0.1, 78, ""},
		{kill, "client", "client-1", 5, 1.1, 78, lateReport},
		{pause, "client", "client-1", 82, 82.9, 78, ""},
		{pause, "client", "client-1", 82, 83.1, 78, lateReport},
		{pause, "client", "client-1", 61, 64.9, 78, ""},
		{pause, "client", "client-1", 61, 65.1, 78, lateReport},
		{pause, "bridge", "bridge-1", 82, 62, 82.9, ""},
		{pause, "bridge", "bridge-1", 82, 62, 83.1, lateReport},
		{pause, "relay", "", 82, 62, 80.1, lateReport},
		{kill, "bridge", "bridge-2", 5, 7, 0.1, earlyBreak},
		{terminate, "bridge", "bridge-1", 13, 12.5, 12.5, ""},
		{terminate, "bridge", "bridge-1", 13, 11, 11, earlyBreak},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			stream := &streamRecord{
				Client: "client-1", Owner: "bridge-1", DialCount: 1, Started: getTime(-9),
				Application: endpointRecord{Connected: getTime(-8), Failed: getTime(c.applicationError), IsReadError: true},
				Destination: endpointRecord{Connected: getTime(-8), Failed: getTime(c.destinationError), IsReadError: true},
			}
			fault := faultRecord{c.action, c.role, c.node, getTime(0), getTime(0), getTime(c.duration)}
			requireViolations(t, &history{Streams: []*streamRecord{stream}, Faults: []faultRecord{fault}}, c.expected)
		})
	}
}

// TestOpenWindows checks the bounds for a stream that was not open when a client's fault began, at time 0.
func TestOpenWindows(t *testing.T) {
	for name, c := range map[string]struct {
		action                              action
		duration, started, applicationError float64
		dialed, destinationError            float64 // 0 without a dial
		expected                            string
	}{
		"request expires in a pause": {pause, 33, -0.1, 33.1, 0, 0, ""},
		"late reset of the request":  {pause, 33, -0.1, 34.1, 0, 0, lateReport},
		"pause too short":            {pause, 29.9, -0.5, 30, 0, 0, earlyBreak},
		"request read before pause":  {pause, 33, -1.1, 33.1, 0, 0, earlyBreak},
		"accepted after pause":       {pause, 33, 0.1, 33.1, 0, 0, earlyBreak},
		"late dial":                  {dropIncoming, 100, 1, 76, 2, 91.9, ""},
		"late reset of a late dial":  {dropIncoming, 100, 1, 76, 2, 92.1, lateReport},
		"late dial in a long pause":  {pause, 82, -0.1, 82.1, 0.1, 91, lateReport},
	} {
		t.Run(name, func(t *testing.T) {
			stream := &streamRecord{
				Client: "client-1", Started: getTime(c.started),
				Application: endpointRecord{Failed: getTime(c.applicationError), IsReadError: true},
			}
			if c.dialed != 0 {
				stream.Owner, stream.DialCount = "bridge-1", 1
				stream.Destination = endpointRecord{Connected: getTime(c.dialed), Failed: getTime(c.destinationError), IsReadError: true}
			}
			fault := faultRecord{c.action, "client", "client-1", getTime(0), getTime(0), getTime(c.duration)}
			requireViolations(t, &history{Streams: []*streamRecord{stream}, Faults: []faultRecord{fault}}, c.expected)
		})
	}
}

// TestLookupWindows checks which failed opens a fault of the bridge, which began at time 0, explains.
func TestLookupWindows(t *testing.T) {
	const timeoutReply = "SOCKS5 reply 6 (05 00 05 06)"
	for name, c := range map[string]struct {
		action                     action
		duration, applicationError float64
		addressType, reply         string
		expected                   string
	}{
		"both queries dropped": {dropOutgoing, 7.7, 10.2, hostName, timeoutReply, ""},
		"one query dropped":    {dropOutgoing, 4.9, 10.2, hostName, timeoutReply, earlyBreak},
		"early timeout":        {dropOutgoing, 7.7, 8.9, hostName, timeoutReply, earlyBreak},
		"late timeout":         {dropOutgoing, 7.7, 17.8, hostName, timeoutReply, lateReport},
		"no name":              {dropOutgoing, 7.7, 10.2, "", timeoutReply, earlyBreak},
		"another reply":        {dropOutgoing, 7.7, 10.2, hostName, "SOCKS5 reply 4 (05 00 05 04)", earlyBreak},
		"name server reached":  {dropPeers, 7.7, 10.2, hostName, timeoutReply, earlyBreak},
	} {
		t.Run(name, func(t *testing.T) {
			stream := &streamRecord{
				Client: "client-1", AddressType: c.addressType, Started: getTime(0.1),
				Application: endpointRecord{Failed: getTime(c.applicationError), Error: c.reply, IsReadError: true},
			}
			fault := faultRecord{c.action, "bridge", "bridge-1", getTime(0), getTime(0), getTime(c.duration)}
			requireViolations(t, &history{Streams: []*streamRecord{stream}, Faults: []faultRecord{fault}}, c.expected)
		})
	}
}

func TestSignalingChecksFail(t *testing.T) {
	newEvent := func(seconds float64, process, message, match string) event {
		return event{Time: getTime(seconds), process: process, Message: message, Offer: "offer", Match: match, Capacity: 1, RetryAfter: 500}
	}
	newHistory := func() *history {
		return &history{
			HasStableSignaling: true,
			Faults:             []faultRecord{{kill, "broker", "broker-1", getTime(20.2), getTime(20.2), getTime(40)}},
			Replies:            []brokerReply{{Reason: 1, RetryAfter: 500}},
			Events: []event{
				newEvent(0, "relay-1", "relay_started", ""),
				newEvent(1, "relay-1", "poll_sent", ""),
				newEvent(20, "client-1", "offer_sent", ""),
				newEvent(20.1, "broker-1", "poll_handed_out", "first"),
				newEvent(20.2, "relay-1", "match_started", "first"),
				newEvent(21, "client-1", "offer_matched", "first"),
			},
		}
	}
	refuseAndKeepOpen := func(h *history, outcome event) {
		h.Events[5].Message, h.Events[5].RetryAfter = "offer_refused", 500
		h.Events = append(h.Events, newEvent(21, "client-1", "offer_kept_open", ""), outcome)
	}
	answerLateAndWithdraw := func(h *history, withdrawalSeconds float64) {
		h.Events[4].Time = getTime(21.5)
		refuseAndKeepOpen(h, newEvent(withdrawalSeconds, "client-1", "offer_withdrawn", ""))
	}
	requireViolations(t, newHistory(), "")
	for name, c := range map[string]struct {
		expected string
		change   func(*history)
	}{
		"second match": {overCapacity, func(h *history) { h.Events = append(h.Events, newEvent(20.3, "relay-1", "match_started", "second")) }},
		"two clients on one slot": {overCapacity, func(h *history) {
			h.ScarceSlotCount = 1
			active := endpointRecord{ActiveSeconds: []int64{1e9 + 25, 1e9 + 26, 1e9 + 27, 1e9 + 28}}
			h.Streams = []*streamRecord{{Client: "client-1", Application: active}, {Client: "client-2", Application: active}}
		}},
		"old poll":                            {stalePoll, func(h *history) { h.Events[1].Time = getTime(-10) }},
		"old reported age":                    {stalePoll, func(h *history) { h.Events[3].PollAge = 30001 }},
		"late reply":                          {slowRefusal, func(h *history) { h.Events[5].Time = getTime(29) }},
		"late burst reply":                    {slowRefusal, func(h *history) { h.Replies = append(h.Replies, brokerReply{Latency: 2100 * time.Millisecond}) }},
		"slow median refusal":                 {slowRefusal, func(h *history) { h.Slack, h.Replies[0].Latency = 5*time.Second, 2100*time.Millisecond }},
		"no hint":                             {missingHint, func(h *history) { h.Events[5].Message, h.Events[5].RetryAfter = "offer_refused", 0 }},
		"no hint in burst":                    {missingHint, func(h *history) { h.Replies[0].RetryAfter = 0 }},
		"failed after answer":                 {lostMatch, func(h *history) { h.Events[5].Message = "offer_failed" }},
		"late answer":                         {"", func(h *history) { refuseAndKeepOpen(h, newEvent(22, "client-1", "offer_matched", "first")) }},
		"closed after answer":                 {lostMatch, func(h *history) { refuseAndKeepOpen(h, newEvent(22, "client-1", "offer_closed", "")) }},
		"refused, then withdrawn":             {lostMatch, func(h *history) { refuseAndKeepOpen(h, newEvent(21.1, "client-1", "offer_withdrawn", "")) }},
		"withdrawn 2.2 s after a late answer": {"", func(h *history) { answerLateAndWithdraw(h, 23.7) }},
		"withdrawn 2.4 s after a late answer": {lostMatch, func(h *history) { answerLateAndWithdraw(h, 23.9) }},
		"withdrawn long after answer":         {lostMatch, func(h *history) { refuseAndKeepOpen(h, newEvent(23.4, "client-1", "offer_withdrawn", "")) }},
		"matched anew": {lostMatch, func(h *history) {
			h.Events = append(h.Events[:5], newEvent(22, "broker-2", "poll_handed_out", "second"), newEvent(23, "client-1", "offer_matched", "second"))
		}},
		"matched anew before the crash": {"", func(h *history) {
			h.Faults[0].Started, h.Faults[0].Applied = getTime(22.1), getTime(22.1)
			h.Events = append(h.Events[:5], newEvent(22, "broker-2", "poll_handed_out", "second"), newEvent(23, "client-1", "offer_matched", "second"))
		}},
		"address": {leakedAddress, func(h *history) { h.Events[0].line = `{"error":"dial 198.18.1.10:80"}` }},
		"panic":   {processFailure, func(h *history) { h.Events[0].line = "panic: index out of range" }},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory()
			c.change(h)
			requireViolations(t, h, c.expected)
		})
	}
}

func TestCrashExcusesOnlyDialsBeforeTheRestart(t *testing.T) {
	for dialed, expected := range map[float64]string{-0.1: "", 0.55: "", 0.65: earlyBreak} {
		requireViolations(t, &history{
			Faults: []faultRecord{{kill, "bridge", "bridge-1", getTime(0), getTime(0), getTime(0.5)}},
			Events: []event{{Time: getTime(0.6), Message: "bridge is ready", process: "bridge-1.1.log"}},
			Streams: []*streamRecord{{
				Owner: "bridge-1", DialCount: 1, Started: getTime(-1),
				Destination: endpointRecord{Dialed: getTime(dialed), Connected: getTime(0.7), Failed: getTime(0.8), IsReadError: true},
			}},
		}, expected)
	}
}

func TestStreamChecksFail(t *testing.T) {
	requireViolations(t, &history{Streams: []*streamRecord{{
		Kind: replyThenAbort, Destination: endpointRecord{SentCount: 5, Aborted: getTime(0)},
	}}}, lostReply)
	requireViolations(t, &history{
		HasOnlyBridgeFaults: true,
		Faults:              []faultRecord{{pause, "bridge", "bridge-1", getTime(0), getTime(0), getTime(50)}},
		Streams:             []*streamRecord{{Started: getTime(1), Application: endpointRecord{Connected: getTime(12)}}},
	}, slowOpen)
	for _, action := range []action{dropAll, pause} {
		requireViolations(t, &history{
			Faults: []faultRecord{{action, "client", "client-1", getTime(0), getTime(0), getTime(82)}},
			Streams: []*streamRecord{{
				Client: "client-1", Started: getTime(-9),
				Application: endpointRecord{Connected: getTime(-8), ReceivedEOF: getTime(84)},
				Destination: endpointRecord{SentFIN: getTime(83)},
			}},
		}, lateReport)
	}
}

func TestShortageChecksFail(t *testing.T) {
	overload := []faultRecord{{limitCPU, "bridge", "bridge-1", getTime(0), getTime(0), getTime(75)}}
	drain := []faultRecord{{terminate, "bridge", "bridge-1", getTime(0), getTime(0), getTime(50)}}
	newStreams := func(application endpointRecord) []*streamRecord {
		application.IsReadError = true
		return []*streamRecord{{Owner: "bridge-1", DialCount: 1, Started: getTime(1), Application: application}}
	}
	newUnservedStreams := func(failed float64) []*streamRecord {
		return []*streamRecord{{Started: getTime(1), Application: endpointRecord{Failed: getTime(failed), Error: "SOCKS5 reply 3 (05 00 05 03)"}}}
	}
	refused := endpointRecord{Failed: getTime(2), Error: "SOCKS5 reply 1 (05 00 05 01)"}
	for name, c := range map[string]struct {
		history  history
		expected string
	}{
		"reset in an overload":       {history{Faults: overload, Streams: newStreams(endpointRecord{Connected: getTime(1), Failed: getTime(63)})}, earlyBreak},
		"gap of 59 s":                {history{Faults: overload, Streams: newStreams(endpointRecord{LongestGap: 59 * time.Second})}, ""},
		"gap of 61 s":                {history{Faults: overload, Streams: newStreams(endpointRecord{LongestGap: 61 * time.Second})}, starvedStream},
		"refusal for memory":         {history{HasMemoryPressure: true, Streams: newStreams(refused)}, ""},
		"refusal without pressure":   {history{Streams: newStreams(refused)}, earlyBreak},
		"no relay for 75 s":          {history{HasTooFewSlots: true, Streams: newUnservedStreams(76.1)}, ""},
		"no relay for 74 s":          {history{HasTooFewSlots: true, Streams: newUnservedStreams(75)}, earlyBreak},
		"no relay beside an open":    {history{HasTooFewSlots: true, Streams: append(newUnservedStreams(76.1), newStreams(endpointRecord{Connected: getTime(30)})...)}, earlyBreak},
		"no relay with enough slots": {history{Streams: newUnservedStreams(76.1)}, earlyBreak},
		"reset for memory":           {history{HasMemoryPressure: true, Streams: newStreams(endpointRecord{Connected: getTime(1), Failed: getTime(9)})}, earlyBreak},
		"reset in a long drain":      {history{HasLongDrain: true, Faults: drain, Streams: newStreams(endpointRecord{Connected: getTime(1), Failed: getTime(13)})}, earlyBreak},
		"slow open in a drain":       {history{HasOnlyBridgeFaults: true, Faults: drain, Streams: newStreams(endpointRecord{Connected: getTime(6.1)})}, slowOpen},
		"lossy flow":                 {history{Flows: []*flowRecord{{SentCount: 9, Sources: []string{"a"}, HasFinalEcho: true}}}, ""},
		"altered datagram":           {history{Flows: []*flowRecord{{WrongCount: 1, Sources: []string{"a"}, HasFinalEcho: true}}}, wrongDatagram},
		"changed source":             {history{Flows: []*flowRecord{{Sources: []string{"a", "b"}, HasFinalEcho: true}}}, brokenFlow},
		"no final echo":              {history{Flows: []*flowRecord{{Sources: []string{"a"}}}}, brokenFlow},
		"name in a log":              {history{Events: []event{{line: "dial " + originName}}}, leakedAddress},
		"IPv6 address in a log":      {history{Events: []event{{line: "dial " + originIPv6Address}}}, leakedAddress},
	} {
		t.Run(name, func(t *testing.T) { requireViolations(t, &c.history, c.expected) })
	}
}

func TestBridgeChecksFail(t *testing.T) {
	newFaults := func(action action) []faultRecord {
		return []faultRecord{{action, "bridge", "bridge-1", getTime(0), getTime(0), getTime(0)}}
	}
	newStreams := func(addressType string, application endpointRecord) []*streamRecord {
		application.Connected, application.IsReadError = getTime(-8), !application.Failed.IsZero()
		return []*streamRecord{{Owner: "bridge-1", Port: firstPort, AddressType: addressType, DialCount: 1, Started: getTime(-9), Application: application}}
	}
	resetAt := func(seconds float64) endpointRecord { return endpointRecord{Failed: getTime(seconds)} }
	completeAt := func(seconds float64) endpointRecord {
		return endpointRecord{ReceivedEOF: getTime(seconds)}
	}
	newDoubleDial := func(sessionSeconds ...float64) history {
		h := history{Faults: newFaults(upgrade), Streams: []*streamRecord{{Client: "client-1", Owner: "bridge-1", Started: getTime(9), OtherDials: []*dialRecord{{Owner: "bridge-1"}}}}}
		for _, seconds := range sessionSeconds {
			h.Events = append(h.Events, event{Time: getTime(seconds), Message: "session_created", Owner: "bridge-1", process: "client-1.log"})
		}
		return h
	}
	tripleDial := newDoubleDial(-1, 1)
	tripleDial.Streams[0].OtherDials = []*dialRecord{{Owner: "bridge-1"}, {Owner: "bridge-1"}}
	slowUpgrade := newDoubleDial(1, 3)
	slowUpgrade.Faults[0].Applied = getTime(2)
	for name, c := range map[string]struct {
		history  history
		expected string
	}{
		"reset by an upgrade":              {history{Faults: newFaults(upgrade), Streams: newStreams("", resetAt(1))}, earlyBreak},
		"reset before the timeout":         {history{OldProcessTimeout: 30 * time.Second, Faults: newFaults(upgrade), Streams: newStreams("", resetAt(29.9))}, earlyBreak},
		"reset at the timeout":             {history{OldProcessTimeout: 30 * time.Second, Faults: newFaults(upgrade), Streams: newStreams("", resetAt(30.1))}, ""},
		"timeout ignored":                  {history{OldProcessTimeout: 30 * time.Second, Faults: newFaults(upgrade), Streams: newStreams("", completeAt(35.1))}, missingReset},
		"denied":                           {history{Faults: newFaults(deny), Streams: newStreams(ipv6Address, resetAt(0.9))}, ""},
		"denied late":                      {history{Faults: newFaults(deny), Streams: newStreams(ipv6Address, resetAt(1.1))}, lateReport},
		"deny list ignored":                {history{Faults: newFaults(deny), Streams: newStreams(ipv6Address, completeAt(1.1))}, missingReset},
		"other destination denied":         {history{Faults: newFaults(deny), Streams: newStreams("", resetAt(0.9))}, earlyBreak},
		"revocation ignored":               {history{Faults: newFaults(revoke), Streams: newStreams("", completeAt(65.1))}, missingReset},
		"reset by another process's crash": {history{SurvivingPorts: map[string][]uint16{"bridge-1": {firstPort}}, Faults: newFaults(kill), Streams: newStreams("", resetAt(1))}, earlyBreak},
		"two dials by one session":         {newDoubleDial(-1), duplicateDial},
		"two dials by two processes":       {newDoubleDial(-1, 1), ""},
		"three dials by two processes":     {tripleDial, duplicateDial},
		"two dials by the new process":     {newDoubleDial(1, 3), duplicateDial},
		"session created in an upgrade":    {slowUpgrade, ""},
		"match ended after a fault":        {history{HasFixedMatches: true, Faults: newFaults(dropAll), Events: []event{{Time: getTime(9.9), Message: "match_ended"}}}, releasedRelay},
	} {
		t.Run(name, func(t *testing.T) { requireViolations(t, &c.history, c.expected) })
	}
}

func TestPunchingChecksFail(t *testing.T) {
	for _, c := range []struct {
		node     string
		count    int
		interval float64
		expected string
	}{
		{"client-1", 200, 0.1, ""},
		{"client-1", 201, 0.1, overBudget},
		{"relay-1", 800, 1.0 / 16, ""},
		{"relay-1", 800, 1.0 / 18, overBudget},
		{"relay-1", 813, 1.0 / 16, overBudget},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			mappings := make([]mappingRecord, c.count)
			for index := range mappings {
				mappings[index] = mappingRecord{Time: getTime(float64(index) * c.interval), Destination: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(lowestGuessablePort+index))}
			}
			requireViolations(t, &history{Mappings: map[string][]mappingRecord{c.node: mappings}}, c.expected)
		})
	}
}

func TestDialAfterAFailedConnectIsNotTheApplications(t *testing.T) {
	stream := &streamRecord{Application: endpointRecord{Failed: getTime(2)}}
	stream.assignDials([]*dialRecord{{"bridge-1", endpointRecord{Connected: getTime(1)}}, {"bridge-2", endpointRecord{Connected: getTime(3)}}})
	if stream.Owner != "bridge-1" || len(stream.OtherDials) != 1 {
		t.Errorf("the stream has owner %s and %d other dials, expected bridge-1 and 1", stream.Owner, len(stream.OtherDials))
	}
}
