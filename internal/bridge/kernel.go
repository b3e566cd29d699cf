package bridge

import (
	"os"
	"strings"
)

// lacksWindowShrinking reports whether destinations can make sockets exceed their receive buffers.
// A kernel without the setting never shrinks a window.
func lacksWindowShrinking() bool {
	value, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_shrink_window")
	return strings.TrimSpace(string(value)) != "1"
}
