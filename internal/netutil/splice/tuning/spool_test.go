package tuning

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

const (
	testFileSize = 50_000_000
	// nginxSendTimeout is the default.
	nginxSendTimeout = time.Minute
	// bbrBufferWindows is the measured size of a BBR origin's send buffer, in receive windows.
	bbrBufferWindows = 15
	maxSendBuffer    = 4 << 20
)

// simulatedDownload is a Spool between an origin that Linux wakes when a third of its send buffer
// has drained, and a stream that takes stepBytes at a time. Its clock is virtual.
type simulatedDownload struct {
	t                      *testing.T
	spool                  *Spool
	source, expected       *rand.ChaCha8
	now, wakeTime          time.Time
	window, bufferSize     int
	sentBytes, wokenOffset int
	takenBytes, dueBytes   int
	longestBlock           time.Duration
	err                    error
}

func newSimulatedDownload(t *testing.T, account *SpoolAccount, window int) *simulatedDownload {
	d := &simulatedDownload{
		t: t, source: rand.NewChaCha8([32]byte{}), expected: rand.NewChaCha8([32]byte{}), now: time.Now(), wakeTime: time.Now(),
		window: window, bufferSize: min(bbrBufferWindows*window, maxSendBuffer),
	}
	d.spool = NewSpool(account, d.readSocket, d.requestPeerSpool)
	return d
}

func (d *simulatedDownload) readSocket(buffer []byte) (int, error) {
	if d.sentBytes == testFileSize {
		return 0, io.EOF
	}
	size, _ := d.source.Read(buffer[:min(len(buffer), testFileSize-d.sentBytes)])
	if d.sentBytes += size; d.sentBytes-d.wokenOffset >= d.bufferSize/3 {
		d.wakeTime, d.wokenOffset = d.now, d.sentBytes
	}
	return size, nil
}

func (d *simulatedDownload) requestPeerSpool(size int) bool {
	d.dueBytes += size
	return true
}

// runFor lets the stream take bytesPerSecond for duration, or until the file ends.
func (d *simulatedDownload) runFor(duration time.Duration, bytesPerSecond int) {
	const stepBytes = 32 << 10
	actual, expected := make([]byte, stepBytes), make([]byte, stepBytes)
	for end := d.now.Add(duration); d.err == nil && d.now.Before(end); d.now = d.now.Add(time.Second) {
		for d.dueBytes += bytesPerSecond; d.dueBytes >= stepBytes && d.err == nil; {
			var size int
			size, d.err = d.spool.Read(actual)
			if _, _ = d.expected.Read(expected[:size]); !bytes.Equal(actual[:size], expected[:size]) {
				d.t.Fatalf("the %d bytes at offset %d differ", size, d.takenBytes)
			}
			d.spool.RecordProgress(size)
			d.takenBytes, d.dueBytes = d.takenBytes+size, d.dueBytes-size
		}
		d.spool.Fill(d.now, Backlog{window: d.window})
		if d.sentBytes+d.bufferSize < testFileSize {
			d.longestBlock = max(d.longestBlock, d.now.Sub(d.wakeTime))
		}
	}
}

func (d *simulatedDownload) requireWholeFile() {
	d.t.Helper()
	if !errors.Is(d.err, io.EOF) || d.takenBytes != testFileSize {
		d.t.Errorf("the stream took %d bytes and then %v, expected %d and EOF", d.takenBytes, d.err, testFileSize)
	}
}

func newTestBudget(limitBytes int64) (budget *SpoolBudget, refusalCount *int) {
	refusalCount = new(int)
	return NewSpoolBudget(limitBytes, func() { *refusalCount++ }), refusalCount
}

func TestWindowKeepsABBROriginWritingAt32Kilobits(t *testing.T) {
	for _, window := range []int{burstWindow, 200_000, 4 << 20} {
		budget, refusalCount := newTestBudget(256 << 20)
		download := newSimulatedDownload(t, budget.NewShare().NewAccount(), window)
		download.runFor(4*time.Hour, 4000)
		download.requireWholeFile()
		if download.longestBlock >= nginxSendTimeout || *refusalCount > 0 || budget.UsedBytes() != 0 {
			t.Errorf("window %d: the origin was blocked for %v, with %d refusals, and %d bytes remain in use, expected under %v and none",
				window, download.longestBlock, *refusalCount, budget.UsedBytes(), nginxSendTimeout)
		}
	}
}

