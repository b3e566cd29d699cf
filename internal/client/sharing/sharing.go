// Package sharing lets phones on the local network use this computer's tunnel with a password, by
// Shadowsocks or by the proxy. journal/sharing.md has the reasons for the design.
package sharing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/client/sharing/shadowsocks"
)

// ErrNoNetwork means that no local network has the requested address, or that there is none.
var ErrNoNetwork = errors.New("this computer has no such private IPv4 address on Wi-Fi or Ethernet")

// ErrPasswordNotSaved means that sharing is off, and that the previous password no longer works.
var ErrPasswordNotSaved = errors.New("the new password cannot be saved")

// Options configures a Service. All fields but DefaultAddress and Control are required.
type Options struct {
	StateDirectory string
	Tunnel         proxy.Tunnel
	// DefaultAddress selects the network if Start gets no address.
	DefaultAddress netip.Addr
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
	listNetworks      func() ([]Network, error)
	readSleepClock    func() time.Duration
	running           atomic.Pointer[server]
	hasNetworkChanged atomic.Bool

	// mutex orders Start, Stop and ChangePassword, and guards the fields below.
	mutex      sync.Mutex
	stopServer context.CancelFunc
	workers    sync.WaitGroup
	// isPasswordRevoked is set while the file may hold a password that the user has tried to change.
	isPasswordRevoked bool
}

// NewService returns a Service, which the caller must stop.
func NewService(options Options) *Service {
	if options.Control == nil {
		options.Control = func(string, string, syscall.RawConn) error { return nil }
	}
	return &Service{options: options, listNetworks: queryNetworks, readSleepClock: readSleepClock, stopServer: func() {}}
}

// Start shares with the network in which this computer has address, or for the zero value with that of
// Options.DefaultAddress, or else of the default route. It ends by itself when that network changes, or the computer sleeps.
func (s *Service) Start(address netip.Addr) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	network, err := s.selectNetwork(cmp.Or(address, s.options.DefaultAddress))
	if err != nil {
		return err
	}
	if s.isPasswordRevoked {
		if _, err := s.replaceSettings(); err != nil {
			return err
		}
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
	previous := s.running.Load()
	// The old password must stop working also if the new one cannot be saved.
	s.stopLocked()
	created, err := s.replaceSettings()
	if err != nil || previous == nil {
		return err
	}
	return s.startLocked(previous.network, created)
}

// replaceSettings needs the mutex.
func (s *Service) replaceSettings() (settings, error) {
	created := createSettings()
	err := created.save(s.options.StateDirectory)
	if s.isPasswordRevoked = err != nil; err == nil {
		return created, nil
	}
	// A full disk allows this, which keeps the old password from returning after a restart.
	_ = os.Remove(filepath.Join(s.options.StateDirectory, SettingsFileName))
	return settings{}, fmt.Errorf("%w: %w", ErrPasswordNotSaved, err)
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
	status := Status{HasNetworkChanged: s.hasNetworkChanged.Load()}
	status.Networks, _ = s.listNetworks()
	if running := s.running.Load(); running != nil {
		status.IsOn, status.Network, status.Devices = true, running.network, running.listDevices()
		status.AccessKey = shadowsocks.FormatAccessKey(running.settings.Password, running.getShadowsocksAddress())
		status.ProxyAddress, status.ProxyPassword = running.getProxyAddress().String(), running.settings.getProxyPassword()
		status.AdmissionURL = "http://" + status.ProxyAddress + "/" + status.ProxyPassword
	}
	return status
}
