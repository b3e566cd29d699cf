package sctp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"pgregory.net/rapid"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	testRoundTrip = 200 * time.Millisecond
	// peerTSN is the browser's first TSN, just before the wraparound.
	peerTSN   = ^tsn(0) - 2
	wholeData = flagUnordered | flagBeginning | flagEnd
)

type chunk struct {
	kind chunkType
	body []byte
}

type fatalReporter interface {
	Fatalf(format string, arguments ...any)
}

// fixture is a client's Association and a scripted browser.
type fixture struct {
	*Association
	t         fatalReporter
	now       time.Time
	sent      []chunk
	delivered [][]byte
	// tag is the client's verification tag.
	tag uint32
}

func newFixture(t fatalReporter, cookie string, isConformant bool) *fixture {
	f := &fixture{t: t, now: time.Unix(1000, 0)}
	f.Association = New(Config{
		IsConformant: isConformant, SendPacket: f.recordPacket, DeliverText: func(string) {},
		DeliverDatagram: func(datagram []byte) { f.delivered = append(f.delivered, slices.Clone(datagram)) },
		GetRoundTrip:    func() time.Duration { return testRoundTrip },
	}, f.now)
	f.answerInit(cookie)
	return f
}

func (f *fixture) recordPacket(packet []byte) {
	count := 0
	for chunks := cryptobyte.String(packet[commonHeaderSize:]); !chunks.Empty(); count++ {
		header, body, isValid := readElement(&chunks)
		if !isValid {
			f.t.Fatalf("packet %x is malformed", packet)
		}
		f.sent = append(f.sent, chunk{chunkType(header >> 8), slices.Clone(body)})
	}
	if len(packet) > maxBundleSize && (count > 1 || f.sent[len(f.sent)-1].kind != chunkData) {
		f.t.Fatalf("a packet of %d chunks has %d bytes, expected at most %d", count, len(packet), maxBundleSize)
	}
}

// takeBodies returns the sent chunks of one type, and forgets all.
func (f *fixture) takeBodies(kind chunkType) (bodies [][]byte) {
	for _, sent := range f.sent {
		if sent.kind == kind {
			bodies = append(bodies, sent.body)
		}
	}
	f.sent = nil
	return bodies
}

// takeAcknowledged returns the cumulative TSN of each SACK, as an offset from peerTSN.
func (f *fixture) takeAcknowledged() (offsets []int) {
	for _, body := range f.takeBodies(chunkSACK) {
		offsets = append(offsets, int(int32(readTSN(body)-peerTSN)))
	}
	return offsets
}

func (f *fixture) receiveChunk(kind chunkType, flags uint8, body []byte) (err error) {
	writer := packetWriter{tag: f.tag, send: func(packet []byte) { err = f.HandlePacket(f.now, packet) }}
	writer.addChunk(kind, flags, body, nil)
	writer.flush()
	return err
}

func encodeWords(words ...uint32) (encoded []byte) {
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	return encoded
}

func (f *fixture) receiveData(offset int, flags uint8, payload []byte) error {
	return f.receiveChunk(chunkData, flags, append(encodeWords(uint32(peerTSN)+uint32(offset), 0, protocolBinary), payload...))
}

func (f *fixture) receiveDatagrams(offsets ...int) {
	for _, offset := range offsets {
		_ = f.receiveData(offset, wholeData, []byte{1})
	}
}

func (f *fixture) answerInit(cookie string) {
	inits := f.takeBodies(chunkInit)
	if len(inits) == 0 {
		f.t.Fatalf("no INIT was sent")
	}
	f.tag = binary.BigEndian.Uint32(inits[0])
	_ = f.receiveChunk(chunkInitAck, 0, append(encodeWords(7, 0, 0, uint32(peerTSN), parameterStateCookie<<16|uint32(elementHeaderSize+len(cookie))), cookie...))
	if echoes := f.takeBodies(chunkCookieEcho); len(echoes) != 1 || string(echoes[0]) != cookie {
		f.t.Fatalf("COOKIE ECHO chunks are %q, expected %q", echoes, cookie)
	}
	_ = f.receiveChunk(chunkCookieAck, 0, nil)
}

func (f *fixture) advanceTime(duration time.Duration) {
	end := f.now.Add(duration)
	for isDue(f.GetDeadline(), end) {
		f.now = f.GetDeadline()
		f.HandleTimeout(f.now)
		if isDue(f.GetDeadline(), f.now) {
			f.t.Fatalf("HandleTimeout left a deadline that is due")
		}
	}
	f.now = end
}

