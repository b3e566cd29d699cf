package path

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// applicationProtocol carries the version inside the authenticated handshake.
const applicationProtocol = "pathfrost-path/2"

func newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{applicationProtocol}, SessionTicketsDisabled: true,
		// One hybrid group: no downgrade, and no HelloRetryRequest.
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768},
	}
}

// handshake is one end of a TLS handshake. It holds a goroutine until it is
// complete or closed. It is not safe for concurrent use.
type handshake struct {
	conn *tls.QUICConn
	// The arrays are indexed by encryption level.
	output                    [tls.QUICEncryptionLevelApplication + 1][]byte
	readSecrets, writeSecrets [tls.QUICEncryptionLevelApplication + 1]secret
	isComplete                bool
}

func startHandshake(conn *tls.QUICConn) (*handshake, error) {
	h := &handshake{conn: conn}
	conn.SetTransportParameters(nil)
	if err := conn.Start(context.Background()); err != nil {
		return nil, fmt.Errorf("path handshake: %w", err)
	}
	h.collectEvents()
	return h, nil
}

func (h *handshake) close() { _ = h.conn.Close() } // It repeats the handshake's error.

func (h *handshake) handleData(level tls.QUICEncryptionLevel, data []byte) error {
	if err := h.conn.HandleData(level, data); err != nil {
		return fmt.Errorf("path handshake: %w", err)
	}
	h.collectEvents()
	return nil
}

func (h *handshake) collectEvents() {
	for event := h.conn.NextEvent(); event.Kind != tls.QUICNoEvent; event = h.conn.NextEvent() {
		switch event.Kind {
		case tls.QUICWriteData:
			h.output[event.Level] = append(h.output[event.Level], event.Data...)
		case tls.QUICSetReadSecret:
			h.readSecrets[event.Level] = secret{event.Suite, bytes.Clone(event.Data)}
		case tls.QUICSetWriteSecret:
			h.writeSecrets[event.Level] = secret{event.Suite, bytes.Clone(event.Data)}
		case tls.QUICHandshakeDone:
			h.isComplete = true
		default:
		}
	}
}

// handleHello reads the peer's ClientHello or ServerHello, and returns the rest of flight.
func (h *handshake) handleHello(flight []byte) (rest []byte, err error) {
	hello, rest, err := cutField(flight)
	if err == nil {
		err = h.handleData(tls.QUICEncryptionLevelInitial, hello)
	}
	if err == nil && h.readSecrets[tls.QUICEncryptionLevelHandshake].value == nil {
		err = fmt.Errorf("%w: the hello is incomplete or has no acceptable key share", ErrMalformed)
	}
	return rest, err
}

func (h *handshake) marshalClientFlight() []byte {
	return appendField(nil, h.output[tls.QUICEncryptionLevelInitial])
}

// marshalServerFlight may be called once: it uses the only nonce of the server's handshake key.
func (h *handshake) marshalServerFlight() []byte {
	key := h.writeSecrets[tls.QUICEncryptionLevelHandshake].deriveKey()
	sealed := key.seal(nil, 0, h.output[tls.QUICEncryptionLevelHandshake])
	flight := appendField(appendField(nil, h.output[tls.QUICEncryptionLevelInitial]), sealed)
	clear(h.output[:])
	return flight
}

// handleServerFlight completes the client's handshake.
func (h *handshake) handleServerFlight(flight []byte) error {
	rest, err := h.handleHello(flight)
	if err != nil {
		return err
	}
	sealed, _, err := cutField(rest)
	if err != nil {
		return err
	}
	messages, isAuthentic := h.readSecrets[tls.QUICEncryptionLevelHandshake].deriveKey().open(nil, 0, sealed)
	if !isAuthentic {
		return errors.New("path handshake: the bridge's flight failed authentication")
	}
	return h.handleFinished(messages)
}

// handleFinished reads the peer's messages up to its Finished.
func (h *handshake) handleFinished(messages []byte) error {
	err := h.handleData(tls.QUICEncryptionLevelHandshake, messages)
	if err == nil && !h.isComplete {
		err = fmt.Errorf("%w: the flight has no Finished message", ErrMalformed)
	}
	return err
}

// appendField appends field after its two-byte length.
func appendField(message, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(message, uint16(len(field))), field...)
}

func cutField(message cryptobyte.String) (field, rest []byte, err error) {
	if !message.ReadUint16LengthPrefixed((*cryptobyte.String)(&field)) {
		return nil, nil, fmt.Errorf("%w: a field is longer than its message", ErrMalformed)
	}
	return field, message, nil
}
