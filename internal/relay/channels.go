package relay

// The first two bytes of a path's datagrams are not encrypted (docs/protocol/path.md). Package path
// defines them, and is too large for the volunteer page.
const (
	// signalFlag is set in the first byte of a signal. The other bits are the channel number.
	signalFlag = 0x80
	// closeKind is the second byte of a close signal.
	closeKind = 3
)

type channelState uint8

const (
	channelUnanswered channelState = iota
	channelAnswered
	channelClosed
)

// channelTable records the channels that an owner has answered over one WebSocket. They work on no other.
type channelTable struct {
	states        [signalFlag]channelState
	answeredCount int
}

// recordDatagrams takes non-empty datagrams. A packet among them raises its channel to packetState.
func (t *channelTable) recordDatagrams(datagrams [][]byte, packetState channelState) {
	for _, datagram := range datagrams {
		state := &t.states[datagram[0]&^signalFlag]
		switch {
		case datagram[0]&signalFlag == 0 && *state < packetState:
			*state, t.answeredCount = packetState, t.answeredCount+1
		case datagram[0]&signalFlag != 0 && len(datagram) > 1 && datagram[1] == closeKind:
			if *state == channelAnswered {
				t.answeredCount--
			}
			*state = channelClosed
		}
	}
}

func (t *channelTable) isAnswered(datagram []byte) bool {
	return t.states[datagram[0]&^signalFlag] == channelAnswered
}
