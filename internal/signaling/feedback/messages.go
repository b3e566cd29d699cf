// Package feedback is the exchange between bridges and brokers over cluster
// links. A bridge reports its load, the matches that carried traffic and the slots that
// its sessions could give up. A broker says which relays are scarce, and asks for slots back.
// docs/protocol/signaling.md has the layout.
package feedback

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// Protocol is the cluster link protocol that brokers serve.
	Protocol = "pathfrost-feedback/2"
	// ReportInterval bounds the age of the counts by which a broker asks for slots.
	ReportInterval = 500 * time.Millisecond
	// Timeout is how long either side trusts a silent peer's last message.
	Timeout = 3 * time.Second
	// maxMatchesPerReport fits the two-byte length, and allows 4,000 new matches
	// a second on one bridge.
	maxMatchesPerReport = 2048
	directiveSize       = 4
	// extensionKind, in place of a ReclaimKind, marks an optional message of a later release. The
	// first two bytes are then the length of a body that follows.
	extensionKind = 255
)

var errExtension = errors.New("feedback message of a later release")

// ReclaimKind is a way in which a session gives up a slot. A lower one costs its user less.
type ReclaimKind uint8

const (
	// ReclaimNone asks for nothing.
	ReclaimNone ReclaimKind = iota
	// ReclaimExtraSpare closes a match of a session that keeps at least two healthy ones.
	ReclaimExtraSpare
	// ReclaimSpare closes a match of a session that keeps one.
	ReclaimSpare
	// ReclaimByMove asks a session to replace its only match, on an open relay, by another.
	ReclaimByMove
	// ReclaimKindCount is the number of kinds, for arrays indexed by ReclaimKind.
	ReclaimKindCount = 4
)

// Reclaimable counts the slots that sessions could give up.
type Reclaimable [signaling.RelayGroupCount][ReclaimKindCount]int

// Load is a bridge's state, from which brokers choose where new sessions go.
type Load struct {
	SessionCount int
	// IsDraining means that the bridge takes no new sessions, because it is
	// stopping or full.
	IsDraining bool
	// IsOverloaded means that the bridge's CPU or link is its sessions' bottleneck. It gets
	// new sessions only if all bridges are overloaded, and further matches for its sessions are held back.
	IsOverloaded bool
}

// Report is a bridge's message.
type Report struct {
	Load
	Reclaimable Reclaimable
	// ConfirmedMatches carried authenticated session traffic.
	ConfirmedMatches []signaling.MatchID
}

// Reclaim asks a bridge for one slot of a group.
type Reclaim struct {
	Kind  ReclaimKind
	Group signaling.RelayGroup
}

// Directive is a broker's message. One follows at least every second report, and others come at any time.
type Directive struct {
	// ScarceGroups have new or resuming sessions waiting for a slot.
	ScarceGroups signaling.GroupSet
	Reclaim      Reclaim
}

func (r *Report) marshal() []byte {
	body := signaling.AppendBool(signaling.AppendBool(binary.BigEndian.AppendUint32(nil, uint32(r.SessionCount)), r.IsDraining), r.IsOverloaded)
	body = appendCounts(body, r.Reclaimable[:signaling.FirstTCPGroup])
	body = binary.BigEndian.AppendUint16(body, uint16(len(r.ConfirmedMatches)))
	for _, match := range r.ConfirmedMatches {
		body = match.AppendTo(body)
	}
	return lengthprefix.AppendLong(nil, appendCounts(body, r.Reclaimable[signaling.FirstTCPGroup:]))
}

func appendCounts(output []byte, groups [][ReclaimKindCount]int) []byte {
	for _, counts := range groups {
		for _, count := range counts[ReclaimExtraSpare:] {
			output = binary.BigEndian.AppendUint32(output, uint32(count))
		}
	}
	return output
}

func readCounts(decoder *signaling.Decoder, groups [][ReclaimKindCount]int) {
	for group := range groups {
		for kind := ReclaimExtraSpare; kind < ReclaimKindCount; kind++ {
			groups[group][kind] = int(decoder.ReadUint32())
		}
	}
}

func readReport(input io.Reader) (Report, error) {
	var size uint16
	if err := binary.Read(input, binary.BigEndian, &size); err != nil {
		return Report{}, err
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(input, body); err != nil {
		return Report{}, err
	}
	decoder := signaling.NewDecoder(body)
	report := Report{Load: Load{int(decoder.ReadUint32()), decoder.ReadBool(), decoder.ReadBool()}}
	readCounts(decoder, report.Reclaimable[:signaling.FirstTCPGroup])
	for count := decoder.ReadUint16(); count > 0 && decoder.IsValid(); count-- {
		report.ConfirmedMatches = append(report.ConfirmedMatches, decoder.ReadID())
	}
	decoder.BeginOptionalFields()
	readCounts(decoder, report.Reclaimable[signaling.FirstTCPGroup:])
	if !decoder.IsValid() {
		return Report{}, errors.New("feedback report is truncated")
	}
	return report, nil
}

func (d Directive) appendTo(output []byte) []byte {
	return append(binary.BigEndian.AppendUint16(output, uint16(d.ScarceGroups)), uint8(d.Reclaim.Kind), uint8(d.Reclaim.Group))
}

// readDirective returns errExtension after it has skipped a message of a later release.
func readDirective(input *bufio.Reader) (Directive, error) {
	var encoded [directiveSize]byte
	if _, err := io.ReadFull(input, encoded[:]); err != nil {
		return Directive{}, err
	}
	if encoded[2] == extensionKind {
		_, err := input.Discard(int(binary.BigEndian.Uint16(encoded[:])))
		return Directive{}, cmp.Or(err, errExtension)
	}
	decoder := signaling.NewDecoder(encoded[:])
	directive := Directive{decoder.ReadGroupSet(), Reclaim{ReclaimKind(decoder.ReadBelow(ReclaimKindCount)), decoder.ReadRelayGroup()}}
	if !decoder.IsValid() {
		return Directive{}, errors.New("feedback directive has a field out of range")
	}
	return directive, nil
}

// Serve is the broker's end of one link. It passes each report to handleReport and writes
// what arrives on directives. It closes conn and returns when that fails or is silent for Timeout.
func Serve(conn net.Conn, handleReport func(Report), directives <-chan Directive) error {
	defer conn.Close()
	done := make(chan struct{})
	defer close(done)
	go writeDirectives(conn, directives, done)
	for {
		if err := conn.SetDeadline(time.Now().Add(Timeout)); err != nil {
			return err
		}
		report, err := readReport(conn)
		if err != nil {
			return err
		}
		handleReport(report)
	}
}

func writeDirectives(conn net.Conn, directives <-chan Directive, done <-chan struct{}) {
	var batch []byte
	for {
		select {
		case directive := <-directives:
			batch = directive.appendTo(batch)
			if len(directives) > 0 {
				continue
			}
			if _, err := conn.Write(batch); err != nil {
				return // The bridge then closes the link.
			}
			batch = batch[:0]
		case <-done:
			return
		}
	}
}
