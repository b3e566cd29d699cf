package sharing

import (
	"context"
	"crypto/subtle"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/client/sharing/shadowsocks"
	"pathfrost.org/pathfrost/internal/netutil/splice"
)

const (
	// maxDevices are listed. The one that was active longest ago is forgotten.
	maxDevices = 64
	// maxDeviceConnections leaves half of a session's streams to this computer and the other devices.
	maxDeviceConnections = 512
	// maxUnknownConnections is the limit for a device that has not sent the password.
	maxUnknownConnections = 32
)

// Device has sent the password since sharing was turned on.
type Device struct {
	Address         netip.Addr `json:"address"`
	ConnectionCount int        `json:"connectionCount"`
	// LastRequestTime is that of its last connection or datagram.
	LastRequestTime time.Time `json:"lastRequestTime"`
}

// server serves one network with one password.
type server struct {
	network  Network
	settings settings
	// lastRequestTimes has the known devices.
	lastRequestTimes *lru.Cache[netip.Addr, time.Time]

	// mutex guards connectionCounts, which has no zero values.
	mutex            sync.Mutex
	connectionCounts map[netip.Addr]int
}

func newServer(network Network, saved settings) *server {
	lastRequestTimes, _ := lru.New[netip.Addr, time.Time](maxDevices) // It fails only for a size below 1.
	return &server{network: network, settings: saved, lastRequestTimes: lastRequestTimes, connectionCounts: map[netip.Addr]int{}}
}

func (s *server) getShadowsocksAddress() netip.AddrPort {
	return netip.AddrPortFrom(s.network.Prefix.Addr(), s.settings.Port)
}

func (s *server) getProxyAddress() netip.AddrPort {
	return netip.AddrPortFrom(s.network.Prefix.Addr(), s.settings.Port+1)
}

// start serves in workers until ctx ends. The caller must also end ctx after an error.
func (s *server) start(ctx context.Context, workers *sync.WaitGroup, options Options) error {
	encrypted := shadowsocks.NewServer(s.settings.Password, options.Tunnel, s.recordRequest)
	socket, err := (&net.ListenConfig{Control: options.Control}).ListenPacket(ctx, "udp4", s.getShadowsocksAddress().String())
	if err != nil {
		return err
	}
	workers.Go(func() { encrypted.ServeDatagrams(ctx, socket.(*net.UDPConn), s.network.Prefix) })
	config := net.ListenConfig{Control: func(network, address string, socket syscall.RawConn) error {
		return errors.Join(options.Control(network, address, socket), splice.PrepareResetOnClose(network, address, socket))
	}}
	tunnel := options.Tunnel
	// Unlike Shadowsocks, the proxy reports a success, which must be true.
	tunnel.ControlSocket, tunnel.DialWithHello = options.Control, nil
	for address, serve := range map[netip.AddrPort]func(*net.TCPConn, netip.Addr){
		s.getShadowsocksAddress(): func(socket *net.TCPConn, _ netip.Addr) { encrypted.ServeConnection(ctx, socket) },
		s.getProxyAddress(): func(socket *net.TCPConn, device netip.Addr) {
			proxy.ServeGuardedConnection(ctx, socket, deviceGuard{s, device}, tunnel)
		},
	} {
		listener, err := config.Listen(ctx, "tcp4", address.String())
		if err != nil {
			return err
		}
		workers.Go(func() {
			proxy.AcceptConnections(ctx, listener.(*net.TCPListener), options.Logger, func(socket *net.TCPConn) {
				if device := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); s.admitConnection(device) {
					defer s.releaseConnection(device)
					serve(socket, device)
				}
			})
		})
	}
	return nil
}

func (s *server) admitConnection(device netip.Addr) bool {
	limit := maxUnknownConnections
	if s.lastRequestTimes.Contains(device) {
		limit = maxDeviceConnections
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAdmitted := s.network.Prefix.Contains(device) && s.connectionCounts[device] < limit
	if isAdmitted {
		s.connectionCounts[device]++
	}
	return isAdmitted
}

func (s *server) releaseConnection(device netip.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connectionCounts[device]--; s.connectionCounts[device] == 0 {
		delete(s.connectionCounts, device)
	}
}

func (s *server) recordRequest(device netip.Addr) { s.lastRequestTimes.Add(device, time.Now()) }

func (s *server) listDevices() (devices []Device) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range slices.SortedFunc(slices.Values(s.lastRequestTimes.Keys()), netip.Addr.Compare) {
		if requestTime, isKnown := s.lastRequestTimes.Peek(address); isKnown {
			devices = append(devices, Device{address, s.connectionCounts[address], requestTime})
		}
	}
	return devices
}

// deviceGuard implements proxy.Guard.
type deviceGuard struct {
	server *server
	device netip.Addr
}

func (g deviceGuard) IsKnown() bool { return g.server.lastRequestTimes.Contains(g.device) }

// CheckPassword ignores the case and the spaces that a phone's keyboard adds.
func (g deviceGuard) CheckPassword(password string) bool {
	isRight := subtle.ConstantTimeCompare([]byte(strings.ToLower(strings.TrimSpace(password))), []byte(g.server.settings.getProxyPassword())) == 1
	if isRight {
		g.server.recordRequest(g.device)
	}
	return isRight
}
