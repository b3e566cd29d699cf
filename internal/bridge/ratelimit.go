package bridge

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

const (
	// uploadChunkSize is the most that one stream sends before the next has its turn.
	uploadChunkSize = 16 << 10
	// uploadBurstDuration is the burst of a session's upload limit, as time at its rate.
	uploadBurstDuration = 100 * time.Millisecond
	// Writes of up to maxMessageSize go before uploads, within 1/messageRateDivisor of the upload limit.
	maxMessageSize     = 4 << 10
	messageRateDivisor = 4
	// While uploads wait, datagrams and messages together leave them 1/minUploadShareDivisor of the upload limit.
	minUploadShareDivisor = 5
	// Of that share, messages may take 1/minMessageShareDivisor of the upload limit while datagrams leave them nothing.
	minMessageShareDivisor = 100
)

// sharedLimiter is one rate for streams, which wait for it, and datagrams, which cannot. Waiting
// streams keep the bucket negative, so datagrams are admitted by a bucket of their own, and
// then charged to the streams'.
type sharedLimiter struct {
	*rate.Limiter
	datagrams *rate.Limiter
}

func newSharedLimiter(limit rate.Limit, burst int) *sharedLimiter {
	return &sharedLimiter{rate.NewLimiter(limit, burst), rate.NewLimiter(limit, burst)}
}

// allowImmediately takes count tokens for a datagram, ahead of the streams that wait.
func (l *sharedLimiter) allowImmediately(count int) bool {
	now := time.Now()
	return l.datagrams.AllowN(now, count) && l.ReserveN(now, count).OK()
}

// uploadLimiter adds a bucket for small writes, which would otherwise wait for a chunk of every upload.
type uploadLimiter struct {
	*sharedLimiter
	messages, guaranteedMessages *rate.Limiter
}

func newUploadLimiter(bytesPerSecond float64) *uploadLimiter {
	limit, burst := rate.Limit(bytesPerSecond), max(uploadChunkSize, int(bytesPerSecond*uploadBurstDuration.Seconds()))
	return &uploadLimiter{
		newSharedLimiter(limit, burst),
		rate.NewLimiter(limit/messageRateDivisor, uploadChunkSize), rate.NewLimiter(limit/minMessageShareDivisor, maxMessageSize),
	}
}

// addUploadShare returns the cost in the datagrams' bucket of size bytes that pass waiting uploads.
func addUploadShare(size int) int { return size + size/(minUploadShareDivisor-1) }

// allowDatagram is allowImmediately for size bytes, at a rate that lets the streams' bucket repay its debt.
func (l *uploadLimiter) allowDatagram(size int) bool {
	now, cost := time.Now(), size
	if l.TokensAt(now) < 0 {
		cost = addUploadShare(size)
	}
	return l.datagrams.AllowN(now, cost) && l.ReserveN(now, size).OK()
}

// reserveWrite charges size bytes to the streams' bucket, and returns how long their write must wait.
func (l *uploadLimiter) reserveWrite(size int) time.Duration {
	now := time.Now()
	delay := l.ReserveN(now, size).DelayFrom(now)
	if delay == 0 || size > maxMessageSize {
		return delay
	}
	// Messages can wait and datagrams cannot, so messages use only the upper half of the datagrams' bucket.
	hasSpareTokens := l.datagrams.TokensAt(now) >= float64(l.datagrams.Burst())/2
	if hasSpareTokens && l.messages.AllowN(now, size) {
		l.datagrams.ReserveN(now, addUploadShare(size))
		return 0
	}
	if l.guaranteedMessages.AllowN(now, size) {
		return 0
	}
	return delay
}

// applyRateLimits applies session_max_mbit to both directions, and fairShare, in bytes
// per second, to downloads. 0 means no limit.
func (s *ownedSession) applyRateLimits(fairShare float64) {
	uploadRate := s.owner.settings.Load().SessionMaxMbit * 1e6 / 8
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
	limiter := s.uploadLimiter.Load()
	if uploadRate == 0 {
		s.uploadLimiter.Store(nil)
	} else if limiter == nil || limiter.Limit() != rate.Limit(uploadRate) {
		s.uploadLimiter.Store(newUploadLimiter(uploadRate))
	}
}

// exitPacer is the splice.Pacer of a destination's socket. It passes a client's bytes on no
// faster than the session's upload limit, and the session's flow control then slows the client.
type exitPacer struct {
	readCoalescer
	owner *ownedSession
}

// ReserveDiscard holds the discarded bytes of all the session's streams to its download rate.
func (p *exitPacer) ReserveDiscard(size int) time.Duration {
	s := p.owner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.downloadRate == 0 {
		return 0
	}
	delay := max(time.Until(s.discardEndTime), 0) + time.Duration(float64(size)/s.downloadRate*float64(time.Second))
	s.discardEndTime = time.Now().Add(delay)
	return delay
}

func (p *exitPacer) GetMaxWriteSize() int {
	if p.owner.uploadLimiter.Load() == nil {
		return math.MaxInt
	}
	return uploadChunkSize
}

func (p *exitPacer) ReserveWrite(size int) (delay time.Duration, hasResumedReads bool) {
	if limiter := p.owner.uploadLimiter.Load(); limiter != nil {
		// size exceeds uploadChunkSize only if the limit was set after GetMaxWriteSize.
		delay = limiter.reserveWrite(min(size, uploadChunkSize))
	}
	return delay, p.recordClientBytes()
}
