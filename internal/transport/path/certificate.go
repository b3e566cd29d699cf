package path

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// newCertificate returns a self-signed certificate whose common name is the node's name.
func newCertificate(name string, key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create path certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// findOwner checks the certificate's name and key against the directory, or against the stapled
// credential. The result is authentic once the handshake has completed, and not before.
func findOwner(state tls.ConnectionState, current *directory.Directory) (directory.Endpoint, error) {
	certificate := state.PeerCertificates[0]
	key, _ := certificate.PublicKey.(ed25519.PublicKey)
	owner := directory.Endpoint{Name: certificate.Subject.CommonName, PublicKey: key}
	if len(key) != ed25519.PublicKeySize {
		return owner, fmt.Errorf("the bridge's key has type %T, expected Ed25519", certificate.PublicKey)
	}
	return owner, current.CheckBridge(owner, state.OCSPResponse)
}
