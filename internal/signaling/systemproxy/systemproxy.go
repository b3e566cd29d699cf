// Package systemproxy reads the manual web proxy from the settings of Windows, macOS
// or GNOME. It does not evaluate proxy auto-configuration files.
package systemproxy

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"
)

const commandTimeout = 2 * time.Second

// GetURL returns the proxy for HTTPS, or "" if there is none or the settings cannot be
// read. They are read once per process.
var GetURL = sync.OnceValue(readURL)

func runCommand(name string, arguments ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, name, arguments...).Output() //nolint:gosec // Callers pass constants.
	return string(output)
}

// formatURL returns "" for an incomplete setting. It does so for a loopback host too,
// because that is usually Pathfrost's own proxy, which cannot carry its signaling.
func formatURL(scheme, host, port string) string {
	address, _ := netip.ParseAddr(host)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || strings.EqualFold(host, "localhost") || address.IsLoopback() {
		return ""
	}
	return scheme + "://" + net.JoinHostPort(host, port)
}

// splitPairs maps the text before the first separator of each item to the text after it.
func splitPairs(items []string, separator string) map[string]string {
	pairs := map[string]string{}
	for _, item := range items {
		key, value, _ := strings.Cut(item, separator)
		pairs[strings.TrimSpace(key)] = strings.TrimSpace(value)
	}
	return pairs
}

// parseWindows parses ProxyServer, which is "host:port" or "https=host:port;socks=host:port".
func parseWindows(setting string) string {
	if strings.Contains(setting, "=") {
		setting = splitPairs(strings.Split(setting, ";"), "=")["https"] // Windows means version 4 by "socks".
	}
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(strings.TrimSpace(setting), "http://"))
	return formatURL("http", host, port)
}

// parseMacOS parses the output of "scutil --proxy".
func parseMacOS(output string) string {
	settings := splitPairs(strings.Split(output, "\n"), " : ")
	getURL := func(scheme, prefix string) string {
		if settings[prefix+"Enable"] != "1" {
			return ""
		}
		return formatURL(scheme, settings[prefix+"Proxy"], settings[prefix+"Port"])
	}
	return cmp.Or(getURL("http", "HTTPS"), getURL("socks5", "SOCKS"))
}

// parseGNOME parses the output of "gsettings list-recursively org.gnome.system.proxy".
func parseGNOME(output string) string {
	settings := map[string]string{}
	for line := range strings.Lines(output) {
		if fields := strings.Fields(strings.TrimPrefix(line, "org.gnome.system.")); len(fields) == 3 {
			settings[fields[0]+"."+fields[1]] = strings.Trim(fields[2], "'")
		}
	}
	if settings["proxy.mode"] != "manual" {
		return ""
	}
	getURL := func(scheme, schema string) string {
		return formatURL(scheme, settings[schema+".host"], settings[schema+".port"])
	}
	return cmp.Or(getURL("http", "proxy.https"), getURL("socks5", "proxy.socks"), getURL("http", "proxy.http"))
}