func (f *fixture) expectAcknowledged(expected ...int) {
	if actual := f.takeAcknowledged(); !slices.Equal(actual, expected) {
		f.t.Fatalf("SACKs acknowledge %v, expected %v", actual, expected)
	}
}

func TestSACKHidesLossAndRidesOnOutgoingData(t *testing.T) {
	f := newFixture(t, dcSCTPCookiePrefix, false)
	f.receiveDatagrams(0)
	f.expectAcknowledged(0)
	f.receiveDatagrams(5, 3)
	f.advanceTime(sackDelay - time.Millisecond)
	f.expectAcknowledged()
	f.WriteDatagrams(f.now, [][]byte{{1}})
	if sacks := f.takeBodies(chunkSACK); len(sacks) != 1 || len(sacks[0]) != sackFieldsSize || readTSN(sacks[0]) != 2 {
		t.Fatalf("SACKs are %x, expected one for the highest TSN with no gap", sacks)
	}
	f.advanceTime(time.Minute)
	f.expectAcknowledged()
}

func TestPauseAfterBurstIsProbed(t *testing.T) {
	f := newFixture(t, dcSCTPCookiePrefix, false)
	f.receiveDatagrams(0, 1, 2, 3)
	f.advanceTime(sackDelay)
	f.expectAcknowledged(0, 3)
	f.advanceTime(time.Minute)
	f.expectAcknowledged(slices.Repeat([]int{3, 4, 5, 6, 7, 8, 9, 10, 11}, probeCount)...)
}

func TestFragmentsCauseOneRunOfOptimisticSACKsPerHalfRoundTrip(t *testing.T) {
	f := newFixture(t, dcSCTPCookiePrefix, false)
	for offset := range 10 {
		_ = f.receiveData(offset, flagBeginning, []byte{1})
	}
	if offsets := f.takeAcknowledged(); len(offsets) != minRunLength || offsets[minRunLength-1] != minRunLength-1 {
		t.Fatalf("SACKs acknowledge %v, expected each offset below %d", offsets, minRunLength)
	}
}

func TestDownloadIsAcknowledgedAheadUntilItEnds(t *testing.T) {
	const flight = 100
	f := newFixture(t, dcSCTPCookiePrefix, false)
	for offset := range 5 * flight {
		_ = f.receiveData(offset, wholeData, make([]byte, carrier.MaxDatagramSize))
		f.advanceTime(testRoundTrip / flight)
		if offset == 4*flight {
			f.sent = nil
		}
	}
	if offsets := f.takeAcknowledged(); slices.Max(offsets) < 6*flight || len(offsets) > 2*flight {
		t.Fatalf("SACKs acknowledge %v, expected at most %d that reach offset %d", offsets, 2*flight, 6*flight)
	}
	f.advanceTime(time.Second)
	if !f.GetDeadline().IsZero() {
		t.Fatal("SACKs continue 1 s after the last datagram")
	}
}

func TestTimeoutOfBrowserCausesRestart(t *testing.T) {
	f := newFixture(t, dcSCTPCookiePrefix, false)
	f.receiveDatagrams(0)
	_ = f.receiveChunk(chunkForwardTSN, 0, encodeWords(50))
	oldTag := f.tag
	f.answerInit(dcSCTPCookiePrefix)
	newTag := f.tag
	f.tag = oldTag
	f.receiveDatagrams(100)
	f.tag = newTag
	f.receiveDatagrams(0)
	f.expectAcknowledged(0)
	if len(f.delivered) != 3 {
		t.Fatalf("%d datagrams were delivered, expected 3, one of them from the old association", len(f.delivered))
	}
}

func TestPeerThatMayRejectLossHidingGetsGapBlocks(t *testing.T) {
	for name, prepare := range map[string]func() *fixture{
		"configured":           func() *fixture { return newFixture(t, dcSCTPCookiePrefix, true) },
		"other implementation": func() *fixture { return newFixture(t, "KAME-BSD 1.1", false) },
		"error chunk": func() *fixture {
			f := newFixture(t, dcSCTPCookiePrefix, false)
			_ = f.receiveChunk(chunkError, 0, nil)
			return f
		},
		"ignored restart": func() *fixture {
			f := newFixture(t, dcSCTPCookiePrefix, false)
			for range 100 {
				_ = f.receiveChunk(chunkForwardTSN, 0, encodeWords(uint32(peerTSN-1)))
				f.advanceTime(100 * time.Millisecond)
			}
			return f
		},
	} {
		f := prepare()
		f.sent = nil
		f.receiveDatagrams(0, 2)
		f.advanceTime(time.Minute)
		if expected := []chunk{{chunkSACK, encodeWords(uint32(peerTSN), receiveWindow, 1<<16, 2<<16|2)}}; f.HidesLoss() || len(f.sent) != 1 || !bytes.Equal(f.sent[0].body, expected[0].body) {
			t.Errorf("%s: chunks are %x, expected %x", name, f.sent, expected)
		}
	}
}

