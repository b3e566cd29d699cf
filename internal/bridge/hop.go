package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// ingressHop is a relay's WebSocket with the resources that it holds.
type ingressHop struct {
	carrier.MessageConn
	socket       *batch.Conn
	node         *node
	stopWatching func() bool
	match        *matchEntry
	// replayed holds the messages that routing consumed, for the owner to read again.
	replayed [][]byte
	isClosed atomic.Bool
}

func (h *ingressHop) ReadMessage() ([]byte, error) {
	if len(h.replayed) == 0 {
		return h.MessageConn.ReadMessage()
	}
	message := h.replayed[0]
	h.replayed[0], h.replayed = nil, h.replayed[1:]
	return message, nil
}

// WriteMessage makes one system call, where the WebSocket library would make two.
func (h *ingressHop) WriteMessage(message []byte) error {
	h.BeginBatch()
	return errors.Join(h.MessageConn.WriteMessage(message), h.EndBatch())
}

func (h *ingressHop) BeginBatch()     { h.socket.BeginBatch() }
func (h *ingressHop) EndBatch() error { return h.socket.EndBatch() }

func (h *ingressHop) Close() error {
	_ = h.socket.Close() // First, so that TLS cannot block on its close_notify alert.
	err := h.MessageConn.Close()
	if !h.isClosed.Swap(true) {
		h.stopWatching()
		h.node.metrics.carriers.Dec()
		h.node.capacity.releaseDescriptor()
		if h.match != nil {
			h.node.matches.releaseCarrier(h.match)
		}
	}
	return err
}

// previewReader reads a hop's first data bytes and keeps their messages.
type previewReader struct {
	hop      carrier.MessageConn
	messages [][]byte
	unread   []byte
}

func (r *previewReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		encoded, err := r.hop.ReadMessage()
		if err != nil {
			return 0, err
		}
		encoded = bytes.Clone(encoded)
		message, err := carrier.ParseMessage(encoded)
		if err != nil {
			return 0, err
		}
		if message.Type != carrier.TypeData {
			return 0, fmt.Errorf("%w: message type %d before the preamble", carrier.ErrProtocol, message.Type)
		}
		r.messages, r.unread = append(r.messages, encoded), message.Payload
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
