package bridge

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/faketime"
)

func TestWaitingUploadDoesNotStarveDatagrams(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		const bytesPerSecond, datagramSize, datagramCount, duration = 250_000, 1000, 500, 10 * time.Second
		limiter, uploadedBytes := newSharedLimiter(bytesPerSecond, uploadChunkSize), make(chan int)
		go func() {
			total := 0
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); total += uploadChunkSize {
				time.Sleep(limiter.ReserveN(time.Now(), uploadChunkSize).Delay())
			}
			uploadedBytes <- total
		}()
		droppedCount := 0
		for range datagramCount {
			time.Sleep(duration / datagramCount)
			if !limiter.allowImmediately(datagramSize) {
				droppedCount++
			}
		}
		if total := <-uploadedBytes + datagramCount*datagramSize; droppedCount > 0 || float64(total) > 1.02*bytesPerSecond*duration.Seconds() {
			t.Errorf("%d datagrams were dropped, and %d bytes passed in %v at a limit of %d a second", droppedCount, total, duration, bytesPerSecond)
		}
		if !limiter.allowImmediately(uploadChunkSize/2) || limiter.allowImmediately(uploadChunkSize) {
			t.Error("expected datagrams to pass only within the burst")
		}
	})
}

// startWriters has streamCount streams write size bytes at a time for duration. waitForTotal returns the written bytes.
func startWriters(limiter *uploadLimiter, streamCount, size int, duration time.Duration) (waitForTotal func() int) {
	var writers sync.WaitGroup
	var total atomic.Int64
	deadline := time.Now().Add(duration)
	for range streamCount {
		writers.Go(func() {
			for time.Sleep(limiter.reserveWrite(size)); time.Now().Before(deadline); time.Sleep(limiter.reserveWrite(size)) {
				total.Add(int64(size))
			}
		})
	}
	return func() int {
		writers.Wait()
		return int(total.Load())
	}
}

func TestDefaultSettingsBoundAFloodOfDatagrams(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.newClient().addPath("bridge-1")
	limiter := c.nodes["bridge-1"].owner.sessions.listSessions()[0].uploadLimiter.Load()
	if limiter == nil {
		t.Fatal("a session has no upload limit by default")
	}
	const datagramSize = 60_000
	startTime, byteCount := time.Now(), 0
	for range 10_000 {
		if limiter.allowDatagram(datagramSize) {
			byteCount += datagramSize
		}
	}
	if limit := defaultSessionMbit * 1e6 / 8 * (time.Since(startTime) + uploadBurstDuration).Seconds(); float64(byteCount) > limit {
		t.Errorf("%d bytes passed, expected at most %.0f", byteCount, limit)
	}
}

func TestWaitingUploadsDoNotDelayMessages(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		limiter := newUploadLimiter(125_000)
		defer startWriters(limiter, 125, uploadChunkSize, time.Minute)()
		for range 500 {
			time.Sleep(100 * time.Millisecond)
			if delay := limiter.reserveWrite(2000); delay > 0 {
				t.Fatalf("a write of 2000 bytes waits %v, expected no delay", delay)
			}
		}
	})
}

func TestMessagesNeitherExceedTheUploadLimitNorStarveUploads(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		const bytesPerMinute = 60 * 125_000
		limiter := newUploadLimiter(bytesPerMinute / 60)
		waitForUploads, waitForMessages := startWriters(limiter, 8, uploadChunkSize, time.Minute), startWriters(limiter, 8, maxMessageSize, time.Minute)
		uploadBytes, messageBytes := waitForUploads(), waitForMessages()
		if uploadBytes+messageBytes > bytesPerMinute*1.02 || uploadBytes < bytesPerMinute/2 {
			t.Errorf("uploads wrote %d bytes and messages %d, expected at most %d in all and half of that for uploads", uploadBytes, messageBytes, bytesPerMinute)
		}
	})
}

func TestDatagramsAtTheUploadLimitLeaveNoDebt(t *testing.T) {
	for _, writeSize := range []int{1000, uploadChunkSize} {
		faketime.RunTest(t, func(t *testing.T) {
			const bytesPerMinute = 60 * 125_000
			limiter := newUploadLimiter(bytesPerMinute / 60)
			waitForTotal, datagramBytes := startWriters(limiter, 8, writeSize, time.Minute), 0
			for range time.Minute / (5 * time.Millisecond) {
				time.Sleep(5 * time.Millisecond)
				if limiter.allowDatagram(1000) {
					datagramBytes += 1000
				}
			}
			delay := limiter.reserveWrite(uploadChunkSize)
			if totalBytes := datagramBytes + waitForTotal(); totalBytes > bytesPerMinute*1.1 || datagramBytes < bytesPerMinute/2 || delay > 6*time.Second {
				t.Errorf("writeSize %d: %d bytes passed, %d of them in datagrams, and the next write waits %v; expected at most 110%% of %d, at least 50%% and at most 6 s",
					writeSize, totalBytes, datagramBytes, delay, bytesPerMinute)
			}
		})
	}
}

func TestMessagesDoNotDisplaceDatagrams(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		const interval = 10 * time.Millisecond
		limiter := newUploadLimiter(125_000)
		defer startWriters(limiter, 8, 1000, time.Minute)()
		for index := range int(time.Minute / interval) {
			time.Sleep(interval)
			if !limiter.allowDatagram(875) {
				t.Fatalf("datagram %d was dropped, expected no loss at 70%% of the limit", index)
			}
		}
	})
}

func TestUploadsDoNotDelayMessagesBesideDatagramsNearTheLimit(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		const datagramInterval, datagramSize, datagramsPerMessage, messageSize = 10 * time.Millisecond, 1125, 50, 100
		limiter, maxDelay := newUploadLimiter(125_000), time.Duration(0)
		defer startWriters(limiter, 6, uploadChunkSize, time.Minute)()
		for index := 1; index <= int(time.Minute/datagramInterval); index++ {
			time.Sleep(datagramInterval)
			limiter.allowDatagram(datagramSize)
			if index%datagramsPerMessage == 0 {
				maxDelay = max(maxDelay, limiter.reserveWrite(messageSize))
			}
		}
		if maxDelay > time.Second {
			t.Errorf("a write of %d bytes waits %v beside datagrams at 90%% of the limit, expected at most 1s", messageSize, maxDelay)
		}
	})
}
