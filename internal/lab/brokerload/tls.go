package brokerload

import (
	"net"
	"net/netip"
	"net/url"

	"pathfrost.org/pathfrost/internal/signaling/transport"
)

// getTLSOptions makes the product's transport dial from the loopback address that has the last three bytes of address.
// A front knows relays by their address. The last byte is never 0, and the second is odd, so no host has 127.0.0.1.
func getTLSOptions(address netip.Addr) transport.Options {
	octets := address.As4()
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, octets[1]|1, octets[2], octets[3])}}
	return transport.Options{
		DialContext: dialer.DialContext, AllowPrivate: true,
		FindProxy: func(*url.URL) (*url.URL, error) { return nil, nil },
	}
}

// closeTransport ends the client's own connection, if it has one.
func (s *session) closeTransport() {
	if s.fronts != nil {
		go s.fronts.Close()
	}
}
