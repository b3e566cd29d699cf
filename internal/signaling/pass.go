package signaling

import (
	"crypto/hmac"
	"crypto/rand"
)

const (
	// PassSize is a random nonce and its truncated MAC.
	PassSize      = passNonceSize + 8
	passNonceSize = 12
	// PassKeyRequest is the body with which a front asks a broker for the PassKey.
	// It is not a valid envelope.
	PassKeyRequest = "pathfrost pass key 1"
)

// Pass is the last part of a resume ticket. It proves to a front that its holder
// has a session, and holds nothing else, so two passes cannot be linked. Without
// the PassKey it looks random.
type Pass [PassSize]byte

// PassKey issues and verifies passes. It opens no ticket and no message.
type PassKey Key

// IssuePass returns a new valid Pass.
func (k *PassKey) IssuePass() (pass Pass) {
	_, _ = rand.Read(pass[:passNonceSize]) // crypto/rand.Read never fails.
	copy(pass[passNonceSize:], k.computeMAC(pass))
	return pass
}

// VerifyPass reports whether pass was issued under k.
func (k *PassKey) VerifyPass(pass Pass) bool {
	return hmac.Equal(pass[passNonceSize:], k.computeMAC(pass))
}

func (k *PassKey) computeMAC(pass Pass) []byte {
	return computeHMAC(k[:], pass[:passNonceSize])[:PassSize-passNonceSize]
}

// GetPass returns the unverified pass of an offer, or the zero Pass if its claim
// holds no ticket.
func (e *Envelope) GetPass() Pass {
	if ticket := e.GetTicket(); ticket != nil {
		return Pass(ticket[SealedTicketSize:])
	}
	return Pass{}
}

// IsSealedReply reports whether a broker opened the request that reply answers.
// It reads only the clear header.
func IsSealedReply(reply []byte) bool {
	return len(reply) >= replyHeaderSize && reply[0] == ProtocolVersion && reply[1] == replySealed
}

// TakeHandshakePass returns the pass of a ticket for one TLS handshake with an
// overloaded front. A censor sees it there, so no pass is returned twice.
func (c *Client) TakeHandshakePass() (pass Pass, hasPass bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.tickets {
		if held := &c.tickets[len(c.tickets)-1-index]; !held.wasInHandshake {
			held.wasInHandshake = true
			return Pass(held.claim[SealedTicketSize:]), true
		}
	}
	return Pass{}, false
}
