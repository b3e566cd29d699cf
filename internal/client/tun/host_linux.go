package tun

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sys/unix"
	wireguardtun "golang.zx2c4.com/wireguard/tun"
)

const (
	deviceName = "pathfrost0"
	// standbyDeviceName outlives the process, with the same addresses, and takes no packets. Open
	// connections thus keep a route, and reach the firewall, which resets them.
	standbyDeviceName = "pathfrost1"
	// The device's addresses are private ones that networks rarely use. deviceNameServer
	// is only for systemd-resolved, which needs one for each interface.
	deviceIPv4, deviceIPv6, deviceNameServer = "172.29.254.1/30", "fd70:6672:6f73::1/126", "172.29.254.2"
	// socketMark is on the client's own packets.
	socketMark = 0x7066
)

// NewHostBypass returns the Bypass for a client that ServeHost uses.
func NewHostBypass() Bypass {
	bypass := Bypass{Protect: func(descriptor uintptr) error {
		return os.NewSyscallError("set the socket's mark", unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MARK, socketMark))
	}}
	bypass.lookups = newOwnLookups(bypass, listNameServers)
	return bypass
}

// ServeHost routes the whole host through tunnel, calls onReady, and serves until ctx ends.
// The firewall and the routing rules each block every other way out, and both are restored
// if another program changes them. Traffic stays blocked afterwards, until ResetHost.
func ServeHost(ctx context.Context, tunnel Tunnel, options Options, bypass Bypass, logger *slog.Logger, onReady func()) error {
	// Creating the device first keeps a second process away from the first one's rules.
	device, err := wireguardtun.CreateTUN(deviceName, MTU)
	if errors.Is(err, unix.EBUSY) {
		return fmt.Errorf("tun: %s is in use by another Pathfrost client", deviceName)
	} else if err != nil {
		return fmt.Errorf("tun: create %s, which needs root: %w", deviceName, err)
	}
	defer device.Close()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes, err := subscribeToChanges(ctx)
	if err != nil {
		return fmt.Errorf("tun: %w", err)
	}
	redirected, err := listenRedirectedDNS()
	if err != nil {
		return fmt.Errorf("tun: listen for redirected DNS queries: %w", err)
	}
	defer redirected.Close()
	settings := listHostSettings(redirected.getPort())
	for index, setting := range settings {
		if _, err := setting.ensure(); err != nil && index == 0 {
			return fmt.Errorf("tun: %w", err)
		} else if err != nil {
			return explainBlock(err)
		}
	}
	watcher.Go(func() { maintainSettings(ctx, settings, changes, logger) })
	close(bypass.lookups.deviceReady)
	onReady()
	options.listSearchDomains = listSearchDomains
	if err := serveDevice(ctx, device, tunnel, options, getHostBufferSizes(), bypass.lookups, redirected); err != nil {
		return explainBlock(err)
	}
	return nil
}

// newCommand keeps the terminal's Ctrl-C away from the command, which would leave its change half done.
func newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	return command
}

func explainBlock(cause error) error {
	return fmt.Errorf("tun: %w; traffic stays blocked until the client runs again, or `pathfrost reset-tun` does", cause)
}

func hasDevice() bool {
	_, err := net.InterfaceByName(deviceName)
	return err == nil
}

// ResetHost undoes what ServeHost has left behind, which opens the network.
func ResetHost() error {
	if hasDevice() {
		return fmt.Errorf("a client is using %s: stop it first, with Ctrl-C if it has a terminal", deviceName)
	}
	// Without CAP_NET_ADMIN, only disableBoundSockets would take effect, also on sockets that are connected but not bound.
	blockError := blockDeviceSource()
	if errors.Is(blockError, unix.EPERM) {
		return fmt.Errorf("opening the network needs root: %w", blockError)
	}
	// An aborted IPv6 socket sends a reset even without its address, so a rule must still block that.
	// The firewall may be missing, and sockets can take the address until removeRouting.
	return errors.Join(abortDeviceSockets(), blockError, removeRouting(), abortDeviceSockets(), removeXFRMPolicies(), removeLastRules())
}

// removeLastRules removes the firewall and the rule of blockDeviceSource. If a socket can still send from
// deviceIPv6, which no device may have any more, both go on refusing that address.
func removeLastRules() error {
	switch {
	case !hasIPv6():
		return removeFirewall()
	case disableBoundSockets():
		return errors.Join(removeRule(newSourceRule()), removeXFRMPolicies(), removeFirewall())
	case hasDevice():
		return fmt.Errorf("another client has started to use %s", deviceName)
	default:
		return installSourceFirewall()
	}
}
