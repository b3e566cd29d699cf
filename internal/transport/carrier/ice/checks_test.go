package ice

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// scriptedPeer is an agent's whole network, in memory, with a peer at two addresses.
type scriptedPeer struct {
	stunsocket.HostNetwork
	net.PacketConn
	agent       *Agent
	credentials Credentials
	addresses   [2]netip.AddrPort
	incoming    chan datagram
	closed      chan struct{}
	closeOnce   sync.Once

	// mutex guards the fields below.
	mutex sync.Mutex
	// lossCounts is how many more checks to each address get no response.
	lossCounts    map[netip.AddrPort]int
	checkCount    int
	responseCount int
	dataAddress   netip.AddrPort
	dataCount     int
}

type datagram struct {
	packet []byte
	source netip.AddrPort
}

const allChecks = 1 << 30

// connectScriptedPeer returns with the first address selected and the second one silent.
func connectScriptedPeer(t *testing.T, isAgentControlling bool) *scriptedPeer {
	p := startScriptedPeer(t, isAgentControlling, 0)
	<-p.agent.Connected()
	time.Sleep(2 * fastCheckInterval)
	return p
}

// startScriptedPeer loses lossCount checks to the first address, and all to the second.
func startScriptedPeer(t *testing.T, isAgentControlling bool, lossCount int) *scriptedPeer {
	p := &scriptedPeer{
		credentials: NewCredentials(), incoming: make(chan datagram, 64), closed: make(chan struct{}),
		addresses: [2]netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")},
	}
	p.lossCounts = map[netip.AddrPort]int{p.addresses[0]: lossCount, p.addresses[1]: allChecks}
	socket, err := stunsocket.Listen(p, "")
	require.NoError(t, err)
	p.agent = NewAgent(Config{IsControlling: isAgentControlling, AllowPrivate: true, Socket: socket, IsThrottled: new(atomic.Bool)})
	t.Cleanup(func() { _ = p.agent.Close() })
	p.agent.Start(nat.Descriptor{
		Ufrag: p.credentials.Ufrag, Password: p.credentials.Password,
		Candidates: []nat.Candidate{{Address: p.addresses[0]}, {Address: p.addresses[1]}},
	})
	return p
}

func (p *scriptedPeer) ListenPacket(string, string) (net.PacketConn, error) { return p, nil }

func (p *scriptedPeer) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

func (p *scriptedPeer) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case received := <-p.incoming:
		return copy(buffer, received.packet), net.UDPAddrFromAddrPort(received.source), nil
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (*scriptedPeer) SetWriteDeadline(time.Time) error { return nil }

func (p *scriptedPeer) WriteTo(packet []byte, destination net.Addr) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	address := stunsocket.ToAddrPort(destination)
	if message, isSTUN := stunsocket.Decode(packet); !isSTUN {
		p.dataAddress = address
		p.dataCount++
	} else if message.Type == stun.BindingRequest {
		p.checkCount++
		p.lossCounts[address]--
		if p.lossCounts[address] < 0 {
			p.incoming <- datagram{BuildResponse(message, address, p.credentials.Password).Raw, address}
		}
	} else {
		p.responseCount++
	}
	return len(packet), nil
}

func (p *scriptedPeer) loseChecks(addressIndex, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lossCounts[p.addresses[addressIndex]] = count
}

func (p *scriptedPeer) sendCheck(addressIndex int) {
	isControlling := !p.agent.config.IsControlling
	check := Check{LocalUfrag: p.credentials.Ufrag, Remote: p.agent.GetCredentials(), IsControlling: isControlling, IsNominating: isControlling}
	p.incoming <- datagram{check.Build().Raw, p.addresses[addressIndex]}
	synctest.Wait()
}

func (p *scriptedPeer) sendKeepalives(duration time.Duration) {
	for range duration / time.Second {
		p.sendCheck(0)
		time.Sleep(time.Second)
	}
	synctest.Wait()
}

func (p *scriptedPeer) isDataSent() bool {
	_, _ = p.agent.WriteTo([]byte("data"), nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.dataCount > 0
}

func TestPeerChecksAreNotConsent(t *testing.T) {
	for _, isControlling := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			peer := connectScriptedPeer(t, isControlling)
			peer.loseChecks(0, allChecks)
			peer.sendKeepalives(consentTimeout)
			if peer.isDataSent() {
				t.Errorf("IsControlling %t: data was sent after %v without a response", isControlling, consentTimeout)
			}
			peer.sendKeepalives(carrier.SilenceTimeout)
			if err := peer.agent.Err(); !errors.Is(err, ErrConsentExpired) {
				t.Errorf("IsControlling %t: error is %v, expected ErrConsentExpired", isControlling, err)
			}
		})
	}
}

