package session

import (
	"context"
	"errors"
	"io"
	"net"
	"time"
)

// Protocol constants.
const (
	ResumeWindow          = 60 * time.Second
	InitialWindow         = 64 << 10
	MaxControlMessageSize = 64 << 10
	MaxDestinationLength  = 512
)

// MemoryBudget bounds the buffers of all sessions of a node.
type MemoryBudget struct{}

// NewMemoryBudget returns a budget of limitBytes.
func NewMemoryBudget(limitBytes int64) *MemoryBudget { return &MemoryBudget{} }

// UsedBytes returns the bytes allocated.
func (b *MemoryBudget) UsedBytes() int64 { return 0 }

// Session is one endpoint. The implementation follows in the next commit.
type Session struct{}

// Path is one path.
type Path struct{}

// Stream is one application connection.
type Stream struct{ net.Conn }

func New(config Config) *Session { return &Session{} }

// AddPath takes ownership of conn, also on error.
func (s *Session) AddPath(conn io.ReadWriteCloser, options PathOptions) (*Path, error) {
	return nil, errors.ErrUnsupported
}

// OpenStream waits for the exit's verdict.
func (s *Session) OpenStream(ctx context.Context, destination string) (*Stream, error) {
	return nil, errors.ErrUnsupported
}

// StartStream does not wait: Write works at once; Read and WaitAccepted report an *OpenError.
func (s *Session) StartStream(destination string) (*Stream, error) { return nil, errors.ErrUnsupported }

// SendControl never blocks.
func (s *Session) SendControl(message []byte) error { return errors.ErrUnsupported }
func (s *Session) Stats() Stats                     { return Stats{} }
func (s *Session) Done() <-chan struct{}            { return nil }
func (s *Session) Err() error                       { return nil }

// Close tells the peer, breaks incomplete streams and waits up to 1 s for the paths to close.
func (s *Session) Close() error { return nil }

// Abort is Close with a cause, without waiting. Err matches both ErrBroken and cause.
func (s *Session) Abort(cause error) {}

// Retire moves traffic to other paths and closes this one, but only once another is healthy.
func (p *Path) Retire()               {}
func (p *Path) Close() error          { return nil }
func (p *Path) Done() <-chan struct{} { return nil }
func (p *Path) Err() error            { return nil }

func (s *Stream) WaitAccepted(ctx context.Context) error { return errors.ErrUnsupported }
func (s *Stream) CloseWrite() error                      { return errors.ErrUnsupported }

// Drain waits until the peer has acknowledged everything written. Call it before Reset to deliver those bytes.
func (s *Stream) Drain(ctx context.Context) error { return errors.ErrUnsupported }

// Reset aborts both directions and discards unacknowledged data. Close, in contrast, sends a clean EOF.
func (s *Stream) Reset(code Code) {}

// Context is cancelled when the stream is reset, broken or closed locally; context.Cause gives the error.
func (s *Stream) Context() context.Context { return context.Background() }
func (s *Stream) Destination() string      { return "" }
func (s *Stream) Accept() error            { return errors.ErrUnsupported }
func (s *Stream) Reject(code Code)         {}
