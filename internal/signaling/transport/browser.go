package transport

import (
	"context"
	"crypto/x509"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	utls "github.com/refraction-networking/utls"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// browserKind selects a ClientHello, and the headers that go with it.
type browserKind string

const (
	chromium browserKind = "chromium"
	// safari's hello fits one packet, and has no ML-KEM key share, ALPS or encrypted hello.
	safari browserKind = "safari"
	// firefox's has no ML-KEM key share, ALPS or GREASE values.
	firefox browserKind = "firefox"
)

// The versions in these headers match the ClientHellos of newHelloSpec.
const (
	safariUserAgent  = "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/16.6 Safari/605.1.15"
	firefoxUserAgent = "Mozilla/5.0 (Windows NT 10.0; Win64; x64; rv:120.0) Gecko/20100101 Firefox/120.0"
	userAgent        = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"
	userAgentBrands  = `"Not(A:Brand";v="99", "Google Chrome";v="156", "Chromium";v="156"`
)

// browserKeepAliveInterval is Chrome's; Go's default of 15 s would show on an
// idle connection.
const browserKeepAliveInterval = 45 * time.Second

func getBrowserKeepAlive() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: browserKeepAliveInterval, Interval: browserKeepAliveInterval}
}

// newBrowserHeader returns the headers of a same-origin fetch from origin. They
// are the same for every user, so they tell a front nothing about the host.
func newBrowserHeader(origin string) http.Header {
	return http.Header{
		"Accept":             {"*/*"},
		"Accept-Language":    {"en-US,en;q=0.9"},
		"Content-Type":       {"application/octet-stream"},
		"Origin":             {origin},
		"Referer":            {origin + "/"},
		"Sec-Ch-Ua":          {userAgentBrands},
		"Sec-Ch-Ua-Mobile":   {"?0"},
		"Sec-Ch-Ua-Platform": {`"Windows"`},
		"Sec-Fetch-Dest":     {"empty"},
		"Sec-Fetch-Mode":     {"cors"},
		"Sec-Fetch-Site":     {"same-origin"},
		"User-Agent":         {userAgent},
	}
}

// adaptRequest returns request, whose headers are Chromium's, as the browser k would send it.
func (k browserKind) adaptRequest(request *http.Request) *http.Request {
	agent, isOther := map[browserKind]string{safari: safariUserAgent, firefox: firefoxUserAgent}[k]
	if isOther {
		request = request.Clone(request.Context())
		maps.DeleteFunc(request.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "Sec-Ch-") })
		request.Header.Set("User-Agent", agent)
	}
	return request
}

// The parts of Chromium 156's hello that uTLS's newest profile lacks.
const (
	// trustAnchorsExtension is from draft-ietf-tls-trust-anchor-ids. Its content names
	// authorities of Chromium's root store.
	trustAnchorsExtension = 0xca34
	trustAnchorIDs        = "\x00\xb8" +
		"\x05\x82\xdf\x13\x02\x01\x05\x82\xdf\x13\x02\x06\x05\x82\xdf\x13\x02\x0d\x05\x82\xdf\x13\x02\x0e" +
		"\x05\x82\xdf\x13\x02\x0f\x05\x82\xdf\x13\x02\x12\x05\x82\xdf\x13\x02\x13\x05\x82\xdf\x13\x02\x14" +
		"\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x07\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x08\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x09" +
		"\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x0a\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x0b\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x0c" +
		"\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x0d\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x12\x08\x83\x9a\x64\x8c\x9b\x2d\x01\x13" +
		"\x04\xd6\x79\x09\x01\x04\xd6\x79\x09\x04\x04\xd6\x79\x09\x05\x04\xd6\x79\x09\x06\x04\xd6\x79\x09\x07\x04\xd6\x79\x09\x08" +
		"\x04\xd6\x79\x09\x0a\x04\xd6\x79\x09\x0b\x04\xd6\x79\x09\x0c\x04\xd6\x79\x09\x0d\x04\xd6\x79\x09\x0f"
	mldsa44, mldsa65, mldsa87 utls.SignatureScheme = 0x0904, 0x0905, 0x0906
)

