// Package sharing lets phones on the local network use this computer's tunnel with a password, by
// Shadowsocks or by the proxy. journal/sharing.md has the reasons for the design.
package sharing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/client/sharing/shadowsocks"
)

// ErrNoNetwork means that no local network has the requested address, or that there is none.
var ErrNoNetwork = errors.New("this computer has no such private IPv4 address on Wi-Fi or Ethernet")

// Options configures a Service. All fields but Control are required.
type Options struct {
	StateDirectory string
	Tunnel         proxy.Tunnel
	// Control prepares each socket towards the local network.
	Control func(network, address string, socket syscall.RawConn) error
	Logger  *slog.Logger
}

// Status describes a Service. Only Networks and HasNetworkChanged are set while it is off.
type Status struct {
	IsOn bool `json:"isOn"`
	// HasNetworkChanged means that sharing has turned itself off since the last call of Start or Stop.
	HasNetworkChanged bool      `json:"hasNetworkChanged"`
	Networks          []Network `json:"networks"`
	Network           Network   `json:"network"`
	// AccessKey is the ss:// URI.
	AccessKey     string `json:"accessKey"`
	ProxyAddress  string `json:"proxyAddress"`
	ProxyPassword string `json:"proxyPassword"`
	// AdmissionURL makes the proxy respond to the device that opens it.
	AdmissionURL string   `json:"admissionURL"`
	Devices      []Device `json:"devices"`
}

// Service is off until Start. It is safe for concurrent use.
type Service struct {
	options           Options
	listNetworks      func() []Network
	running           atomic.Pointer[server]
	hasNetworkChanged atomic.Bool

	// mutex orders Start, Stop and ChangePassword, and guards the fields below.
	mutex      sync.Mutex
	stopServer context.CancelFunc
	workers    sync.WaitGroup
}

// NewService returns a Service, which the caller must stop.
func NewService(options Options) *Service {
	if options.Control == nil {
		options.Control = func(string, string, syscall.RawConn) error { return nil }
	}
	return &Service{options: options, listNetworks: ListNetworks, stopServer: func() {}}
}

// Start shares with the network in which this computer has address, or with the usual one for the zero
// value. It ends by itself when that network changes, or the computer sleeps.
func (s *Service) Start(address netip.Addr) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	network, err := s.selectNetwork(address)
	if err != nil {
		return err
	}
	saved, err := loadSettings(s.options.StateDirectory)
	if err != nil {
		return err
	}
	s.stopLocked()
	return s.startLocked(network, saved)
}

// ChangePassword ends every device's connections. It also selects new ports, in case another program has taken one.
func (s *Service) ChangePassword() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, created := s.running.Load(), createSettings()
	// The old password must stop working also if the new one cannot be saved.
	s.stopLocked()
	if err := created.save(s.options.StateDirectory); err != nil || previous == nil {
		return err
	}
	return s.startLocked(previous.network, created)
}

// Stop returns when every connection has ended.
func (s *Service) Stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopLocked()
}

func (s *Service) stopLocked() {
	s.stopServer()
	s.workers.Wait()
	s.hasNetworkChanged.Store(false)
}

func (s *Service) startLocked(network Network, saved settings) error {
	ctx, stop := context.WithCancel(context.Background())
	s.stopServer = stop
	started := newServer(network, saved)
	if err := started.start(ctx, &s.workers, s.options); err != nil {
		s.stopLocked()
		return fmt.Errorf("%w; a new password comes with other ports", err)
	}
	s.running.Store(started)
	s.workers.Go(func() {
		defer stop()
		defer s.running.Store(nil)
		if s.waitForNetworkChange(ctx, network) {
			s.hasNetworkChanged.Store(true)
			s.options.Logger.Warn("Sharing has turned off, because the network has changed or the computer has slept.")
		}
	})
	return nil
}

// GetStatus contains the passwords, and must not be logged.
func (s *Service) GetStatus() Status {
	status := Status{HasNetworkChanged: s.hasNetworkChanged.Load(), Networks: s.listNetworks()}
	if running := s.running.Load(); running != nil {
		status.IsOn, status.Network, status.Devices = true, running.network, running.listDevices()
		status.AccessKey = shadowsocks.FormatAccessKey(running.settings.Password, running.getShadowsocksAddress())
		status.ProxyAddress, status.ProxyPassword = running.getProxyAddress().String(), running.settings.getProxyPassword()
		status.AdmissionURL = "http://" + status.ProxyAddress + "/" + status.ProxyPassword
	}
	return status
}
