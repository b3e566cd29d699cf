// Package traffic generates application traffic and verifies every byte of it.
//
// Both ends of a stream run in one process and share one record: the application
// end dials through the system under test and sends an 8-byte stream ID, and the
// Origin finds the rest of the request by that ID.
package traffic

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
)

// acceptRetryDelay is the wait for a free descriptor, which a host with a thousand clients can lack for a moment.
const acceptRetryDelay = 10 * time.Millisecond

// Origin is the far end of every stream, and keeps their records.
type Origin struct {
	listener net.Listener
	ctx      context.Context
	cancel   context.CancelFunc
	handlers sync.WaitGroup

	// mutex guards the fields below.
	mutex                  sync.Mutex
	streams                []*stream // A stream's ID is its index plus 1.
	unknownConnectionCount int
}

// NewOrigin serves TCP listener until Close.
func NewOrigin(listener net.Listener) *Origin {
	origin := &Origin{listener: listener}
	origin.ctx, origin.cancel = context.WithCancel(context.Background())
	origin.handlers.Go(func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, syscall.EMFILE) {
				time.Sleep(acceptRetryDelay)
				continue
			} else if err != nil {
				return
			}
			origin.handlers.Go(func() { origin.handleConnection(conn.(*net.TCPConn)) })
		}
	})
	return origin
}

// Close stops the origin and returns the history of its streams. Every call of
// Application.RunStream must have returned.
func (o *Origin) Close() history.History {
	o.cancel()
	_ = o.listener.Close()
	o.handlers.Wait()
	result := history.History{UnknownConnectionCount: o.unknownConnectionCount}
	for _, stream := range o.streams {
		stream.record.Up, stream.record.Down = stream.up.record, stream.down.record
		result.Streams = append(result.Streams, stream.record)
	}
	return result
}

func (o *Origin) addStream(ctx context.Context, client string, request Request) *stream {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.streams = append(o.streams, newStream(ctx, uint64(len(o.streams)+1), client, request))
	return o.streams[len(o.streams)-1]
}

// claimStream returns nil, and counts the connection, unless id names a stream
// that has no connection yet.
func (o *Origin) claimStream(id uint64) *stream {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if id == 0 || id > uint64(len(o.streams)) || o.streams[id-1].isClaimed {
		o.unknownConnectionCount++
		return nil
	}
	o.streams[id-1].isClaimed = true
	return o.streams[id-1]
}

func (o *Origin) handleConnection(conn *net.TCPConn) {
	defer context.AfterFunc(o.ctx, func() { resetConnection(conn) })()
	defer resetConnection(conn)
	var header [8]byte
	if _, err := io.ReadFull(conn, header[:]); err != nil {
		return
	}
	if stream := o.claimStream(binary.BigEndian.Uint64(header[:])); stream != nil {
		ctx, cancel := context.WithCancel(stream.ctx)
		defer cancel()
		defer context.AfterFunc(o.ctx, cancel)()
		stream.serve(childContext{ctx, stream.ctx}, conn)
	}
}

// resetConnection closes conn, and sends RST if it is an open TCP socket.
func resetConnection(conn net.Conn) {
	if socket, isSocket := conn.(*net.TCPConn); isSocket {
		_ = socket.SetLinger(0)
	}
	_ = conn.Close()
}

// childContext reports its parent's end at once. A parent cancels its children one by one,
// so the application's reset can otherwise arrive first, and count as a broken stream.
type childContext struct {
	context.Context
	parent context.Context
}

func (c childContext) Err() error { return cmp.Or(c.parent.Err(), c.Context.Err()) }
