//go:build linux || darwin

// Package mobile runs Pathfrost inside an Android or iOS VPN application. It has only
// types that gomobile can bind. It is tested on Linux, and has never run on a phone.
package mobile

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/doctor"
	"pathfrost.org/pathfrost/internal/client/tun"
)

// MTU is the one that the TUN device must have.
const MTU = tun.MTU

// iOS ends a network extension that uses 50 MiB.
const (
	// gcPercent keeps a small heap from doubling. Near memoryLimit the garbage collector works harder still.
	gcPercent   = 50
	memoryLimit = 42 << 20
	// bufferBytes gives one download a window of 2 MiB, or 95 Mbit/s at 170 ms.
	bufferBytes = 6 << 20
	// maxConnections applies without a spool. A connection that is blocked in both directions takes about 70 KiB.
	maxConnections = 512
)

// Config configures Start.
type Config struct {
	// Link is the operator's pathfrost:// link. It may be empty if StateDirectory holds one.
	Link string
	// StateDirectory is a private directory of the application. Empty saves nothing.
	StateDirectory string
	// Descriptor is the TUN device. Start duplicates it, so the caller closes its own.
	Descriptor int
	// NameServer is the IP address of the underlying network's name server. Phones have
	// no resolv.conf; without it, only known addresses and DNS over HTTPS find the fronts.
	NameServer string
	// Metered saves data, and pauses for a few seconds when a relay is lost.
	Metered bool
	// DirectRoutes has a domain or an address range on each line, which bypass the tunnel. The application saves
	// it, and must tell the user that any site can use a direct route to learn the phone's address.
	DirectRoutes string
	// OptimisticConnect saves two round trips of each HTTPS connection. It is off because a missing host then
	// looks like a reset to other applications. See journal/optimistic-connect.md.
	OptimisticConnect bool
	// SpoolMiB is client.Config.SpoolBytes. With 45 or more, a busy bridge starts downloads up to twice as fast. It is 0
	// because an iOS network extension has no such memory. Set 128 on Android. See journal/exit-window.md.
	// Direct routes get 9/16 of it in addition. With 0, applications get at most 512 TCP connections.
	SpoolMiB int
}

// Application is what the platform's code implements. Its methods are called on any thread.
type Application interface {
	// Protect routes a socket around the VPN, as VpnService.protect does on Android, and
	// reports success. An iOS network extension just returns true. It must not call Stop.
	Protect(descriptor int) bool
	// OnStatus receives each change, one at a time. The last has the state "closed".
	// It must not call Stop.
	OnStatus(status *Status)
}

// Status holds no address and no destination.
type Status struct {
	// State is "connecting", "connected", "reconnecting", "idle" or "closed".
	State string
	// IsOnStandby means that the client is connected through a front, at a limited rate, until a relay works.
	IsOnStandby bool
	// IsOverTCP means that UDP is blocked or slow, and the client reaches its relays over TCP.
	IsOverTCP bool
	// DNSSignaling is that of client.Status: "encrypted", "plain" or empty.
	DNSSignaling string
	// Message says in English what the client is doing, what failed and what to try.
	Message string
	// FailedStage is where the last attempt to connect failed, or empty.
	FailedStage string
	// Problem is the code of client.Status.Problem, for a translated text. While it is "queued",
	// ExpectedWaitSeconds is the broker's estimate.
	Problem             string
	ExpectedWaitSeconds int
	IsUDPBlocked        bool
	RelayCount          int
	// BytesSent and BytesReceived are the data used on the network. They change without an event.
	BytesSent     int64
	BytesReceived int64
}

func convertStatus(status client.Status) *Status {
	return &Status{
		State: string(status.State), IsOnStandby: status.IsOnStandby, Message: status.Message, FailedStage: string(status.FailedStage), IsUDPBlocked: status.IsUDPBlocked,
		IsOverTCP: status.IsOverTCP, DNSSignaling: string(status.DNSSignaling), Problem: string(status.Problem), ExpectedWaitSeconds: int(status.ExpectedWait.Seconds()),
		RelayCount: status.RelayCount, BytesSent: status.BytesSent, BytesReceived: status.BytesReceived,
	}
}

