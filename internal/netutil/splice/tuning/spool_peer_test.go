package tuning

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

const (
	testPeerBytes = 256 << 20
	// testCapacity is 50 Mbit/s.
	testCapacity = 6_250_000
)

func newPeerShare(budget *SpoolBudget) *SpoolShare {
	share := budget.NewShare()
	share.SetPeerFreeBytes(testPeerBytes)
	return share
}

func fillBudget(budget *SpoolBudget) {
	for range 3 {
		for account := budget.NewShare().NewAccount(); account.acquireBlock(true); {
		}
	}
}

func TestPeerServesAReaderBesideFullSpoolsWithinItsReservation(t *testing.T) {
	const limitBytes = 16 << 20
	for _, window := range []int{burstWindow, 200_000, 4 << 20} {
		budget, refusalCount := newTestBudget(limitBytes)
		fillBudget(budget)
		initialBytes, account, size := budget.UsedBytes(), newPeerShare(budget).NewAccount(), getSpoolBytes(getWakeBytes(window), minWakeBytes)
		if !account.reserveAtPeer(size, testCapacity) {
			t.Fatalf("window %d: the reservation at the peer failed", window)
		}
		// Other streams have reserved the rest of the peer's memory.
		account.share.SetPeerFreeBytes(0)
		download := newSimulatedDownload(t, account, window)
		download.runFor(4*time.Hour, 4000-4000/peerShrinkDivisor)
		download.requireWholeFile()
		if download.longestBlock >= nginxSendTimeout || *refusalCount > 0 || account.movedBytes == 0 {
			t.Errorf("window %d: the origin was blocked for %v, with %d refusals and %d bytes moved, expected under %v, none and some",
				window, download.longestBlock, *refusalCount, account.movedBytes, nginxSendTimeout)
		}
		download.spool.Discard(download.err)
		if share := account.share; budget.UsedBytes() != initialBytes || share.peerReservedBytes.Load() != 0 || share.peerReservationCount.Load() != 0 {
			t.Errorf("window %d: the node uses %d bytes and the peer has %d reserved for %d streams, expected %d and none",
				window, budget.UsedBytes(), share.peerReservedBytes.Load(), share.peerReservationCount.Load(), initialBytes)
		}
	}
}

func TestSpoolStaysAtTheNodeWhileThatHasMemory(t *testing.T) {
	budget, _ := newTestBudget(256 << 20)
	account := newPeerShare(budget).NewAccount()
	account.reserveAtPeer(maxFileBytes, testCapacity)
	download := newSimulatedDownload(t, account, 4<<20)
	download.runFor(4*time.Hour, 4000)
	if download.requireWholeFile(); account.movedBytes != 0 {
		t.Errorf("%d bytes moved to the peer, expected 0", account.movedBytes)
	}
}

func TestPeerSpoolOfAPausedReaderStopsGrowing(t *testing.T) {
	budget, _ := newTestBudget(16 << 20)
	fillBudget(budget)
	account := newPeerShare(budget).NewAccount()
	account.reserveAtPeer(maxFileBytes, testCapacity)
	download := newSimulatedDownload(t, account, 4<<20)
	download.runFor(time.Hour, 0)
	if limit := 2 << 20; download.sentBytes > limit || account.hasReservation() {
		t.Errorf("the origin has sent %d bytes, and the stream has a reservation: %v; expected at most %d and none", download.sentBytes, account.hasReservation(), limit)
	}
}

func TestPeerReservationsNeedMemoryCapacityAndTransit(t *testing.T) {
	for name, test := range map[string]struct {
		budgetBytes int64
		capacity    float64
		expected    int
	}{
		"the peer's memory": {1 << 30, testCapacity, testPeerBytes / 4 * 3 / maxFileBytes},
		"a narrow link":     {1 << 30, float64(2 * maxSpoolRate), 2},
		"an unknown link":   {1 << 30, 0, 0},
		"transit memory":    {4 * transitBytes, testCapacity, 3},
	} {
		budget, _ := newTestBudget(test.budgetBytes)
		share, count := newPeerShare(budget), 0
		for range 20 {
			if share.NewAccount().reserveAtPeer(maxFileBytes, test.capacity) {
				count++
			}
		}
		if count != test.expected || budget.UsedBytes() != int64(count)*transitBytes {
			t.Errorf("%s: %d reservations take %d bytes of the node, expected %d with %d each", name, count, budget.UsedBytes(), test.expected, transitBytes)
		}
	}
}