func newHelloSpec(kind browserKind, listsTrustAnchors bool) (*utls.ClientHelloSpec, error) {
	spec, err := utls.UTLSIdToSpec(map[browserKind]utls.ClientHelloID{chromium: utls.HelloChrome_133, safari: utls.HelloSafari_16_0, firefox: utls.HelloFirefox_120}[kind])
	if err != nil || kind != chromium {
		return &spec, err
	}
	for _, extension := range spec.Extensions {
		if algorithms, isAlgorithms := extension.(*utls.SignatureAlgorithmsExtension); isAlgorithms {
			grease := utls.SignatureScheme(utls.GREASE_PLACEHOLDER + 0x1010*rand.N(16))
			algorithms.SupportedSignatureAlgorithms = slices.Insert(algorithms.SupportedSignatureAlgorithms, 0, grease, mldsa44, mldsa65, mldsa87)
		}
	}
	if listsTrustAnchors {
		// The extensions between the first and the last, which are GREASE, are shuffled.
		var anchors utls.TLSExtension = &utls.GenericExtension{Id: trustAnchorsExtension, Data: []byte(trustAnchorIDs)}
		spec.Extensions = slices.Insert(spec.Extensions, 1+rand.N(len(spec.Extensions)-1), anchors)
	}
	return &spec, nil
}

type handshakeOptions struct {
	// serverName is sent unless it is empty. The certificate must be valid for verifiedName.
	serverName, verifiedName string
	// directory supplies the web root and the issue date.
	directory *directory.Directory
	browser   browserKind
	// pass, if not empty, replaces the start of the random session ID.
	pass              []byte
	listsTrustAnchors bool
}

// handshakeAsBrowser runs TLS with a browser's ClientHello, which offers HTTP/2 and HTTP/1.1.
func handshakeAsBrowser(ctx context.Context, conn net.Conn, options handshakeOptions) (*utls.UConn, error) {
	tlsConn := utls.UClient(conn, &utls.Config{
		ServerName: options.serverName,
		// verifyChain replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state utls.ConnectionState) error {
			if state.Version < utls.VersionTLS12 { // Safari's hello offers older versions.
				return safeError("the server chose a TLS version below 1.2")
			}
			if err := verifyChain(state.PeerCertificates, options.verifiedName, options.directory); err != nil {
				return certificateError{err}
			}
			return nil
		},
	}, utls.HelloCustom)
	spec, err := newHelloSpec(options.browser, options.listsTrustAnchors)
	if err == nil {
		err = tlsConn.ApplyPreset(spec)
	}
	if err != nil {
		return nil, err
	}
	if len(options.pass) > 0 {
		if err := tlsConn.BuildHandshakeState(); err != nil {
			return nil, err
		}
		copy(tlsConn.HandshakeState.Hello.SessionId, options.pass)
	}
	return tlsConn, tlsConn.HandshakeContext(ctx)
}

// certificateError is the error of verifyChain.
type certificateError struct{ error }

func (e certificateError) Unwrap() error { return e.error }

// verifyChain checks the name and the chain of trust. If the host's clock is
// outside the leaf's validity period, the chain is checked at the middle of that
// period, so a wrong clock locks nobody out. Such a certificate must not have
// expired before the directory was issued, which needs no clock.
func verifyChain(chain []*x509.Certificate, serverName string, current *directory.Directory) error {
	roots, err := directory.NewRootPool(current.WebRoot)
	if err != nil {
		return err
	}
	leaf := chain[0]
	options := x509.VerifyOptions{DNSName: serverName, Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: time.Now()}
	if options.CurrentTime.Before(leaf.NotBefore) || options.CurrentTime.After(leaf.NotAfter) {
		if leaf.NotAfter.Before(current.IssueDate) {
			return safeError("the certificate expired before the operator issued the directory")
		}
		options.CurrentTime = leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = leaf.Verify(options)
	return err
}
