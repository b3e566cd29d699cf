package rtc

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/transport/v5/dpipe"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// recordingConn diverts application records to packets.
type recordingConn struct {
	net.Conn
	packets chan []byte
}

func (c recordingConn) Write(packet []byte) (int, error) {
	const applicationData = 23
	if packet[0] == applicationData {
		c.packets <- bytes.Clone(packet)
		return len(packet), nil
	}
	return c.Conn.Write(packet)
}

// newTestOpener returns the opener of a finished handshake, and the record in which pion's client sends plaintext.
func newTestOpener(t testing.TB, plaintext string) (*recordOpener, []byte) {
	certificate, err := generateCertificate()
	require.NoError(t, err)
	clientEnd, serverEnd := dpipe.Pipe()
	recorder := recordingConn{clientEnd, make(chan []byte, 1)}
	client, err := dtls.ClientWithOptions(dtlsnet.PacketConnFromConn(recorder), clientEnd.RemoteAddr(),
		dtls.WithInsecureSkipVerify(true), dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256))
	require.NoError(t, err)
	defer client.Close()
	server, err := dtls.ServerWithOptions(dtlsnet.PacketConnFromConn(serverEnd), serverEnd.RemoteAddr(), dtls.WithCertificates(certificate))
	require.NoError(t, err)
	defer server.Close()
	go func() { _, _ = client.Write([]byte(plaintext)) }()
	require.NoError(t, server.Handshake())
	opener, err := newRecordOpener(server)
	require.NoError(t, err)
	return opener, <-recorder.packets
}

func TestRecordOpenerTakesEachAuthenticRecordOnce(t *testing.T) {
	const expected = "datagram"
	opener, record := newTestOpener(t, expected)
	for index := range record {
		altered := bytes.Clone(record)
		altered[index] ^= 1
		if plaintext, _ := opener.openRecord(altered); plaintext != nil {
			t.Errorf("the record with byte %d altered gave %q", index, plaintext)
		}
	}
	if _, isTaken := opener.openRecord(slices.Concat(record, record)); isTaken {
		t.Error("a packet with two records was taken")
	}
	if plaintext, _ := opener.openRecord(record); string(plaintext) != expected {
		t.Errorf("the plaintext is %q, expected %q", plaintext, expected)
	}
	if plaintext, isTaken := opener.openRecord(record); plaintext != nil || !isTaken {
		t.Errorf("a replay gave %q and isApplicationRecord %t, expected nothing and true", plaintext, isTaken)
	}
}

func FuzzRecordOpener(f *testing.F) {
	opener, record := newTestOpener(f, "datagram")
	for size := range len(record) {
		f.Add(record[:size])
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if plaintext, _ := opener.openRecord(packet); plaintext != nil && !bytes.Equal(packet, record) {
			t.Errorf("the forged record %x gave %q", packet, plaintext)
		}
	})
}