// Tunnel is a running client. It is safe for concurrent use.
type Tunnel struct {
	client       *client.Client
	nameServer   atomic.Pointer[netip.Addr]
	routes       *direct.Router
	doctorConfig doctor.Config
	// ctx ends at Stop.
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Start begins to connect and returns at once. Until there is a relay, applications'
// connections wait. It sets the Go runtime's memory limit and GC percentage.
func Start(config *Config, application Application) (*Tunnel, error) {
	if config == nil || application == nil {
		return nil, errors.New("config and application are required")
	}
	t, sockets := &Tunnel{}, &protector{application: application}
	bypass := tun.Bypass{GetNameServer: t.getNameServer, Protect: sockets.protectSocket}
	t.routes = direct.NewRouter(bypass.NewDialer())
	if err := errors.Join(t.setNameServer(config.NameServer), t.SetDirectRoutes(config.DirectRoutes)); err != nil {
		return nil, err
	}
	descriptor, err := unix.FcntlInt(uintptr(config.Descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("descriptor %d: %w", config.Descriptor, err)
	}
	device, err := openDevice(descriptor)
	if err != nil {
		return nil, fmt.Errorf("descriptor %d is not a TUN device: %w", config.Descriptor, err)
	}
	clientConfig := client.Config{
		Link: config.Link, StateDirectory: config.StateDirectory, Metered: config.Metered,
		BufferBytes: bufferBytes, HasStrictBufferLimit: true, SpoolBytes: config.SpoolMiB << 20,
	}
	bypass.Configure(&clientConfig)
	t.doctorConfig = doctor.Config{StateDirectory: config.StateDirectory, Network: clientConfig.Network, DialContext: clientConfig.DialFront, Resolver: clientConfig.Resolver}
	if t.client, err = client.New(clientConfig); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	spoolBytes := int64(clientConfig.SpoolBytes)
	debug.SetMemoryLimit(memoryLimit + spoolBytes + setDirectMemory(t.routes, spoolBytes))
	debug.SetGCPercent(gcPercent)

	options := tun.Options{Routes: t.routes, IsOptimistic: config.OptimisticConnect}
	if config.SpoolMiB == 0 {
		options.MaxConnections = maxConnections
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.workers.Go(func() {
		var reporter sync.WaitGroup
		reporter.Go(func() { t.reportChanges(t.ctx, application) })
		reporter.Go(func() { t.routes.Run(t.ctx) })
		err := tun.Serve(t.ctx, device, t.client, options)
		t.stop()
		reporter.Wait()
		_ = t.client.Close()
		sockets.close()
		last := t.GetStatus()
		last.State = string(client.StateClosed)
		if err != nil {
			last.Message = "Stopped: " + err.Error()
		}
		application.OnStatus(last)
	})
	return t, nil
}

// reportChanges leaves out changes of the connection count, which would wake the application often.
func (t *Tunnel) reportChanges(ctx context.Context, application Application) {
	var reported client.Status
	for ctx.Err() == nil {
		status := t.client.Status()
		if status.Message != reported.Message || status.State != reported.State || status.RelayCount != reported.RelayCount {
			reported = status
			application.OnStatus(convertStatus(status))
		}
		select {
		case <-status.Changed:
		case <-ctx.Done():
		}
	}
}

func (t *Tunnel) setNameServer(text string) error {
	address, err := netip.ParseAddr(text)
	if err != nil && text != "" {
		return fmt.Errorf("name server %q is not an IP address", text)
	}
	t.nameServer.Store(&address)
	return nil
}

func (t *Tunnel) getNameServer(configured string) string {
	if address := *t.nameServer.Load(); address.IsValid() {
		return netip.AddrPortFrom(address, 53).String()
	}
	return configured
}

// GetStatus returns the current status.
func (t *Tunnel) GetStatus() *Status { return convertStatus(t.client.Status()) }

// NotifyNetworkChange says that the phone has moved to another network, whose name
// server may be empty. Open connections continue there.
func (t *Tunnel) NotifyNetworkChange(nameServer string) error {
	err := t.setNameServer(nameServer)
	t.client.NotifyNetworkChange()
	return err
}

// SetLink adopts a fresh link of the same operator, and reports whether it was newer.
func (t *Tunnel) SetLink(link string) (bool, error) { return t.client.SetLink(link) }

// GetLink returns the operator's newest link, for passing on to another user.
func (t *Tunnel) GetLink() string { return t.client.Link() }

// Stop resets open connections, and returns after the last call of the Application.
func (t *Tunnel) Stop() {
	t.stop()
	t.workers.Wait()
}
