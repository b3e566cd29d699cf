//go:build lab

package promises

import (
	"slices"
	"strings"
	"time"
)

// breakWindow is the interval in which one cause may break a stream.
type breakWindow struct {
	earliest, applicationDeadline, destinationDeadline time.Time
	fault                                              *faultRecord // set for an outage
	isMandatory                                        bool
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// affectsSession reports whether the fault separates the stream's client from its owner.
// The owner of a stream that was never dialed is unknown, so any bridge may be it.
func (f *faultRecord) affectsSession(stream *streamRecord) bool {
	if f.Action.isOverload() || slices.Contains([]action{dropRelays, upgrade, deny, revoke}, f.Action) {
		return false
	}
	switch f.Role {
	case "client":
		return f.Node == stream.Client
	case "bridge":
		return f.Node == stream.Owner || stream.DialCount == 0
	default:
		return f.Role == "relay" && f.Node == ""
	}
}

// canExpireRequest reports whether the fault may have paused the proxy for
// requestTimeout between accepting the stream and reading its request.
func (f *faultRecord) canExpireRequest(stream *streamRecord, slack time.Duration) bool {
	return f.Role == "client" && f.Action == pause && f.Ended.Sub(f.Started) >= requestTimeout &&
		stream.DialCount == 0 && stream.Application.Connected.IsZero() &&
		stream.Started.Before(f.Applied) && stream.Started.After(f.Started.Add(-reactionTimeout-slack))
}

// canExpireLookup reports whether the fault may have dropped both of the exit's queries
// for the name of a stream that was never dialed and got the proxy's timeout reply.
func (f *faultRecord) canExpireLookup(stream *streamRecord) bool {
	return f.Role == "bridge" && slices.Contains([]action{dropAll, dropIncoming, dropOutgoing}, f.Action) && f.Ended.Sub(f.Started) >= queryTimeout &&
		stream.AddressType == hostName && stream.DialCount == 0 && stream.Started.Before(f.Ended.Add(queryTimeout)) &&
		(strings.HasPrefix(stream.Application.Error, "SOCKS5 reply 6 ") || strings.Contains(stream.Application.Error, " 504 "))
}

// findReadyTime returns when the restarted bridge became ready, or else Ended. An earlier
// dial belongs to the previous process, whose handshake can be in flight at the restart.
func (f *faultRecord) findReadyTime(h *history) time.Time {
	for _, e := range h.Events {
		if e.Message == "bridge is ready" && e.Time.After(f.Applied) && strings.HasPrefix(e.process, f.Node+".") {
			return e.Time
		}
	}
	return f.Ended
}

// findBreakWindows lists the documented causes for which the stream may fail.
func findBreakWindows(h *history, stream *streamRecord) []breakWindow {
	var windows []breakWindow
	drainTimeout := h.getDrainTimeout()
	longestReport := resumeWindow + idleDetection + destinationDelay
	for _, aborted := range []time.Time{stream.Application.Aborted, stream.Destination.Aborted} {
		if !aborted.IsZero() {
			windows = append(windows, breakWindow{earliest: aborted, applicationDeadline: aborted.Add(longestReport), destinationDeadline: aborted.Add(longestReport)})
		}
	}
	detection := activeDetection
	if slices.Contains(h.IdleClients, stream.Client) {
		detection = idleDetection
	}
	for index := range h.Faults {
		fault := &h.Faults[index]
		if window, isRequired := fault.findRequiredReset(h, stream); isRequired {
			windows = append(windows, window)
		}
		if h.HasReachableStandby && fault.Role == "relay" {
			continue
		}
		if !fault.affectsSession(stream) || stream.Started.After(fault.Ended.Add(idleDetection)) {
			continue
		}
		if fault.canExpireRequest(stream, h.Slack) {
			// Ended is recorded after SIGCONT, so the reset can precede it.
			windows = append(windows, breakWindow{earliest: getLater(stream.Started.Add(requestTimeout), fault.Ended.Add(-reactionTimeout-h.Slack)), applicationDeadline: fault.Ended.Add(reactionTimeout)})
		}
		if fault.canExpireLookup(stream) {
			// The stream can have joined a lookup that began at the start of the fault.
			windows = append(windows, breakWindow{earliest: fault.Started.Add(2*queryTimeout - reactionTimeout), applicationDeadline: fault.Ended.Add(queryTimeout + activeDetection)})
		}
		window := breakWindow{earliest: fault.Started, applicationDeadline: fault.Applied.Add(resumeWindow + detection)}
		window.destinationDeadline = window.applicationDeadline.Add(destinationDelay)
		isExit := fault.Action == kill || fault.Action == terminate
		switch {
		case isExit && fault.Role == "client":
			if stream.Started.After(fault.Ended) {
				continue
			}
			timeout := reactionTimeout
			if fault.Action == terminate {
				timeout = resetDrain + activeDetection
			}
			window.applicationDeadline = getLater(fault.Applied, stream.Started).Add(timeout)
		case fault.Action == kill && fault.Role == "bridge":
			if stream.Destination.Dialed.After(fault.findReadyTime(h)) || slices.Contains(h.SurvivingPorts[fault.Node], stream.Port) {
				continue
			}
			window.destinationDeadline = fault.Applied.Add(reactionTimeout)
		case fault.Action == terminate && fault.Role == "bridge":
			if fault.Ended.Before(fault.Started.Add(drainTimeout)) || stream.Destination.Dialed.After(fault.findReadyTime(h)) {
				continue
			}
			window.earliest = fault.Started.Add(drainTimeout)
			window.applicationDeadline = window.applicationDeadline.Add(drainTimeout + resetDrain)
			window.destinationDeadline = window.earliest.Add(resetDrain + activeDetection)
		case fault.Ended.Sub(fault.Started) > max(survivableOutage, *shortOutage+time.Second):
			window.fault, window.earliest = fault, fault.Started.Add(resumeWindow)
			window.isMandatory = fault.Ended.After(window.applicationDeadline.Add(h.Slack))
			// A pause counts towards the window, but the process can report only after it resumes.
			afterResume := fault.Ended.Add(reactionTimeout)
			if fault.Action == pause && fault.Role == "client" {
				window.applicationDeadline = getLater(window.applicationDeadline, afterResume)
			} else if fault.Action == pause && fault.Role == "bridge" {
				window.destinationDeadline = getLater(window.destinationDeadline, afterResume)
			}
		default:
			continue
		}
		if stream.Application.Connected.IsZero() || stream.Application.Connected.After(fault.Started) {
			window.applicationDeadline = getLater(window.applicationDeadline, stream.Started.Add(openTimeout))
			window.fault, window.isMandatory = nil, false
		}
		if stream.Destination.Connected.After(fault.Applied) {
			// The dial came during or after the fault, and the application may have given up on it.
			window.destinationDeadline = getLater(window.destinationDeadline, stream.Started.Add(lateDialReset))
		}
		windows = append(windows, window)
	}
	return windows
}

// checkBreak requires a cause for every failure, and a report inside that cause's window.
func checkBreak(v *verdict, h *history, stream *streamRecord) {
	if h.HasMemoryPressure && stream.isRefusedForLimit() || h.isRefusedForFullPool(stream) {
		return
	}
	windows := findBreakWindows(h, stream)
	for side, end := range map[string]*endpointRecord{"application": &stream.Application, "destination": &stream.Destination} {
		if end.Failed.IsZero() {
			continue
		}
		var deadline time.Time
		for _, window := range windows {
			if end.Failed.Before(window.earliest) {
				continue
			}
			if side == "application" {
				deadline = getLater(deadline, window.applicationDeadline)
			} else {
				deadline = getLater(deadline, window.destinationDeadline)
			}
			if window.fault != nil && window.fault.Action != pause && len(windows) == 1 && end.isErrorImmediate() {
				v.addSample("outage."+side+"_report_s", end.Failed.Sub(window.fault.Started).Seconds())
			}
		}
		if deadline.IsZero() {
			v.addViolation(earlyBreak, "at the %s: %v", side, stream)
		} else if end.isErrorImmediate() && end.Failed.After(deadline.Add(h.Slack)) {
			v.addViolation(lateReport, "%v late at the %s: %v", end.Failed.Sub(deadline), side, stream)
		}
	}
	for _, window := range windows {
		if !window.isMandatory {
			continue
		}
		// A FIN that was sent during a client's pause can wait in its socket, and be delivered before the reset.
		lastDeliverable := window.fault.Applied
		if window.fault.Action == pause && window.fault.Role == "client" {
			lastDeliverable = window.fault.Ended
		}
		if stream.Application.ReceivedEOF.After(window.fault.Ended) && stream.Destination.SentFIN.After(lastDeliverable) {
			v.addViolation(lateReport, "survived %+v: %v", *window.fault, stream)
		}
	}
	for _, fault := range h.Faults {
		if duration := fault.Ended.Sub(fault.Started); duration >= *shortOutage && fault.affectsSession(stream) &&
			stream.Destination.Connected.Before(fault.Started) && stream.Application.ReceivedEOF.After(fault.Ended) {
			v.addSample("outage.survived", duration.Seconds())
		}
	}
}

// isRefusedForLimit reports whether the proxy refused the open for a stream or memory limit.
func (s *streamRecord) isRefusedForLimit() bool {
	return s.Application.Connected.IsZero() && strings.HasPrefix(s.Application.Error, "SOCKS5 reply 1 ") && s.Destination.ReceivedCount == 0
}

// isRefusedForNoRelay reports whether an unanswered open got the documented reply at the documented
// time. If its bridge had dialed, that connection must have carried nothing and been reset in time.
func (s *streamRecord) isRefusedForNoRelay(slack time.Duration) bool {
	delay := s.Application.Failed.Sub(s.Started)
	destination := &s.Destination
	isAbandoned := destination.ReceivedCount == 0 && destination.ReceivedEOF.IsZero() &&
		(!destination.isErrorImmediate() || destination.Failed.Sub(s.Started) <= lateDialReset+slack)
	return isAbandoned && delay >= openTimeout-time.Second && delay <= openTimeout+slack &&
		(strings.HasPrefix(s.Application.Error, "SOCKS5 reply 3 ") || strings.Contains(s.Application.Error, " 503 "))
}

// isRefusedForFullPool reports whether stream waited in vain for a relay, while no other stream shows
// that its client had one: by opening during the wait, or by outlasting it, which exceeds resumeWindow.
func (h *history) isRefusedForFullPool(stream *streamRecord) bool {
	start, end := stream.Started.Add(activeDetection+h.Slack), stream.Application.Failed.Add(-activeDetection-h.Slack)
	return h.HasTooFewSlots && stream.isRefusedForNoRelay(h.Slack) && !slices.ContainsFunc(h.Streams, func(other *streamRecord) bool {
		connected := other.Application.Connected
		return other.Client == stream.Client && !connected.IsZero() && connected.Before(end) &&
			(connected.After(start) || other.Application.ReceivedEOF.After(stream.Application.Failed))
	})
}

// isErrorImmediate reports whether Failed is the time at which the socket was reset.
func (e *endpointRecord) isErrorImmediate() bool {
	return e.IsReadError && e.Plan.ReadDelay+e.Plan.ReadInterval == 0 && e.Plan.ReadRate == 0 && !e.Plan.IsReaderBlocked
}