func TestConformantSACKListsExactlyTheReceivedTSNs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, dcSCTPCookiePrefix, true)
		offsets := rapid.SliceOfN(rapid.IntRange(0, 2*maxGapBlocks-1), 1, 100).Draw(t, "offsets")
		f.receiveDatagrams(offsets...)
		f.advanceTime(sackDelay)
		sacks := f.takeBodies(chunkSACK)
		sack := sacks[len(sacks)-1]
		cumulative := int(int32(readTSN(sack) - peerTSN))
		var actual []int
		for block := range slices.Chunk(append(encodeWords(0), sack[sackFieldsSize:]...), gapBlockSize) {
			first := cumulative + int(binary.BigEndian.Uint16(block))
			if first == cumulative {
				first = 0
			}
			for ; first <= cumulative+int(binary.BigEndian.Uint16(block[2:])); first++ {
				actual = append(actual, first)
			}
		}
		if expected := slices.Compact(slices.Sorted(slices.Values(offsets))); !slices.Equal(actual, expected) {
			t.Fatalf("the SACK lists %v, expected %v", actual, expected)
		}
	})
}

func TestGapAtBrowserCausesOneForwardTSNPerRoundTrip(t *testing.T) {
	f := newFixture(t, dcSCTPCookiePrefix, false)
	f.nextTSN = 20
	for range 2 {
		for range 5 {
			_ = f.receiveChunk(chunkSACK, 0, encodeWords(10, 0, 2<<16, 2<<16|3, 5<<16|9))
			f.WriteDatagrams(f.now, [][]byte{make([]byte, carrier.MaxDatagramSize)})
		}
		if forwards := f.takeBodies(chunkForwardTSN); len(forwards) != 1 || readTSN(forwards[0]) != 19 {
			t.Fatalf("FORWARD-TSN chunks are %x, expected one to 19", forwards)
		}
		f.advanceTime(2 * testRoundTrip)
	}
}

func TestForwardTSNKeepsUpWithMoreGapsThanASACKReports(t *testing.T) {
	const flightSize, lossInterval, reportedGapCount = 1000, 10, 20
	f := newFixture(t, dcSCTPCookiePrefix, false)
	cumulative, flight := f.nextTSN-1, slices.Repeat([][]byte{{1}}, flightSize)
	for range 100 {
		f.WriteDatagrams(f.now, flight)
		for _, forward := range f.takeBodies(chunkForwardTSN) {
			cumulative = readTSN(forward)
		}
		if lag := int32(f.nextTSN - 1 - cumulative); lag < flightSize || lag > 2*flightSize {
			t.Fatalf("the browser's cumulative TSN lags by %d, expected one to two flights of %d", lag, flightSize)
		}
		f.advanceTime(testRoundTrip)
		sack := encodeWords(uint32(cumulative), 0, reportedGapCount<<16)
		for index := range uint32(reportedGapCount) {
			sack = append(sack, encodeWords((index*lossInterval+2)<<16|(index+1)*lossInterval)...)
		}
		_ = f.receiveChunk(chunkSACK, 0, sack)
	}
}

func TestExactlyTheCompleteDatagramsAreReassembled(t *testing.T) {
	type piece struct {
		offset  int
		flags   uint8
		payload []byte
	}
	rapid.Check(t, func(t *rapid.T) {
		var pieces []piece
		var expected [][]byte
		offset := 0
		for range fragmentWindow / 4 {
			parts, isComplete := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 9), 1, 4).Draw(t, "parts"), true
			for index, part := range parts {
				next := piece{offset: offset, payload: part}
				offset++
				if index == 0 {
					next.flags |= flagBeginning
				}
				if index == len(parts)-1 {
					next.flags |= flagEnd
				}
				if rapid.IntRange(0, 4).Draw(t, "loss") == 4 {
					isComplete = false
				} else {
					pieces = append(pieces, next)
				}
			}
			if isComplete {
				expected = append(expected, slices.Concat(parts...))
			}
		}
		f := newFixture(t, dcSCTPCookiePrefix, false)
		for _, next := range rapid.Permutation(pieces).Draw(t, "order") {
			_ = f.receiveData(next.offset, next.flags, next.payload)
		}
		slices.SortFunc(expected, bytes.Compare)
		slices.SortFunc(f.delivered, bytes.Compare)
		if !slices.EqualFunc(f.delivered, expected, bytes.Equal) {
			t.Fatalf("delivered %x, expected %x", f.delivered, expected)
		}
	})
}

