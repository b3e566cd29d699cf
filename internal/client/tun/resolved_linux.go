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

var (
	// domainEntryPattern matches the interface index and the quoted name of an entry of the property Domains.
	domainEntryPattern = regexp.MustCompile(`(\d+) ("\S+") (?:true|false)`)
	// serverHeaderPattern matches the type and the entry count of the property DNS.
	serverHeaderPattern = regexp.MustCompile(`^\S+ \d+`)
	// serverEntryPattern matches the interface index and the IPv4 or IPv6 bytes of an entry of the property DNS.
	serverEntryPattern = regexp.MustCompile(` (\d+) (?:2 4((?: \d+){4})|10 16((?: \d+){16}))`)
)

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

// ensureResolvedDomains gives the device the root domain and each domain that has a server on another
// host, because systemd-resolved sends a query only to the interfaces with the longest matching domain.
func ensureResolvedDomains() (hasChanged bool, _ error) {
	device, err := net.InterfaceByName(deviceName)
	if err != nil {
		return false, err
	}
	ownAddresses, err := net.InterfaceAddrs()
	if err != nil {
		return false, err
	}
	properties, err := runResolvedTool("busctl", "get-property", resolvedBusName, "/org/freedesktop/resolve1", resolvedBusName+".Manager", "DNS", "Domains")
	if err != nil {
		return false, err
	}
	servers, domains, _ := strings.Cut(properties, "\n")
	current, expected := parseRoutingDomains(domains, device.Index, parseRemoteInterfaces(servers, ownAddresses))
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

// parseRemoteInterfaces takes busctl's output for the property DNS. It returns the index of each interface
// with a server that is neither on loopback nor among ownAddresses. The global settings have index 0.
func parseRemoteInterfaces(property string, ownAddresses []net.Addr) (indexes []string) {
	for _, entry := range serverEntryPattern.FindAllStringSubmatch(serverHeaderPattern.ReplaceAllString(property, ""), -1) {
		var server net.IP
		for _, field := range strings.Fields(entry[2] + entry[3]) {
			value, _ := strconv.ParseUint(field, 10, 8) // busctl prints bytes.
			server = append(server, byte(value))
		}
		if !server.IsLoopback() && !containsAddress(ownAddresses, server) {
			indexes = append(indexes, entry[1])
		}
	}
	return indexes
}

// parseRoutingDomains takes busctl's output for the property Domains. It returns the domains that
// the interface deviceIndex has and those that it needs from remoteIndexes, sorted, as arguments for resolvectl.
func parseRoutingDomains(property string, deviceIndex int, remoteIndexes []string) (current, expected []string) {
	expected = []string{"~."}
	for _, entry := range domainEntryPattern.FindAllStringSubmatch(property, -1) {
		name, err := strconv.Unquote(entry[2])
		switch domain := "~" + strings.ToLower(name); {
		case err != nil:
		case entry[1] == strconv.Itoa(deviceIndex):
			current = append(current, domain)
		case slices.Contains(remoteIndexes, entry[1]) && len(expected) < maxResolvedDomains && !slices.Contains(expected, domain):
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
