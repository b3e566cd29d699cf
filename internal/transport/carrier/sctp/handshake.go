package sctp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

const (
	// The fields of INIT and INIT ACK are the tag, the window, two stream counts and
	// the initial TSN.
	initFieldsSize, initialTSNOffset = 16, 12
	parameterStateCookie             = 7
	// initParameters announce FORWARD-TSN (RFC 3758), that a zero checksum is
	// accepted over DTLS (RFC 9653), and the FORWARD-TSN and RE-CONFIG chunks (RFC 5061).
	initParameters = "\xc0\x00\x00\x04" + "\x80\x01\x00\x08\x00\x00\x00\x01" + "\x80\x08\x00\x06\xc0\x82"
	// streamCount is what browsers announce.
	streamCount = 1024
	// maxCookieSize keeps a COOKIE ECHO within maxBundleSize. usrsctp's cookie has about 400 bytes.
	maxCookieSize = maxBundleSize - commonHeaderSize - elementHeaderSize
	// dcSCTPCookiePrefix identifies the implementation of Chromium, Safari and current Firefox.
	dcSCTPCookiePrefix = "dcSCTP"

	// A handshake chunk is small, and its loss stalls the carrier. So it is repeated before
	// its answer is due, and after twice as long each second time, within these bounds.
	minHandshakeInterval, maxHandshakeInterval = 50 * time.Millisecond, time.Second
	// minRestartInterval bounds the restarts that a peer can cause.
	minRestartInterval = time.Second
	// maxRestartFailures is how often a restart's chunk may go unanswered while other
	// packets arrive, before the peer counts as one that does not restart.
	maxRestartFailures = 8
)

// handshake is the exchange that starts or restarts an association with a browser.
// This end always initiates, and ignores the browser's own INIT.
type handshake struct {
	// tag is the local verification tag that the handshake proposes.
	tag uint32
	// cookie is nil until the INIT ACK, and is then echoed until the COOKIE ACK.
	cookie       []byte
	sendCount    int
	failureCount int
	sendTime     time.Time
	deadline     time.Time
}

func (a *Association) startHandshake(now time.Time) {
	a.handshake, a.handshakeStartTime = &handshake{tag: newTag()}, now
	a.sendHandshake(now)
}

// requestRestart resets the browser's congestion window, slow-start threshold and
// timer backoff (RFC 9260, section 5.2.4). The old association carries data until
// the COOKIE ECHO arrives, and the data channel stays open.
func (a *Association) requestRestart(now time.Time) {
	if a.handshake == nil && (a.restartCount == 0 || now.Sub(a.handshakeStartTime) >= minRestartInterval) {
		a.restartCount++
		a.startHandshake(now)
	}
}

func (a *Association) sendHandshake(now time.Time) {
	h := a.handshake
	interval := max(a.config.GetRoundTrip()*3/5, minHandshakeInterval) << min(h.sendCount/2, 8)
	h.sendCount, h.sendTime, h.deadline = h.sendCount+1, now, now.Add(min(interval, maxHandshakeInterval)+a.getQueueDelay())
	a.writer.flush()
	if h.cookie != nil {
		a.writer.addChunk(chunkCookieEcho, 0, h.cookie, nil)
		return
	}
	fields := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, h.tag), receiveWindow)
	fields = binary.BigEndian.AppendUint32(fields, streamCount<<16|streamCount)
	if h.sendCount == 1 {
		a.initialTSN = a.nextTSN
	}
	initWriter := packetWriter{send: a.config.SendPacket}
	initWriter.addChunk(chunkInit, 0, binary.BigEndian.AppendUint32(fields, uint32(a.initialTSN)), []byte(initParameters))
	initWriter.flush()
}

func (a *Association) handleHandshakeTimeout(now time.Time) {
	h := a.handshake
	if a.restartCount > 0 && h.cookie == nil && a.lastReceiveTime.After(h.sendTime) {
		h.failureCount++
		if h.failureCount == maxRestartFailures {
			a.becomeConformant()
			return
		}
	}
	a.sendHandshake(now)
}

func (a *Association) handleInitAck(now time.Time, tag uint32, body []byte) error {
	h := a.handshake
	if h == nil || h.cookie != nil || tag != h.tag {
		return nil
	}
	cookie := findCookie(body)
	if len(cookie) == 0 || len(cookie) > maxCookieSize {
		return fmt.Errorf("%w: INIT ACK has a state cookie of %d bytes, expected 1 to %d", carrier.ErrProtocol, len(cookie), maxCookieSize)
	}
	// The pending chunks belong to the old association.
	a.writer.flush()
	a.localTag, a.writer.tag, a.nextTSN, a.forwarder = h.tag, binary.BigEndian.Uint32(body), a.initialTSN, gapForwarder{}
	a.hidesLoss = !a.isConformant && bytes.HasPrefix(cookie, []byte(dcSCTPCookiePrefix))
	peerTSN := readTSN(body[initialTSNOffset:])
	if a.hidesLoss {
		hider := newLossHider(now, peerTSN-1, a.config.GetRoundTrip)
		hider.isThrottled = a.config.IsThrottled
		if previous, isRestart := a.acknowledger.(*lossHider); isRestart {
			hider.runCredit = previous.runCredit
		}
		a.acknowledger = hider
	} else {
		a.acknowledger = &conformantAcknowledger{cumulative: peerTSN - 1}
	}
	// Data may follow the COOKIE ECHO at once (RFC 9260, section 5.1).
	a.isEstablished, h.cookie, h.sendCount = true, slices.Clone(cookie), 0
	a.sendHandshake(now)
	return nil
}

func findCookie(initAck []byte) []byte {
	for parameters := cryptobyte.String(initAck[initFieldsSize:]); ; {
		parameterType, value, isValid := readElement(&parameters)
		if !isValid {
			return nil
		}
		if parameterType == parameterStateCookie {
			return value
		}
	}
}
