package path

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"math/big"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// bootID is random for each start of a bridge process.
type bootID [16]byte

// ownerInfo is what an owner states in its certificate, the only place where
// crypto/tls lets a server send authenticated data in its first flight. The name
// is the subject's common name, and the subject key identifier is bootID, uptime.
type ownerInfo struct {
	name   string
	bootID bootID
	// publicKey is set only by verifyOwner.
	publicKey ed25519.PublicKey
	// uptime is in seconds.
	uptime uint32
}

func (o ownerInfo) newCertificate(key ed25519.PrivateKey) (*tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: o.name},
		SubjectKeyId: binary.BigEndian.AppendUint32(o.bootID[:], o.uptime),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create path certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// verifyOwner checks the certificate's key against the directory. The handshake
// signature covers the certificate, so the result is authentic once the handshake
// has completed, and not before.
func verifyOwner(state tls.ConnectionState, current *directory.Directory) (ownerInfo, error) {
	if state.NegotiatedProtocol != applicationProtocol {
		return ownerInfo{}, ErrUnsupportedVersion
	}
	certificate := state.PeerCertificates[0]
	endpoint, isListed := current.FindBridge(certificate.Subject.CommonName)
	if !isListed || !endpoint.PublicKey.Equal(certificate.PublicKey) {
		return ownerInfo{}, fmt.Errorf("the bridge's key is not in directory version %d", current.Version)
	}
	stamp := certificate.SubjectKeyId
	if len(stamp) != len(bootID{})+4 {
		return ownerInfo{}, fmt.Errorf("%w: the certificate has no boot ID", ErrMalformed)
	}
	return ownerInfo{name: endpoint.Name, publicKey: endpoint.PublicKey, bootID: bootID(stamp), uptime: binary.BigEndian.Uint32(stamp[len(bootID{}):])}, nil
}
