package native

import (
	"cmp"
	"fmt"
	"net"
	"strconv"

	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
)

// listenTCP returns nil if the relay takes no client over TCP. Only a tcp_port that cannot be
// bound is an error: another program may use the TCP port that has the number of udp_port.
func listenTCP(settings Config, options Options) (*icetcp.Listener, error) {
	listen := options.ListenTCP
	if listen == nil && options.Network == nil {
		listen = net.Listen
	}
	if settings.DisableTCP || listen == nil {
		return nil, nil
	}
	listener, err := listen("tcp", ":"+strconv.Itoa(cmp.Or(settings.TCPPort, settings.UDPPort)))
	switch {
	case err == nil:
		return icetcp.NewListener(listener), nil
	case settings.TCPPort != 0:
		return nil, fmt.Errorf("tcp_port: %w", err)
	}
	options.Logger.Warn("clients without UDP cannot use this relay: set tcp_port to a free port", "error", err)
	return nil, nil
}
