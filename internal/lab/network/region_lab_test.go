//go:build lab

package network

import (
	"testing"
	"time"
)

func TestDistantRegionDelaysOnlyItsOwnPackets(t *testing.T) {
	const delay = time.Second
	network := newTestNetwork(t)
	receiver, near, distant := addTestHost(t, network, HostConfig{Name: "receiver"}), addTestHost(t, network, HostConfig{Name: "near"}), addTestHost(t, network, HostConfig{Name: "distant"})
	receiver.SetRegion(&Region{Name: "west"})
	near.SetRegion(&Region{Name: "west"})
	distant.SetRegion(&Region{Name: "east", Delays: map[string]time.Duration{"west": delay}})
	socket, address := listenAt(t, receiver, 0)
	startTime := time.Now()
	if _, err := listenUDP(t, distant, "0.0.0.0:0").WriteToUDPAddrPort([]byte("datagram"), address); err != nil {
		t.Fatal(err)
	}
	if source := sendDatagram(t, listenUDP(t, near, "0.0.0.0:0"), socket, address, true); source.Addr() != near.GetAddress() {
		t.Fatalf("the first datagram is from %v, expected the near host", source)
	}
	_ = socket.SetReadDeadline(time.Now().Add(delay + replyTimeout))
	if _, err := socket.Read(make([]byte, 100)); err != nil || time.Since(startTime) < delay {
		t.Errorf("the distant datagram arrived after %v with error %v, expected at least %v", time.Since(startTime), err, delay)
	}
}
