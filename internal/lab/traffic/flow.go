package traffic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/lab/history"
	"pathfrost.org/pathfrost/internal/lab/payload"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
)

const (
	bufferSize = 32 << 10
	// Reads closer together than deliveryResolution are recorded as one delivery.
	deliveryResolution = time.Millisecond
)

// flow is one direction of a stream, shared by its sender and its receiver.
type flow struct {
	payload payload.Payload
	// onDelivery, if set, replaces record.Deliveries.
	onDelivery func(byteCount int64)
	// mutex guards the fields below.
	mutex     sync.Mutex
	record    history.Flow
	sentBytes int64
	// waitStart is when the receiver last had nothing pending or got a byte;
	// zero while nothing is pending.
	waitStart time.Time
}

// addPending notes that the receiver is owed byteCount more bytes, and returns their offset.
func (f *flow) addPending(byteCount int) (offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.waitStart.IsZero() {
		f.waitStart = time.Now()
	}
	offset = f.sentBytes
	f.sentBytes += int64(byteCount)
	return offset
}

// write sends the next byteCount bytes of the flow.
func (f *flow) write(writer io.Writer, buffer []byte, byteCount int) error {
	_, err := writer.Write(f.payload.Generate(buffer, f.addPending(byteCount), byteCount))
	return err
}

// send writes byteCount bytes in chunks, one per interval. Chunks that a blocked
// write delays are sent as soon as it returns. onWrite gets each chunk's due time.
func (f *flow) send(ctx context.Context, writer io.Writer, byteCount int64, chunkSize int, interval time.Duration, onWrite func(due time.Time)) error {
	buffer := make([]byte, 0, chunkSize+2*payload.SignatureSize)
	for due := time.Now(); byteCount > 0; due = due.Add(interval) {
		if backoff.Sleep(ctx, time.Until(due)) != nil {
			return ctx.Err()
		}
		size := min(int64(chunkSize), byteCount)
		onWrite(due)
		if err := f.write(writer, buffer, int(size)); err != nil {
			return err
		}
		byteCount -= size
	}
	return nil
}

// receive verifies the flow until it ends, calling onProgress with the total
// after each read. An end after ctx is done counts as a cancellation.
func (f *flow) receive(ctx context.Context, reader io.Reader, onProgress func(receivedBytes int64)) history.Ending {
	bufferSize := min(bufferSize, f.record.Size+payload.SignatureSize)
	buffer, scratch := make([]byte, bufferSize), make([]byte, bufferSize+2*payload.SignatureSize)
	for offset := int64(0); ; {
		size, err := reader.Read(buffer)
		expected := f.payload.Generate(scratch, offset, int(min(int64(size), f.record.Size-offset)))
		validSize := countEqualBytes(buffer[:size], expected)
		offset += int64(validSize)
		if validSize > 0 {
			f.addDelivery(int64(validSize))
			onProgress(offset)
		}
		switch {
		case validSize < size:
			return f.finish(history.Mismatched, f.payload.FindDisplacement(buffer[validSize:size], offset))
		case err == nil:
		case ctx.Err() != nil:
			return f.finish(history.Cancelled, 0)
		case errors.Is(err, io.EOF):
			return f.finish(history.CleanEOF, 0)
		default:
			return f.finish(history.Reset, 0)
		}
	}
}

func countEqualBytes(data, expected []byte) int {
	if bytes.HasPrefix(data, expected) {
		return len(expected)
	}
	count := 0
	for data[count] == expected[count] {
		count++
	}
	return count
}

func (f *flow) addDelivery(byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.endWaitLocked(now)
	f.record.ReceivedBytes += byteCount
	if f.record.ReceivedBytes < f.sentBytes {
		f.waitStart = now
	}
	if f.onDelivery != nil {
		f.onDelivery(byteCount)
	} else if count := len(f.record.Deliveries); count > 0 && now.Sub(f.record.Deliveries[count-1].Time) < deliveryResolution {
		f.record.Deliveries[count-1].ByteCount += byteCount
	} else {
		f.record.Deliveries = append(f.record.Deliveries, history.Delivery{Time: now, ByteCount: byteCount})
	}
}

func (f *flow) endWaitLocked(now time.Time) {
	if !f.waitStart.IsZero() {
		f.record.LongestWait, f.waitStart = max(f.record.LongestWait, now.Sub(f.waitStart)), time.Time{}
	}
}

func (f *flow) finish(ending history.Ending, displacement int64) history.Ending {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endWaitLocked(time.Now())
	f.record.Ending, f.record.Displacement = ending, displacement
	return ending
}
