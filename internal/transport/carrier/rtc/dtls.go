package rtc

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"io"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
)

// getFlightInterval returns the first DTLS retransmission timeout, which then doubles. On a long
// link a flight is repeated before its answer is due, so that one lost packet costs little.
func (p *peer) getFlightInterval() time.Duration {
	if p.tcpConn != nil {
		return carrier.MaxSetupTimeout // TCP repeats what is lost.
	}
	if p.isOfferer {
		return 50 * time.Millisecond // As in Firefox. The flight is one small packet.
	}
	// A ClientHello is large. It is sent twice, and a third time just after a round trip.
	// Below minInterval a copy would save too little time for its bytes.
	const margin, minInterval = 60 * time.Millisecond, 150 * time.Millisecond
	return max((p.agent.GetRoundTrip()+margin)/3, minInterval)
}

// getMinFlightInterval is 0 without a queue. With one, a flight takes several times as long as the check that measured it.
func (p *peer) getMinFlightInterval() time.Duration {
	const flightDelayFactor, maxInterval = 4, 4 * time.Second
	return min(flightDelayFactor*p.agent.GetQueueDelay(), maxInterval)
}

// replayWindow tolerates the reordering of a path with jitter at 100 Mbit/s.
const replayWindow = 1024

// borrowedAgent is an ice.Agent that outlives its DTLS connection, since a relay's backup needs another.
type borrowedAgent struct{ *ice.Agent }

func (borrowedAgent) Close() error { return nil }

// staleHello is a plaintext record, numbered within replayWindow, with an empty ClientHello. Pion
// has no call that repeats its last flight, and does so when it reads an old handshake message.
const staleHello = "\x16\xfe\xfd" + "\x00\x00\x00\x00\x00\x00\x02\x00" + "\x00\x0c" + "\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"

var errFingerprint = errors.New("the peer's certificate does not match its descriptor's fingerprint")

// handshakeDTLS makes sealer, which is new, the transport of conn.
func (p *peer) handshakeDTLS(ctx context.Context, remote nat.Descriptor, sealer *recordSealer) (conn *dtls.Conn, err error) {
	options := []dtls.Option{
		dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}),
		dtls.WithCertificates(p.certificate),
		dtls.WithMTU(handshakeFragmentSize),
		dtls.WithFlightInterval(p.getFlightInterval()),
		dtls.WithReplayProtectionWindow(replayWindow),
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, dtls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256),
		dtls.WithEllipticCurves(elliptic.X25519, elliptic.P256, elliptic.P384),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80, dtls.SRTP_AEAD_AES_256_GCM, dtls.SRTP_AEAD_AES_128_GCM),
		// The fingerprint replaces the certificate chain.
		dtls.WithInsecureSkipVerify(true),
		dtls.WithVerifyPeerCertificate(func(certificates [][]byte, _ [][]*x509.Certificate) error {
			if len(certificates) == 0 || sha256.Sum256(certificates[0]) != remote.Fingerprint {
				return errFingerprint
			}
			return nil
		}),
	}
	if p.isOfferer {
		conn, err = p.newDTLSServer(options, remote, sealer)
	} else {
		conn, err = p.newDTLSClient(options, sealer)
	}
	if err != nil {
		return nil, err
	}
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // err is the cause.
		return nil, err
	}
	if p.isOfferer && !remote.MasksHelloTime && p.agent.GetQueueDelay() == 0 {
		// Chromium asks for a lost Finished only after two round trips.
		time.AfterFunc(p.getFlightInterval(), func() { p.agent.EnqueuePacket([]byte(staleHello)) })
	}
	return conn, nil
}

func (p *peer) newDTLSServer(commonOptions []dtls.Option, answer nat.Descriptor, sealer *recordSealer) (*dtls.Conn, error) {
	options := []dtls.ServerOption{
		// ICE has proved the peer's address, so a cookie exchange adds nothing.
		dtls.WithInsecureSkipVerifyHello(true),
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithServerHelloMessageHook(rewriteServerHello),
		dtls.WithCertificateRequestMessageHook(rewriteCertificateRequest),
	}
	for _, option := range commonOptions {
		options = append(options, option)
	}
	sealer.PacketConn = &flightLimiter{PacketConn: borrowedAgent{p.agent}, getMinInterval: p.getMinFlightInterval}
	if answer.MasksHelloTime {
		sealer.PacketConn = newHelloMask(sealer.PacketConn, answer.Password)
	}
	return dtls.ServerWithOptions(sealer, sealer.LocalAddr(), options...)
}

func (p *peer) newDTLSClient(commonOptions []dtls.Option, sealer *recordSealer) (*dtls.Conn, error) {
	hook, err := newClientHelloHook()
	if err != nil {
		return nil, err
	}
	options := []dtls.ClientOption{dtls.WithClientHelloMessageHook(hook)}
	for _, option := range commonOptions {
		options = append(options, option)
	}
	sealer.PacketConn = newHelloMask(&helloSplitter{PacketConn: p.agent}, p.local.Password)
	return dtls.ClientWithOptions(sealer, sealer.LocalAddr(), options...)
}
