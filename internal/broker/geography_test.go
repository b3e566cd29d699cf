package broker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// writeCountryDatabase writes a MaxMind-format IPv4 database that places
// 192.0.2.0/24 in country XA: a chain of 24 nodes with 24-bit records.
func writeCountryDatabase(t *testing.T) string {
	const nodeCount, network, separatorSize = 24, 192<<16 | 2, 16
	encodeText := func(text string) []byte { return append([]byte{0x40 | byte(len(text))}, text...) }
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
		[]byte{0xe1}, encodeText("country"), []byte{0xe1}, encodeText("iso_code"), encodeText("XA"),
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
