package relay

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestDatagramsPassUnchangedBothWays(t *testing.T) {
	for _, bitsPerSecond := range []int64{0, MinBitsPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Config{Limits: Limits{BitsPerSecond: bitsPerSecond}})
			client, bridge := f.connectClient()
			expected := append(newDatagrams(5, carrier.MaxDatagramSize), []byte{1}, []byte("last"))
			_ = client.WriteDatagrams(expected)
			_ = bridge.WriteDatagrams(expected[1:])
			carriertest.ExpectDatagrams(t, bridge, expected...)
			carriertest.ExpectDatagrams(t, client, expected[1:]...)
		})
	}
}

type violatingConn struct{ carrier.RelayConn }

func (violatingConn) ReadDatagrams() ([][]byte, error) {
	return nil, fmt.Errorf("%w: text message", carrier.ErrProtocol)
}

func TestProtocolViolationEndsMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.sendOffers(newOffer())
		_, relayEnd := carriertest.NewPipe()
		f.answers[0].connected <- violatingConn{relayEnd}
		f.expectEndReason(endProtocolViolation)
	})
}

func TestLastBridgeDatagramsReachClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{Limits: Limits{BitsPerSecond: MinBitsPerSecond}})
		client, bridge := f.connectClient()
		_ = bridge.WriteDatagrams(newDatagrams(8, 1000))
		carrier.WriteHopSignal(bridge, carrier.SignalEnd)
		_ = bridge.Close()
		f.expectEndReason(endBridgeEnded)
		carriertest.ExpectDatagrams(t, client, newDatagrams(8, 1000)...)
	})
}

func TestSilentBridgeFreesSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		client, bridge := f.connectClient()
		for range 10 {
			expectForwarding(t, bridge, client)
			f.advanceTime(idleTimeout - time.Second)
		}
		f.expectStatus(StateRelaying, 1)
		f.advanceTime(2 * idleTimeout)
		f.expectEndReason(endIdle)
	})
}
