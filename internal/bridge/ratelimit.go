package bridge

import (
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/splice"
)

const (
	// uploadChunkSize is the most that one stream sends before the next has its turn.
	uploadChunkSize = 16 << 10
	// uploadBurstDuration is the burst of a session's upload limit, as time at its rate.
	uploadBurstDuration = 100 * time.Millisecond
)

// applyRateLimits applies session_max_mbit to both directions, and fairShare, in bytes
// per second, to downloads. 0 means no limit.
func (s *ownedSession) applyRateLimits(fairShare float64) {
	uploadRate := s.node.settings.Load().SessionMaxMbit * 1e6 / 8
	downloadRate := uploadRate
	if fairShare > 0 && (downloadRate == 0 || fairShare < downloadRate) {
		downloadRate = fairShare
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.downloadRate != downloadRate {
		s.downloadRate = downloadRate
		s.session.SetRateLimit(downloadRate)
	}
	if limiter := s.uploadLimiter.Load(); uploadRate == 0 {
		s.uploadLimiter.Store(nil)
	} else if limiter == nil || limiter.Limit() != rate.Limit(uploadRate) {
		s.uploadLimiter.Store(rate.NewLimiter(rate.Limit(uploadRate), max(uploadChunkSize, int(uploadRate*uploadBurstDuration.Seconds()))))
	}
}

// exitStream is a stream that can write its bytes straight to a socket.
type exitStream interface {
	splice.Stream
	io.WriterTo
}

// limitedStream passes a client's bytes on no faster than its session's upload limit.
// The session's flow control then slows the client.
type limitedStream struct {
	exitStream
	owner *ownedSession
}

func (s limitedStream) WriteTo(output io.Writer) (int64, error) {
	return s.exitStream.WriteTo(limitedWriter{output, s.owner})
}

type limitedWriter struct {
	output io.Writer
	owner  *ownedSession
}

func (w limitedWriter) Write(data []byte) (totalCount int, _ error) {
	limiter := w.owner.uploadLimiter.Load()
	if limiter == nil {
		return w.output.Write(data)
	}
	for chunk := range slices.Chunk(data, uploadChunkSize) {
		// These bytes were acknowledged, so the end of their stream does not end the wait.
		if err := backoff.Sleep(w.owner.node.ctx, limiter.ReserveN(time.Now(), len(chunk)).Delay()); err != nil {
			return totalCount, err
		}
		count, err := w.output.Write(chunk)
		if totalCount += count; err != nil {
			return totalCount, err
		}
	}
	return totalCount, nil
}
