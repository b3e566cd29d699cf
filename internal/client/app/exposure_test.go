package app

import (
	"net"
	"strings"
	"testing"
)

func TestLogSaysWhetherOtherDevicesCanReachTheProxy(t *testing.T) {
	for hasTUN, expected := range map[bool]string{false: "devices can reach", true: "devices cannot reach"} {
		if warning := describeExposure(net.IPv4zero, hasTUN); !strings.Contains(warning, expected) {
			t.Errorf("hasTUN %v: the warning is %q, expected it to contain %q", hasTUN, warning, expected)
		}
		if warning := describeExposure(net.IPv6loopback, hasTUN); warning != "" {
			t.Errorf("hasTUN %v: loopback has the warning %q, expected none", hasTUN, warning)
		}
	}
}
