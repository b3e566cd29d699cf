// Package native runs the relay core as an ordinary process, on pion and net/http.
package native

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/nat/discovery"
	"pathfrost.org/pathfrost/internal/nat/portmap"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/relay"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/internal/transport/carrier/icetcp"
	"pathfrost.org/pathfrost/internal/transport/carrier/rtc"
)

const (
	// usageSaveInterval is the longest time between saves of a changed count. Each change of status saves too.
	usageSaveInterval = 15 * time.Second
	// summaryInterval is how often the totals are logged.
	summaryInterval = time.Hour
	// shutdownMargin is the part of relay.DrainTimeout that is reserved for closing connections and saving state.
	shutdownMargin = 250 * time.Millisecond
	// exitMargin is the part of shutdownMargin in which Run no longer waits for the disk.
	exitMargin = 50 * time.Millisecond
)

// Options replaces parts of the environment, so that thousands of relays can run
// in one process. The zero value uses the host's network and logs nothing.
type Options struct {
	Logger *slog.Logger
	// Network carries the UDP traffic.
	Network stunsocket.Network
	// ListenTCP opens the TCP port. If it is nil and Network is set, the relay has none.
	ListenTCP func(network, address string) (net.Listener, error)
	// Transport replaces the connections to the fronts. Relays may share one.
	Transport signaling.Transport
	// MayMapPorts lets the relay ask the host's router for a port. Only the command sets it.
	MayMapPorts bool
	// OnStatus is called, from one goroutine, when the state or the NAT class changes.
	OnStatus func(relay.Status)
}

// Relay is the core with a native platform, saved state and a log.
type Relay struct {
	*relay.Relay
	state      *state.State
	options    Options
	usageFile  usageFile
	discoverer *discovery.Discoverer
	// ownTransport is nil if Options.Transport is set.
	ownTransport *transport.Transport
	changed      chan struct{}
	// At most one of fixedSocket and portMaintainer is set.
	fixedSocket    *stunsocket.Socket
	portMaintainer *portmap.Maintainer
	// listener is nil if the relay takes no client over TCP.
	listener *icetcp.Listener
}

// New returns a Relay that does nothing until Run.
func New(settings Config, options Options) (*Relay, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	stored, err := state.Open(settings.StateDirectory, settings.Link)
	if err != nil {
		return nil, err
	}
	store := stored.Store
	r := &Relay{options: options, state: stored, usageFile: newUsageFile(settings.StateDirectory), changed: make(chan struct{}, 1)}
	discoveryConfig := discovery.Config{
		GetServers:     func() []string { return store.Current().STUNServers },
		IsUncensored:   true,
		StateDirectory: settings.StateDirectory, Network: options.Network, Logger: options.Logger, GuardSave: stored.GuardHintSave,
	}
	if options.Transport == nil {
		r.ownTransport = transport.NewRelay(store, transport.Options{
			StateDirectory: settings.StateDirectory, Logger: options.Logger, AllowPrivate: settings.AllowPrivateCandidates,
			GuardSave: stored.GuardHintSave,
		})
		options.Transport, discoveryConfig.Resolver = r.ownTransport, r.ownTransport.GetResolver()
	}
	r.discoverer = discovery.New(discoveryConfig)
	host := &platform{store: store, rtcConfig: rtc.Config{Discovery: r.discoverer, AllowPrivate: settings.AllowPrivateCandidates}}
	host.families.dial = new(net.Dialer).DialContext
	var listPrefixes func() []netip.Prefix
	if options.Network == nil {
		listPrefixes = listInterfacePrefixes
	}
	r.Relay, err = relay.New(relay.Config{
		Store: store, Transport: options.Transport,
		Platform: host,
		Site:     settings.Site, Limits: settings.GetLimits(), Usage: r.usageFile.load(),
		AllowPrivateCandidates: settings.AllowPrivateCandidates, NATClass: settings.NATClass, ListInterfacePrefixes: listPrefixes,
		OnEvent:    options.Logger.Debug,
		OnDemotion: r.repairForwarding,
		OnChange: func() {
			select {
			case r.changed <- struct{}{}:
			default:
			}
		},
	})
	if err != nil {
		return nil, err
	}
	if r.listener, err = listenTCP(settings, options); err != nil {
		return nil, err
	}
	host.rtcConfig.Listener = r.listener
	if err := r.setUpForwarding(settings); err != nil {
		r.closeListener()
		return nil, err
	}
	return r, nil
}

func (r *Relay) closeListener() {
	if r.listener != nil {
		r.listener.Close()
	}
}

