//go:build js && wasm

package wasm

import (
	"context"
	"fmt"
	"io"
	"sync"
	"syscall/js"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// maxQueuedBytes bounds each of a hop's two queues. A page can neither pause
	// reads nor block writes, so a peer that exceeds it loses the hop. The credit
	// window keeps a correct peer below half of it.
	maxQueuedBytes = 2 * carrier.WindowSize
	// messageOverheadBytes is the memory of a queued message beyond its content.
	messageOverheadBytes = 32
)

// hop is a WebSocket or an RTCDataChannel; they have the same events and methods.
type hop struct {
	channel         js.Value
	uint8Array      js.Value // the constructor, cached for the per-message path
	arrayBuffer     js.Value // likewise
	opened          chan struct{}
	readable        chan struct{}
	closed          context.Context // its cause is what reads and writes return
	setClosed       context.CancelCauseFunc
	removeListeners []func()
	closeOnce       sync.Once
	// backlog is nil for a WebSocket.
	backlog *backlogEstimator

	// mutex guards the receive queue.
	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
}

func newHop(channel js.Value) *hop {
	h := &hop{
		channel: channel, uint8Array: js.Global().Get("Uint8Array"), arrayBuffer: js.Global().Get("ArrayBuffer"),
		opened: make(chan struct{}), readable: make(chan struct{}, 1),
	}
	h.closed, h.setClosed = context.WithCancelCause(context.Background())
	channel.Set("binaryType", "arraybuffer")
	setOpened := sync.OnceFunc(func() { close(h.opened) })
	h.removeListeners = []func(){
		addListener(channel, "open", func(js.Value) { setOpened() }),
		addListener(channel, "message", h.handleMessage),
		addListener(channel, "close", func(js.Value) { h.setClosed(io.EOF) }),
	}
	return h
}

func (h *hop) waitUntilOpen(ctx context.Context) error {
	select {
	case <-h.opened:
		return nil
	case <-h.closed.Done():
		return fmt.Errorf("closed before it opened: %w", context.Cause(h.closed))
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (h *hop) handleMessage(event js.Value) {
	data := event.Get("data")
	if !data.InstanceOf(h.arrayBuffer) {
		h.abort(fmt.Errorf("%w: text message", carrier.ErrProtocol))
		return
	}
	array := h.uint8Array.New(data)
	size := array.Length()
	h.mutex.Lock()
	h.queuedBytes += size + messageOverheadBytes
	isAccepted := size <= carrier.MaxMessageSize && h.queuedBytes <= maxQueuedBytes
	if isAccepted {
		h.queue = append(h.queue, copyBytes(array))
	}
	h.mutex.Unlock()
	if !isAccepted {
		h.abort(fmt.Errorf("%w: message of %d bytes exceeds the size limit or the receive queue", carrier.ErrProtocol, size))
	}
	select {
	case h.readable <- struct{}{}:
	default:
	}
}

// ReadMessage returns the messages received before the peer closed, then io.EOF.
func (h *hop) ReadMessage() ([]byte, error) {
	for {
		if message, isFound := h.popMessage(); isFound {
			return message, nil
		}
		if err := context.Cause(h.closed); err != nil {
			return nil, err
		}
		select {
		case <-h.readable:
		case <-h.closed.Done():
		}
	}
}

func (h *hop) popMessage() ([]byte, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.queue) == 0 {
		return nil, false
	}
	message := h.queue[0]
	h.queue[0], h.queue = nil, h.queue[1:]
	h.queuedBytes -= len(message) + messageOverheadBytes
	return message, true
}

// WriteMessage does not wait for the peer: the browser queues the message.
func (h *hop) WriteMessage(message []byte) error {
	if err := context.Cause(h.closed); err != nil {
		return err
	}
	if err := h.checkSendQueue(len(message)); err != nil {
		return err
	}
	array := h.uint8Array.New(len(message))
	js.CopyBytesToJS(array, message)
	return catchException(func() { h.channel.Call("send", array) })
}

// checkSendQueue fails if the peer returns credit for data that it has not received.
func (h *hop) checkSendQueue(byteCount int) (err error) {
	queuedBytes := h.channel.Get("bufferedAmount").Int()
	if h.backlog != nil && queuedBytes > maxQueuedBytes {
		queuedBytes, err = h.backlog.addWrite(h.closed, byteCount)
	} else if h.backlog != nil {
		h.backlog.reset()
	}
	if queuedBytes > maxQueuedBytes {
		return fmt.Errorf("%w: over %d bytes are credited but unsent", carrier.ErrProtocol, maxQueuedBytes)
	}
	return err
}

// Flush uses the channel's closing handshake, which follows all queued messages.
// bufferedAmount does not count those that SCTP still has to deliver.
func (h *hop) Flush(ctx context.Context) error {
	h.channel.Call("close")
	select {
	case <-h.closed.Done():
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (h *hop) Close() error {
	h.abort(io.ErrClosedPipe)
	return nil
}

func (h *hop) abort(cause error) {
	h.setClosed(cause)
	h.closeOnce.Do(func() {
		for _, remove := range h.removeListeners {
			remove()
		}
		h.channel.Call("close")
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.queue = nil
	})
}
