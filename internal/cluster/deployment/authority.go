package deployment

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"time"
)

const (
	certificateFileName    = "tls.crt"
	certificateKeyFileName = "tls.key"
	// certificateYears is long because a private authority has no renewal
	// service; its certificates protect only the outer hop.
	certificateYears = 20
)

// createAuthority writes a private certificate authority into outputDirectory. It
// uses P-256, because browsers' TLS handshakes do not offer Ed25519.
func createAuthority(outputDirectory string) error {
	return writeCertificate(outputDirectory, nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Root CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
}

func readAuthority(operatorDirectory string) (*tls.Certificate, error) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(operatorDirectory, certificateFileName), filepath.Join(operatorDirectory, certificateKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("private_ca: read the authority that `pathfrost init` created: %w", err)
	}
	return &authority, nil
}

// issueCertificate writes a server certificate for hosts into outputDirectory.
func issueCertificate(outputDirectory string, authority *tls.Certificate, hosts []string) error {
	template := &x509.Certificate{KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return writeCertificate(outputDirectory, authority, template)
}

// writeCertificate generates a key and certifies it; a nil issuer self-signs.
func writeCertificate(outputDirectory string, issuer *tls.Certificate, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(certificateYears, 0, 0)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return fmt.Errorf("create certificate: %w", err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writeFile(outputDirectory, certificateKeyFileName, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})); err != nil {
		return err
	}
	return writeFile(outputDirectory, certificateFileName, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}
