package splice

import (
	"net"
	"syscall"
	"unsafe"

	"pathfrost.org/pathfrost/internal/netutil/sockopt"
)

// tcpInfoControlCode is SIO_TCP_INFO, which needs Windows 10 version 1703.
const tcpInfoControlCode = syscall.IOC_INOUT | syscall.IOC_VENDOR | 39

// The values of TCPSTATE in which a socket has nothing left to send.
const stateClosed, stateFINWait2, stateTimeWait = 0, 6, 10

// tcpInfo has the layout of TCP_INFO_v0.
type tcpInfo struct {
	state         uint32
	_             [24]byte
	bytesInFlight uint32
	_             uint32
	sendWindow    uint32
	_             [8]byte
	bytesOut      uint64
	_             [12]byte
	resentBytes   uint32
	_             [16]byte
}

func getTCPInfo(socket *net.TCPConn) (info tcpInfo, err error) {
	rawSocket, err := socket.SyscallConn()
	if err == nil {
		err = sockopt.Apply(rawSocket, func(descriptor uintptr) error {
			var version, size uint32
			return syscall.WSAIoctl(syscall.Handle(descriptor), tcpInfoControlCode, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
				(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &size, nil, 0)
		})
	}
	return info, err
}

func getWindowEdge(socket *net.TCPConn) uint32 {
	info, _ := getTCPInfo(socket)
	return uint32(info.bytesOut) - info.resentBytes - info.bytesInFlight + info.sendWindow
}

// countQueuedBytes is a lower bound, because Windows does not report unsent bytes. There are
// some only while others are in flight or the peer's window is zero, which counts as one byte.
func countQueuedBytes(socket *net.TCPConn) int {
	info, err := getTCPInfo(socket)
	switch {
	case err != nil || info.state == stateClosed || info.state == stateFINWait2 || info.state == stateTimeWait:
		return 0
	case info.sendWindow == 0:
		return int(info.bytesInFlight) + 1
	}
	return int(info.bytesInFlight)
}
