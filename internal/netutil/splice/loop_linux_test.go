//go:build !portable

package splice

import (
	"bytes"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestReadRestoresTheInitialReceiveBuffer(t *testing.T) {
	t.Parallel()
	origin, socket := connectApplication(t)
	stream, result := newFakeStream(), make(chan error, 1)
	startOnLoop(t, socket, stream, result)
	require.NoError(t, socket.SetReadBuffer(1<<20))
	_, err := origin.Write([]byte{0})
	require.NoError(t, err)
	_, err = stream.farReader.Read(make([]byte, 1))
	require.NoError(t, err)
	if size := getSocketOption(t, socket, unix.SOL_SOCKET, unix.SO_RCVBUF); size != tuning.InitialBufferSize {
		t.Errorf("after a read the buffer has %d bytes, expected %d", size, tuning.InitialBufferSize)
	}
	stream.reset()
	<-result
}

// The stream blocks with one read unwritten. The spool then takes the rest of the response, and its ending.
func TestSpoolPassesOnTheEndingOfItsSocket(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, ending := range []string{"FIN", "reset", "denial"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			origin, socket := connectApplication(t)
			stream, result, budget := newFakeStream(), make(chan error, 1), tuning.NewSpoolBudget(1<<30, nil)
			splicer := startWithSpool(t, socket, stream, result, budget)
			expected := newPayload(bufferSize + 10_000)
			_, err := origin.Write(expected)
			require.NoError(t, err)
			if ending != "reset" {
				require.NoError(t, origin.CloseWrite())
			}
			require.WaitUntil(t, time.Minute, "the spool holds a block", func() bool { return budget.UsedBytes() > 0 })
			switch ending {
			case "reset":
				// An abort discards the bytes that the origin's own kernel still holds.
				require.WaitUntil(t, time.Minute, "every byte is acknowledged", func() bool { return countQueuedBytes(origin) == 0 })
				require.NoError(t, abortPeer(origin, nil))
			case "denial":
				require.NoError(t, socket.Close())
				splicer.handleClose()
			}
			received, err := io.ReadAll(stream.farReader)
			if isWhole := bytes.Equal(received, expected); isWhole == (ending == "denial") || (err == nil) != (ending == "FIN") {
				t.Errorf("the stream received %d of %d bytes and then %v", len(received), len(expected), err)
			}
			_ = stream.farWriter.Close()
			if <-result; budget.UsedBytes() != 0 {
				t.Errorf("the spool holds %d bytes after the end, expected 0", budget.UsedBytes())
			}
		})
	}
}
