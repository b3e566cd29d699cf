package forward

import (
	"bytes"
	"time"
)

// Receiver is the local user of a Channel. Its methods run one at a time,
// and must neither block nor retain their arguments.
type Receiver interface {
	// ReceiveDatagrams may modify datagrams.
	ReceiveDatagrams(datagrams [][]byte)
	// HandleClose is called at most once, with the argument of the peer's Close. reason
	// is empty if the link failed.
	HandleClose(reason []byte)
}

// Channel is one forwarded path. It has no goroutine, and no buffer while it is idle.
// Its methods are safe for concurrent use and never block.
type Channel struct {
	link *link
	id   uint64
	// The link's receiveMutex guards receiver and hasInput.
	receiver Receiver
	hasInput bool

	// The link's frameWriter guards the fields below.
	queue *bytes.Buffer
	// markOffset is the end in queue of a datagram that was added at markTime.
	markOffset  int
	markTime    time.Time
	isClosed    bool
	closeReason []byte
}

// WriteDatagrams drops what exceeds the channel's share of a congested link.
func (c *Channel) WriteDatagrams(datagrams [][]byte) error {
	return c.link.writer.enqueueDatagrams(c, datagrams)
}

// Close passes reason to the peer's Receiver, after the datagrams already queued.
func (c *Channel) Close(reason []byte) {
	c.link.removeChannel(c.id)
	c.link.writer.enqueueClose(c, reason)
}
