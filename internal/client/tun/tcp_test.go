package tun

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/faketime"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// blockedTunnel holds each dial until its context ends.
type blockedTunnel struct {
	Tunnel
	dialCount, pendingCount atomic.Int64
}

func (t *blockedTunnel) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	t.dialCount.Add(1)
	t.pendingCount.Add(1)
	defer t.pendingCount.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

// startBlockedStack must run outside a synctest bubble, in which the stack's goroutines would stop the clock.
func startBlockedStack(t *testing.T, options Options) (*blockedTunnel, *deviceLink) {
	tunnel := &blockedTunnel{}
	s := newServer(context.Background(), tunnel, options, getPhoneBufferSizes(), nil)
	link := &deviceLink{Endpoint: channel.New(100, MTU, ""), inspector: s.inspector}
	if err := s.createStack(link.Endpoint, faketime.NewManualClock()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.stack.Destroy)
	return tunnel, link
}

func encodeSYN(sourcePort uint16) []byte {
	segment := header.TCP(make([]byte, header.TCPMinimumSize))
	segment.Encode(&header.TCPFields{SrcPort: sourcePort, DstPort: 80, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagSyn, WindowSize: 1000})
	segment.SetChecksum(^segment.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, applicationIP, destinationIP, header.TCPMinimumSize)))
	return encodeIPv4(header.IPv4Fields{Protocol: uint8(header.TCPProtocolNumber)}, segment)
}

func TestDialLastsAsLongAsItsSYNIsRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		synSeconds []int
		endSeconds int
	}{
		"closed at once": {[]int{0}, 4}, "closed after 15 s": {[]int{0, 1, 2, 3, 4, 5, 7, 11}, 21},
		"doubling from 1 s": {[]int{0, 1, 3, 7, 15, 31, 63}, 136}, "doubling from 3 s": {[]int{0, 3, 9, 21}, 49},
	} {
		tunnel, link := startBlockedStack(t, newTestOptions())
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			for _, seconds := range test.synSeconds {
				time.Sleep(time.Duration(seconds)*time.Second - time.Since(startTime))
				link.injectPacket(encodeSYN(1000))
			}
			time.Sleep(time.Duration(test.endSeconds)*time.Second - time.Since(startTime))
			synctest.Wait()
			if dialCount, pendingCount := tunnel.dialCount.Load(), tunnel.pendingCount.Load(); dialCount != 1 || pendingCount != 0 || link.NumQueued() != 0 {
				t.Errorf("%s: %d dials, %d pending and %d replies, expected one dial that has ended without a reset", name, dialCount, pendingCount, link.NumQueued())
			}
		})
	}
}

func TestWaitingTunnelDialsLeaveRoomForDirectRoutes(t *testing.T) {
	routes := direct.NewRouter(&net.Dialer{Control: func(string, string, syscall.RawConn) error { return syscall.ECONNREFUSED }})
	list, err := direct.ParseList(destinationIP.String())
	require.NoError(t, err)
	tunnel, link := startBlockedStack(t, Options{Routes: routes})
	synctest.Test(t, func(t *testing.T) {
		for port := range uint16(2 * maxPendingConnections) {
			link.injectPacket(encodeSYN(1000 + port))
			synctest.Wait()
		}
		routes.SetList(list)
		link.injectPacket(encodeSYN(1))
		synctest.Wait()
		if count := tunnel.pendingCount.Load(); count != maxTunnelDials || link.NumQueued() != 1 {
			t.Errorf("%d dials wait and %d SYNs have a reply, expected %d and the direct route's refusal", count, link.NumQueued(), maxTunnelDials)
		}
		time.Sleep(2 * firstSYNTimeout)
	})
}

func TestTunnelDialsAtTheLimitOfConnectionsLeaveRoomForDirectRoutes(t *testing.T) {
	const maxConnections = 2 * directReserveDivisor
	var directDialCount atomic.Int32
	routes := direct.NewRouter(&net.Dialer{Control: func(string, string, syscall.RawConn) error {
		directDialCount.Add(1)
		return syscall.ECONNREFUSED
	}})
	list, err := direct.ParseList(destinationIP.String())
	require.NoError(t, err)
	_, link := startBlockedStack(t, Options{Routes: routes, MaxConnections: maxConnections})
	synctest.Test(t, func(t *testing.T) {
		for port := range uint16(2 * maxConnections) {
			link.injectPacket(encodeSYN(1000 + port))
			synctest.Wait()
		}
		routes.SetList(list)
		link.injectPacket(encodeSYN(1))
		synctest.Wait()
		if directDialCount.Load() == 0 {
			t.Errorf("the direct route was not dialed beside %d waiting dials", maxConnections)
		}
		time.Sleep(2 * firstSYNTimeout)
	})
}

func TestConnectionBeyondTheLimitIsResetUntilAnotherEnds(t *testing.T) {
	const maxConnections = 3
	options := newTestOptions()
	options.MaxConnections = maxConnections
	tunnel, link := startBlockedStack(t, options)
	synctest.Test(t, func(t *testing.T) {
		for round := range uint16(2) {
			for index := range uint16(maxConnections + 1) {
				link.injectPacket(encodeSYN(1000 + 10*round + index))
				synctest.Wait()
			}
			if dialCount, replyCount := tunnel.pendingCount.Load(), link.Drain(); dialCount != maxConnections || replyCount != 1 {
				t.Errorf("round %d: %d dials wait and %d SYNs have a reply, expected %d and 1", round, dialCount, replyCount, maxConnections)
			}
			time.Sleep(2 * firstSYNTimeout)
		}
	})
}
