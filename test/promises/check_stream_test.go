//go:build lab

package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// These bounds come from docs/reliability.md.
const (
	resumeWindow     = 60 * time.Second
	activeDetection  = 5 * time.Second
	idleDetection    = 15 * time.Second
	destinationDelay = 15 * time.Second // after the client's deadline
	openTimeout      = 76 * time.Second // 75 s from the request, which follows the record's start
	lateDialReset    = 91 * time.Second // from the request, if the dial followed the start of a fault
	reactionTimeout  = time.Second      // "at once" and "when it resumes"
	requestTimeout   = 30 * time.Second // from the proxy's accept to its reading of the request
	resetDrain       = 5 * time.Second  // from the end of a drain or a client's SIGTERM to the reset
	ownerFailover    = 10 * time.Second // "within seconds"
	drainFailover    = 5 * time.Second  // opening a stream during a drain
	queryTimeout     = 5 * time.Second  // each of the exit's two queries, by the default of resolv.conf
	// survivableOutage leaves time to reconnect within resumeWindow.
	survivableOutage = 57 * time.Second
)

// The names of the checks.
const (
	wrongBytes      = "P1 wrong, repeated or reordered bytes"
	duplicateDial   = "P1 destination dialed twice by one session"
	repeatedRequest = "P1 request or EOF delivered twice"
	earlyBreak      = "P1 stream broke early or without cause"
	falseEOF        = "P2 clean EOF on a truncated stream"
	lateReport      = "P2 break reported late"
	hang            = "P2 stream neither ended nor failed"
	lostBytes       = "P3 bytes lost with no error at either end"
	lostReply       = "P3 bytes before a reset not delivered"
	slowOpen        = "new stream not opened soon after its owner was lost or began to drain"
	starvedStream   = "stream got no byte for 60 s of an overload"
	wrongDatagram   = "datagram altered or never sent"
	brokenFlow      = "UDP flow ended or changed its source address"
	missingReset    = "stream outlived a deny list, a revocation or old_process_timeout"
	releasedRelay   = "match ended for a bridge's fault"
	overBudget      = "port guessing exceeded a limit"
	overCapacity    = "P4 capacity exceeded"
	stalePoll       = "P5 stale poll handed out"
	slowRefusal     = "P6 no quick reply"
	missingHint     = "P6 refusal without a retry hint"
	lostMatch       = "P7 answered offer lost"
	leakedAddress   = "address in a log"
	processFailure  = "panic in a log"
)

type verdict struct {
	violations     map[string][]string
	counts         map[string]int
	minima, maxima map[string]float64
}

func (v *verdict) addViolation(check, format string, arguments ...any) {
	v.violations[check] = append(v.violations[check], fmt.Sprintf(format, arguments...))
}

func (v *verdict) addSample(name string, value float64) {
	v.counts[name]++
	if v.counts[name] == 1 {
		v.minima[name], v.maxima[name] = value, value
	}
	v.minima[name], v.maxima[name] = min(v.minima[name], value), max(v.maxima[name], value)
}

func (v *verdict) formatFigures() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(&text, "\n%s count=%d", name, v.counts[name])
		if maximum, hasSamples := v.maxima[name]; hasSamples {
			fmt.Fprintf(&text, " min=%.2f max=%.2f", v.minima[name], maximum)
		}
	}
	return text.String()
}

func checkHistory(h *history) *verdict {
	v := &verdict{violations: map[string][]string{}, counts: map[string]int{"faults": len(h.Faults)}, minima: map[string]float64{}, maxima: map[string]float64{}}
	for _, stream := range h.Streams {
		checkContent(v, h, stream)
		checkDials(v, h, stream)
		checkBreak(v, h, stream)
		checkReplyBeforeAbort(v, h, stream)
		checkOpenAfterOwnerLoss(v, h, stream)
		checkProgress(v, h, stream)
		checkOperatorActions(v, h, stream)
	}
	for _, flow := range h.Flows {
		checkFlow(v, flow)
	}
	for _, share := range h.BufferShares {
		v.addSample("memory.buffer_share", share)
		if share >= shortBufferShare {
			v.counts["memory.short_samples"]++
		}
	}
	checkFixedMatches(v, h)
	checkMappings(v, h)
	checkCapacity(v, h)
	checkServedClients(v, h)
	checkFreshness(v, h)
	checkOffers(v, h)
	checkBurst(v, h)
	checkLogText(v, h)
	return v
}