// Run relays until ctx ends, then drains as relay.Relay.Run does. It abandons the writes that are
// pending at the end of relay.DrainTimeout.
func (r *Relay) Run(ctx context.Context) {
	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	group.Go(func() { r.reportStatus(background) })
	group.Go(func() { r.runForwarding(background) })
	group.Go(func() { r.state.RetrySaves(background, r.options.Logger) })
	group.Go(func() {
		r.discoverer.WatchNetwork(background, func() {
			if r.ownTransport != nil {
				r.ownTransport.ResetConnections()
			}
			if r.portMaintainer != nil {
				r.portMaintainer.HandleNetworkChange()
			}
			r.HandleNetworkChange()
		})
	})
	closeDelay := relay.DrainTimeout - shutdownMargin
	if r.portMaintainer != nil {
		// The removal of the mapping has to fit into DrainTimeout too.
		closeDelay -= portmap.DeleteTimeout
	}
	cleanup, endCleanup := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(closeDelay, r.Close)
		time.AfterFunc(relay.DrainTimeout-exitMargin, endCleanup)
	})()
	r.Relay.Run(ctx)
	stopBackground()
	r.closeListener()
	go func() {
		defer endCleanup()
		group.Wait()
		r.usageFile.saver.Flush()
		r.discoverer.FlushState()
		if r.ownTransport != nil {
			_ = r.ownTransport.Close() // Nothing is in flight.
		}
	}()
	<-cleanup.Done()
}

// reportStatus logs changes and saves the usage until ctx ends.
func (r *Relay) reportStatus(ctx context.Context) {
	saveTicker, summaryTicker := time.NewTicker(usageSaveInterval), time.NewTicker(summaryInterval)
	defer saveTicker.Stop()
	defer summaryTicker.Stop()
	var last relay.Status
	isSaveFailing := false
	for isRunning := true; isRunning; {
		isSummaryDue := false
		select {
		case <-r.changed:
		case <-saveTicker.C:
		case <-summaryTicker.C:
			isSummaryDue = true
		case <-ctx.Done():
			isRunning = false
		}
		status := r.GetStatus()
		err := r.usageFile.save(status.Usage)
		if err != nil && !isSaveFailing {
			r.options.Logger.Warn("the counts of data and port guesses were not saved; retrying", "error", err)
		}
		isSaveFailing = err != nil
		isChanged := status.State != last.State || status.NATClass != last.NATClass || status.AcceptsTCP != last.AcceptsTCP
		if isChanged || isSummaryDue {
			level := slog.LevelInfo
			if slices.Contains([]relay.State{relay.StateBrokerUnreachable, relay.StateOutdated, relay.StateBrokerOutdated, relay.StateBridgeUnreachable, relay.StateUDPBlocked, relay.StateExcluded}, status.State) {
				level = slog.LevelWarn
			}
			r.options.Logger.Log(ctx, level, describeState(status.State), "nat_class", status.NATClass.String(), "accepts_tcp", status.AcceptsTCP, "clients", status.ClientCount,
				"clients_served", status.ServedCount, "megabytes_today", status.Usage.Bytes/1e6)
		}
		if isChanged && r.options.OnStatus != nil {
			r.options.OnStatus(status)
		}
		last = status
	}
}

func describeState(state relay.State) string {
	return map[relay.State]string{
		relay.StateStarting:          "starting",
		relay.StateWaiting:           "ready, waiting for clients",
		relay.StateRelaying:          "relaying",
		relay.StateBrokerUnreachable: "idle: no front reaches a broker; retrying (--log-level debug shows why)",
		relay.StateOutdated:          "idle: this program must be updated; the brokers use a newer signaling version",
		relay.StateBrokerOutdated:    "idle: the brokers must be updated; they use an older signaling version than this program",
		relay.StateBridgeUnreachable: "idle: no bridge can be reached; check the firewall and the clock",
		relay.StateUDPBlocked:        "idle: this network blocks UDP; retesting regularly",
		relay.StateExcluded:          "idle: the operator uses no relays in this country or network",
		relay.StatePrefixFull:        "idle: this network already has its share of relays",
		relay.StateDailyLimit:        "idle: the daily data limit is reached; resuming at midnight",
		relay.StateOutsideHours:      "idle: the local time is outside the hours setting; resuming when they begin",
		relay.StateDraining:          "stopping: waiting for clients to move to other relays",
		relay.StateStopped:           "stopped",
	}[state]
}

// createDefaultStateDirectory returns a writable directory under the user's
// configuration directory, or "" and the reason.
func createDefaultStateDirectory() (string, error) {
	parent, err := os.UserConfigDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(parent, "pathfrost", "relay")
	if err := atomicfile.MakeStateDirectory(path); err != nil {
		return "", err
	}
	probe, err := os.MkdirTemp(path, "")
	if err != nil {
		return "", err
	}
	return path, os.Remove(probe)
}

// Run is `pathfrost relay`.
func Run(ctx context.Context, settings Config, roleTelemetry *telemetry.Telemetry) error {
	// A closed terminal stops the relay as SIGTERM does, unless it runs under nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	if settings.StateDirectory == "" {
		var err error
		if settings.StateDirectory, err = createDefaultStateDirectory(); err != nil {
			roleTelemetry.Logger.Warn("new fronts and the counts of data and port guesses will be forgotten at a restart: set state_directory", "error", err)
		}
	}
	instance, err := New(settings, Options{Logger: roleTelemetry.Logger, MayMapPorts: true, OnStatus: func(status relay.Status) {
		roleTelemetry.SetReady(status.State == relay.StateWaiting || status.State == relay.StateRelaying)
	}})
	if err != nil {
		return err
	}
	registerMetrics(roleTelemetry.Registry, instance.GetStatus)
	instance.Run(ctx)
	return nil
}
