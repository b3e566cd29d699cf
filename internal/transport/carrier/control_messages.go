package carrier

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// HopStatus is a relay's view of its WebSocket.
type HopStatus uint8

const (
	// HopConnected means that the bridge has ignored no ping.
	HopConnected HopStatus = iota
	// HopSilent means that the answer to a ping is overdue.
	HopSilent
	// HopDisconnected means that the relay has no WebSocket.
	HopDisconnected
)

// String returns the name of the status in logs.
func (s HopStatus) String() string { return [...]string{"connected", "silent", "disconnected"}[s] }

// HopState is a relay's report on its hop to the bridges. It is a hint from an untrusted party.
type HopState struct {
	// Generation counts the replaced WebSockets. A channel ends with its WebSocket.
	Generation uint32
	// Bridge is the node at the end of the newest WebSocket.
	Bridge string
	Status HopStatus
	// IsRedialing means that a RedialRequest is unfinished, or that the relay dials by itself.
	IsRedialing bool
	// IsTokenRefused means that the bridge has timed out and a redial was refused, so only a new match can reach another.
	IsTokenRefused bool
}

// RedialRequest asks a relay for one attempt to replace its WebSocket.
type RedialRequest struct {
	// Bridge is the name of the node to dial or, with AvoidsBridge, of one not to dial.
	Bridge       string
	AvoidsBridge bool
	// RequiresSilence drops the request if the present WebSocket delivers a datagram
	// before the new one is ready.
	RequiresSilence bool
	// Generation is that of the WebSocket to replace. RequestRedial sets it.
	Generation uint32
}

// A control message is words with spaces between them: its kind, decimal numbers, and for
// some kinds a bridge's name. Unknown kinds, flags and further words are ignored.
const (
	// ExitMessage is how a relay announces its exit.
	ExitMessage = "exit"
	// kindReport has number, request number, generation, status, flags, name and, if the relay has one, its Backup.
	kindReport = "hop"
	// kindAcknowledgement has the number of a report.
	kindAcknowledgement = "ack"
	// kindRequest has number, generation, flags and name. A report acknowledges it.
	kindRequest = "redial"

	emptyName = "-"

	flagIsRedialing     = 1
	flagIsTokenRefused  = 2
	flagAvoidsBridge    = 1
	flagRequiresSilence = 2
)

type (
	exitNotice      struct{}
	acknowledgement struct{}
	hopReport       struct {
		HopState
		// requestNumber is that of the newest request that HopState reflects.
		requestNumber uint32
		// backup is the result of formatBackup, or empty.
		backup string
	}
)

func encodeFlag(isSet bool, flag uint8) uint8 {
	if isSet {
		return flag
	}
	return 0
}

func formatAcknowledgement(number uint32) string {
	return fmt.Sprintf("%s %d", kindAcknowledgement, number)
}

func formatReport(number uint32, report hopReport) string {
	flags := encodeFlag(report.IsRedialing, flagIsRedialing) | encodeFlag(report.IsTokenRefused, flagIsTokenRefused)
	text := fmt.Sprintf("%s %d %d %d %d %d %s", kindReport, number, report.requestNumber, report.Generation, report.Status, flags, cmp.Or(report.Bridge, emptyName))
	if report.backup != "" {
		text += " " + report.backup
	}
	return text
}

func formatRequest(number uint32, request RedialRequest) string {
	flags := encodeFlag(request.AvoidsBridge, flagAvoidsBridge) | encodeFlag(request.RequiresSilence, flagRequiresSilence)
	return fmt.Sprintf("%s %d %d %d %s", kindRequest, number, request.Generation, flags, cmp.Or(request.Bridge, emptyName))
}

// parseControlMessage returns a nil message for an unknown kind and with an error.
func parseControlMessage(text string) (number uint32, message any, err error) {
	kind, arguments, _ := strings.Cut(text, " ")
	reader := wordReader{remainder: arguments}
	switch kind {
	case ExitMessage:
		message = exitNotice{}
	case kindAcknowledgement:
		number, message = reader.readNumber(), acknowledgement{}
	case kindRequest:
		number = reader.readNumber()
		generation, flags := reader.readNumber(), reader.readNumber()
		message = RedialRequest{reader.readName(), flags&flagAvoidsBridge != 0, flags&flagRequiresSilence != 0, generation}
	case kindReport:
		number = reader.readNumber()
		requestNumber, generation, status, flags := reader.readNumber(), reader.readNumber(), reader.readNumber(), reader.readNumber()
		state := HopState{generation, reader.readName(), HopStatus(min(status, uint32(HopDisconnected))), flags&flagIsRedialing != 0, flags&flagIsTokenRefused != 0}
		message = hopReport{state, requestNumber, reader.readName()}
	}
	if reader.hasFailed {
		return 0, nil, fmt.Errorf("%w: %s message lacks a decimal number of at most 32 bits", ErrProtocol, kind)
	}
	return number, message, nil
}

type wordReader struct {
	remainder string
	hasFailed bool
}

func (r *wordReader) readName() (name string) {
	name, r.remainder, _ = strings.Cut(r.remainder, " ")
	if name == emptyName {
		return ""
	}
	return name
}

func (r *wordReader) readNumber() uint32 {
	number, err := strconv.ParseUint(r.readName(), 10, 32)
	r.hasFailed = r.hasFailed || err != nil
	return uint32(number)
}
