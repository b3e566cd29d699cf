package bridge

import (
	"io"
	"net"
	"time"
)

// A destination that sends a steady flow in small segments costs a wake-up, four
// system calls and an acknowledgement for each. Such a flow is read at intervals
// instead. journal/bridge-cpu.md has the measurements.
const (
	// A flow qualifies after observationPeriod with no byte from the client, at
	// least minSegmentCount reads, and a rate between these bounds. Chat and audio
	// are slower, and faster flows fill their reads anyway.
	observationPeriod = time.Second
	minSegmentCount   = 20
	minCoalescedRate  = 16 << 10
	maxCoalescedRate  = 256 << 10
	// coalesceInterval is the most that a byte waits. All streams read at its
	// multiples, so that they share one wake-up.
	coalesceInterval = 100 * time.Millisecond
	// fullReadSize shows that the flow has outgrown maxCoalescedRate.
	fullReadSize = 32 << 10
)

// coalescingStream delays the next read of socket, as a splice.ReadPacer.
// Any byte from the client ends the delay, so a reply never waits.
type coalescingStream struct {
	exitStream
	socket net.Conn
	// clientSent has capacity 1.
	clientSent chan struct{}
	// The fields below belong to the one goroutine that calls WaitToRead.
	detector flowDetector
	timer    *time.Timer
}

func newCoalescingStream(stream exitStream, socket net.Conn) *coalescingStream {
	return &coalescingStream{exitStream: stream, socket: socket, clientSent: make(chan struct{}, 1)}
}

func (s *coalescingStream) WaitToRead(lastReadSize int) {
	now := time.Now()
	select {
	case <-s.clientSent:
		s.detector = flowDetector{}
	default:
	}
	if s.detector.addRead(now, lastReadSize) {
		s.waitForSegments(now.Truncate(coalesceInterval).Add(coalesceInterval).Sub(now))
	}
}

func (s *coalescingStream) waitForSegments(delay time.Duration) {
	// Without the low-water mark each segment would still wake the network poller.
	setReceiveLowWater(s.socket, fullReadSize)
	defer setReceiveLowWater(s.socket, 1)
	if s.timer == nil {
		s.timer = time.NewTimer(delay)
	} else {
		s.timer.Reset(delay)
	}
	select {
	case <-s.timer.C:
	case <-s.clientSent:
		s.detector = flowDetector{}
	}
}

func (s *coalescingStream) WriteTo(output io.Writer) (int64, error) {
	return s.exitStream.WriteTo(notifyingWriter{output, s.clientSent})
}

type notifyingWriter struct {
	io.Writer
	wrote chan<- struct{}
}

func (w notifyingWriter) Write(data []byte) (int, error) {
	select {
	case w.wrote <- struct{}{}:
	default:
	}
	return w.Writer.Write(data)
}

// flowDetector recognizes a steady flow of small segments. The zero value has seen none.
type flowDetector struct {
	periodStart          time.Time
	readCount, byteCount int
	isSteady             bool
}

// addRead reports whether the next read should wait.
func (d *flowDetector) addRead(now time.Time, size int) bool {
	if d.periodStart.IsZero() || size >= fullReadSize {
		*d = flowDetector{periodStart: now}
		return false
	}
	d.readCount++
	d.byteCount += size
	if elapsed := now.Sub(d.periodStart); elapsed >= observationPeriod {
		rate := float64(d.byteCount) / elapsed.Seconds()
		isSteady := (d.isSteady || d.readCount >= minSegmentCount) && rate >= minCoalescedRate && rate <= maxCoalescedRate
		*d = flowDetector{periodStart: now, isSteady: isSteady}
	}
	return d.isSteady
}
