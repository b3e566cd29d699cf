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
