package tuning

import (
	"math"
	"net"
	"sync"
	"time"
)

// journal/receive-windows.md has the measurements.
const (
	// maxUnsentBytes makes writes follow a slow reader closely. Otherwise the kernel queues
	// megabytes and wakes the writer only after a third of them, which can take minutes.
	maxUnsentBytes = 128 << 10
	// maxReadAheadBytes is how much a reader can take while its TCP window stays zero: Linux
	// reopens it once 1/16 of the receive buffer is free, and grows that buffer to 32 MiB.
	maxReadAheadBytes = 2 << 20
	// ReadAheadInterval is the time in which a reader of 2 kB/s takes a write of 32 KiB.
	ReadAheadInterval = 16 * time.Second
	// flushBufferSize is a local socket's send buffer at a stop. After small packets the kernel's can be 60 kB.
	flushBufferSize = 1 << 20
	// localSegmentSize is that of a real link. Linux sizes an application's buffers in segments,
	// so with loopback's 64 KiB they would hold megabytes, or minutes of a slow stream.
	localSegmentSize = 1400
)

// SendOptions describes the peer of a SendLimiter.
type SendOptions struct {
	// IsLocal is set if the peer is an application, which is usually on this host.
	IsLocal bool
	// ReadsAhead lets the kernel queue maxReadAheadBytes for a peer that seems to have stopped reading.
	ReadsAhead bool
}

// SendLimiter bounds the unsent bytes of a socket. It is safe for concurrent use.
type SendLimiter struct {
	socket            *net.TCPConn
	isLocal           bool
	readAheadInterval time.Duration

	// mutex guards the fields below. isFlushing removes unsentLimit.
	mutex       sync.Mutex
	isFlushing  bool
	unsentLimit int
	burst       burstMeter
}

// NewSendLimiter limits socket, also for writes that bypass Write.
func NewSendLimiter(socket *net.TCPConn, options SendOptions) *SendLimiter {
	l := &SendLimiter{socket: socket, isLocal: options.IsLocal, readAheadInterval: math.MaxInt64}
	if options.ReadsAhead {
		l.readAheadInterval = ReadAheadInterval
	}
	l.limitUnsentBytes(maxUnsentBytes)
	return l
}

// Write waits for the peer's window only for readAheadInterval, unless maxReadAheadBytes are unsent.
// The stream's sender would otherwise see no progress for minutes, and its kernel would reset it.
func (l *SendLimiter) Write(data []byte) (int, error) {
	write, unsentLimit := (*net.TCPConn).Write, maxUnsentBytes
	if l.needsSmallPackets(len(data)) {
		write, unsentLimit = writeSmallPackets, smallPacketUnsentLimit
	}
	l.limitUnsentBytes(unsentLimit)
	var raising sync.WaitGroup
	raising.Add(1)
	timer := time.AfterFunc(l.readAheadInterval, func() {
		defer raising.Done()
		l.limitUnsentBytes(2 * maxReadAheadBytes)
	})
	count, err := write(l.socket, data)
	if !timer.Stop() {
		raising.Wait()
		l.limitUnsentBytes(unsentLimit)
	}
	return count, err
}

// needsSmallPackets counts a write of size bytes, and reports whether its reader is local and may be slow.
func (l *SendLimiter) needsSmallPackets(size int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.burst.addBytes(time.Now(), size)
	return l.isLocal && !l.isFlushing && !l.burst.isFast()
}

func (l *SendLimiter) limitUnsentBytes(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isFlushing && size != l.unsentLimit {
		l.unsentLimit = size
		setUnsentLimit(l.socket, size)
	}
}

// StartFlush lets writes fill the kernel's send buffer, which outlives the process.
func (l *SendLimiter) StartFlush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFlushing = true
	if l.isLocal {
		growSendBuffer(l.socket, flushBufferSize)
	}
	setUnsentLimit(l.socket, math.MaxInt32)
}
