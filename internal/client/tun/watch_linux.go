package tun

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	// checkInterval covers changes that the kernel does not announce, and repeats a failed repair.
	checkInterval = 15 * time.Second
	// minCheckInterval bounds the work while another program keeps changing the host.
	minCheckInterval = 200 * time.Millisecond
)

// hostSetting is one part of the host's configuration that other programs may undo.
type hostSetting struct {
	name string
	// ensure changes nothing if the setting is in place.
	ensure func() (hasChanged bool, _ error)
}

func listHostSettings(redirectedDNSPort int) []hostSetting {
	var standby standbyDevice
	return []hostSetting{
		{"firewall", newEnsureFunc(readFirewall, func() error { return installFirewall(redirectedDNSPort) })},
		// The policies must exist before the routing adds the device's addresses.
		{"xfrm", func() (bool, error) { return ensureXFRMPolicies(), nil }},
		{"routing", func() (bool, error) { return ensureRouting(&standby) }},
		{"resolver", newResolvedEnsureFunc()},
	}
}

// newEnsureFunc returns a hostSetting.ensure that calls install unless readState returns
// what it did after the last installation.
func newEnsureFunc(readState func() (string, error), install func() error) func() (bool, error) {
	var expected *string
	return func() (bool, error) {
		if state, err := readState(); err == nil && expected != nil && state == *expected {
			return false, nil
		}
		if err := install(); err != nil {
			return false, err
		}
		state, err := readState()
		expected = &state
		return true, err
	}
}

// subscribeToChanges signals each change of the firewall, the interfaces, the routes or
// the routing rules, until ctx ends.
func subscribeToChanges(ctx context.Context) (<-chan struct{}, error) {
	changes := make(chan struct{}, 1)
	for protocol, groups := range map[int][]uint32{
		unix.NETLINK_NETFILTER: {unix.NFNLGRP_NFTABLES},
		unix.NETLINK_ROUTE:     {unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE},
	} {
		socket, err := openNetlinkSocket(protocol, groups)
		if err != nil {
			return nil, fmt.Errorf("watch the network configuration: %w", err)
		}
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		go func() {
			for {
				// The content does not matter, and ENOBUFS means that there were many changes.
				if _, err := socket.Read(make([]byte, 1)); err != nil && !errors.Is(err, unix.ENOBUFS) {
					return
				}
				select {
				case changes <- struct{}{}:
				default:
				}
			}
		}()
	}
	return changes, nil
}

func openNetlinkSocket(protocol int, groups []uint32) (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, protocol)
	if err != nil {
		return nil, err
	}
	address := &unix.SockaddrNetlink{Family: unix.AF_NETLINK}
	for _, group := range groups {
		address.Groups |= 1 << (group - 1)
	}
	if err := unix.Bind(descriptor, address); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "netlink"), nil
}

// maintainSettings restores settings after each change, until ctx ends.
func maintainSettings(ctx context.Context, settings []hostSetting, changes <-chan struct{}, logger *slog.Logger) {
	for backoff.Sleep(ctx, minCheckInterval) == nil {
		select {
		case <-changes:
		case <-time.After(checkInterval):
		case <-ctx.Done():
			return
		}
		for _, setting := range settings {
			switch hasChanged, err := setting.ensure(); {
			case ctx.Err() != nil:
				return
			case err != nil:
				logger.Error("The network configuration changed, and Pathfrost cannot restore its part. It will try again.", "part", setting.name, "error", err)
			case hasChanged:
				logger.Warn("The network configuration changed. Pathfrost has restored its part.", "part", setting.name)
			}
		}
	}
}
