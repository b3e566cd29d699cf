package httpserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is how soon a renewed certificate file is served.
const certificateReloadInterval = time.Minute

// TLSConfig is the [tls] table: a certificate from files, or from ACME.
type TLSConfig struct {
	CertificateFile  string   `toml:"certificate_file" help:"PEM certificate chain; read again every minute"`
	KeyFile          string   `toml:"key_file" help:"PEM private key of the certificate"`
	ACMEDomains      []string `toml:"acme_domains" help:"names to get certificates for by ACME, accepting the authority's terms; needs port 443"`
	ACMEEmail        string   `toml:"acme_email" help:"contact address of the ACME account"`
	ACMEHTTPListen   string   `toml:"acme_http_listen" help:"host:port, usually :80, that also answers the HTTP-01 challenge, for a name behind a CDN"`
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
	case c.ACMEHTTPListen != "":
		return errors.New("tls.acme_http_listen: it has no effect without tls.acme_domains")
	case c.CertificateFile == "":
		return errors.New("tls.certificate_file: required for HTTPS unless tls.acme_domains is set")
	case c.KeyFile == "":
		return errors.New("tls.key_file: required with tls.certificate_file")
	}
	return nil
}

// configureTLS takes the certificates from the source that options name.
func (s *Server) configureTLS(options Options, logger *slog.Logger) error {
	if len(options.TLS.ACMEDomains) == 0 {
		files := &certificateFiles{config: options.TLS, logger: logger}
		s.HTTP.TLSConfig = &tls.Config{GetCertificate: files.getCertificate, MinVersion: tls.VersionTLS12}
		s.listCertificates, s.certificateFiles = files.listCertificates, files
		return files.loadCertificate()
	}
	if options.StateDirectory == "" {
		return errors.New("state_directory: required with tls.acme_domains")
	}
	s.acme = newACMECertificates(options.TLS, options.StateDirectory, logger)
	s.acme.alias = options.ServerNameAlias
	s.HTTP.TLSConfig, s.listCertificates = s.acme.newTLSConfig(), s.acme.listCertificates
	if options.TLS.ACMEHTTPListen == "" {
		return nil
	}
	listener, err := options.OpenListener("tcp", options.TLS.ACMEHTTPListen)
	if err != nil {
		return fmt.Errorf("tls.acme_http_listen: %w", err)
	}
	s.acme.usesHTTPChallenge = true
	s.challengeListener, s.challengeServer = budgetListener{s.limiter.wrapListener(listener), s.budget}, New(s.acme.manager.HTTPHandler(nil), logger)
	return nil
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

// HasInvalidCertificateFiles reads the files anew, and reports whether a reload or a restart would fail on them.
func (s *Server) HasInvalidCertificateFiles() bool {
	return s.certificateFiles != nil && (&certificateFiles{config: s.certificateFiles.config}).loadCertificate() != nil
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

func (f *certificateFiles) listCertificates() []*tls.Certificate {
	certificate, _ := f.getCertificate(nil) // It keeps the previous certificate on an error.
	return []*tls.Certificate{certificate}
}
