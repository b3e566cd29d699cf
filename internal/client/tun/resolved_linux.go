package tun

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	resolvedBusName = "org.freedesktop.resolve1"
	// maxResolvedDomains is systemd-resolved's limit for one interface.
	maxResolvedDomains = 256
)

// domainEntryPattern matches the interface index and the quoted name of an entry of the property Domains.
var domainEntryPattern = regexp.MustCompile(`(\d+) ("\S+") (?:true|false)`)

// newResolvedEnsureFunc returns the hostSetting.ensure for systemd-resolved. The settings go with the device.
func newResolvedEnsureFunc() func() (bool, error) {
	ensureServer := newEnsureFunc(readResolvedSettings, configureResolved)
	return func() (bool, error) {
		if !isResolvedRunning() {
			return false, nil
		}
		hasNewServer, err := ensureServer()
		if err != nil {
			return false, err
		}
		hasNewDomains, err := ensureResolvedDomains()
		return hasNewServer || hasNewDomains, err
	}
}

// isResolvedRunning asks the bus, because a call to a stopped systemd-resolved can start it.
func isResolvedRunning() bool {
	if _, err := os.Stat(resolvedConfigPath); err != nil {
		return false
	}
	_, err := runResolvedTool("busctl", "call", "org.freedesktop.DBus", "/org/freedesktop/DBus", "org.freedesktop.DBus", "GetNameOwner", "s", resolvedBusName)
	return err == nil
}

// configureResolved gives systemd-resolved a server behind the device. It binds its queries
// to an interface, so routing cannot move them. That server is reached through the encrypted
// tunnel, and has neither TLS nor signatures.
func configureResolved() error {
	for _, setting := range [][2]string{{"dnsovertls", "no"}, {"dnssec", "no"}, {"dns", deviceNameServer}} {
		if _, err := runResolvedTool("resolvectl", setting[0], deviceName, setting[1]); err != nil {
			return err
		}
	}
	return nil
}

func readResolvedSettings() (settings string, _ error) {
	for _, name := range []string{"dnsovertls", "dnssec", "dns"} {
		value, err := runResolvedTool("resolvectl", name, deviceName)
		if err != nil {
			return "", err
		}
		settings += value
	}
	return settings, nil
}

// ensureResolvedDomains gives the device the root domain and every other domain of the host,
// because systemd-resolved sends a query only to the interfaces with the longest matching domain.
func ensureResolvedDomains() (hasChanged bool, _ error) {
	device, err := net.InterfaceByName(deviceName)
	if err != nil {
		return false, err
	}
	property, err := runResolvedTool("busctl", "get-property", resolvedBusName, "/org/freedesktop/resolve1", resolvedBusName+".Manager", "Domains")
	if err != nil {
		return false, err
	}
	current, expected := parseRoutingDomains(property, device.Index)
	if slices.Equal(current, expected) {
		return false, nil
	}
	// A cached answer of the local network would win against the exit's. The firewall admits no new one.
	if _, err := runResolvedTool("resolvectl", "flush-caches"); err != nil {
		return false, err
	}
	_, err = runResolvedTool("resolvectl", append([]string{"domain", deviceName}, expected...)...)
	return true, err
}

// parseRoutingDomains takes busctl's output for the property Domains. It returns the domains that
// the interface deviceIndex has and those that it needs, sorted, as arguments for resolvectl.
func parseRoutingDomains(property string, deviceIndex int) (current, expected []string) {
	expected = []string{"~."}
	for _, entry := range domainEntryPattern.FindAllStringSubmatch(property, -1) {
		name, err := strconv.Unquote(entry[2])
		switch domain := "~" + strings.ToLower(name); {
		case err != nil:
		case entry[1] == strconv.Itoa(deviceIndex):
			current = append(current, domain)
		case len(expected) < maxResolvedDomains && !slices.Contains(expected, domain):
			expected = append(expected, domain)
		}
	}
	slices.Sort(current)
	slices.Sort(expected)
	return current, expected
}

// runResolvedTool returns the standard output of program.
func runResolvedTool(program string, arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := newCommand(program, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", program, arguments[0], err, &errorOutput)
	}
	return string(output), nil
}
