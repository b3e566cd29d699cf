//go:build !js

package directory

import (
	"crypto/x509"
	"fmt"
)

// NewRootPool returns the system's roots plus webRoot, the optional DER
// certificate authority of a directory.
func NewRootPool(webRoot []byte) (*x509.CertPool, error) {
	pool, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's root certificates: %w", err)
	}
	if len(webRoot) > 0 {
		root, err := x509.ParseCertificate(webRoot)
		if err != nil {
			return nil, fmt.Errorf("parse the directory's web root: %w", err)
		}
		pool.AddCert(root)
	}
	return pool, nil
}
