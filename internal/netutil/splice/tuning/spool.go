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
	// A slow reader's progress comes in steps, and so falls below that at times. The origin gets graceBytes more,
	// and the reservation lasts for another progressPeriodCount periods.
	graceBytes     = 256 << 10
	spoolBlockSize = 32 << 10
	// maxFileBytes is the largest response that a reservation covers.
	maxFileBytes = 50_000_000
	// After settledPeriodCount periods the buffers towards the application are full, so the stream's rate is the
	// reader's. The reservation then covers a fall to 1/slowdownDivisor of that rate.
	settledPeriodCount = 2 * progressPeriodCount
	slowdownDivisor    = 2
	// maxOverflowBytes is how far the overflow of a socket may run ahead of the stream's progress.
	maxOverflowBytes = 2 << 20
)

// getWakeBytes returns how much the exit must read to wake the writer of an origin that has used window.
func getWakeBytes(window int) int {
	return min(max(wakeWindowCount*window, minWakeBytes), maxWakeBytes)
}

// getSpoolBytes returns the largest spool of a stream that reads wakeBytes while its reader takes takenBytes.
func getSpoolBytes(wakeBytes, takenBytes int) int64 {
	return max(0, maxFileBytes*int64(wakeBytes-takenBytes)/int64(wakeBytes))
}

// Spool reads a socket ahead of a slow stream, at the lowest rate that keeps the origin writing.
// It is not safe for concurrent use.
type Spool struct {
	account          *SpoolAccount
	readSocket       func([]byte) (int, error)
	requestPeerSpool func(size int) bool
	// Of the bytes requested of the peer, the stream has yet to take pendingBytes and to deliver undeliveredBytes.
	pendingBytes, undeliveredBytes int
	// blocks have a capacity of spoolBlockSize, and offset bytes of the first have been read.
	blocks [][]byte
	offset int
	// err is the socket's error, which follows blocks.
	err error
	// periodBytes were read in the period that ends at periodEnd. dueBytes is the shortfall of the one before.
	periodEnd             time.Time
	periodBytes, dueBytes int
	// takenBytes has what the stream delivered in each recent period, in a ring whose current index follows periodCount.
	takenBytes  [progressPeriodCount + 1]int32
	periodCount int
	// pausedPeriodCount consecutive periods have started without minProgressBytes.
	pausedPeriodCount int
	// overflowBytes were read for Backlog.overflowBytes, less the stream's progress since.
	overflowBytes int
}

