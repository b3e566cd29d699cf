package resolver

import (
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// NameServer is one way of resolving names. The zero value is not valid.
type NameServer struct {
	Source Source
	// Address is the URL of a DNS over HTTPS server, or the ip:port of a public plain one.
	// It is empty for the system's name servers.
	Address string
}

// IsEncrypted reports whether the network can neither read the queries nor forge the responses.
func (s NameServer) IsEncrypted() bool { return s.Source == SourceDoH || s.Source == SourcePublicDoH }

// listFallbackServers returns the ways that need no setting. Each address is in its server's certificate,
// so none needs a lookup or shows a server name. Some networks intercept DNS over UDP and not over TCP.
func listFallbackServers() []NameServer {
	return []NameServer{
		{SourcePublicDoH, "https://1.1.1.1/dns-query"}, {SourcePublicDoH, "https://8.8.8.8/dns-query"}, {SourcePublicDoH, "https://9.9.9.9/dns-query"},
		{Source: SourceSystemTCP},
		{SourcePublicTCP, "8.8.8.8:53"}, {SourcePublicTCP, "1.1.1.1:53"},
		{SourcePublicUDP, "8.8.8.8:53"},
	}
}

// ListNameServers returns the ways of resolving domain: the system's resolver, the operator's
// DNS over HTTPS servers, and then the fallback servers.
func (r *Resolver) ListNameServers(domain string) []NameServer {
	current, servers := r.config.Store.Current(), []NameServer{{Source: SourceSystem}}
	if r.config.ConnectDoH != nil {
		for _, serverURL := range current.DoHServers {
			servers = append(servers, NameServer{SourceDoH, serverURL})
		}
	}
	if r.config.DialFallback != nil && !current.Switches.DisablePublicResolvers && isPublicName(domain, current) {
		servers = append(servers, listFallbackServers()...)
	}
	return servers
}

// isPublicName is false for the names that no public resolver knows (RFC 6761, 6762 and 8375), and
// that would only tell it about a private network. A test network has its own resolvers at their addresses.
func isPublicName(domain string, current *directory.Directory) bool {
	reserved := []string{"invalid", "localhost", "local", "internal", "home.arpa", "example", "example.com", "example.net", "example.org"}
	if !current.IsTestNetwork {
		reserved = append(reserved, "test")
	}
	return strings.Contains(domain, ".") && !slices.ContainsFunc(reserved, func(suffix string) bool { return strings.HasSuffix("."+domain, "."+suffix) })
}
