package rtc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/logging"
	"github.com/pion/sctp"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/ice"
)

const (
	// handshakeTimeout bounds DTLS and SCTP setup if the caller does not.
	handshakeTimeout = 20 * time.Second
	// sctpMTU is Chromium's, so full packets have the size of a browser's and fit
	// the minimum MTU of IPv6. Each carries 1,160 bytes of a message.
	sctpMTU = 1191
	// retransmitMargin plus the round trip is the least retransmission timeout. It
	// covers the peer's 200 ms delayed acknowledgement. Pion's fixed 1 s stalls lossy
	// paths, and a shorter fixed value times out falsely on long ones.
	retransmitMargin = 300 * time.Millisecond
	// maxRetransmitTimeout keeps a path that recovers from an outage from waiting
	// out a long backoff, and is above the round trip of a second-deep queue.
	maxRetransmitTimeout = 3 * time.Second
	// maxReassemblyEntries bounds the bookkeeping for a peer that sends tiny chunks.
	// A full window of 128-byte messages fits.
	maxReassemblyEntries = carrier.WindowSize / 128
	// initialReadBufferSize holds what an idle carrier receives.
	initialReadBufferSize = 2048
)

// newSilentLoggers keeps pion from writing to standard error.
func newSilentLoggers() logging.LoggerFactory {
	return &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}
}

func getSCTPOptions() []sctp.ClientOption {
	return []sctp.ClientOption{
		sctp.WithLoggerFactory(newSilentLoggers()),
		sctp.WithMTU(sctpMTU),
		sctp.WithMaxMessageSize(carrier.MaxMessageSize),
		sctp.WithMaxReceiveBufferSize(carrier.WindowSize),
		sctp.WithMaxReassemblyQueueEntries(maxReassemblyEntries),
		sctp.WithRTOMax(float64(maxRetransmitTimeout.Milliseconds())),
		sctp.WithBlockWrite(true),
		// DTLS already protects each packet.
		sctp.WithEnableZeroChecksum(true),
		// One stream has nothing to interleave, and I-DATA chunks are 4 bytes longer.
		sctp.WithEnableInterleaving(false),
	}
}

func generateSCTPInit() ([]byte, error) { return sctp.GenerateOutOfBandToken(getSCTPOptions()...) }

// channel is the negotiated data channel with ID 0, which is plain SCTP stream 0.
type channel struct {
	agent       *ice.Agent
	transport   *shaper
	association *sctp.Association
	stream      *sctp.Stream
	readBuffer  []byte
	isClosed    atomic.Bool
	closeOnce   sync.Once
	// writeMutex lets one writer at a time wait for the receive window.
	writeMutex sync.Mutex
}

func (p *peer) openChannel(ctx context.Context, remote carrier.Descriptor) (*channel, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dtlsConn, err := p.handshakeDTLS(ctx, remote)
	if err != nil {
		return nil, fmt.Errorf("DTLS: %w", err)
	}
	transport := newShaper(dtlsConn, p.agent.GetRoundTrip)
	association, err := p.openAssociation(ctx, transport, remote.SCTPInit)
	if err != nil {
		_ = transport.Close() // err is the cause.
		return nil, fmt.Errorf("SCTP: %w", err)
	}
	c := &channel{agent: p.agent, transport: transport, association: association, readBuffer: make([]byte, initialReadBufferSize)}
	transport.sendMessage = c.WriteMessage
	if c.stream, err = association.OpenStream(0, sctp.PayloadTypeWebRTCBinary); err != nil {
		_ = c.Close()
		return nil, fmt.Errorf("SCTP: %w", err)
	}
	return c, nil
}

func (p *peer) openAssociation(ctx context.Context, transport net.Conn, remoteInit []byte) (_ *sctp.Association, err error) {
	if p.isOfferer && len(remoteInit) == 0 {
		if transport, remoteInit, err = exchangeInit(ctx, transport, p.local.SCTPInit); err != nil {
			return nil, err
		}
	}
	minRetransmitTimeout := min(p.agent.GetRoundTrip()+retransmitMargin, maxRetransmitTimeout)
	options := append(getSCTPOptions(), sctp.WithNetConn(transport), sctp.WithRTOMin(float64(minRetransmitTimeout.Milliseconds())))
	if len(remoteInit) > 0 {
		options = append(options, sctp.WithSNAP(p.local.SCTPInit, remoteInit))
	}
	return sctp.ClientContext(ctx, options...)
}

