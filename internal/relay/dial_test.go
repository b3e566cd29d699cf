package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

// connectClientOnly opens a data channel without waiting for the bridge.
func (f *fixture) connectClientOnly() *carriertest.PipeEnd {
	f.sendOffers(newOffer())
	client, relayEnd := carriertest.NewPipe()
	f.answers[len(f.answers)-1].connected <- relayEnd
	return client
}

func TestSlowBridgeDialCausesNoRepostAndNoNATTest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{NATClass: nat.Open})
		f.dialDelay = 6500 * time.Millisecond
		f.connectClientOnly()
		f.advanceTime(8 * time.Second)
		if len(f.dials) == 0 || len(f.reposts) != 0 || f.probeCount != 0 {
			t.Fatalf("%d dials, %d reposts and %d NAT tests, expected only dials", len(f.dials), len(f.reposts), f.probeCount)
		}
	})
}

func TestDialTimeoutsMakeBridgesUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.dialDelay = time.Hour
		for range unreachableFailureCount {
			_ = f.connectClientOnly().Close()
			f.advanceTime(dialTimeout)
		}
		f.expectStatus(StateBridgeUnreachable, 0)
	})
}

func TestOutageThatADialConfirmsPausesTheRelay(t *testing.T) {
	for dialDelay, expectedCount := range map[time.Duration]int{0: 2, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{Limits: Limits{Capacity: 2}})
			f.dialDelay = dialDelay
			f.connectClientOnly()
			f.advanceTime(secondDialDelay)
			f.sendReply(signaling.PollResult{Offers: []signaling.RelayOffer{newOffer()}, LacksBridges: true})
			if matchCount := f.relay.GetStatus().MatchCount; matchCount != expectedCount {
				t.Errorf("%d matches at a dial delay of %v, expected %d", matchCount, dialDelay, expectedCount)
			}
		})
	}
}

func TestRelayLearnsTheDialTimeoutOfSlowBridges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.dialDelay = 12 * time.Second
		for range unreachableFailureCount {
			_ = f.connectClientOnly().Close()
			f.advanceTime(dialTimeout)
		}
		f.advanceTime(f.dialDelay)
		f.expectStatus(StateWaiting, 0)
		client := f.connectClientOnly()
		f.advanceTime(f.dialDelay)
		bridge := f.dials[len(f.dials)-1].conn
		carriertest.ExpectDatagrams(t, bridge, []byte("token"))
		expectForwarding(t, client, bridge)
	})
}

func TestOverdueFirstDialServesAClientThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.dialDelay = dialTimeout + 2*time.Second
		client := f.connectClientOnly()
		f.advanceTime(f.dialDelay)
		f.expectStatus(StateRelaying, 1)
		carriertest.ExpectDatagrams(t, f.dials[0].conn, []byte("token"))
		expectForwarding(t, client, f.dials[0].conn)
	})
}
