package httpserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// acmeRequestTimeout ends an order whose authority hangs, which would otherwise
	// block every handshake for that name for five minutes.
	acmeRequestTimeout = 30 * time.Second
	// acmeReportInterval keeps every visitor from logging the same failed order.
	acmeReportInterval = time.Minute
	// The delay after a failed order doubles between these bounds. autocert remembers
	// a failure for one minute, and Let's Encrypt allows five per name and hour.
	minACMERetryDelay = 65 * time.Second
	maxACMERetryDelay = 16 * time.Minute
)

// acmeCertificates obtains and renews certificates with the TLS-ALPN-01 challenge, and
// with HTTP-01 if that fails and its listener is configured.
type acmeCertificates struct {
	manager *autocert.Manager
	cache   *retryingCache
	logger  *slog.Logger
	reports rate.Sometimes
	domains []string
	// alias is Options.ServerNameAlias.
	alias string
	// isObtained and renewed have the indexes of domains.
	isObtained        []atomic.Bool
	renewed           []atomic.Pointer[tls.Certificate]
	usesHTTPChallenge bool
}

// newACMECertificates keeps the account and the certificates in stateDirectory/acme.
func newACMECertificates(config TLSConfig, stateDirectory string, logger *slog.Logger) *acmeCertificates {
	cache := &retryingCache{storage: autocert.DirCache(filepath.Join(stateDirectory, "acme")), logger: logger, unsaved: map[string][]byte{}}
	return &acmeCertificates{
		manager: &autocert.Manager{
			Prompt:     autocert.AcceptTOS,
			Cache:      cache,
			HostPolicy: autocert.HostWhitelist(config.ACMEDomains...),
			Email:      config.ACMEEmail,
			Client:     &acme.Client{DirectoryURL: config.ACMEDirectoryURL, HTTPClient: &http.Client{Timeout: acmeRequestTimeout}},
		},
		logger: logger, reports: rate.Sometimes{Interval: acmeReportInterval},
		domains: config.ACMEDomains, isObtained: make([]atomic.Bool, len(config.ACMEDomains)),
		cache: cache, renewed: make([]atomic.Pointer[tls.Certificate], len(config.ACMEDomains)),
	}
}

func (a *acmeCertificates) newTLSConfig() *tls.Config {
	config := a.manager.TLSConfig()
	config.GetCertificate = a.getCertificate
	return config
}

func (a *acmeCertificates) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if a.isAlias(hello.ServerName) {
		aliased := *hello
		aliased.ServerName, hello = a.domains[0], &aliased
	}
	certificate, err := a.manager.GetCertificate(hello)
	index := slices.Index(a.domains, hello.ServerName)
	switch {
	case index < 0 || slices.Contains(hello.SupportedProtos, acme.ALPNProto):
	case err != nil:
		// The error log drops failed handshakes, so this is the operator's only sign.
		a.reports.Do(func() { a.logger.Error("ACME gave no certificate", "name", a.domains[index], "error", err) })
	case !a.isObtained[index].Swap(true):
		a.logger.Info("certificate is available", "name", a.domains[index], "expiry", certificate.Leaf.NotAfter)
	default:
		certificate = a.selectNewer(index, certificate)
	}
	return certificate, err
}

func (a *acmeCertificates) isAlias(name string) bool {
	return name != "" && name == a.alias && !slices.Contains(a.domains, name)
}

// getDomainCertificate returns the ECDSA certificate, which current clients get.
func (a *acmeCertificates) getDomainCertificate(domain string) (*tls.Certificate, error) {
	return a.getCertificate(newECDSAHello(domain))
}

func newECDSAHello(domain string) *tls.ClientHelloInfo {
	return &tls.ClientHelloInfo{ServerName: domain, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}
}

func getACMERetryDelay(retryIndex int) time.Duration {
	return backoff.Exponential{Initial: 2 * minACMERetryDelay, Limit: maxACMERetryDelay}.GetDelay(retryIndex)
}

// listCertificates leaves out the names that would start an order.
func (a *acmeCertificates) listCertificates() (certificates []*tls.Certificate) {
	for index, domain := range a.domains {
		if !a.isObtained[index].Load() {
			continue
		}
		if certificate, err := a.getDomainCertificate(domain); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

func (a *acmeCertificates) hasAll() bool {
	for index := range a.isObtained {
		if !a.isObtained[index].Load() {
			return false
		}
	}
	return true
}

// LoadCertificates fails unless the state directory has a valid certificate for every ACME name.
func (s *Server) LoadCertificates(ctx context.Context) error {
	if s.acme == nil {
		return nil
	}
	for _, domain := range s.acme.domains {
		_, err := s.acme.manager.Cache.Get(ctx, strings.ToLower(domain))
		if err == nil {
			_, err = s.acme.getDomainCertificate(domain)
		}
		if err != nil {
			return fmt.Errorf("tls.acme_domains: no certificate for %s: %w", domain, err)
		}
	}
	return nil
}

// obtainAll loads or orders each certificate in turn until it has all or ctx ends,
// so that no visitor's handshake waits for the authority. autocert takes no context,
// so an order in progress outlives ctx.
func (a *acmeCertificates) obtainAll(ctx context.Context) {
	for retryIndex := 0; ; retryIndex++ {
		for _, domain := range a.domains {
			if ctx.Err() != nil {
				return
			}
			_, _ = a.getDomainCertificate(domain)
		}
		if a.hasAll() || backoff.Sleep(ctx, getACMERetryDelay(retryIndex)) != nil {
			return
		}
	}
}
