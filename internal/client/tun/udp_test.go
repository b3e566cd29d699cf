package tun

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/flowtable"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestFlowOfARemovedRouteStaysOutOfTheTunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := &recordingTunnel{sent: make(chan []byte, 2), flows: make(chan *recordingFlow, 2)}
		// No socket can be opened, so nothing is sent.
		routes := direct.NewRouter(&net.Dialer{Control: func(string, string, syscall.RawConn) error { return syscall.EPERM }})
		list, err := direct.ParseList("192.0.2.1")
		require.NoError(t, err)
		routes.SetList(list)
		device := newServer(t.Context(), tunnel, Options{Routes: routes}, getPhoneBufferSizes(), nil)
		application, destination := netip.MustParseAddrPort("172.29.254.1:1"), netip.MustParseAddrPort("192.0.2.1:9")
		device.sendDatagram(application, destination, nil)
		routes.SetList(&direct.List{})
		if device.sendDatagram(application, destination, nil) || !device.sendDatagram(netip.AddrPortFrom(application.Addr(), 2), destination, nil) {
			t.Error("expected a refusal of the flow that was direct, and of no other")
		}
		time.Sleep(flowtable.IdleTimeout)
		if !device.sendDatagram(application, destination, nil) {
			t.Error("the socket is still refused after the idle timeout")
		}
	})
}
