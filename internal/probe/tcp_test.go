package probe_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/probe/probetest"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func listenOnLoopback(t *testing.T) (net.Listener, uint16) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, listener.Addr().(*net.TCPAddr).AddrPort().Port()
}

func TestProofHasTCPOnlyIfTheRelayAnswersThere(t *testing.T) {
	server := probetest.StartOnLoopback(t)
	socket, relayPort := listenOnLoopback(t)
	config := rtc.Config{Discovery: discovery.New(discovery.Config{GetServers: server.ListSTUNServers}), AllowPrivate: true, Listener: icetcp.NewListener(socket)}
	defer config.Listener.Close()
	echo, echoPort := listenOnLoopback(t)
	go func() {
		for conn, err := echo.Accept(); err == nil; conn, err = echo.Accept() {
			_, _ = io.CopyN(conn, conn, 64)
			_ = conn.Close()
		}
	}()
	for _, port := range []uint16{relayPort, echoPort, 0} {
		requester := server.NewRequester()
		requester.Answer = func(ctx context.Context, offer nat.Descriptor) (nat.Descriptor, io.Closer, error) {
			answer, err := rtc.NewAnswer(ctx, config, offer)
			require.NoError(t, err)
			answer.AdvertiseTCP(config)
			descriptor := answer.Descriptor()
			descriptor.TCPPort = port
			return descriptor, answer, nil
		}
		proof, err := requester.RequestProof(t.Context())
		require.NoError(t, err)
		if proof.Class != nat.Open || proof.AcceptsTCP != (port == relayPort) {
			t.Errorf("with TCP port %d, where the relay's is %d, the proof is %+v", port, relayPort, proof)
		}
		if proof.AcceptsTCP = !proof.AcceptsTCP; proof.Verify(server.Endpoint.PublicKey, time.Now()) == nil {
			t.Error("the signature does not cover AcceptsTCP")
		}
	}
}
