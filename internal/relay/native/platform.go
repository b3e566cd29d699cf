package native

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
	"pathfrost.org/pathfrost/internal/transport/carrier/ws"
)

// errProbeRequest replaces network errors, which contain the volunteer's address.
var errProbeRequest = errors.New("the HTTPS request failed")

// platform implements relay.Platform with pion and net/http.
type platform struct {
	store     *directory.Store
	rtcConfig rtc.Config
	families  familySelector

	// mutex guards the cache of the root pool, which is costly to build.
	mutex     sync.Mutex
	roots     *x509.CertPool
	rootsFrom *directory.Directory
}

func (p *platform) NewAnswer(ctx context.Context, offer nat.Descriptor, options relay.AnswerOptions) (relay.Answer, error) {
	config := p.rtcConfig
	config.FilterOffer = options.FilterOffer
	if options.IsMeasurement {
		config.Discovery.RestoreGatherTimeout()
	}
	created, err := rtc.NewAnswer(ctx, config, offer)
	if err != nil {
		return nil, err
	}
	if options.IsMeasurement && config.Listener != nil {
		created.AdvertiseTCP(config)
	}
	return created, nil
}

func (p *platform) DialBridge(ctx context.Context, bridge directory.Endpoint) (relay.BridgeConn, error) {
	roots, err := p.getRoots()
	if err != nil {
		return nil, err
	}
	dial, recordFailure := p.families.startAttempt(ctx)
	conn, err := ws.DialWith(ctx, bridge.URL, roots, dial)
	if err != nil {
		recordFailure()
		return nil, err
	}
	return conn, nil
}

// PostToProbe uses the transport directly, so that it follows no redirect.
func (p *platform) PostToProbe(ctx context.Context, probe directory.Endpoint, path string, body []byte) ([]byte, error) {
	roots, err := p.getRoots()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, probe.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	dial, recordFailure := p.families.startAttempt(ctx)
	transport := &http.Transport{DialContext: dial, TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		recordFailure()
		return nil, errProbeRequest
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, relay.StatusError(response.StatusCode)
	}
	reply, err := io.ReadAll(io.LimitReader(response.Body, nat.MaxBodySize))
	if err != nil {
		return nil, errProbeRequest
	}
	return reply, nil
}

func (p *platform) getRoots() (_ *x509.CertPool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.store.Current(); current != p.rootsFrom {
		if p.roots, err = directory.NewRootPool(current.WebRoot); err != nil {
			return nil, err
		}
		p.rootsFrom = current
	}
	return p.roots, nil
}

// listInterfacePrefixes returns all of IPv6 after an error, since any prefix may then be the host's.
func listInterfacePrefixes() (prefixes []netip.Prefix) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return []netip.Prefix{netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
	}
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}
