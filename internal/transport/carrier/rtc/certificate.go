package rtc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"time"
)

// DTLS 1.2 sends certificates in the clear, so these follow Chromium's.
const (
	// certificateSubject is CN=WebRTC as a UTF8String.
	certificateSubject  = "\x30\x11\x31\x0f\x30\x0d\x06\x03\x55\x04\x03\x0c\x06WebRTC"
	certificateBackdate = 24 * time.Hour
	certificateLifetime = 30 * 24 * time.Hour
	serialNumberBits    = 64
)

// generateCertificate makes a certificate for one connection, so that none links
// two connections of a client.
func generateCertificate() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	serialNumber, err := rand.Int(rand.Reader, new(big.Int).Lsh(big.NewInt(1), serialNumberBits))
	if err != nil {
		return tls.Certificate{}, err
	}
	now := time.Now()
	template := &x509.Certificate{
		SerialNumber: serialNumber, RawSubject: []byte(certificateSubject),
		NotBefore: now.Add(-certificateBackdate), NotAfter: now.Add(certificateLifetime),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}
