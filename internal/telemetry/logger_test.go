package telemetry

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/config"
)

func TestLoggerRemovesAddresses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int{4, 16}).Draw(t, "size")
		address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "octets"))
		if address.IsLoopback() || address.IsUnspecified() {
			return
		}
		var output strings.Builder
		logger, err := NewLogger(&output, config.Common{})
		if err != nil {
			t.Fatal(err)
		}
		withPort := netip.AddrPortFrom(address, 443)
		logger.With("peer", address).Info("from "+address.String()+": refused", "error", errors.New("read tcp "+withPort.String()+"->"+withPort.String()+": reset"))
		if _, line, _ := strings.Cut(output.String(), "level="); strings.Contains(line, address.String()) || strings.Count(line, "[address]") != 4 {
			t.Fatalf("log line %q, expected 4 replacements of %s", line, address)
		}
	})
}

func TestScrubAddressesKeepsOtherText(t *testing.T) {
	const text = "12:30:45 version 1.2.3: bad: 127.0.0.1:1080 [::]:443"
	if actual := scrubAddresses(text); actual != text {
		t.Fatalf("scrubAddresses(%q) = %q", text, actual)
	}
}

func TestScrubAddressesFindsIPv6BetweenColons(t *testing.T) {
	for text, expected := range map[string]string{
		"peer:2001:db8::1":               "peer:[address]",
		"peer:2001:db8:1:2:3:4:5:6":      "peer:[address]",
		"2001:db8:1:2:3:4:5:6:443 reset": "[address]:443 reset",
	} {
		if actual := scrubAddresses(text); actual != expected {
			t.Errorf("scrubAddresses(%q) = %q, expected %q", text, actual, expected)
		}
	}
}
