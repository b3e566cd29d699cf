package standby

import (
	"fmt"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// HeartbeatInterval is how often a bridge sends its status on a front's link.
const HeartbeatInterval = 100 * time.Millisecond

const flagNewSession = 1

// MarshalChannelHeader returns all that a front tells a bridge of a carrier.
func MarshalChannelHeader(isNewSession bool) []byte {
	return []byte{encodeFlag(isNewSession, flagNewSession)}
}

// ParseChannelHeader ignores later flags and bytes.
func ParseChannelHeader(header []byte) (isNewSession bool, _ error) {
	if len(header) == 0 {
		return false, fmt.Errorf("%w: a standby channel's header is empty", carrier.ErrProtocol)
	}
	return header[0]&flagNewSession != 0, nil
}
