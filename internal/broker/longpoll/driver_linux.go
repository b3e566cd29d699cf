package longpoll

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxEvents bounds the connections that one loop serves between two system calls.
	maxEvents = 64
	// inputBufferSize fits any request that is sent at once.
	inputBufferSize = 32 << 10
)

// driver reads HTTP/1.1 connections from one epoll loop per core. A goroutine per
// connection would cost a stack that every collector cycle scans, a cold buffer,
// and a second read per request. netutil/eventloop would cost 1.7 KiB more for each; see journal/broker-event-loop.md.
type driver struct{ loops []*eventLoop }

type eventLoop struct {
	// file is the epoll instance, which Go's own poller waits on.
	file       *os.File
	descriptor int

	// mutex guards sockets, which is nil once the loop has ended.
	mutex   sync.Mutex
	sockets map[int32]*polledSocket
}

// polledSocket is a non-blocking descriptor. Only its loop closes it.
type polledSocket struct {
	http1Connection
	descriptor int
	// unsent is the part of a response that did not fit the socket's buffer.
	unsent []byte
}

// startDriver runs the loops in workers until ctx ends.
func startDriver(ctx context.Context, workers *sync.WaitGroup) (*driver, error) {
	d := &driver{}
	for range runtime.GOMAXPROCS(0) {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err == nil {
			err = unix.SetNonblock(descriptor, true)
		}
		if err != nil {
			return nil, fmt.Errorf("create epoll instance: %w", err)
		}
		loop := &eventLoop{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor, sockets: map[int32]*polledSocket{}}
		d.loops = append(d.loops, loop)
		workers.Go(func() { loop.run(ctx) })
	}
	return d, nil
}

// adopt takes over conn, whose first bytes are in input.
func (d *driver) adopt(s *server, conn net.Conn, input []byte) {
	p := &polledSocket{descriptor: -1}
	// Closing conn takes the socket out of Go's poller; the duplicate keeps it open.
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { p.descriptor, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	}
	s.initConnection(&p.http1Connection, conn, p)
	_ = conn.Close()
	if p.descriptor < 0 {
		p.handleClose()
		return
	}
	p.handleInput(input)
	if !d.loops[p.descriptor%len(d.loops)].add(p) {
		p.close()
	}
}

func (l *eventLoop) add(p *polledSocket) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(p.descriptor)}
	if l.sockets == nil || unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, p.descriptor, &event) != nil {
		return false
	}
	l.sockets[event.Fd] = p
	return true
}

func (l *eventLoop) run(ctx context.Context) {
	defer l.file.Close()
	defer context.AfterFunc(ctx, func() { _ = l.file.SetReadDeadline(time.Now()) })()
	events, buffer := make([]unix.EpollEvent, maxEvents), make([]byte, inputBufferSize)
	if raw, err := l.file.SyscallConn(); err == nil {
		// Read waits for events each time the function returns false, until the deadline.
		_ = raw.Read(func(uintptr) bool {
			for ctx.Err() == nil {
				count, err := unix.EpollWait(l.descriptor, events, 0)
				if count <= 0 && !errors.Is(err, unix.EINTR) {
					break
				}
				for _, event := range events[:max(count, 0)] {
					l.handleEvent(event, buffer)
				}
			}
			return false
		})
	}
	l.mutex.Lock()
	sockets := l.sockets
	l.sockets = nil
	l.mutex.Unlock()
	for _, p := range sockets {
		p.close()
	}
}

func (l *eventLoop) handleEvent(event unix.EpollEvent, buffer []byte) {
	l.mutex.Lock()
	p := l.sockets[event.Fd]
	l.mutex.Unlock()
	if p == nil {
		return
	}
	p.resumeSending()
	// A short read has emptied the socket, so the next bytes raise another event.
	for size := len(buffer); size == len(buffer) && event.Events&unix.EPOLLIN != 0; {
		if size, _ = unix.Read(p.descriptor, buffer); size > 0 {
			p.handleInput(buffer[:size])
		}
	}
	if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		l.mutex.Lock()
		delete(l.sockets, event.Fd)
		l.mutex.Unlock()
		// A process that is being started may share the descriptor, so closing is not enough.
		_ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_DEL, p.descriptor, nil)
		p.close()
	}
}

func (p *polledSocket) close() {
	p.handleClose()
	_ = unix.Close(p.descriptor)
}

func (p *polledSocket) resumeSending() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if unsent := p.unsent; unsent != nil {
		p.unsent = nil
		p.send(unsent, p.isLast && !p.isWaiting)
	}
}

func (p *polledSocket) send(data []byte, isLast bool) {
	if p.unsent != nil {
		p.abort() // The peer sent a request before it read the previous response.
		return
	}
	size, err := unix.Write(p.descriptor, data)
	switch {
	case err != nil && !errors.Is(err, unix.EAGAIN):
		p.abort()
	case size < len(data):
		p.unsent = append([]byte(nil), data[max(size, 0):]...)
	case isLast:
		// The peer closes in turn. Closing first could reset a response that it has not read.
		_ = unix.Shutdown(p.descriptor, unix.SHUT_WR)
	}
}

func (p *polledSocket) abort() { _ = unix.Shutdown(p.descriptor, unix.SHUT_RDWR) }
