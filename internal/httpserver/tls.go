package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/time/rate"
)

const (
	// certificateReloadInterval is how soon a renewed certificate file is served.
	certificateReloadInterval = time.Minute
	// acmeReportInterval keeps every visitor from logging the same failed order.
	acmeReportInterval = time.Minute
)

// TLSConfig is the [tls] table: a certificate from files, or from ACME.
type TLSConfig struct {
	CertificateFile  string   `toml:"certificate_file" help:"PEM certificate chain; read again every minute"`
	KeyFile          string   `toml:"key_file" help:"PEM private key of the certificate"`
	ACMEDomains      []string `toml:"acme_domains" help:"names to get certificates for by ACME, accepting the authority's terms; needs port 443"`
	ACMEEmail        string   `toml:"acme_email" help:"contact address of the ACME account"`
	ACMEDirectoryURL string   `toml:"acme_directory_url" help:"ACME directory; empty means Let's Encrypt"`
}

// Validate returns an error that names the invalid key.
func (c TLSConfig) Validate() error {
	hasFiles := c.CertificateFile != "" || c.KeyFile != ""
	switch {
	case len(c.ACMEDomains) > 0 && hasFiles:
		return errors.New("tls.acme_domains: cannot be combined with tls.certificate_file or tls.key_file")
	case len(c.ACMEDomains) > 0:
		return nil
	case c.CertificateFile == "":
		return errors.New("tls.certificate_file: required for HTTPS unless tls.acme_domains is set")
	case c.KeyFile == "":
		return errors.New("tls.key_file: required with tls.certificate_file")
	}
	return nil
}

// Load returns the server's TLS configuration. ACME uses the TLS-ALPN-01
// challenge and keeps its account and certificates in stateDirectory/acme.
func (c TLSConfig) Load(stateDirectory string, logger *slog.Logger) (*tls.Config, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	if len(c.ACMEDomains) > 0 {
		if stateDirectory == "" {
			return nil, errors.New("state_directory: required with tls.acme_domains")
		}
		manager := &autocert.Manager{
			Prompt:     autocert.AcceptTOS,
			Cache:      autocert.DirCache(filepath.Join(stateDirectory, "acme")),
			HostPolicy: autocert.HostWhitelist(c.ACMEDomains...),
			Email:      c.ACMEEmail,
			Client:     &acme.Client{DirectoryURL: c.ACMEDirectoryURL},
		}
		tlsConfig, reports := manager.TLSConfig(), &rate.Sometimes{Interval: acmeReportInterval}
		tlsConfig.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificate, err := manager.GetCertificate(hello)
			// The error log drops failed handshakes, so this is the operator's only sign.
			if err != nil && slices.Contains(c.ACMEDomains, hello.ServerName) {
				reports.Do(func() { logger.Error("ACME gave no certificate", "error", err) })
			}
			return certificate, err
		}
		return tlsConfig, nil
	}
	files := &certificateFiles{config: c, logger: logger}
	if err := files.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{GetCertificate: files.getCertificate, MinVersion: tls.VersionTLS12}, nil
}

// certificateFiles serves a key pair that another program renews in place.
type certificateFiles struct {
	config TLSConfig
	logger *slog.Logger

	// mutex guards the fields below.
	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

func (f *certificateFiles) loadCertificate() error {
	f.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.config.CertificateFile, f.config.KeyFile)
	if err != nil {
		return fmt.Errorf("tls.certificate_file and tls.key_file: %w", err)
	}
	f.certificate = &certificate
	return nil
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadTime) >= certificateReloadInterval {
		if err := f.loadCertificate(); err != nil {
			f.logger.Warn("keeping the previous certificate", "error", err)
		}
	}
	return f.certificate, nil
}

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
