package relay

import (
	"context"
	"sync/atomic"
	"time"
)

// pacingBurstDuration is how much unused time a pacer saves. It absorbs the
// lateness of a page's timers.
const pacingBurstDuration = 10 * time.Millisecond

// pacer spaces one carrier's messages to the client at the rate that the client
// asked for. After any pause upstream, SCTP would otherwise send its whole window
// at once and overflow the volunteer's router. The zero value does not delay.
//
// A message is paid for after it is sent, so unlike a token bucket it needs no
// burst as large as the largest message.
type pacer struct {
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond atomic.Int64
	nextSendTime   time.Time
}

// waitToSend blocks until a message of byteCount bytes is due. One goroutine at a
// time may call it.
func (p *pacer) waitToSend(ctx context.Context, byteCount int) error {
	bytesPerSecond := p.bytesPerSecond.Load()
	if bytesPerSecond == 0 {
		return nil
	}
	delay := max(time.Until(p.nextSendTime), -pacingBurstDuration)
	p.nextSendTime = time.Now().Add(delay + time.Duration(int64(byteCount)*int64(time.Second)/bytesPerSecond))
	return sleep(ctx, delay)
}