func (e *endpointRecord) String() string {
	return fmt.Sprintf("{sent %d/%d, received %d, FIN %s, abort %s, EOF %s, error %s %q}", e.SentCount, e.Plan.ByteCount,
		e.ReceivedCount, formatTime(e.SentFIN), formatTime(e.Aborted), formatTime(e.ReceivedEOF), formatTime(e.Failed), e.Error)
}

func (s *streamRecord) String() string {
	return fmt.Sprintf("stream %d (%s, %s, %s, owner %q, started %s) application %v destination %v",
		s.ID, s.Kind, s.Protocol, s.Client, s.Owner, formatTime(s.Started), &s.Application, &s.Destination)
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format("15:04:05.000")
}

// checkContent applies the rules that no fault excuses.
func checkContent(v *verdict, h *history, stream *streamRecord) {
	application, destination := &stream.Application, &stream.Destination
	isAborted := !application.Aborted.IsZero() || !destination.Aborted.IsZero()
	hasFailed := !application.Failed.IsZero() || !destination.Failed.IsZero()
	isTimeout := application.IsTimeout || destination.IsTimeout
	if isTimeout {
		v.addViolation(hang, "%v", stream)
	}
	for _, ends := range [][2]*endpointRecord{{application, destination}, {destination, application}} {
		sender, receiver := ends[0], ends[1]
		v.counts["bytes"] += receiver.ReceivedCount
		if receiver.HasWrongBytes || receiver.ReceivedCount > sender.SentCount {
			v.addViolation(wrongBytes, "%v", stream)
		}
		isTruncated := receiver.ReceivedCount < sender.Plan.ByteCount
		if !receiver.ReceivedEOF.IsZero() && (isTruncated || sender.SentFIN.IsZero() || receiver.ReceivedEOF.Before(sender.SentFIN)) {
			v.addViolation(falseEOF, "%v", stream)
		}
		if isTruncated && !isAborted && !hasFailed && !isTimeout {
			v.addViolation(lostBytes, "%v", stream)
		}
	}
	switch {
	case isAborted:
		v.counts["streams.aborted"]++
	case stream.isRefusedForLimit() || h.isRefusedForFullPool(stream):
		v.counts["streams.refused"]++
	case hasFailed:
		v.counts["streams.broken"]++
	default:
		v.counts["streams.complete"]++
		if strings.HasPrefix(stream.Kind, slowReader) {
			v.addSample("slow_reader.after_fin_s", max(getReadDurationAfterFIN(application, destination), getReadDurationAfterFIN(destination, application)).Seconds())
		}
		if stream.Protocol == direct {
			v.counts["streams.complete.tun"]++
		}
		if stream.AddressType != "" {
			v.counts["streams.complete."+stream.AddressType]++
		}
		if stream.Kind == "chat" {
			v.addSample("chat.longest_gap_s", application.LongestGap.Seconds())
		}
	}
}

// getReadDurationAfterFIN is 0 unless receiver has a ReadRate.
func getReadDurationAfterFIN(sender, receiver *endpointRecord) time.Duration {
	if receiver.Plan.ReadRate == 0 {
		return 0
	}
	return receiver.ReceivedEOF.Sub(sender.SentFIN)
}

