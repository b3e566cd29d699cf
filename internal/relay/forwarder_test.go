package relay

import (
	"bytes"
	"fmt"
	"sync/atomic"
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

// CountRetransmits implements carrier.RetransmitCounter, for an uplink that has overflowed.
func (fakeBridgeConn) CountRetransmits() uint32 { return 1 }

// GetQueueDelay implements carrier.QueueMonitor, for a short queue.
func (fakeBridgeConn) GetQueueDelay() (delay, deviation time.Duration) {
	return 20 * time.Millisecond, 0
}

type retransmittingConn struct {
	carrier.RelayConn
	retransmitCount atomic.Uint32
}

func (c *retransmittingConn) CountRetransmits() uint32 { return c.retransmitCount.Load() }

func TestOverflowOfTheUplinkDropsOneDatagramToAClientOverTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Config{})
		f.sendOffers(newOffer())
		client, relayEnd := carriertest.NewPipe()
		conn := &retransmittingConn{RelayConn: relayEnd}
		f.answers[0].connected <- conn
		synctest.Wait()
		conn.retransmitCount.Add(1)
		dropped, passed := bytes.Repeat([]byte{1}, 1000), bytes.Repeat([]byte{2}, 1000)
		for _, datagram := range [][]byte{dropped, passed} {
			_ = f.dials[0].conn.WriteDatagrams([][]byte{datagram})
			f.advanceTime(time.Second)
		}
		carriertest.ExpectDatagrams(t, client, passed)
	})
}
