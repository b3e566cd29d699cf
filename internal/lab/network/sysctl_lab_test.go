//go:build lab

package network

import (
	"os"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestApplySysctls(t *testing.T) {
	host := addTestHost(t, newTestNetwork(t), HostConfig{Name: "host"})
	require.NoError(t, host.ApplySysctls("# A comment.\n\n-net.ipv4.missing = 1\n-net.ipv4.tcp_fin_timeout = 17\n"))
	var value []byte
	require.NoError(t, host.Do(func() (err error) {
		value, err = os.ReadFile("/proc/sys/net/ipv4/tcp_fin_timeout")
		return err
	}))
	if string(value) != "17\n" {
		t.Errorf("tcp_fin_timeout is %q, expected 17", value)
	}
	for _, settings := range []string{"net.ipv4.missing = 1", "-vm.missing = 1"} {
		if host.ApplySysctls(settings) == nil {
			t.Errorf("ApplySysctls(%q) returned nil, expected an error", settings)
		}
	}
}
