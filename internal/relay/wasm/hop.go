//go:build js && wasm

package wasm

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall/js"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// hop is what a WebSocket and an RTCDataChannel have in common. Each call into
// JavaScript costs about as much as copying a datagram, so the per-message paths
// reuse their values.
type hop struct {
	*carrier.ReceiveQueue
	channel         js.Value
	send            js.Value // channel.send, bound
	uint8Array      js.Value // the constructor
	opened          chan struct{}
	closed          context.Context
	endContext      context.CancelCauseFunc
	setChannel      func(channel js.Value)
	removeListeners func()
	closeOnce       sync.Once
	// message holds the message being received, and is as long as the size limit.
	message []byte
}

// newHop calls handleMessage with each binary message, which is valid during the call, and handleText
// with each string message. When channel closes, the hop ends unless replaceChannel reports that it has called setChannel.
func newHop(channel js.Value, maxMessageSize int, handleMessage func(message []byte) error, handleText func(text string) error, replaceChannel func() bool) *hop {
	h := &hop{
		ReceiveQueue: carrier.NewReceiveQueue(), uint8Array: js.Global().Get("Uint8Array"), opened: make(chan struct{}),
		message: make([]byte, maxMessageSize+1), removeListeners: func() {},
	}
	h.closed, h.endContext = context.WithCancelCause(context.Background())
	setOpened := sync.OnceFunc(func() { close(h.opened) })
	handleClose := func(js.Value) {
		if !replaceChannel() {
			h.setClosed(io.EOF)
		}
	}
	handleEvent := func(event js.Value) {
		data := event.Get("data")
		message, err := h.copyMessage(data)
		if err == nil && data.Type() == js.TypeString {
			err = handleText(string(message))
		} else if err == nil {
			err = handleMessage(message)
		}
		if err != nil {
			h.setClosed(err)
		}
	}
	h.setChannel = func(channel js.Value) {
		h.removeListeners()
		h.channel, h.send = channel, channel.Get("send").Call("bind", channel)
		channel.Set("binaryType", "arraybuffer")
		h.removeListeners = joinRemovals(
			addListener(channel, "open", func(js.Value) { setOpened() }), addListener(channel, "close", handleClose), addListener(channel, "message", handleEvent))
	}
	h.setChannel(channel)
	return h
}

func (h *hop) copyMessage(data js.Value) ([]byte, error) {
	var size int
	if data.Type() == js.TypeString {
		size = copy(h.message, data.String())
	} else {
		size = js.CopyBytesToGo(h.message, h.uint8Array.New(data))
	}
	if size == 0 || size == len(h.message) {
		return nil, fmt.Errorf("%w: message is empty or exceeds %d bytes", carrier.ErrProtocol, len(h.message)-1)
	}
	return h.message[:size], nil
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

// getSendSpace returns how many more bytes the browser may queue.
func (h *hop) getSendSpace() int { return carrier.MaxQueueSize - h.channel.Get("bufferedAmount").Int() }

// runSends fails if the hop has ended or the browser throws.
func (h *hop) runSends(sendMessages func()) error {
	if err := h.Err(); err != nil {
		return err
	}
	return catchException(sendMessages)
}

func (h *hop) setClosed(cause error) {
	h.End(cause)
	h.endContext(cause)
}

// Close implements carrier.Conn.
func (h *hop) Close() error {
	h.setClosed(io.ErrClosedPipe)
	h.closeOnce.Do(func() {
		h.removeListeners()
		h.channel.Call("close")
	})
	return nil
}

// webSocket implements relay.BridgeConn.
type webSocket struct {
	*hop
	// mutex guards outgoing.
	mutex    sync.Mutex
	outgoing carrier.Queue
	untrack  func()
}

// Close implements carrier.Conn.
func (w *webSocket) Close() error {
	defer w.untrack()
	return w.hop.Close()
}

func newWebSocket(socket js.Value) *webSocket {
	w := new(webSocket)
	var datagrams [][]byte
	w.hop = newHop(socket, carrier.MaxBatchSize, func(batch []byte) (err error) {
		datagrams, err = carrier.ParseBatch(datagrams[:0], batch)
		w.Push(datagrams...)
		return err
	}, func(string) error { return fmt.Errorf("%w: text message", carrier.ErrProtocol) }, func() bool { return false })
	return w
}

func (w *webSocket) WriteToken(token []byte) error {
	return w.runSends(func() { w.send.Invoke(newUint8Array(token)) })
}

func (w *webSocket) WriteDatagrams(datagrams [][]byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.runSends(func() {
		space := w.getSendSpace()
		for _, datagram := range datagrams {
			if space -= len(datagram); space < 0 {
				break
			}
			w.outgoing.Push(datagram)
		}
		for batch := w.outgoing.PopBatch(); batch != nil; batch = w.outgoing.PopBatch() {
			w.send.Invoke(newUint8Array(batch))
		}
	})
}

// dataChannel implements carrier.RelayConn.
type dataChannel struct {
	*hop
	*carrier.Control
	// mutex guards fullArray, which send copies before it returns.
	mutex     sync.Mutex
	fullArray js.Value
	// explainedBytes is the most traffic that the forwarded datagrams and the sent texts can have caused.
	explainedBytes atomic.Int64
}

func newDataChannel(channel js.Value, replaceChannel func() bool) *dataChannel {
	d := new(dataChannel)
	d.Control = carrier.NewControl(func(text string) {
		d.countMessage(len(text))
		_ = d.runSends(func() { d.send.Invoke(text) }) // The reader reports a closed channel.
	})
	d.hop = newHop(channel, carrier.MaxDatagramSize, func(datagram []byte) error {
		d.countMessage(len(datagram))
		d.Push(datagram)
		return nil
	}, d.HandleText, replaceChannel)
	context.AfterFunc(d.closed, d.StopRepeating)
	d.fullArray = d.uint8Array.New(carrier.MaxDatagramSize)
	return d
}

func (d *dataChannel) countMessage(size int) {
	d.explainedBytes.Add(int64(size) + messageOverheadBytes)
}

func (d *dataChannel) WriteDatagrams(datagrams [][]byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A channel that is not open throws. A backup's may still open, and the close event reports any other.
	_ = d.runSends(func() {
		space := d.getSendSpace()
		for _, datagram := range datagrams {
			space -= len(datagram)
			if space < 0 {
				return
			}
			array := d.fullArray
			if len(datagram) < carrier.MaxDatagramSize {
				array = array.Call("subarray", 0, len(datagram))
			}
			js.CopyBytesToJS(array, datagram)
			d.countMessage(len(datagram))
			d.send.Invoke(array)
		}
	})
	return d.Err()
}
