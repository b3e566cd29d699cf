package splice

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func dialDestination(t *testing.T) (origin, socket *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	conn, err := (&net.Dialer{Control: PrepareDialer}).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	origin, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = origin.Close(), conn.Close() })
	return origin, conn.(*net.TCPConn)
}

// startDestination returns an origin's socket, and the application's end of the splice that reads it.
func startDestination(t *testing.T, budget *tuning.SpoolBudget) (*net.TCPConn, *PipeEnd) {
	origin, socket := dialDestination(t)
	applicationEnd, destinationEnd := NewPipe(nil)
	var splice sync.WaitGroup
	splice.Go(func() {
		_ = RunDestination(t.Context(), socket, destinationEnd, budget.NewShare().NewAccount(), func() { destinationEnd.Abort(net.ErrClosed) })
	})
	t.Cleanup(func() {
		applicationEnd.Abort(net.ErrClosed)
		_ = origin.Close()
		if splice.Wait(); budget.UsedBytes() != 0 {
			t.Errorf("the ended splice uses %d bytes of its budget, expected 0", budget.UsedBytes())
		}
	})
	return origin, applicationEnd
}

func waitUntilBudgetIsUsed(t *testing.T, budget *tuning.SpoolBudget, isUsed bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); (budget.UsedBytes() > 0) != isUsed; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the budget has %d used bytes, expected some: %v", budget.UsedBytes(), isUsed)
		}
	}
}

func TestDestinationIsReadAheadOfABlockedReader(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	for _, ending := range []string{"FIN", "origin's reset", "application's reset"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			// This budget is below any reservation, so only spooled bytes use it.
			budget, sent := tuning.NewSpoolBudget(4<<20, func() {}), make([]byte, 1<<20)
			_, _ = rand.Read(sent)
			origin, application := startDestination(t, budget)
			go func() {
				if _, err := origin.Write(sent); err == nil && ending == "FIN" {
					_ = origin.CloseWrite()
				}
			}()
			waitUntilBudgetIsUsed(t, budget, true)
			switch ending {
			case "application's reset":
				return // The cleanup checks that the spool is freed.
			case "origin's reset":
				require.NoError(t, errors.Join(ResetOnClose(origin), origin.Close()))
			}
			received, err := io.ReadAll(application)
			if isClean := ending == "FIN"; !bytes.HasPrefix(sent, received) || (err == nil) != isClean || isClean && len(received) != len(sent) {
				t.Errorf("received %d bytes and error %v, expected a prefix of the %d sent, and all with no error only after a FIN", len(received), err, len(sent))
			}
		})
	}
}

func TestIdleDestinationFreesItsReservation(t *testing.T) {
	t.Parallel()
	budget := tuning.NewSpoolBudget(256<<20, func() {})
	origin, socket := dialDestination(t)
	_, destinationEnd := NewPipe(nil)
	spooled := newSpooledSocket(newKernelSocket(socket, tuning.SendOptions{}), destinationEnd, budget.NewShare().NewAccount()).(*spooledSocket)
	if spooled.limiter.RecordRead(time.Now(), 1<<20); budget.UsedBytes() == 0 {
		t.Fatal("a burst of 1 MiB made no reservation")
	}
	result := make(chan error, 1)
	go func() { result <- spooled.CopyTo(io.Discard) }()
	waitUntilBudgetIsUsed(t, budget, false)
	require.NoError(t, origin.CloseWrite())
	require.NoError(t, <-result)
}
