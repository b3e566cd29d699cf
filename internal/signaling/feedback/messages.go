// Package feedback is the exchange between bridges and brokers over cluster
// links. A bridge reports its load and the matches that carried traffic; each
// broker replies with the scarcity of relays by client class.
//
// The bridge writes a Report after a two-byte length, and the broker answers
// with one byte per class. docs/protocol/signaling.md has the layout.
package feedback

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// Protocol is the cluster link protocol that brokers serve.
	Protocol = "pathfrost-feedback/1"
	// ReportInterval lets spares be closed within seconds of a shortage.
	ReportInterval = 500 * time.Millisecond
	// Timeout is how long either side trusts a silent peer's last message.
	Timeout = 3 * time.Second
	// maxMatchesPerReport fits the two-byte length, and allows 4,000 new matches
	// a second on one bridge.
	maxMatchesPerReport = 2048
)

// Load is a bridge's state, from which brokers choose where new sessions go.
type Load struct {
	SessionCount int
	// IsDraining means that the bridge takes no new sessions, because it is
	// stopping or full.
	IsDraining bool
	// IsOverloaded means that the bridge's CPU or link is its sessions' bottleneck. It gets
	// no new sessions, and further matches for its sessions are held back.
	IsOverloaded bool
}

// Report is a bridge's message.
type Report struct {
	Load
	// ConfirmedMatches carried authenticated session traffic.
	ConfirmedMatches []signaling.MatchID
}

// Scarcity is, for each client class, the share of sessions that should give up
// their spares, from 0 for none to 255 for all. It rises while a shortage lasts.
type Scarcity [nat.ClassCount]uint8

// IsScarce reports whether a session should hold no spares. sessionRank is a
// random byte that is constant for the session.
func (s Scarcity) IsScarce(clientClass nat.Class, sessionRank uint8) bool {
	return clientClass.IsValid() && min(sessionRank, 254) < s[clientClass]
}

func (r *Report) marshal() []byte {
	body := signaling.AppendBool(binary.BigEndian.AppendUint32(nil, uint32(r.SessionCount)), r.IsDraining)
	body = binary.BigEndian.AppendUint16(signaling.AppendBool(body, r.IsOverloaded), uint16(len(r.ConfirmedMatches)))
	for _, match := range r.ConfirmedMatches {
		body = match.AppendTo(body)
	}
	return lengthprefix.AppendLong(nil, body)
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
	for count := decoder.ReadUint16(); count > 0 && decoder.IsValid(); count-- {
		report.ConfirmedMatches = append(report.ConfirmedMatches, decoder.ReadID())
	}
	if !decoder.IsValid() {
		return Report{}, errors.New("feedback report is truncated")
	}
	return report, nil
}

// Serve is the broker's end of one link. It passes each report to handleReport
// and returns when the link fails or is silent for Timeout.
func Serve(conn net.Conn, handleReport func(Report) Scarcity) error {
	for {
		if err := conn.SetDeadline(time.Now().Add(Timeout)); err != nil {
			return err
		}
		report, err := readReport(conn)
		if err != nil {
			return err
		}
		scarcity := handleReport(report)
		if _, err := conn.Write(scarcity[:]); err != nil {
			return err
		}
	}
}
