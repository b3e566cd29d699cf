package transport

import (
	"context"
	"net"
	"time"
)

// minBackupDialDelay keeps jitter on a fast link from causing a second connection.
const minBackupDialDelay = 250 * time.Millisecond

// dialWithBackup opens a TCP connection. Once a round trip is known, it dials a second time
// after two of them, because TCP resends a lost SYN only after a fixed second.
func (t *Transport) dialWithBackup(ctx context.Context, address string) (net.Conn, error) {
	delay := t.roundTrip.scaleTimeout(minBackupDialDelay, 2)
	if t.GetRoundTrip() == 0 || delay >= time.Second {
		return t.options.DialContext(ctx, "tcp", address)
	}
	type dialResult struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	dial := func() {
		conn, err := t.options.DialContext(ctx, "tcp", address)
		results <- dialResult{conn, err}
	}
	go dial()
	backupTimer := time.AfterFunc(delay, dial)
	first := <-results
	if !backupTimer.Stop() {
		cancel()
		if second := <-results; second.err == nil {
			_ = second.conn.Close()
		}
	}
	return first.conn, first.err
}

// watchConnect calls onStalled, which may be nil, unless stop comes within one and a half round trips.
// A front's kernel answers a SYN however busy the front is, so only a block, a loss or an outage takes longer.
func (t *Transport) watchConnect(onStalled func()) (stop func()) {
	if onStalled == nil || t.GetRoundTrip() == 0 {
		return func() {}
	}
	timer := time.AfterFunc(max(minBackupDialDelay, t.GetRoundTrip()*3/2), onStalled)
	return func() { timer.Stop() }
}
