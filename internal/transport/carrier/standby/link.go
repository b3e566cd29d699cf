package standby

import (
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// HeartbeatInterval is how often a bridge sends its status on a front's link.
const HeartbeatInterval = 100 * time.Millisecond

const flagNewSession = 1

// SourceHash is a keyed hash of a client's address prefix, by which a bridge counts the sessions that it
// creates. Only the front has the key, and the hash changes daily. Zero means no limit.
type SourceHash [16]byte

// MarshalChannelHeader returns all that a front tells a bridge of a carrier.
func MarshalChannelHeader(isNewSession bool, source SourceHash) []byte {
	return append([]byte{encodeFlag(isNewSession, flagNewSession)}, source[:]...)
}

// ParseChannelHeader ignores later flags and bytes.
func ParseChannelHeader(header []byte) (isNewSession bool, source SourceHash, _ error) {
	if len(header) < 1+len(source) {
		return false, source, fmt.Errorf("%w: a standby channel's header has %d bytes, expected at least %d", carrier.ErrProtocol, len(header), 1+len(source))
	}
	return header[0]&flagNewSession != 0, SourceHash(header[1:]), nil
}
