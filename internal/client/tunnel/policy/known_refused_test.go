package policy

import (
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestClientThatIsRefusedEveryMatchOverUDPAsksForTCP(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.slotCount, s.tcpSlotCount = 0, 10
	s.openStream()
	for end := s.now.Add(22 * time.Second); s.now.Before(end) && !s.hasOpenedStreams(); {
		s.advance()
	}
	knownbug.ExpectFailure(t, "udp-block-fills-the-tcp-relays", func() error {
		if !s.hasOpenedStreams() {
			return errors.New("the stream has not opened after 22 s beside 10 free slots for TCP")
		}
		return nil
	})
}
