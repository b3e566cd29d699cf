//nolint:staticcheck // http.Server cannot serve one connection.
package brokerlink

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// pausingConn stops this whole process for twice minPingTimeout before one write.
type pausingConn struct {
	net.Conn
	t          *testing.T
	isPauseDue *atomic.Bool
	resumed    chan struct{}
}

func (c pausingConn) Write(data []byte) (int, error) {
	if c.isPauseDue.Swap(false) {
		defer close(c.resumed)
		script := fmt.Sprintf("kill -STOP %[1]d; sleep %[2]g; kill -CONT %[1]d", os.Getpid(), (2 * minPingTimeout).Seconds())
		if err := exec.CommandContext(c.t.Context(), "sh", "-c", script).Run(); err != nil {
			c.t.Error(err)
		}
		time.Sleep(10 * time.Millisecond) // Timers that have expired meanwhile run first.
	}
	return c.Conn.Write(data)
}

func TestPauseOfThisProcessKeepsItsLink(t *testing.T) {
	fulltier.Require(t)
	ownEnd, brokerEnd := net.Pipe()
	broker := pausingConn{brokerEnd, t, new(atomic.Bool), make(chan struct{})}
	go new(http2.Server).ServeConn(broker, &http2.ServeConnOpts{Handler: http.NotFoundHandler()})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var pool Pool
	go pool.UseLink(ctx, ownEnd, func() { _ = ownEnd.Close() }, func() Location { return Location{} })
	hasLink := func() bool { return len(pool.sortLinks(Origin{})) == 1 }
	require.WaitUntil(t, time.Minute, "the link is ready", hasLink)
	broker.isPauseDue.Store(true)
	<-broker.resumed
	if time.Sleep(pingInterval); !hasLink() {
		t.Error("the link has ended after a pause of this process")
	}
}
