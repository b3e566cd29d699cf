package session

import (
	"bytes"
	"io"
	"math"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

const testPoolBytes, testSpoolBytes, testGrantBytes = 1 << 20, 4 << 20, 96 << 10

// runWithSpool runs test on a stream whose server writes payload and a FIN, and then checks that the client's pool is unused.
func runWithSpool(t *testing.T, payload []byte, test func(t *testing.T, pair *sessionPair, client, server *Stream, pool *BufferPool)) {
	for name, newPool := range map[string]func(int) *BufferPool{"ordinary": NewBufferPool, "strict": NewStrictBufferPool} {
		t.Run(name, func(t *testing.T) {
			pool := newPool(testPoolBytes)
			pool.AddSpoolBytes(testSpoolBytes)
			runWithPair(t, Config{Pool: pool}, Config{}, func(t *testing.T, pair *sessionPair, _ *Path) {
				client, server := pair.openStream(t)
				go func() {
					if _, err := server.Write(payload); err == nil {
						_ = server.CloseWrite()
					}
				}()
				time.Sleep(time.Second)
				test(t, pair, client, server, pool)
				_ = client.Close()
				time.Sleep(2 * lingerTimeout)
				if freeBytes, usedBytes := pool.GetFreeSpoolBytes(), pool.usedBytes.Load(); freeBytes != testSpoolBytes || usedBytes != 0 {
					t.Errorf("at the end %d spool bytes are free and %d pool bytes are used, expected %d and 0", freeBytes, usedBytes, testSpoolBytes)
				}
			})
		})
	}
}

func countReceivedBytes(stream *Stream) int {
	stream.session.lock()
	defer stream.session.unlock()
	return int(stream.state.received.Prefix)
}

func grantRepeatedly(pair *sessionPair, stream *Stream, count int) {
	for range count {
		pair.client.GrantSpool(stream.GetID(), testGrantBytes)
		time.Sleep(time.Second)
	}
}

func TestSpoolGrantsStayWithinTheirOwnMemory(t *testing.T) {
	expected := generateBytes(2 * testSpoolBytes)
	runWithSpool(t, expected, func(t *testing.T, pair *sessionPair, client, server *Stream, pool *BufferPool) {
		initialBytes, initialPoolBytes := countReceivedBytes(client), pool.usedBytes.Load()
		pair.client.GrantSpool(server.GetID(), math.MaxInt32)
		pair.client.GrantSpool(server.GetID()+1, testGrantBytes)
		grantRepeatedly(pair, server, len(expected)/testGrantBytes)
		if spooledBytes := countReceivedBytes(client) - initialBytes; spooledBytes/testGrantBytes != testSpoolBytes/testGrantBytes || pool.usedBytes.Load() > initialPoolBytes+blockSize {
			t.Errorf("the client spools %d bytes and uses %d of its pool, expected the grants that fit into %d, and %d plus one block at most", spooledBytes, pool.usedBytes.Load(), testSpoolBytes, initialPoolBytes)
		}
		if received, err := io.ReadAll(client); err != nil || !bytes.Equal(received, expected) {
			t.Errorf("received %d bytes and %v, expected the %d of the payload", len(received), err, len(expected))
		}
	})
}

func TestSlowReaderReturnsMostCreditBesideSpoolGrants(t *testing.T) {
	const periodCount, readSize = 40, 20_000
	runWithSpool(t, generateBytes(2*testSpoolBytes), func(t *testing.T, pair *sessionPair, client, server *Stream, _ *BufferPool) {
		initialBytes := countReceivedBytes(client)
		for range periodCount {
			grantRepeatedly(pair, server, 1)
			_, err := io.CopyN(io.Discard, client, readSize)
			require.NoError(t, err)
			time.Sleep(4 * time.Second)
		}
		minBytes := periodCount * (testGrantBytes + readSize - readSize/shrinkDivisor)
		if receivedBytes := countReceivedBytes(client) - initialBytes; receivedBytes < minBytes {
			t.Errorf("the client has received %d bytes, expected at least %d", receivedBytes, minBytes)
		}
	})
}

func TestSpooledBytesOutliveTheirStreamAndSession(t *testing.T) {
	expected := generateBytes(testSpoolBytes / 2)
	for name, test := range map[string]struct {
		grantCount int
		isComplete bool
		endStream  func(*sessionPair, *Stream)
	}{
		"close":       {30, true, func(_ *sessionPair, server *Stream) { _ = server.Close() }},
		"reset":       {10, false, func(_ *sessionPair, server *Stream) { server.Reset(CodeAborted) }},
		"session end": {10, false, func(pair *sessionPair, _ *Stream) { _ = pair.server.Close() }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSpool(t, expected, func(t *testing.T, pair *sessionPair, client, server *Stream, _ *BufferPool) {
				grantRepeatedly(pair, server, test.grantCount)
				test.endStream(pair, server)
				time.Sleep(time.Hour)
				received, err := io.ReadAll(client)
				if len(received) < min(test.grantCount*testGrantBytes, len(expected)) || !bytes.HasPrefix(expected, received) || (err == nil) != test.isComplete {
					t.Errorf("received %d bytes and %v after %d grants, expected all that was granted, and EOF: %v", len(received), err, test.grantCount, test.isComplete)
				}
			})
		})
	}
}
