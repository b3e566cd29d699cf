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
	"pathfrost.org/pathfrost/internal/lab/payload"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

// Request describes one stream. The application sends UpBytes, then the origin
// sends DownBytes and closes.
type Request struct {
	Label              string
	UpBytes, DownBytes int64
	// ChunkSize and Interval pace both senders; zero values mean full speed.
	ChunkSize int
	Interval  time.Duration
	// IsEcho makes each chunk a message that the origin answers at once with as
	// many bytes. Pacing starts at the first reply, which is not timed.
	IsEcho bool
	// OnDelivery, if set, receives the size of each verified read at either end. The history then has no deliveries.
	OnDelivery func(byteCount int64)
	// OnChunk, if set, receives the latency of each chunk that the application has verified:
	// since the write of a message, or since the time at which a download's chunk was due.
	OnChunk func(latency time.Duration)
}

type stream struct {
	// ctx is the application's: what either end sees after it is done is a cancellation.
	ctx      context.Context
	request  Request
	record   history.Stream
	up, down flow
	chunks   chunkTimer
	// isClaimed is guarded by Origin.mutex.
	isClaimed bool
}

func newStream(ctx context.Context, id uint64, client string, request Request) *stream {
	request.ChunkSize = cmp.Or(request.ChunkSize, int(min(bufferSize, max(request.UpBytes, request.DownBytes))))
	s := &stream{ctx: ctx, request: request, record: history.Stream{ID: id, Client: client, Label: request.Label, Start: time.Now()}}
	s.up.payload, s.up.record.Size = payload.New(id, true), request.UpBytes
	s.down.payload, s.down.record.Size = payload.New(id, false), request.DownBytes
	s.up.onDelivery, s.down.onDelivery = request.OnDelivery, request.OnDelivery
	s.chunks.chunkSize, s.chunks.onChunk = int64(request.ChunkSize), request.OnChunk
	return s
}

// errorSharingConn hands the error of a failed write to the reader. The kernel reports
// a reset once, so after a write has consumed it, a read would see a clean EOF.
type errorSharingConn struct {
	net.Conn
	// writeMutex guards writeError, and is held during a write.
	writeMutex sync.Mutex
	writeError error
}

func (c *errorSharingConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	size, err := c.Conn.Write(data)
	if errors.Is(err, syscall.ECONNRESET) {
		c.writeError = err
	}
	return size, err
}

func (c *errorSharingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		// Nothing is sent after the peer's EOF; the deadline ends a blocked write.
		_ = c.SetWriteDeadline(time.Now())
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		err = cmp.Or(c.writeError, err)
	}
	return size, err
}

// exchange receives one flow on conn while send runs, and closes conn: cleanly
// after a clean EOF, and otherwise with a reset.
func exchange(ctx context.Context, conn *errorSharingConn, incoming *flow, onProgress func(int64), send func(context.Context)) history.Ending {
	sendContext, stopSending := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() { send(sendContext) })
	defer context.AfterFunc(ctx, func() { resetConnection(conn.Conn) })()
	ending := incoming.receive(ctx, conn, onProgress)
	stopSending()
	if ending == history.CleanEOF {
		_ = conn.Close()
	}
	resetConnection(conn.Conn)
	sender.Wait()
	return ending
}

// serve is the origin's end. Send errors are ignored here and in run, because
// the receiving side of the same socket records them.
func (s *stream) serve(ctx context.Context, socket *net.TCPConn) {
	conn := &errorSharingConn{Conn: socket}
	requestReceived := make(chan struct{})
	var echoedBytes int64
	onProgress := func(receivedBytes int64) {
		if s.request.IsEcho {
			_ = s.down.write(conn, nil, int(receivedBytes-echoedBytes))
			echoedBytes = receivedBytes
		}
		if receivedBytes == s.request.UpBytes {
			close(requestReceived)
		}
	}
	if s.request.UpBytes == 0 {
		close(requestReceived)
	}
	exchange(ctx, conn, &s.up, onProgress, func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-requestReceived:
			if s.down.send(ctx, conn, s.request.DownBytes-echoedBytes, s.request.ChunkSize, s.request.Interval, s.chunks.startChunk) == nil {
				_ = socket.CloseWrite()
			}
		}
	})
}

// run is the application's end. It reports whether the whole reply arrived.
func (s *stream) run(socket net.Conn) bool {
	conn := &errorSharingConn{Conn: socket}
	s.record.Opened = time.Now()
	if s.request.UpBytes == 0 || s.request.IsEcho {
		s.down.addPending(0)
	}
	firstReply := make(chan struct{})
	var pacingStart time.Time
	var replyTimes []time.Time
	onProgress := func(receivedBytes int64) {
		s.chunks.endChunks(receivedBytes)
		for s.request.IsEcho && int64(len(replyTimes)) < receivedBytes/int64(s.request.ChunkSize) {
			if replyTimes = append(replyTimes, time.Now()); len(replyTimes) == 1 {
				close(firstReply)
			}
		}
	}
	exchange(s.ctx, conn, &s.down, onProgress, func(ctx context.Context) {
		_, _ = conn.Write(binary.BigEndian.AppendUint64(nil, s.record.ID))
		remainingBytes, onWrite := s.request.UpBytes, func(time.Time) {}
		if s.request.IsEcho {
			onWrite = func(time.Time) { s.chunks.startChunk(time.Now()) }
			s.chunks.startChunk(time.Now())
			_ = s.up.write(conn, nil, s.request.ChunkSize)
			remainingBytes -= int64(s.request.ChunkSize)
			select {
			case <-ctx.Done():
				return
			case <-firstReply:
			}
			pacingStart = time.Now().Add(s.request.Interval)
			_ = backoff.Sleep(ctx, s.request.Interval)
		}
		_ = s.up.send(ctx, conn, remainingBytes, s.request.ChunkSize, s.request.Interval, onWrite)
	})
	if !pacingStart.IsZero() {
		s.recordMessages(pacingStart, replyTimes[1:])
	}
	return s.down.record.IsComplete()
}

// recordMessages times each message from when it was due and not from when the
// socket took it, so that back pressure counts as latency.
func (s *stream) recordMessages(pacingStart time.Time, replyTimes []time.Time) {
	messageCount, now := int(s.request.UpBytes)/s.request.ChunkSize-1, time.Now()
	for index, sent := 0, pacingStart; index < messageCount && sent.Before(now); index, sent = index+1, sent.Add(s.request.Interval) {
		message := history.Message{Sent: sent}
		if index < len(replyTimes) {
			message.Replied = replyTimes[index]
		}
		s.record.Messages = append(s.record.Messages, message)
	}
}