// NewSpool returns an empty spool. readSocket must not block, and returns eventloop.ErrWouldBlock instead.
// requestPeerSpool asks the client to make room for size more bytes, and reports whether the request was sent.
func NewSpool(account *SpoolAccount, readSocket func([]byte) (int, error), requestPeerSpool func(size int) bool) *Spool {
	return &Spool{account: account, readSocket: readSocket, requestPeerSpool: requestPeerSpool}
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

// RecordWrite counts size bytes that the stream has taken.
func (s *Spool) RecordWrite(size int) { s.pendingBytes -= min(size, s.pendingBytes) }

// RecordProgress counts size bytes that the peer has acknowledged. Those that it has spooled are not the reader's progress.
func (s *Spool) RecordProgress(size int) {
	movedSize := min(size, s.undeliveredBytes)
	s.undeliveredBytes -= movedSize
	s.pendingBytes = min(s.pendingBytes, s.undeliveredBytes)
	s.addTakenBytes(size - movedSize)
	s.overflowBytes = max(s.overflowBytes-(size-movedSize), 0)
}

func (s *Spool) addTakenBytes(size int) {
	current := &s.takenBytes[s.periodCount%len(s.takenBytes)]
	*current = min(*current+int32(min(size, maxWakeBytes)), maxWakeBytes)
}

// WasRecentlyBlocked reports whether Fill has run in this period or the one before.
func (s *Spool) WasRecentlyBlocked(now time.Time) bool { return now.Sub(s.periodEnd) < spoolPeriod }

// Fill runs whenever the stream has no room. backlog is from ReceiveLimiter.CheckBacklog. Fill returns
// when it must run again if the stream stays blocked.
func (s *Spool) Fill(now time.Time, backlog Backlog) (nextTime time.Time) {
	if !now.Before(s.periodEnd) {
		s.startPeriod(now, backlog.getWakeBytes())
	}
	if size := min(backlog.overflowBytes-s.dueBytes, maxOverflowBytes-s.overflowBytes); size > 0 {
		s.dueBytes, s.overflowBytes = s.dueBytes+size, s.overflowBytes+size
	}
	hasSpace := true
	for s.dueBytes > 0 && s.err == nil {
		// A spool that can grow for good leaves the smoothing memory to others, once it has enough for a transit.
		isLarge := backlog.window >= burstWindow || backlog.getWakeBytes() > minWakeBytes && len(s.blocks)*spoolBlockSize >= transitBytes
		if hasSpace = s.ensureSpace(isLarge); !hasSpace {
			break
		}
		block := &s.blocks[len(s.blocks)-1]
		size, err := s.readSocket((*block)[len(*block):min(len(*block)+s.dueBytes, spoolBlockSize)])
		if errors.Is(err, eventloop.ErrWouldBlock) {
			break
		}
		*block, s.dueBytes, s.err = (*block)[:len(*block)+size], s.dueBytes-size, err
	}
	if size := s.account.vacateTransit(s.pendingBytes); size > 0 {
		s.moveToPeer(size)
	}
	if !hasSpace && s.pendingBytes == 0 {
		if !s.bypassNode() {
			s.account.share.budget.handleRefusal()
		}
		s.dueBytes = 0
	}
	return s.periodEnd
}

func (s *Spool) moveToPeer(size int) (isRequested bool) {
	if isRequested = s.requestPeerSpool(size); isRequested {
		s.pendingBytes, s.undeliveredBytes = s.pendingBytes+size, s.undeliveredBytes+size
	}
	return isRequested
}

// bypassNode lets the stream itself read dueBytes for the peer's spool, which needs no transit memory.
// The spooled bytes precede them, so they must be few.
func (s *Spool) bypassNode() bool {
	spooledBytes := s.countSpooledBytes()
	if spooledBytes >= transitBytes || !s.account.share.hasPeerSpace(int64(spooledBytes+s.dueBytes)) || !s.moveToPeer(spooledBytes+s.dueBytes) {
		return false
	}
	s.periodBytes -= s.dueBytes // They belong to the last period.
	return true
}

func (s *Spool) countSpooledBytes() int {
	if len(s.blocks) == 0 {
		return 0
	}
	return (len(s.blocks)-1)*spoolBlockSize + len(s.blocks[len(s.blocks)-1]) - s.offset
}

func (s *Spool) startPeriod(now time.Time, wakeBytes int) {
	if s.dueBytes > 0 && s.pendingBytes > 0 {
		s.account.share.budget.handleRefusal() // The peer's link was too slow.
	}
	periodTarget, pausedPeriodCount := wakeBytes/wakePeriodCount, s.pausedPeriodCount+1
	s.dueBytes, s.pausedPeriodCount = 0, 0
	switch takenBytes := s.countTakenBytes(); {
	case !s.WasRecentlyBlocked(now):
		// The stream had room for a whole period, so its reader has not paused.
		s.addTakenBytes(minProgressBytes)
	case takenBytes < minProgressBytes:
		if s.pausedPeriodCount = pausedPeriodCount; pausedPeriodCount <= graceBytes/periodTarget {
			s.dueBytes = max(periodTarget-s.periodBytes, 0)
		} else if pausedPeriodCount > progressPeriodCount {
			s.account.limitReservation(0)
		}
	default:
		s.dueBytes = max(periodTarget-s.periodBytes, 0)
		if s.periodCount >= settledPeriodCount {
			s.account.limitReservation(getSpoolBytes(wakeBytes, takenBytes*wakePeriodCount/progressPeriodCount/slowdownDivisor))
		}
	}
	s.periodEnd, s.periodBytes, s.periodCount = now.Add(spoolPeriod), 0, s.periodCount+1
	s.takenBytes[s.periodCount%len(s.takenBytes)] = 0
}

// countTakenBytes covers the last progressPeriodCount periods.
func (s *Spool) countTakenBytes() (total int) {
	for index, size := range s.takenBytes {
		if index != (s.periodCount+1)%len(s.takenBytes) {
			total += int(size)
		}
	}
	return total
}

// ensureSpace reports whether the last block has room, and adds one if necessary.
func (s *Spool) ensureSpace(isLarge bool) bool {
	if len(s.blocks) > 0 && len(s.blocks[len(s.blocks)-1]) < spoolBlockSize {
		return true
	}
	if !s.account.acquireBlock(isLarge) {
		return false
	}
	s.blocks = append(s.blocks, make([]byte, 0, spoolBlockSize))
	return true
}

// Discard frees the spool and its reservation. Further reads return err, which must not be nil.
func (s *Spool) Discard(err error) {
	s.account.limitReservation(0)
	for s.err = err; len(s.blocks) > 0; {
		s.releaseFirstBlock()
	}
}

func (s *Spool) releaseFirstBlock() {
	s.account.releaseBlock()
	s.blocks[0] = nil
	s.blocks, s.offset = s.blocks[1:], 0
}