// ReadMessage implements carrier.MessageConn.
func (c *channel) ReadMessage() ([]byte, error) {
	size, protocol, err := c.stream.ReadSCTP(c.readBuffer)
	if errors.Is(err, io.ErrShortBuffer) && len(c.readBuffer) < carrier.MaxMessageSize {
		c.readBuffer = make([]byte, carrier.MaxMessageSize)
		size, protocol, err = c.stream.ReadSCTP(c.readBuffer)
	}
	switch {
	case errors.Is(err, io.ErrShortBuffer):
		return nil, fmt.Errorf("%w: message exceeds %d bytes", carrier.ErrProtocol, carrier.MaxMessageSize)
	case err != nil:
		return nil, c.explainError(err)
	case protocol != sctp.PayloadTypeWebRTCBinary:
		return nil, fmt.Errorf("%w: data channel message is not binary", carrier.ErrProtocol)
	}
	return c.readBuffer[:size], nil
}

// WriteMessage implements carrier.MessageConn. It blocks while the previous
// message waits for the congestion window, or this one for the receive window.
func (c *channel) WriteMessage(message []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.waitForReceiveWindow(len(message))
	if _, err := c.stream.WriteSCTP(message, sctp.PayloadTypeWebRTCBinary); err != nil {
		return c.explainError(err)
	}
	return nil
}

// waitForReceiveWindow keeps data out of pion while the peer's window is the limit.
// Pion raises its congestion window whenever data is pending, and a window far
// above the bytes in flight would not slow it down after a loss.
func (c *channel) waitForReceiveWindow(size int) {
	for {
		if buffered := c.stream.BufferedAmount(); buffered == 0 || buffered+uint64(size) <= uint64(c.transport.peerWindow.Load()) {
			return
		}
		select {
		case <-c.transport.packetHandled:
		case <-c.agent.Closed():
			return
		}
	}
}

// SetShaping turns the limits on the relay's sender on or off. They suit only a
// transfer that fills the link: any other flow would be held near its past rate.
func (c *channel) SetShaping(isEnabled bool) { c.transport.setEnabled(isEnabled) }

// GetLoad returns the hop's capacity towards this end in bytes per second, or 0 if
// it is not measured, and the last queueing delay. Only shaping measures them.
func (c *channel) GetLoad() (capacity float64, queueDelay time.Duration) {
	return c.transport.getLoad()
}

// explainError finds the layer that ended the channel. An ABORT, which is how a
// browser closes, is io.EOF; its text is the peer's and must not reach a log.
func (c *channel) explainError(err error) error {
	switch agentErr := c.agent.Err(); {
	case c.isClosed.Load():
		return net.ErrClosed
	case agentErr != nil && !errors.Is(agentErr, net.ErrClosed):
		return agentErr
	case errors.Is(err, sctp.ErrChunk):
		return io.EOF
	}
	return err
}

// Close implements carrier.MessageConn. It sends an ABORT and a close_notify, so
// that the peer learns of it within half a round trip.
func (c *channel) Close() error {
	c.closeOnce.Do(func() {
		c.isClosed.Store(true)
		c.association.Abort("")
		// The errors say only that a layer was already closed.
		_ = c.association.Close()
		_ = c.transport.Close()
		_ = c.agent.Close()
	})
	return nil
}

// Flush waits until the peer has acknowledged every written message, so that
// Close discards none. One goroutine at a time may call it.
func (c *channel) Flush(ctx context.Context) error {
	drained := make(chan struct{})
	c.stream.OnBufferedAmountLow(sync.OnceFunc(func() { close(drained) })) // The default threshold is 0.
	if c.stream.BufferedAmount() == 0 {
		return nil
	}
	select {
	case <-drained:
		return nil
	case <-c.agent.Closed():
		return c.explainError(io.EOF)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
