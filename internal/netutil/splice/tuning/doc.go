// Package tuning sizes the buffers of a splice. It decides nothing about how a stream ends.
//
// Linux sizes an origin's send buffer by the largest window that it has used, never shrinks it, and wakes
// the writer only after a third has drained. For a slow reader that outlasts the origin's send timeout.
// The client's ReaderMeter therefore reports how fast the application reads, the exit's ReceiveLimiter
// grows its window only for a fast one, and a Spool, whose memory it has reserved at the client or the
// node, keeps the origin writing if that one slows down.
// journal/exit-window.md has the measurements.
package tuning
