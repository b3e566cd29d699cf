package rtc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/dpipe"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// nonceRecorder collects the explicit nonce of each encrypted record that it sends.
type nonceRecorder struct {
	net.Conn
	nonces chan []byte
}

func (r nonceRecorder) Write(packet []byte) (int, error) {
	records, _ := recordlayer.UnpackDatagram(packet)
	for _, record := range records {
		if record[4] == encryptedEpoch {
			r.nonces <- bytes.Clone(record[recordlayer.FixedHeaderSize:][:8])
		}
	}
	return r.Conn.Write(packet)
}

func TestSealerAndPionShareOneSequenceOfNonces(t *testing.T) {
	certificate, err := generateCertificate()
	require.NoError(t, err)
	for _, isServer := range []bool{false, true} {
		senderEnd, receiverEnd := dpipe.Pipe()
		recorder := nonceRecorder{senderEnd, make(chan []byte, 100)}
		sealer := &recordSealer{PacketConn: dtlsnet.PacketConnFromConn(recorder)}
		transports := map[bool]net.PacketConn{isServer: sealer, !isServer: dtlsnet.PacketConnFromConn(receiverEnd)}
		conns := map[bool]*dtls.Conn{}
		conns[false], err = dtls.ClientWithOptions(transports[false], senderEnd.RemoteAddr(), dtls.WithInsecureSkipVerify(true), dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256))
		require.NoError(t, err)
		conns[true], err = dtls.ServerWithOptions(transports[true], senderEnd.RemoteAddr(), dtls.WithCertificates(certificate))
		require.NoError(t, err)
		sender, receiver := conns[isServer], conns[!isServer]
		receiverErr := make(chan error)
		go func() { receiverErr <- receiver.Handshake() }()
		require.NoError(t, errors.Join(sender.Handshake(), <-receiverErr))

		sendPacket, buffer := sealer.takeOverWrites(sender, isServer), make([]byte, 100)
		if sealer.cipher == nil {
			t.Fatalf("isServer %t: the sealer has no keys", isServer)
		}
		sendThroughPion := func(plaintext []byte) { _, _ = sender.Write(plaintext) }
		for index, send := range []func([]byte){sendPacket, sendPacket, sendThroughPion, sendPacket} {
			send([]byte{byte(index)})
			if size, err := receiver.Read(buffer); err != nil || !bytes.Equal(buffer[:size], []byte{byte(index)}) {
				t.Fatalf("isServer %t: record %d arrived as %x, with error %v", isServer, index, buffer[:size], err)
			}
		}
		require.NoError(t, sender.Close())
		if _, err := receiver.Read(buffer); !errors.Is(err, io.EOF) {
			t.Errorf("isServer %t: the read after the close returned %v, expected io.EOF", isServer, err)
		}
		_ = receiver.Close() // The alert has closed it.
		recordCount := len(recorder.nonces)
		sendPacket([]byte("late"))
		if len(recorder.nonces) != recordCount {
			t.Errorf("isServer %t: a record followed the close", isServer)
		}
		for index := range recordCount {
			if nonce, expected := <-recorder.nonces, []byte{0, encryptedEpoch, 0, 0, 0, 0, 0, byte(index)}; !bytes.Equal(nonce, expected) {
				t.Errorf("isServer %t: the nonce of record %d is %x, expected %x", isServer, index, nonce, expected)
			}
		}
	}
}
