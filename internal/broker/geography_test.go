package broker

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/signaling"
)

func encodeText(text string) []byte { return append([]byte{0x40 | byte(len(text))}, text...) }

// encodeMap takes pairs of a key and an encoded value.
func encodeMap(pairs ...string) string {
	encoded := []byte{0xe0 | byte(len(pairs)/2)}
	for pair := range slices.Chunk(pairs, 2) {
		encoded = slices.Concat(encoded, encodeText(pair[0]), []byte(pair[1]))
	}
	return string(encoded)
}

// writeCountryDatabase writes a database that has 192.0.2.0/24 in country XA.
func writeCountryDatabase(t *testing.T) string {
	return writeDatabase(t, encodeMap("country", encodeMap("iso_code", string(encodeText("XA")))))
}

// writeDatabase writes a MaxMind-format IPv4 database with one record, for
// 192.0.2.0/24: a chain of 24 nodes with 24-bit records.
func writeDatabase(t *testing.T, record string) string {
	const nodeCount, network, separatorSize = 24, 192<<16 | 2, 16
	encodeNumber := func(key string, value byte) []byte { return append(encodeText(key), 0xa1, value) }
	var tree []byte
	for depth := range nodeCount {
		records := [2]byte{nodeCount, nodeCount}
		next := byte(depth + 1)
		if depth == nodeCount-1 {
			next = nodeCount + separatorSize
		}
		records[network>>(nodeCount-1-depth)&1] = next
		tree = append(tree, 0, 0, records[0], 0, 0, records[1])
	}
	path := filepath.Join(t.TempDir(), "countries.mmdb")
	content := slices.Concat(tree, make([]byte, separatorSize),
		[]byte(record),
		[]byte("\xab\xcd\xefMaxMind.com\xe4"), encodeNumber("node_count", nodeCount), encodeNumber("record_size", 24),
		encodeNumber("ip_version", 4), encodeNumber("binary_format_major_version", 2))
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestInvalidConfigNamesItsKey(t *testing.T) {
	for key, edit := range map[string]func(*Config){
		"listen":              func(c *Config) { c.Listen = "8080" },
		"link_listen":         func(c *Config) { c.LinkListen = "" },
		"trusted_fronts":      func(c *Config) { c.TrustedFronts = []string{"front.example"} },
		"excluded_prefixes":   func(c *Config) { c.ExcludedPrefixes = []string{"10.0.0.0/33"} },
		"excluded_countries":  func(c *Config) { c.ExcludedCountries = []string{"XA"} },
		"memory_limit_mib":    func(c *Config) { c.MemoryLimitMiB = 1 },
		"prefix_request_rate": func(c *Config) { c.PrefixRequestRate = 0 },
		"disclosure_burst":    func(c *Config) { c.DisclosureBurst = -1 },
		"geoip_file":          func(c *Config) { c.GeoIPFile = "geography_test.go" },
	} {
		settings := DefaultConfig()
		edit(&settings)
		err := settings.Validate()
		if err == nil {
			_, err = loadGeography(settings)
		}
		if err == nil || !strings.HasPrefix(err.Error(), key+":") {
			t.Errorf("error is %v, expected one that starts with %s", err, key)
		}
	}
}

func TestExclusionWorksWithEachLayoutOrIsRefused(t *testing.T) {
	code, name := string(encodeText("XA")), string(encodeText("Xanadu"))
	for layout, testCase := range map[string]struct{ record, expectedError string }{
		"MaxMind":          {record: encodeMap("country", encodeMap("iso_code", code))},
		"registered only":  {record: encodeMap("registered_country", encodeMap("iso_code", code))},
		"IPinfo":           {record: encodeMap("country", code, "country_name", name)},
		"IPinfo Lite":      {record: encodeMap("country", name, "country_code", code)},
		"AS numbers":       {encodeMap("as_name", name), "geoip_file: no record"},
		"mistyped country": {encodeMap("country", string(encodeText("XB"))), "excluded_countries: geoip_file has no address"},
	} {
		g, err := loadGeography(Config{GeoIPFile: writeDatabase(t, testCase.record), ExcludedCountries: []string{"xa"}})
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.HasPrefix(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error is %v, expected %q", layout, err, testCase.expectedError)
		}
		for address, expected := range map[string]signaling.Reason{
			"192.0.2.7": signaling.ReasonExcludedCountry, "64:ff9b::c000:207": signaling.ReasonExcludedCountry,
			"192.0.3.7": signaling.ReasonNone, "2001:db8::7": signaling.ReasonExcludedNetwork,
		} {
			if err == nil && g.checkRelayAddress(netip.MustParseAddr(address)) != expected {
				t.Errorf("%s: the result for %s is not %v", layout, address, expected)
			}
		}
	}
}