func TestPeerServesAReaderWithoutAReservationFromItsFreeMemory(t *testing.T) {
	const limitBytes = 16 << 20
	for _, isInitiallyFull := range []bool{false, true} {
		budget, refusalCount := newTestBudget(limitBytes)
		if isInitiallyFull {
			fillBudget(budget)
		}
		initialBytes, share := budget.UsedBytes(), newPeerShare(budget)
		download := newSimulatedDownload(t, share.NewAccount(), 4<<20)
		download.runFor(4*time.Hour, 4000)
		download.requireWholeFile()
		download.spool.Discard(download.err)
		if download.longestBlock >= nginxSendTimeout || *refusalCount > 0 || budget.UsedBytes() != initialBytes || share.peerReservedBytes.Load() != 0 {
			t.Errorf("isInitiallyFull %v: the origin was blocked for %v, with %d refusals; the node uses %d bytes and the peer has %d reserved; expected under %v, none, %d and 0",
				isInitiallyFull, download.longestBlock, *refusalCount, budget.UsedBytes(), share.peerReservedBytes.Load(), nginxSendTimeout, initialBytes)
		}
	}
}

func TestStreamsWithoutAReservationLeaveTransitMemoryForNewOnes(t *testing.T) {
	budget, _ := newTestBudget(16 << 20)
	for range 100 {
		for account := newPeerShare(budget).NewAccount(); account.acquireBlock(true); {
		}
	}
	if !newPeerShare(budget).NewAccount().reserveAtPeer(maxFileBytes, testCapacity) {
		t.Errorf("a reservation at the peer failed with %d of %d bytes in use", budget.UsedBytes(), budget.limitBytes)
	}
}

func TestPeerServesAReaderWhenTheNodeHasNoTransitMemory(t *testing.T) {
	for _, window := range []int{minWindow, burstWindow, 4 << 20} {
		budget, _ := newTestBudget(0)
		download := newSimulatedDownload(t, newPeerShare(budget).NewAccount(), window)
		download.bufferSize = max(download.bufferSize, 3*minWakeBytes)
		download.runFor(time.Hour, 3000)
		if download.longestBlock >= nginxSendTimeout || budget.UsedBytes() != 0 {
			t.Errorf("window %d: the origin was blocked for %v, with %d bytes at the node, expected under %v and none",
				window, download.longestBlock, budget.UsedBytes(), nginxSendTimeout)
		}
		if limit := getWakeBytes(window) * int(time.Hour/(wakePeriodCount*spoolPeriod)) * 5 / 4; download.sentBytes > limit {
			t.Errorf("window %d: the origin has sent %d bytes, expected at most %d", window, download.sentBytes, limit)
		}
	}
}

func TestOnlyReservationMayTakeAllOfThePeersMemory(t *testing.T) {
	budget, _ := newTestBudget(16 << 20)
	share := budget.NewShare()
	if share.SetPeerFreeBytes(maxFileBytes); !share.NewAccount().reserveAtPeer(maxFileBytes, testCapacity) {
		t.Errorf("a peer with %d free bytes refused a reservation of that size", maxFileBytes)
	}
}

// checkPrefetchingReaders runs readerCount readers of 8 kB/s for 30 minutes, behind large windows and without
// reservations. The node's spools are full, and other streams have reserved what they can of the peer's memory.
func checkPrefetchingReaders(t *testing.T, readerCount int) error {
	budget, _ := newTestBudget(16 << 20)
	fillBudget(budget)
	share := newPeerShare(budget)
	for _, window := range []int{4 << 20, burstWindow} {
		for share.NewAccount().reserveAtPeer(getSpoolBytes(getWakeBytes(window), minWakeBytes), testCapacity) {
		}
	}
	const bytesPerMinute = 60 * 8000
	var downloads []*simulatedDownload
	for range readerCount {
		downloads = append(downloads, newSimulatedDownload(t, share.NewAccount(), 4<<20))
	}
	for minute := range 30 {
		freeBytes := testPeerBytes
		for _, download := range downloads {
			freeBytes -= download.takenBytes - minute*bytesPerMinute
		}
		share.SetPeerFreeBytes(int64(freeBytes))
		for _, download := range downloads {
			if download.runFor(time.Minute, bytesPerMinute/60); download.longestBlock >= nginxSendTimeout {
				return fmt.Errorf("in minute %d an origin was blocked for %v, expected under %v", minute, download.longestBlock, nginxSendTimeout)
			}
		}
	}
	return nil
}

func TestPrefetchingReaderIsServedWhenOthersHaveReservedThePeersMemory(t *testing.T) {
	if err := checkPrefetchingReaders(t, 1); err != nil {
		t.Error(err)
	}
}

func TestEightPrefetchingReadersAreServedBesideFullSpools(t *testing.T) {
	knownbug.ExpectFailure(t, "prefetching-reader-cut-with-full-spools", func() error { return checkPrefetchingReaders(t, 8) })
}
