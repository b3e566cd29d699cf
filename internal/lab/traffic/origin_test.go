package traffic

import (
	"net"
	"syscall"
	"testing"
	"time"
)

// exhaustedListener fails its first Accept as at the limit on descriptors, and reports the second.
type exhaustedListener struct {
	net.Listener
	callCount int
	retried   chan struct{}
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.callCount++; l.callCount == 1 {
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	}
	close(l.retried)
	return l.Listener.Accept()
}

func TestOriginOutlastsAShortageOfDescriptors(t *testing.T) {
	listener := &exhaustedListener{Listener: listenLoopback(t), retried: make(chan struct{})}
	defer NewOrigin(listener).Close()
	select {
	case <-listener.retried:
	case <-time.After(30 * time.Second):
		t.Error("the origin did not call Accept again after EMFILE")
	}
}
