package carrier

import "bytes"

// HopSignal is a message between a relay and its bridge. It travels as a datagram of two bytes,
// hopSignalPrefix and its value. To a peer that does not know it, that is a truncated packet of
// a path, which it drops.
type HopSignal uint8

const (
	// SignalPing asks the bridge for a SignalPong.
	SignalPing HopSignal = 1 << iota
	// SignalPong also shows that the bridge has accepted the match token.
	SignalPong
	// SignalEnd precedes a close after which the relay must not redial.
	SignalEnd
	// SignalRedial asks the relay to dial the same node again, because this process will exit.
	SignalRedial
	// SignalEstablished tells a front that the session on a standby carrier has had a relay.
	SignalEstablished
	// SignalUnused tells a relay that the owner has closed the carrier's last path. Until the client sends again, an offer may evict the match.
	SignalUnused

	hopSignalPrefix = 0x7f
)

// WriteHopSignal sends signal. The reader of conn reports a failure.
func WriteHopSignal(conn interface{ WriteDatagrams([][]byte) error }, signal HopSignal) {
	_ = conn.WriteDatagrams([][]byte{{hopSignalPrefix, byte(signal)}})
}

// ExtractHopSignals removes the signals from datagrams, in place, and returns their union.
func ExtractHopSignals(datagrams [][]byte) (others [][]byte, signals HopSignal) {
	others = datagrams[:0]
	for _, datagram := range datagrams {
		if len(datagram) == 2 && datagram[0] == hopSignalPrefix {
			signals |= HopSignal(datagram[1])
		} else {
			others = append(others, datagram)
		}
	}
	return others, signals
}

// renewedTokenPrefix precedes a match token that a bridge sends to its relay. No datagram of a path
// starts with it: it would be a signal of an unknown kind on channel 127.
const renewedTokenPrefix = "\xff\x7f\x02"

// WriteRenewedToken sends the token that the relay must present from now on. The reader of conn reports a failure.
func WriteRenewedToken(conn Conn, token []byte) {
	_ = conn.WriteDatagrams([][]byte{append([]byte(renewedTokenPrefix), token...)})
}

// ExtractRenewedToken removes the tokens of 1 to MaxTokenSize bytes from datagrams, in place, and
// returns a copy of the last, or nil.
func ExtractRenewedToken(datagrams [][]byte) (others [][]byte, token []byte) {
	others = datagrams[:0]
	for _, datagram := range datagrams {
		if rest, hasPrefix := bytes.CutPrefix(datagram, []byte(renewedTokenPrefix)); hasPrefix && len(rest) > 0 && len(rest) <= MaxTokenSize {
			token = rest
		} else {
			others = append(others, datagram)
		}
	}
	return others, bytes.Clone(token)
}
