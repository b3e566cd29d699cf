package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestUDPSocketKeepsItsAddressAcrossRelays(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	firstRelay := cluster.StartRelays(1)[0]
	running := startClient(t, cluster, client.Config{})
	peer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer peer.Close()
	// The peer returns each datagram, followed by its source.
	go func() {
		buffer := make([]byte, 9000)
		for size, source, err := peer.ReadFrom(buffer); err == nil; size, source, err = peer.ReadFrom(buffer) {
			_, _ = peer.WriteTo(fmt.Append(buffer[:size], source), source)
		}
	}()
	conn, err := running.ListenPacket(t.Context())
	require.NoError(t, err)
	getExitAddress := func(destination net.Addr, size int) (address string) {
		sent, received := bytes.Repeat([]byte{byte(size)}, size), make([]byte, 9000)
		clienttest.WaitUntil(t, "the peer replies", func() bool {
			_, err := conn.WriteTo(sent, destination)
			require.NoError(t, errors.Join(err, conn.SetReadDeadline(time.Now().Add(200*time.Millisecond))))
			receivedSize, source, err := conn.ReadFrom(received)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				return false
			}
			require.NoError(t, err)
			rest, isEcho := bytes.CutPrefix(received[:receivedSize], sent)
			address = string(rest)
			return isEcho && source.String() == destination.String()
		})
		return address
	}
	named := client.UDPAddr{Name: "localhost", Port: peer.LocalAddr().(*net.UDPAddr).AddrPort().Port()}
	getExitAddresses := func(size int) [2]string {
		return [2]string{getExitAddress(peer.LocalAddr(), size), getExitAddress(named, size+1)}
	}
	before := getExitAddresses(8000)
	cluster.StartRelays(1)
	cluster.Stop(firstRelay)
	if after := getExitAddresses(10); after != before {
		t.Errorf("the peer saw %s, and then %s", before, after)
	}
	if _, err := conn.WriteTo(make([]byte, 9000), peer.LocalAddr()); err == nil {
		t.Error("a datagram of 9,000 bytes was accepted")
	}
	running.waitForStatus("the socket counts as a connection", func(status client.Status) bool { return status.ConnectionCount == 1 })
	require.NoError(t, conn.Close())
	running.waitForStatus("the socket is released", func(status client.Status) bool { return status.ConnectionCount == 0 })
}

func TestConnHasNoServerMethods(t *testing.T) {
	var conn net.Conn = &client.Conn{}
	_, hasAccept := conn.(interface{ Accept() error })
	if _, hasReject := conn.(interface{ Reject(client.Code) }); hasAccept || hasReject {
		t.Error("Conn has Accept or Reject")
	}
}
