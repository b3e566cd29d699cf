package carrier

import "fmt"

// WindowSize bounds, in each direction, the data bytes sent and not yet
// credited. It allows 98 Mbit/s at a round trip of 170 ms, and is the most data
// that a relay has to buffer for a peer that follows the protocol.
const WindowSize = 2 << 20

// Window counts the data and the credits of one direction of a carrier. The
// zero value is ready. It is not safe for concurrent use.
//
// A peer can return credit for data that is still queued in the relay, so a
// relay must also bound its own send queues.
type Window struct {
	outstanding int
}

// GetAvailable returns how many data bytes the sender may still send.
func (w *Window) GetAvailable() int { return WindowSize - w.outstanding }

// AddData records byteCount data bytes. It fails if they overrun the window.
func (w *Window) AddData(byteCount int) error {
	if byteCount > w.GetAvailable() {
		return fmt.Errorf("%w: %d data bytes exceed the available credit of %d", ErrProtocol, byteCount, w.GetAvailable())
	}
	w.outstanding += byteCount
	return nil
}

// AddCredit records a credit. It fails if that many bytes are not outstanding.
func (w *Window) AddCredit(byteCount int) error {
	if byteCount > w.outstanding {
		return fmt.Errorf("%w: credit of %d exceeds the %d outstanding bytes", ErrProtocol, byteCount, w.outstanding)
	}
	w.outstanding -= byteCount
	return nil
}