// checkProgress counts the large downloads that were running when a fault began, and bounds the gaps in an overload.
func checkProgress(v *verdict, h *history, stream *streamRecord) {
	application := &stream.Application
	if stream.Kind == largeDownload && application.ReceivedCount == largeDownloadSize && !application.ReceivedEOF.IsZero() {
		if slices.ContainsFunc(h.Faults, func(fault faultRecord) bool {
			return stream.Started.Before(fault.Applied) && application.ReceivedEOF.After(fault.Applied)
		}) {
			v.counts["large_download.across_fault"]++
		}
		v.addSample("large_download.time_s", application.ReceivedEOF.Sub(stream.Started).Seconds())
	}
	for _, fault := range h.Faults {
		if !fault.Action.isOverload() {
			continue
		}
		v.addSample("overload.longest_gap_s", application.LongestGap.Seconds())
		if application.LongestGap > resumeWindow+h.Slack {
			v.addViolation(starvedStream, "%v: %v", application.LongestGap, stream)
		}
	}
}

// checkDials allows a further connection only where an unanswered open moved
// to another session. That connection must carry nothing and end in a reset.
func checkDials(v *verdict, h *history, stream *streamRecord) {
	// An upgrade explains one further dial by the owner, not a move away and back.
	canMoveWithinOwner := len(stream.OtherDials) > 0 && hasSessionsInTwoProcesses(h, stream)
	for _, dial := range stream.OtherDials {
		v.counts["streams.moved_opens"]++
		var check string
		switch {
		case dial.hasReceivedAnything() || strings.HasSuffix(dial.Error, "EOF"):
			check = repeatedRequest
		case dial.IsTimeout:
			check = hang
		case dial.Owner == stream.Owner && canMoveWithinOwner:
			canMoveWithinOwner = false
			continue
		case dial.Owner == stream.Owner && !slices.ContainsFunc(h.Events, func(e event) bool {
			// The client logs a session shortly before it can take streams.
			return e.Message == "session_created" && strings.HasPrefix(e.process, stream.Client+".") &&
				e.Time.After(stream.Started.Add(-time.Second)) && e.Time.Before(getLater(dial.Connected, stream.Destination.Connected))
		}):
			check = duplicateDial
		default:
			continue
		}
		v.addViolation(check, "%s also dialed %v: %v", dial.Owner, &dial.endpointRecord, stream)
	}
}

// checkReplyBeforeAbort applies only without faults other than a long drain, since they may let a reset overtake unacknowledged bytes.
func checkReplyBeforeAbort(v *verdict, h *history, stream *streamRecord) {
	if len(h.Faults) > 0 && !h.HasLongDrain || !strings.HasPrefix(stream.Kind, replyThenAbort) {
		return
	}
	sender, receiver := &stream.Application, &stream.Destination
	if sender.Aborted.IsZero() {
		sender, receiver = receiver, sender
	}
	v.counts["P3.replies_before_reset"]++
	if receiver.ReceivedCount < sender.SentCount {
		v.addViolation(lostReply, "%v", stream)
	}
}

// checkOpenAfterOwnerLoss requires new streams to open while only bridges have faults.
func checkOpenAfterOwnerLoss(v *verdict, h *history, stream *streamRecord) {
	if !h.HasOnlyBridgeFaults || !stream.Application.Aborted.IsZero() || !stream.Destination.Aborted.IsZero() ||
		!slices.ContainsFunc(h.Faults, func(fault faultRecord) bool {
			return stream.Started.After(fault.Applied) && stream.Started.Before(fault.Ended)
		}) {
		return
	}
	delay := getLater(stream.Application.Connected, stream.Application.Failed).Sub(stream.Started)
	if !stream.Destination.Connected.IsZero() {
		delay = stream.Destination.Connected.Sub(stream.Started)
	}
	v.addSample("owner_loss.open_s", delay.Seconds())
	bound := ownerFailover
	if !slices.ContainsFunc(h.Faults, func(fault faultRecord) bool { return fault.Action != terminate && fault.Action != upgrade }) {
		bound = drainFailover
	}
	if delay > bound+h.Slack {
		v.addViolation(slowOpen, "%v: %v", delay, stream)
	}
}
