package lookup

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"strings"

	"github.com/miekg/dns"
)

const (
	dialPrefix = "dial/"
	// DialPort is that of HTTPS, which follows most lookups.
	DialPort = 443
	// DialSuccess follows the answer once the exit has connected.
	DialSuccess = "\x00"
)

var errNotConnected = errors.New("the exit has not connected to an address of the DNS answer")

// ParseDialDestination is ParseDestination for a lookup that is followed by a dial.
func ParseDialDestination(destination string) (question Question, isLookup bool) {
	rest, hasPrefix := strings.CutPrefix(destination, dialPrefix)
	question, isLookup = ParseDestination(rest)
	return question, hasPrefix && isLookup
}

// GetDialDestination is GetDestination for a lookup that is followed by a dial.
func (q *Query) GetDialDestination() string { return dialPrefix + q.GetDestination() }

// MarshalFramed is Marshal after a two-byte length.
func (a Answer) MarshalFramed() []byte {
	encoded := a.Marshal()
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)
}

// ReadFramedResponse is ReadResponse for MarshalFramed. It reads nothing that follows the answer.
func (q *Query) ReadFramedResponse(stream io.Reader, isUDP bool) ([]byte, error) {
	var size uint16
	if err := binary.Read(stream, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	return q.ReadResponse(io.LimitReader(stream, int64(size)), isUDP)
}

// ReadDialSuccess waits for DialSuccess.
func ReadDialSuccess(stream io.Reader) error {
	result := make([]byte, len(DialSuccess))
	if _, err := io.ReadFull(stream, result); err != nil || string(result) != DialSuccess {
		return errNotConnected
	}
	return nil
}

// GetDialTarget returns what the exit dials after an answer with records. It is not valid if they have no address.
func GetDialTarget(records []dns.RR) netip.AddrPort {
	var address netip.Addr
	if len(records) > 0 {
		switch record := records[0].(type) {
		case *dns.A:
			address, _ = netip.AddrFromSlice(record.A.To4())
		case *dns.AAAA:
			address, _ = netip.AddrFromSlice(record.AAAA)
		}
	}
	return netip.AddrPortFrom(address, DialPort)
}