// checkUnlimitedWindow runs a reader of 32 kbit/s on a system whose receive window the ReceiveLimiter cannot limit.
func checkUnlimitedWindow(t *testing.T, budgetBytes int64) error {
	budget, _ := newTestBudget(budgetBytes)
	download := newSimulatedDownload(t, budget.NewShare().NewAccount(), new(ReceiveLimiter).CheckBacklog(time.Now()).window)
	download.bufferSize = maxSendBuffer
	if download.runFor(time.Hour, 4000); download.longestBlock >= nginxSendTimeout {
		return fmt.Errorf("the origin was blocked for %v, expected under %v", download.longestBlock, nginxSendTimeout)
	}
	return nil
}

func TestSpoolKeepsAnOriginWritingBehindAnUnlimitedWindow(t *testing.T) {
	if err := checkUnlimitedWindow(t, 64<<20); err != nil {
		t.Error(err)
	}
}

func TestOriginKeepsWritingBehindAnUnlimitedWindowWithNoSpoolMemory(t *testing.T) {
	knownbug.ExpectFailure(t, "direct-route-without-a-window-limit", func() error { return checkUnlimitedWindow(t, 0) })
}

func TestSpoolOfAPausedReaderStopsGrowing(t *testing.T) {
	budget, _ := newTestBudget(256 << 20)
	download := newSimulatedDownload(t, budget.NewShare().NewAccount(), 4<<20)
	download.runFor(time.Hour, (32<<10)/int(ReadAheadInterval.Seconds()))
	if limit := 2 << 20; download.sentBytes-download.takenBytes > limit {
		t.Errorf("the spool holds %d bytes, expected at most %d", download.sentBytes-download.takenBytes, limit)
	}
}

func TestFullSpoolLosesNoByte(t *testing.T) {
	const limitBytes = 16 << 20
	budget, refusalCount := newTestBudget(limitBytes)
	var downloads []*simulatedDownload
	for range 3 {
		download := newSimulatedDownload(t, budget.NewShare().NewAccount(), 4<<20)
		download.runFor(10*time.Minute, 4000)
		downloads = append(downloads, download)
	}
	if usedBytes := budget.UsedBytes(); usedBytes > limitBytes || usedBytes < limitBytes/4*3 || *refusalCount == 0 {
		t.Errorf("%d of %d bytes are in use after %d refusals, expected a full budget and refusals", usedBytes, limitBytes, *refusalCount)
	}
	for _, download := range downloads {
		download.runFor(time.Minute, testFileSize)
		download.requireWholeFile()
	}
	if usedBytes := budget.UsedBytes(); usedBytes != 0 {
		t.Errorf("%d bytes are in use after the downloads, expected 0", usedBytes)
	}
}

func TestReaderThatIsSlowFromTheStartIsServedBesideFullSpools(t *testing.T) {
	const limitBytes = 16 << 20
	budget, _ := newTestBudget(limitBytes)
	for range 2 {
		newSimulatedDownload(t, budget.NewShare().NewAccount(), 4<<20).runFor(10*time.Minute, 4000)
	}
	download := newSimulatedDownload(t, budget.NewShare().NewAccount(), minWindow)
	download.runFor(4*time.Hour, 4000)
	download.requireWholeFile()
	if download.longestBlock >= nginxSendTimeout {
		t.Errorf("the origin was blocked for %v, expected under %v", download.longestBlock, nginxSendTimeout)
	}
}

func TestOneSessionTakesOnlyItsShare(t *testing.T) {
	budget, _ := newTestBudget(3 * maxShareBytes)
	account := budget.NewShare().NewAccount()
	for _, hasWindowGrown := range []bool{true, false} {
		previous := budget.UsedBytes()
		for account.acquireBlock(hasWindowGrown) {
		}
		if usedBytes := budget.UsedBytes(); usedBytes == previous || usedBytes > maxShareBytes {
			t.Errorf("hasWindowGrown %v: the session holds %d bytes after %d, expected more, up to %d", hasWindowGrown, usedBytes, previous, maxShareBytes)
		}
	}
	if account.share.NewAccount().reserveBytes(maxSessionReservedBytes+1) || !budget.NewShare().NewAccount().reserveBytes(maxFileBytes) {
		t.Error("the session could reserve beyond maxSessionReservedBytes, or another could not reserve one file")
	}
}

