package transport

import (
	"net"
	"net/url"
)

// HasLoopbackProxy reports whether the environment names a proxy for HTTPS that runs on this host.
func HasLoopbackProxy() bool {
	proxyURL, _ := readProxySettings("")(&url.URL{Scheme: "https", Host: "front.invalid"}) // A request reports an invalid setting.
	if proxyURL == nil {
		return false
	}
	return proxyURL.Hostname() == "localhost" || net.ParseIP(proxyURL.Hostname()).IsLoopback()
}
