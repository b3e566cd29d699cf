//go:build !linux

package longpoll

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

// driver reads each HTTP/1.1 connection in a goroutine of its own.
type driver struct{ ctx context.Context }

func startDriver(ctx context.Context, _ *sync.WaitGroup) (*driver, error) { return &driver{ctx}, nil }

// adopt serves conn, whose first bytes are in input, until it ends.
func (d *driver) adopt(s *server, conn net.Conn, input []byte) {
	c := &http1Connection{}
	s.initConnection(c, conn, blockingSocket{conn})
	defer conn.Close()
	defer c.handleClose()
	defer context.AfterFunc(d.ctx, c.socket.abort)()
	size, err := len(input), conn.SetReadDeadline(time.Time{})
	for input = input[:cap(input)]; err == nil; size, err = conn.Read(input) {
		c.handleInput(input[:size])
	}
}

type blockingSocket struct{ net.Conn }

func (b blockingSocket) send(data []byte, isLast bool) {
	data = bytes.Clone(data)
	go func() {
		if _, err := b.Write(data); err != nil || isLast {
			b.abort()
		}
	}()
}

func (b blockingSocket) abort() { _ = b.Close() }