func TestEndingsHaveTheirErrors(t *testing.T) {
	for name, test := range map[string]struct {
		chunk
		expected error
	}{
		"user abort":         {chunk{chunkAbort, encodeWords(causeUserAbort<<16 | 4)}, io.EOF},
		"violation abort":    {chunk{chunkAbort, encodeWords(13<<16 | 4)}, ErrRejected},
		"stream reset":       {chunk{chunkReconfig, nil}, io.EOF},
		"empty datagram":     {chunk{chunkData, encodeWords(0, 0, protocolBinary)}, carrier.ErrProtocol},
		"unknown protocol":   {chunk{chunkData, encodeWords(0, 0, 50, 0)}, carrier.ErrProtocol},
		"oversized datagram": {chunk{chunkData, append(encodeWords(0, 0, protocolBinary), make([]byte, carrier.MaxDatagramSize+1)...)}, carrier.ErrProtocol},
	} {
		if err := newFixture(t, dcSCTPCookiePrefix, false).receiveChunk(test.kind, wholeData, test.body); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

// The input is packets, each after its length and a delay in units of 10 ms.
func FuzzHandlePacket(f *testing.F) {
	f.Add(false, []byte("\x00\x14\x01\x00\x02\x00\x11\xff\xff\xff\xfe\x00\x00\x00\x00\x00\x00\x00\x35x\x00\x00\x00\x00\x08\x20\xc0\x00\x00\x08\x00\x00\x00\x09"))
	f.Add(true, []byte("\x00\x14\x00\x03\x00\x00\x14\x00\x00\x00\x01rwnd\x00\x01\x00\x00\x00\x02\x00\x03"))
	f.Add(false, []byte("\x00\x08\x00\xc0\x00\x00\x08\x00\x00\x00\x09\x00\x1c\x00\x02\x00\x00\x1ctag!rwnd\x00\x01\x00\x01tsn!\x00\x07\x00\x08seal"))
	f.Fuzz(func(t *testing.T, isConformant bool, script []byte) {
		peer := newFixture(t, dcSCTPCookiePrefix, isConformant)
		var length uint16
		var delay uint8
		var chunks []byte
		for input := cryptobyte.String(script); input.ReadUint16(&length) && input.ReadUint8(&delay) && input.ReadBytes(&chunks, int(length)); {
			if peer.handshake != nil && bytes.HasPrefix(chunks, []byte{byte(chunkInitAck)}) {
				peer.tag = peer.handshake.tag
			}
			if peer.HandlePacket(peer.now, append(encodeWords(0, peer.tag, 0), chunks...)) != nil {
				break
			}
			peer.WriteDatagrams(peer.now, [][]byte{{1}})
			peer.advanceTime(time.Duration(delay) * 10 * time.Millisecond)
		}
		for _, datagram := range peer.delivered {
			if len(datagram) == 0 || len(datagram) > carrier.MaxDatagramSize {
				t.Fatalf("a datagram of %d bytes was delivered", len(datagram))
			}
		}
	})
}

func TestFreezeOfBrowserCausesRestart(t *testing.T) {
	for _, test := range []struct {
		silence                time.Duration
		isSending, isThrottled bool
		expectedCount          int
	}{{40 * time.Second, true, false, 1}, {2 * time.Second, true, false, 0}, {40 * time.Second, false, false, 0}, {40 * time.Second, true, true, 0}} {
		f := newFixture(t, dcSCTPCookiePrefix, false)
		f.acknowledger.(*lossHider).isThrottled = func() bool { return test.isThrottled }
		f.receiveDatagrams(0)
		for range test.silence / time.Second {
			if test.isSending {
				f.WriteDatagrams(f.now, [][]byte{{1}})
			}
			f.advanceTime(time.Second)
		}
		_ = f.receiveChunk(chunkSACK, 0, encodeWords(uint32(f.nextTSN-1), 0, 0))
		if count := len(f.takeBodies(chunkInit)); count != test.expectedCount {
			t.Errorf("%+v: %d INIT chunks", test, count)
		}
	}
}
