package resolver

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
)

// ProbeZone is signed with opt-out, so a resolver cannot deny a new name in it from its cache.
const ProbeZone = ".com"

// Client asks one NameServer. It is safe for concurrent use. The error of a lookup is ErrNoSuchHost
// if the name has no such record. No error has a name or an address.
type Client interface {
	// LookupAddresses takes a host name, and LookupText a name with its final dot.
	LookupAddresses(ctx context.Context, host string) ([]netip.Addr, error)
	LookupText(ctx context.Context, name string) ([]string, error)
	Close()
}

// OpenClient returns once the connection to a DNS over HTTPS server is open, and at once for any other.
func (r *Resolver) OpenClient(ctx context.Context, server NameServer) (Client, error) {
	switch server.Source {
	case SourceSystem:
		return plainClient{lookupHost: r.config.LookupHost, lookupText: r.config.LookupText}, nil
	case SourceDoH, SourcePublicDoH:
		conn, err := r.config.ConnectDoH(ctx, server.Address)
		return dohClient{conn}, err
	}
	plain := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, systemAddress string) (net.Conn, error) {
		if server.Source != SourcePublicUDP {
			return r.pipelines.openStream(ctx, cmp.Or(server.Address, systemAddress)), nil
		}
		return r.config.DialFallback(ctx, network, cmp.Or(server.Address, systemAddress))
	}}
	lookupRooted := func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		return plain.LookupNetIP(ctx, network, strings.TrimSuffix(host, ".")+".") // The host's search domains are not for a public server.
	}
	return plainClient{lookupHost: lookupRooted, lookupText: plain.LookupTXT}, nil
}

// plainClient has the methods of a net.Resolver.
type plainClient struct {
	lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookupText func(ctx context.Context, name string) ([]string, error)
}

func (c plainClient) LookupAddresses(ctx context.Context, host string) ([]netip.Addr, error) {
	addresses, err := c.lookupHost(ctx, "ip", host)
	return addresses, redactLookupError(err)
}

func (c plainClient) LookupText(ctx context.Context, name string) ([]string, error) {
	texts, err := c.lookupText(ctx, name)
	return texts, redactLookupError(err)
}

func (plainClient) Close() {}

// redactLookupError drops the text of err, which names the local resolver.
func redactLookupError(err error) error {
	if dnsError, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && dnsError.IsNotFound {
		return ErrNoSuchHost
	} else if err != nil {
		return ErrNoAnswer
	}
	return nil
}
