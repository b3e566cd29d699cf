package front

import (
	"log/slog"
	"net"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// selectCongestionControl keeps the standby's rate on a mobile link. With CUBIC, 2% loss at
// a round trip of 0.4 s allows about 25 kB/s.
func selectCongestionControl(listener *net.TCPListener, logger *slog.Logger) {
	socket, err := listener.SyscallConn()
	if err == nil {
		err = sockopt.Apply(socket, sockopt.SelectBBR)
	}
	if err != nil {
		logger.Warn("BBR is not available, so the standby is slow on lossy links; run modprobe tcp_bbr and restart", "error", err)
	}
}
