package rawconn

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCallSize bounds the time for which one call keeps its processor from the scheduler.
const maxCallSize = 256 << 10

type rawTCPConn struct {
	net.Conn
	socket      syscall.RawConn
	read, write direction
}

// direction holds the arguments and results of a system call, which a closure would allocate each time.
type direction struct {
	name   string
	invoke func(descriptor uintptr) (isDone bool)

	// mutex guards the fields below, and is held for a whole Read or Write.
	mutex  sync.Mutex
	buffer []byte
	size   uintptr
	errno  syscall.Errno
}

// Wrap returns a connection with the behaviour of conn, deadlines included. Anything but a *net.TCPConn is returned as it is.
func Wrap(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	socket, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	c := &rawTCPConn{Conn: conn, socket: socket}
	c.read.setCall("read", unix.SYS_RECVFROM)
	c.write.setCall("write", unix.SYS_SENDTO)
	return c
}

func (d *direction) setCall(name string, number uintptr) {
	d.name, d.invoke = name, func(descriptor uintptr) bool {
		for d.errno = unix.EINTR; d.errno == unix.EINTR; {
			d.size, _, d.errno = unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(d.buffer))), uintptr(len(d.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		}
		return d.errno != unix.EAGAIN
	}
}

// transferBytes needs d.mutex. It waits until one call has an effect.
func (d *direction) transferBytes(useDescriptor func(func(uintptr) bool) error, buffer []byte) (int, error) {
	d.buffer = buffer[:min(len(buffer), maxCallSize)]
	err := useDescriptor(d.invoke)
	d.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, &net.OpError{Op: d.name, Net: "tcp", Err: os.NewSyscallError(d.name, d.errno)}
	}
	return int(d.size), nil
}

// NetConn returns the next lower layer, as that of tls.Conn does.
func (c *rawTCPConn) NetConn() net.Conn { return c.Conn }

func (c *rawTCPConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.read.mutex.Lock()
	defer c.read.mutex.Unlock()
	size, err := c.read.transferBytes(c.socket.Read, buffer)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

func (c *rawTCPConn) Write(data []byte) (writtenSize int, err error) {
	c.write.mutex.Lock()
	defer c.write.mutex.Unlock()
	for writtenSize < len(data) && err == nil {
		var size int
		size, err = c.write.transferBytes(c.socket.Write, data[writtenSize:])
		writtenSize += size
	}
	return writtenSize, err
}
