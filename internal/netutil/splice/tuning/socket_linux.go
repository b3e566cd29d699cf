package tuning

import (
	"cmp"
	"errors"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/batch"
)

const (
	// smallPacketSize is two segments of a listener, less their timestamp options.
	smallPacketSize = 2 * (localSegmentSize - 12)
	// smallPacketUnsentLimit makes a socket writable below maxUnsentBytes.
	smallPacketUnsentLimit = 2 * maxUnsentBytes
	// maxReceiveWindow gives a window scale of 7. Linux rounds each advertised window up to the scale's unit, so a
	// window never closes while less than a unit arrives per acknowledgement. A tcp_rmem of 32 MiB makes that 1 KiB.
	maxReceiveWindow = 65535 << 7
)

// limitReceiveBuffer gives a new socket an unlocked buffer of at least minSize, and returns its size.
// It returns 0 before Linux 5.14, which cannot unlock a buffer.
func limitReceiveBuffer(socket *net.TCPConn, minSize int) (size int) {
	batch.ControlSocket(socket, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) == nil {
			size = max(minSize, 2*int(info.Advmss))
			lockReceiveBuffer(uintptr(descriptor), size)
			unlockReceiveBuffer(uintptr(descriptor))
		}
	})
	return size
}

// lockReceiveBuffer forbids the kernel to resize the buffer. A size of 0 keeps the current one.
func lockReceiveBuffer(descriptor uintptr, size int) {
	if size > 0 {
		setSocketOption(descriptor, unix.SO_RCVBUF, int32(size/2)) // The kernel doubles it.
	} else {
		setSocketOption(descriptor, unix.SO_BUF_LOCK, unix.SOCK_RCVBUF_LOCK)
	}
}

func unlockReceiveBuffer(descriptor uintptr) { setSocketOption(descriptor, unix.SO_BUF_LOCK, 0) }

// setSocketOption runs twice for each read, so it is a raw call, for the reason in package rawconn. limitReceiveBuffer has tested the option.
func setSocketOption(descriptor, option uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// countReceiveMemory returns the kernel memory of the received segments, which is the first value of SO_MEMINFO.
func countReceiveMemory(descriptor uintptr) int {
	size, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO)
	return size
}

func countUnreadBytes(descriptor uintptr) int {
	size, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ)
	return int(size)
}

func hasReceivedOutOfOrder(descriptor uintptr) bool {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Rcv_ooopack > 0
}

// growReceiveWindow enlarges an unlocked buffer by a low-water mark, which unlike SO_RCVBUF may exceed rmem_max.
func growReceiveWindow(socket *net.TCPConn, window int) {
	batch.ControlSocket(socket, func(descriptor int) {
		if lowWater, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT); err == nil {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, window)
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWater)
		}
	})
}

// getRoundTrip prefers the estimate from received data, because a download sends little. It returns 0 if unknown.
func getRoundTrip(socket *net.TCPConn) (roundTrip time.Duration) {
	batch.ControlSocket(socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(cmp.Or(info.Rcv_rtt, info.Rtt)) * time.Microsecond
		}
	})
	return roundTrip
}

// getMinRoundTrip also uses the estimate from received data, because the handshake may have been the only other sample.
func getMinRoundTrip(socket *net.TCPConn) (roundTrip time.Duration) {
	batch.ControlSocket(socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(min(cmp.Or(info.Rcv_rtt, info.Min_rtt), info.Min_rtt)) * time.Microsecond
		}
	})
	return roundTrip
}

// writeSmallPackets is socket.Write in packets of smallPacketSize, which MSG_EOR keeps apart in the send queue.
// A receiver merges up to 17 packets, and reopens its window only after all of them are read. On loopback
// that would be up to 550 kB, or over a minute of audio.
func writeSmallPackets(socket *net.TCPConn, data []byte) (total int, _ error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var sendErr error
	err = rawSocket.Write(func(descriptor uintptr) (isDone bool) {
		// The kernel accepts twice the bytes at which it wakes a writer, which would then run in steps of the difference.
		if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0); err == nil && readyCount == 0 {
			return false
		}
		for total < len(data) {
			var count int
			packet := data[total:min(total+smallPacketSize, len(data))]
			if count, sendErr = unix.SendmsgN(int(descriptor), packet, nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL); sendErr == nil {
				total += count
			} else if !errors.Is(sendErr, unix.EINTR) {
				break
			}
		}
		return !errors.Is(sendErr, unix.EAGAIN)
	})
	return total, cmp.Or(err, os.NewSyscallError("sendmsg", sendErr))
}

// growSendBuffer enlarges the send buffer towards size. Because wmem_max caps the
// request, which could then shrink a tuned buffer, another socket tries it first.
func growSendBuffer(socket *net.TCPConn, size int) {
	probe, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(probe)
	_ = unix.SetsockoptInt(probe, unix.SOL_SOCKET, unix.SO_SNDBUF, size/2)
	allowedSize, _ := unix.GetsockoptInt(probe, unix.SOL_SOCKET, unix.SO_SNDBUF)
	batch.ControlSocket(socket, func(descriptor int) {
		if currentSize, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF); err == nil && currentSize < allowedSize {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, size/2)
		}
	})
}

// LimitSegmentSize gives the connections of a local listener the segments of a real link.
func LimitSegmentSize(descriptor uintptr) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, localSegmentSize)
}

// LimitWindowScale must precede the handshake of a socket that a ReceiveLimiter will read.
func LimitWindowScale(descriptor uintptr) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, maxReceiveWindow)
}