func TestReservedReaderIsServedBesideFullSpools(t *testing.T) {
	const window = 4 << 20
	budget, refusalCount := newTestBudget(64 << 20)
	account := budget.NewShare().NewAccount()
	if !account.reserveBytes(getSpoolBytes(getWakeBytes(window), minWakeBytes)) {
		t.Fatal("the reservation of an empty budget failed")
	}
	for range 3 {
		newSimulatedDownload(t, budget.NewShare().NewAccount(), window).runFor(20*time.Minute, 4000)
	}
	previousCount := *refusalCount
	download := newSimulatedDownload(t, account, window)
	download.runFor(4*time.Hour, 4000)
	download.requireWholeFile()
	if download.longestBlock >= nginxSendTimeout || previousCount == 0 || *refusalCount > previousCount {
		t.Errorf("the origin was blocked for %v, with %d refusals after the others' %d, expected under %v and only theirs",
			download.longestBlock, *refusalCount-previousCount, previousCount, nginxSendTimeout)
	}
}

func TestReservationEndsForAReaderThatNeedsNoSpool(t *testing.T) {
	for bytesPerSecond, isKept := range map[int]bool{0: false, 4000: true, 16_000: false} {
		budget, _ := newTestBudget(256 << 20)
		account := budget.NewShare().NewAccount()
		account.reserveBytes(getSpoolBytes(getWakeBytes(burstWindow), minWakeBytes))
		newSimulatedDownload(t, account, burstWindow).runFor(3*time.Minute, bytesPerSecond)
		if (account.reservedBytes > 0) != isKept {
			t.Errorf("a reader of %d B/s keeps a reservation of %d bytes, expected one: %v", bytesPerSecond, account.reservedBytes, isKept)
		}
	}
}

func TestDiscardedSpoolEndsInAnErrorAlthoughItHeldTheFIN(t *testing.T) {
	budget, _ := newTestBudget(16 << 20)
	results := []error{nil, eventloop.ErrWouldBlock, io.EOF}
	spool, now := NewSpool(budget.NewShare().NewAccount(), func([]byte) (size int, err error) {
		if err, results = results[0], results[1:]; err == nil {
			size = 1
		}
		return size, err
	}, nil), time.Now()
	for len(results) > 0 {
		now = spool.Fill(now, Backlog{window: maxWakeBytes})
	}
	spool.Discard(net.ErrClosed)
	if size, err := spool.Read(make([]byte, 1)); size != 0 || !errors.Is(err, net.ErrClosed) || budget.UsedBytes() != 0 {
		t.Errorf("Read returned %d and %v with %d bytes in use, expected only net.ErrClosed", size, err, budget.UsedBytes())
	}
}

// An application's kernel reopens its window in steps, between which the proxy reads ahead more slowly than minProgressBytes.
func TestReaderWithUnevenProgressIsServed(t *testing.T) {
	for _, window := range []int{minWindow, burstWindow} {
		budget, _ := newTestBudget(256 << 20)
		account := budget.NewShare().NewAccount()
		account.reserveBytes(getSpoolBytes(getWakeBytes(window), minWakeBytes))
		download := newSimulatedDownload(t, account, window)
		for range 10 {
			download.runFor(20*time.Second, 12_000)
			download.runFor(80*time.Second, 1500)
		}
		if download.longestBlock >= nginxSendTimeout || account.hasReservation() != (window > minWindow) {
			t.Errorf("window %d: the origin was blocked for %v, and the reservation is %d, expected under %v and one above minWindow",
				window, download.longestBlock, account.reservedBytes, nginxSendTimeout)
		}
	}
}

func TestSessionWithALargeSpoolGetsSmoothingMemoryOfAFullBudget(t *testing.T) {
	budget, _ := newTestBudget(64 << 20)
	share := budget.NewShare()
	for account := share.NewAccount(); account.acquireBlock(true); {
	}
	fillBudget(budget)
	account := share.NewAccount()
	for range 2 {
		for account.acquireBlock(false) {
		}
		if account.heldBytes != maxSmoothingBytes {
			t.Errorf("the stream holds %d bytes, expected %d", account.heldBytes, maxSmoothingBytes)
		}
		account.releaseBlock()
	}
}
