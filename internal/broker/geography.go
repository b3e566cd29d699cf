package broker

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"

	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/signaling"
)

// unknownCountry labels addresses that the database does not place.
const unknownCountry = "unknown"

// geography places addresses in countries and applies the operator's exclusions.
type geography struct {
	// database is nil without geoip_file.
	database          *maxminddb.Reader
	excludedCountries map[string]bool
	excludedPrefixes  httpserver.TrustedProxies
}

func parseExclusions(settings Config) (*geography, error) {
	prefixes, err := httpserver.ParseTrustedProxies("excluded_prefixes", settings.ExcludedPrefixes)
	if err != nil {
		return nil, err
	}
	g := &geography{excludedCountries: map[string]bool{}, excludedPrefixes: prefixes}
	for _, country := range settings.ExcludedCountries {
		code := strings.ToUpper(country)
		if !isCountryCode(code) {
			return nil, fmt.Errorf("excluded_countries: %q is not a two-letter country code", country)
		}
		g.excludedCountries[code] = true
	}
	if len(g.excludedCountries) > 0 && settings.GeoIPFile == "" {
		return nil, errors.New("excluded_countries: geoip_file must be set too")
	}
	return g, nil
}

func loadGeography(settings Config) (*geography, error) {
	g, err := parseExclusions(settings)
	if err != nil || settings.GeoIPFile == "" {
		return g, err
	}
	// A memory-mapped file would crash the node when an update overwrites it.
	content, err := os.ReadFile(settings.GeoIPFile)
	if err == nil {
		g.database, err = maxminddb.OpenBytes(content)
	}
	if err != nil {
		return nil, fmt.Errorf("geoip_file: %w", err)
	}
	return g, nil
}

func isCountryCode(code string) bool {
	return len(code) == 2 && strings.Trim(code, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}

func (g *geography) findCountry(address netip.Addr) string {
	var code string
	if g.database == nil || g.database.Lookup(address).DecodePath(&code, "country", "iso_code") != nil || !isCountryCode(code) {
		return unknownCountry
	}
	return code
}

// checkRelayAddress returns why a relay at address is not used, or ReasonNone.
func (g *geography) checkRelayAddress(address netip.Addr) signaling.Reason {
	switch {
	case g.excludedPrefixes.Contains(address):
		return signaling.ReasonExcludedNetwork
	case len(g.excludedCountries) > 0 && g.excludedCountries[g.findCountry(address)]:
		return signaling.ReasonExcludedCountry
	}
	return signaling.ReasonNone
}
