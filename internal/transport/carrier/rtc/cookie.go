package rtc

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Browsers do not enable SNAP, and pion sends no data until the COOKIE ACK, two
// round trips after its INIT. RFC 9260, section 5.1, allows data right behind the
// COOKIE ECHO. So the offerer exchanges INIT and INIT ACK itself and then starts
// pion as if SNAP had delivered both, which saves one round trip.

const (
	sctpPort       = 5000
	sctpHeaderSize = 12
	checksumOffset = 8

	chunkTypeInit       = 1
	chunkTypeInitAck    = 2
	chunkTypeCookieEcho = 10
	// initFixedSize is an INIT chunk without parameters; the tag is at initTagOffset.
	initFixedSize            = 20
	initTagOffset            = 4
	parameterTypeStateCookie = 7
	// elementHeaderSize is the header of a chunk or parameter. It ends with a
	// 16-bit length that includes it.
	elementHeaderSize = 4
)

var errInitAck = errors.New("INIT ACK is malformed or has no state cookie")

// cookieTransport repeats the COOKIE ECHO until the peer is established.
type cookieTransport struct {
	net.Conn
	cookieEcho    []byte
	isEstablished atomic.Bool
}

// exchangeInit returns the transport for pion, and the peer's INIT ACK in the form
// of an INIT chunk. It closes transport if ctx ends.
func exchangeInit(ctx context.Context, transport net.Conn, localInit []byte) (net.Conn, []byte, error) {
	defer context.AfterFunc(ctx, func() { _ = transport.Close() })()
	initPacket, buffer := buildSCTPPacket(0, localInit), make([]byte, initialReadBufferSize)
	for interval := flightInterval; ; interval = min(2*interval, maxRetransmitTimeout) {
		if _, err := transport.Write(initPacket); err != nil {
			return nil, nil, errors.Join(context.Cause(ctx), err)
		}
		initAck, err := readInitAck(transport, buffer, interval)
		if netErr, isNetErr := errors.AsType[net.Error](err); isNetErr && netErr.Timeout() {
			continue
		}
		if err != nil {
			return nil, nil, errors.Join(context.Cause(ctx), err)
		}
		remoteInit, cookieEcho, err := parseInitAck(initAck)
		if err != nil {
			return nil, nil, err
		}
		_, err = transport.Write(cookieEcho)
		return &cookieTransport{Conn: transport, cookieEcho: cookieEcho}, remoteInit, err
	}
}

// readInitAck ignores the peer's own INIT, which its INIT ACK repeats.
func readInitAck(transport net.Conn, buffer []byte, timeout time.Duration) ([]byte, error) {
	// A DTLS connection's deadlines never fail.
	_ = transport.SetReadDeadline(time.Now().Add(timeout))
	defer func() { _ = transport.SetReadDeadline(time.Time{}) }()
	for {
		size, err := transport.Read(buffer)
		if err != nil {
			return nil, err
		}
		if size > sctpHeaderSize && buffer[sctpHeaderSize] == chunkTypeInitAck {
			return buffer[sctpHeaderSize:size], nil
		}
	}
}

// parseInitAck returns the chunk as an INIT, and the COOKIE ECHO packet for it.
func parseInitAck(encoded []byte) (remoteInit, cookieEcho []byte, err error) {
	input := cryptobyte.String(encoded)
	_, body, isValid := readElement(&input)
	if !isValid || len(body) < initFixedSize-elementHeaderSize {
		return nil, nil, errInitAck
	}
	remoteInit = slices.Clone(encoded[:elementHeaderSize+len(body)])
	remoteInit[0] = chunkTypeInit
	for parameters := cryptobyte.String(remoteInit[initFixedSize:]); ; {
		parameterType, cookie, isValid := readElement(&parameters)
		if !isValid {
			return nil, nil, errInitAck
		}
		if parameterType == parameterTypeStateCookie {
			chunk := binary.BigEndian.AppendUint16([]byte{chunkTypeCookieEcho, 0}, uint16(elementHeaderSize+len(cookie)))
			return remoteInit, buildSCTPPacket(binary.BigEndian.Uint32(remoteInit[initTagOffset:]), append(chunk, cookie...)), nil
		}
	}
}

// readElement reads a chunk or a parameter, and its padding if there is any.
func readElement(input *cryptobyte.String) (elementType uint16, body []byte, isValid bool) {
	var length uint16
	isValid = input.ReadUint16(&elementType) && input.ReadUint16(&length) && input.ReadBytes(&body, int(length)-elementHeaderSize)
	input.Skip(min(len(*input), getPaddingSize(len(body))))
	return elementType, body, isValid
}

func getPaddingSize(length int) int { return -length & 3 }

func buildSCTPPacket(verificationTag uint32, chunk []byte) []byte {
	packet := make([]byte, sctpHeaderSize+len(chunk)+getPaddingSize(len(chunk)))
	binary.BigEndian.PutUint16(packet, sctpPort)
	binary.BigEndian.PutUint16(packet[2:], sctpPort)
	binary.BigEndian.PutUint32(packet[4:], verificationTag)
	copy(packet[sctpHeaderSize:], chunk)
	setChecksum(packet)
	return packet
}

// Write sends the COOKIE ECHO before each packet, in case the last one was lost.
func (t *cookieTransport) Write(packet []byte) (int, error) {
	if !t.isEstablished.Load() {
		if _, err := t.Conn.Write(t.cookieEcho); err != nil {
			return 0, err
		}
	}
	return t.Conn.Write(packet)
}

// Read hides the handshake from pion. A repeated INIT may mean a lost COOKIE ECHO.
func (t *cookieTransport) Read(buffer []byte) (int, error) {
	for {
		size, err := t.Conn.Read(buffer)
		if err != nil || size <= sctpHeaderSize {
			return size, err
		}
		if chunkType := buffer[sctpHeaderSize]; chunkType != chunkTypeInit && chunkType != chunkTypeInitAck {
			t.isEstablished.Store(true)
			return size, nil
		}
		if !t.isEstablished.Load() {
			_, _ = t.Conn.Write(t.cookieEcho) // The next read reports a failure.
		}
	}
}
