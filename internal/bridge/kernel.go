package bridge

import (
	"os"
	"strings"
)

// lacksWindowShrinking is false if the kernel retracts advertised windows, which makes destinations back off.
// A kernel without the setting never shrinks a window.
func lacksWindowShrinking() bool {
	value, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_shrink_window")
	return strings.TrimSpace(string(value)) != "1"
}
