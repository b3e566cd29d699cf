package rtc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// tcpPair is an offer for TCP and its answer, which have not connected.
type tcpPair struct {
	offer    *rtc.Offer
	answer   *rtc.Answer
	listener *icetcp.Listener
	// dialed has the client's sockets.
	dialed chan net.Conn
}

func newTCPPair(t *testing.T, allowPrivate bool) tcpPair {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	pair, clientConfig, relayConfig := tcpPair{listener: icetcp.NewListener(socket), dialed: make(chan net.Conn, nat.MaxCandidates)}, newConfig(), newConfig()
	t.Cleanup(pair.listener.Close)
	relayConfig.Listener, clientConfig.AllowPrivate = pair.listener, allowPrivate
	clientConfig.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		pair.dialed <- conn
		return conn, err
	}
	pair.offer, err = rtc.NewTCPOffer(clientConfig)
	require.NoError(t, err)
	offer, err := nat.ParseDescriptor(pair.offer.Descriptor().Marshal())
	require.NoError(t, err)
	pair.answer, err = rtc.NewAnswer(t.Context(), relayConfig, offer)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = pair.offer.Close(), pair.answer.Close() })
	return pair
}

func (p tcpPair) connectChannel(t *testing.T) (client carrier.ClientConn, relay carrier.RelayConn) {
	relayErr := make(chan error)
	go func() {
		var err error
		relay, err = p.answer.Connect(t.Context())
		relayErr <- err
	}()
	client, err := p.offer.Connect(t.Context(), useLoopback(p.answer.Descriptor()))
	require.NoError(t, err)
	require.NoError(t, <-relayErr)
	return client, relay
}

func TestTCPCarriesDatagramsAndTheExitBeforeEOF(t *testing.T) {
	pair := newTCPPair(t, true)
	if offer := pair.offer.Descriptor(); len(offer.Candidates)+len(offer.LocalPorts) > 0 {
		t.Errorf("the offer is %+v, expected no address", offer)
	}
	client, relay := pair.connectChannel(t)
	checkTransfer(t, client, relay, 1, 2, carrier.MaxDatagramSize, 7)
	checkTransfer(t, relay, client, carrier.MaxDatagramSize, 1)
	relay.AnnounceExit()
	require.NoError(t, relay.WriteDatagrams([][]byte{{1}}))
	_ = relay.Close()
	<-client.Exiting()
	carriertest.ExpectDatagrams(t, client, []byte{1})
	if _, err := client.ReadDatagrams(); !errors.Is(err, io.EOF) {
		t.Errorf("client error is %v, expected io.EOF", err)
	}
}

func TestEndOfTheTCPConnectionEndsBothCarriers(t *testing.T) {
	pair := newTCPPair(t, true)
	client, relay := pair.connectChannel(t)
	require.NoError(t, (<-pair.dialed).Close())
	for _, conn := range []carrier.Conn{client, relay} {
		if _, err := conn.ReadDatagrams(); !errors.Is(err, io.EOF) {
			t.Errorf("error is %v, expected io.EOF", err)
		}
	}
}

func TestTCPOfferDialsNoForbiddenAddress(t *testing.T) {
	for name, test := range map[string]struct {
		allowPrivate bool
		editAnswer   func(*nat.Descriptor)
	}{
		"private address": {false, func(*nat.Descriptor) {}},
		"system port":     {true, func(d *nat.Descriptor) { d.Candidates[0].Address = netip.MustParseAddrPort("127.0.0.1:25") }},
		"answer for UDP":  {true, func(d *nat.Descriptor) { d.TCPPort = 0 }},
	} {
		pair := newTCPPair(t, test.allowPrivate)
		answer := useLoopback(pair.answer.Descriptor())
		test.editAnswer(&answer)
		if _, err := pair.offer.Connect(t.Context(), answer); !errors.Is(err, rtc.ErrHolePunching) || len(pair.dialed) > 0 {
			t.Errorf("%s: error is %v after %d dials, expected ErrHolePunching and none", name, err, len(pair.dialed))
		}
	}
}

func TestRelayWithoutAListenerRefusesAnOfferForTCP(t *testing.T) {
	if answer, err := rtc.NewAnswer(t.Context(), newConfig(), newTCPPair(t, true).offer.Descriptor()); err == nil {
		t.Errorf("the answer is %+v, expected an error", answer.Descriptor())
		_ = answer.Close()
	}
}