func TestAnswererSendsFewChecksToAnAddressThatSendsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCount = 8
		peer := startScriptedPeer(t, false, allChecks)
		<-peer.agent.Closed()
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		if peer.checkCount != expectedCount*len(peer.addresses) {
			t.Fatalf("%d addresses got %d checks, expected %d each", len(peer.addresses), peer.checkCount, expectedCount)
		}
	})
}

func TestIdleOffererRegainsConsentAfterLossWithFewChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lossCount, duration = 15, 10 * time.Minute
		peer := connectScriptedPeer(t, true)
		peer.loseChecks(0, lossCount)
		peer.sendKeepalives(duration)
		if !peer.isDataSent() {
			t.Fatalf("no data is sent, and the error is %v", peer.agent.Err())
		}
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		if limit := 4 + lossCount + int(duration/(23*time.Second)); peer.checkCount > limit {
			t.Fatalf("%d checks were sent in %v, expected at most %d", peer.checkCount, duration, limit)
		}
	})
}

func TestLateNominationSurvivesLostChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetCount = 2 * maxEarlyDataCount
		peer := connectScriptedPeer(t, false)
		peer.loseChecks(1, 3)
		peer.sendCheck(1)
		for range packetCount {
			_, _ = peer.agent.WriteTo([]byte("data"), nil)
			time.Sleep(2 * time.Second / packetCount)
		}
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		if peer.dataCount != packetCount || peer.dataAddress != peer.addresses[1] {
			t.Fatalf("%d packets were sent, the last to %v; expected %d, the last to %v", peer.dataCount, peer.dataAddress, packetCount, peer.addresses[1])
		}
	})
}

func TestPausedAnswererSoonEndsOnlyIfItsPeerHasLeft(t *testing.T) {
	for lossCount, expected := range map[int]error{0: nil, 3: nil, allChecks: ErrConsentExpired} {
		synctest.Test(t, func(t *testing.T) {
			peer := connectScriptedPeer(t, false)
			peer.sendKeepalives(time.Second)
			peer.loseChecks(0, lossCount)
			// The agent wakes 85 s after its last check.
			peer.agent.mutex.Lock()
			peer.agent.selected.Load().consentTime = time.Now().Add(-85 * time.Second)
			peer.agent.mutex.Unlock()
			peer.agent.nominationChanged <- struct{}{}
			time.Sleep(5 * time.Second)
			if err := peer.agent.Err(); !errors.Is(err, expected) {
				t.Errorf("%d lost checks: error is %v, expected %v", lossCount, err, expected)
			}
		})
	}
}

func (p *scriptedPeer) countChecks(duration time.Duration) int {
	getCount := func() int {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return p.checkCount
	}
	count := getCount()
	time.Sleep(duration)
	return getCount() - count
}

func TestChecksBackOffOnceThePeerIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := startScriptedPeer(t, true, allChecks)
		peer.sendCheck(0)
		if count := peer.countChecks(2 * time.Second); count != 4 {
			t.Errorf("%d checks were sent in 2 s, expected 4", count)
		}
	})
}

func TestThrottledOffererRetriesConsentSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := connectScriptedPeer(t, true)
		peer.agent.config.IsThrottled.Store(true)
		peer.loseChecks(0, allChecks)
		if count := peer.countChecks(time.Minute); count < 10 || count > 25 {
			t.Errorf("%d checks were sent in a minute, expected 10 to 25", count)
		}
	})
}

func TestIdleAnswererSendsKeepalivesOnlyToASilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const probeInterval, probeCount = 10 * time.Second, 60
		peer, count := connectScriptedPeer(t, false), 0
		for range probeCount {
			peer.incoming <- datagram{[]byte("probe"), peer.addresses[0]}
			_, _ = peer.agent.WriteTo([]byte("reply"), nil)
			count += peer.countChecks(probeInterval)
		}
		if limit := int(probeCount * probeInterval / (22 * time.Second)); count > limit || peer.agent.IsStalled() {
			t.Errorf("%d checks were sent and IsStalled is %t, expected at most %d and false", count, peer.agent.IsStalled(), limit)
		}
		peer.loseChecks(0, allChecks)
		if count := peer.countChecks(18 * time.Second); count == 0 {
			t.Error("no check was sent in 18 s of silence")
		}
		if time.Sleep(stallTimeout); !peer.agent.IsStalled() {
			t.Errorf("IsStalled is false %v later", stallTimeout)
		}
	})
}

// Chromium sends a check every 60 ms until it has a response.
func TestOffererAnswersFewChecksWhileItsOwnAreQueued(t *testing.T) {
	for lossCount, expectedCount := range map[int]int{0: 50, allChecks: 11} {
		synctest.Test(t, func(t *testing.T) {
			peer := startScriptedPeer(t, true, lossCount)
			for range 50 {
				peer.sendCheck(0)
				time.Sleep(60 * time.Millisecond)
			}
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			if peer.responseCount != expectedCount {
				t.Errorf("with %d checks lost, %d of 50 were answered, expected %d", lossCount, peer.responseCount, expectedCount)
			}
		})
	}
}
