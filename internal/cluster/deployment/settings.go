package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/config"
)

// trimURL removes the trailing slash that a browser adds to a copied URL.
func trimURL(text string) string { return strings.TrimSuffix(text, "/") }

// SplitURL returns the host, the port and whether the scheme uses TLS, for a URL
// that Spec.Validate accepted.
func SplitURL(text string) (host, port string, usesTLS bool) {
	parsed, _ := url.Parse(text)
	if parsed.Scheme == "https" || parsed.Scheme == "wss" {
		return parsed.Hostname(), cmp.Or(parsed.Port(), "443"), true
	}
	return parsed.Hostname(), cmp.Or(parsed.Port(), "80"), false
}

// getListenAddress binds a loopback or private IP address exactly. Any other host
// binds every interface, because a public address is often translated and not
// assigned to the machine.
func getListenAddress(host, port string) string {
	if address, err := netip.ParseAddr(host); err != nil || (!address.IsLoopback() && !address.IsPrivate()) {
		host = ""
	}
	return net.JoinHostPort(host, port)
}

// getSettings returns the content of the server's config.toml.
func (s server) getSettings(spec Spec) Settings {
	host, port, usesTLS := SplitURL(s.listenURL)
	settings := Settings{"listen": getListenAddress(host, port), "state_directory": "."}
	switch s.role {
	case cluster.RoleGateway:
		delete(settings, "listen")
	case cluster.RoleBroker:
		// Cleartext with users' addresses never gets more interfaces than its URL names.
		settings["listen"] = net.JoinHostPort(host, port)
	}
	if s.role != roleFront {
		linkHost, linkPort, _ := net.SplitHostPort(s.LinkAddress)
		settings["link_listen"] = getListenAddress(linkHost, linkPort)
	}
	if s.BrowserURL != "" && s.role != cluster.RoleBroker && !s.isOrigin {
		if plainHost, plainPort, usesTLS := SplitURL(s.BrowserURL); !usesTLS {
			settings["plain_listen"] = getListenAddress(plainHost, plainPort)
		}
	}
	settings = MergeSettings(settings, s.roleSettings, spec.Settings[string(s.role)], s.Settings)
	if usesTLS {
		settings["tls"] = s.getTLSSettings(spec)
	}
	return settings
}

// ValidateSettings checks the key names and value types of every settings table
// against the role's configuration struct in defaultsByRole, and then each server's config.toml as
// its role would. The caller supplies the structs, because this package imports no role.
func (s Spec) ValidateSettings(defaultsByRole map[string]any) error {
	return s.validateSettings(defaultsByRole, nil)
}

// ValidateSettings is Spec.ValidateSettings, but accepts an error that a server's installed
// config.toml has too, because a flag or a variable on its host may correct it.
func (d *Deployment) ValidateSettings(defaultsByRole map[string]any) error {
	installed, _, err := d.readInstalled()
	if err != nil {
		return err
	}
	return d.Spec.validateSettings(defaultsByRole, installed)
}

func (s Spec) validateSettings(defaultsByRole map[string]any, installed map[string]flatSettings) error {
	var problems []error
	validate := func(tableKey, role string, table Settings) {
		if err := config.ValidateTable(table, defaultsByRole[role]); errors.Is(err, config.ErrUnknownKey) {
			problems = append(problems, fmt.Errorf("%s.%w; the keys are the flags of `pathfrost %s --help`, with underscores", tableKey, err, role))
		} else if err != nil {
			problems = append(problems, fmt.Errorf("%s.%w", tableKey, err))
		}
	}
	for _, role := range slices.Sorted(maps.Keys(s.Settings)) {
		validate("settings."+role, role, s.Settings[role])
	}
	for _, server := range s.listServers() {
		validate(server.key+".settings", string(server.role), server.Settings)
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	for _, server := range s.listServers() {
		flat, err := flattenSettings(server.getSettings(s))
		if err == nil && !server.isExternal {
			err = validateEdit(installed[server.Name].getSettings(), flat, defaultsByRole[string(server.role)])
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("%s (%s) could not start with its settings: %w", server.key, server.Name, err))
		}
	}
	return errors.Join(problems...)
}

// validateEdit returns the validation error of next, unless installed is not nil and has the same one.
func validateEdit(installed, next flatSettings, defaults any) error {
	err := config.ValidateDocument(next.format(), defaults)
	if installed != nil && fmt.Sprint(config.ValidateDocument(installed.format(), defaults)) == fmt.Sprint(err) {
		return nil
	}
	return err
}

// lowerKeys folds the keys of table and of its nested tables in place. A role's decoder ignores
// their case, so two layers of settings must not keep two spellings of one key.
func lowerKeys(table Settings) {
	for key, value := range maps.Clone(table) {
		lowerKeys(getTable(value))
		delete(table, key)
		table[strings.ToLower(key)] = value
	}
}

// getTLSSettings returns the [tls] table. A key such as acme_email is added to the
// derived source of certificates; only another source replaces it.
func (s server) getTLSSettings(spec Spec) Settings {
	table := MergeSettings(getTable(spec.Settings[string(s.role)]["tls"]), getTable(s.Settings["tls"]))
	switch {
	case table["certificate_file"] != nil || table["key_file"] != nil || table["acme_domains"] != nil:
	case spec.PrivateCA:
		table["certificate_file"], table["key_file"] = certificateFileName, certificateKeyFileName
	default:
		table["acme_domains"] = s.listTLSHosts()
	}
	return table
}

// getTable returns value if it is a table, and otherwise nil.
func getTable(value any) Settings {
	if table, isDecoded := value.(map[string]any); isDecoded {
		return table
	}
	table, _ := value.(Settings)
	return table
}

// getStrings returns the items of value if it is a list, and otherwise nil.
func getStrings(value any) []string {
	texts, _ := value.([]string)
	items, _ := value.([]any)
	for _, item := range items {
		texts = append(texts, fmt.Sprint(item))
	}
	return texts
}

// listTLSHosts returns the names and addresses that the server's certificate must cover.
func (s server) listTLSHosts() (hosts []string) {
	urls := []string{s.listenURL}
	if !s.isOrigin {
		urls = append(urls, s.BrowserURL, s.relayURL)
	}
	for _, text := range urls {
		if host, _, usesTLS := SplitURL(text); usesTLS && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// MergeSettings returns the union of layers; a later key replaces an earlier one.
func MergeSettings(layers ...Settings) Settings {
	merged := Settings{}
	for _, layer := range layers {
		maps.Copy(merged, layer)
	}
	return merged
}
