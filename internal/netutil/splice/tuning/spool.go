package tuning

import (
	"errors"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
)

const (
	// The origin's writer is woken once in wakePeriodCount periods, which is below nginx's send timeout of 60 s.
	spoolPeriod     = 5 * time.Second
	wakePeriodCount = 10
	// wakeWindowCount is a third of the origin's send buffer in windows, which is 5 for BBR, plus a margin.
	wakeWindowCount = 6
	// minWakeBytes is that third for minWindow and a near BBR origin. It is less than a reader of 32 kbit/s takes.
	minWakeBytes = 190_000
	// maxWakeBytes is a third of the default tcp_wmem of 4 MiB, plus a margin for the steps of the window.
	maxWakeBytes = 1_600_000
	// A spool grows only while its stream has taken minProgressBytes in progressPeriodCount periods. That
	// exceeds what a SendLimiter reads ahead of a paused application, whose origin times out over direct TCP too.
	progressPeriodCount = 12
	minProgressBytes    = 140_000
	spoolBlockSize      = 32 << 10
)

// Spool reads a socket ahead of a slow stream, at the lowest rate that keeps the origin writing.
// It is not safe for concurrent use.
type Spool struct {
	share      *SpoolShare
	readSocket func([]byte) (int, error)
	// blocks have a capacity of spoolBlockSize, and offset bytes of the first have been read.
	blocks [][]byte
	offset int
	// err is the socket's error, which follows blocks.
	err error
	// periodBytes were read in the period that ends at periodEnd. dueBytes is the shortfall of the one before.
	periodEnd             time.Time
	periodBytes, dueBytes int
	// takenBytes has what the stream took in each recent period, and the current one at periodIndex.
	takenBytes  [progressPeriodCount + 1]int32
	periodIndex int
}

// NewSpool returns an empty spool. readSocket must not block, and returns eventloop.ErrWouldBlock instead.
func NewSpool(share *SpoolShare, readSocket func([]byte) (int, error)) *Spool {
	return &Spool{share: share, readSocket: readSocket}
}

// IsEmpty reports whether the next Read would read the socket.
func (s *Spool) IsEmpty() bool { return len(s.blocks) == 0 && s.err == nil }

// Read returns the spooled bytes, and then those of the socket.
func (s *Spool) Read(buffer []byte) (size int, err error) {
	for size == 0 && len(s.blocks) > 0 {
		size = copy(buffer, s.blocks[0][s.offset:])
		if s.offset += size; s.offset == len(s.blocks[0]) {
			s.releaseFirstBlock()
		}
	}
	if size > 0 {
		return size, nil
	} else if s.err != nil {
		return 0, s.err
	}
	size, err = s.readSocket(buffer)
	s.periodBytes = min(s.periodBytes+size, maxWakeBytes)
	return size, err
}

// RecordProgress counts size bytes that the stream has taken.
func (s *Spool) RecordProgress(size int) {
	s.takenBytes[s.periodIndex] = min(s.takenBytes[s.periodIndex]+int32(size), minProgressBytes)
}

// Fill runs whenever the stream has no room. window is ReceiveLimiter.GetWindow. Fill returns
// when it must run again if the stream stays blocked.
func (s *Spool) Fill(now time.Time, window int) (nextTime time.Time) {
	if !now.Before(s.periodEnd) {
		s.startPeriod(now, min(max(wakeWindowCount*window, minWakeBytes), maxWakeBytes))
	}
	for s.dueBytes > 0 && s.err == nil {
		if !s.reserveSpace(window > initialWindow) {
			s.dueBytes = 0
			break
		}
		block := &s.blocks[len(s.blocks)-1]
		size, err := s.readSocket((*block)[len(*block):min(len(*block)+s.dueBytes, spoolBlockSize)])
		if errors.Is(err, eventloop.ErrWouldBlock) {
			break
		}
		*block, s.dueBytes, s.err = (*block)[:len(*block)+size], s.dueBytes-size, err
	}
	return s.periodEnd
}

func (s *Spool) startPeriod(now time.Time, wakeBytes int) {
	s.dueBytes = 0
	if now.Sub(s.periodEnd) >= spoolPeriod {
		// The stream had room for a whole period, so its reader has not paused.
		s.RecordProgress(minProgressBytes)
	} else if s.isProgressing() {
		s.dueBytes = wakeBytes/wakePeriodCount - s.periodBytes
	}
	s.periodEnd, s.periodBytes, s.periodIndex = now.Add(spoolPeriod), 0, (s.periodIndex+1)%len(s.takenBytes)
	s.takenBytes[s.periodIndex] = 0
}

func (s *Spool) isProgressing() bool {
	var total int32
	for index, size := range s.takenBytes {
		if index != (s.periodIndex+1)%len(s.takenBytes) {
			total += size
		}
	}
	return total >= minProgressBytes
}

// reserveSpace reports whether the last block has room, and adds one if necessary.
func (s *Spool) reserveSpace(hasWindowGrown bool) bool {
	if len(s.blocks) > 0 && len(s.blocks[len(s.blocks)-1]) < spoolBlockSize {
		return true
	}
	if !s.share.reserveBlock(hasWindowGrown) {
		return false
	}
	s.blocks = append(s.blocks, make([]byte, 0, spoolBlockSize))
	return true
}

// Discard frees the spool. Further reads return err, which must not be nil.
func (s *Spool) Discard(err error) {
	for s.err = err; len(s.blocks) > 0; {
		s.releaseFirstBlock()
	}
}

func (s *Spool) releaseFirstBlock() {
	s.share.releaseBlock()
	s.blocks[0] = nil
	s.blocks, s.offset = s.blocks[1:], 0
}
