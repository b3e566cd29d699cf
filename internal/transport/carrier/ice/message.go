package ice

import (
	"crypto/rand"
	"encoding/base64"
	"net/netip"
	"strings"

	"github.com/pion/stun/v4"

	"pathfrost.org/pathfrost/internal/nat/stunsocket"
)

// The lengths and attribute values below are Chromium's.
const (
	ufragLength    = 4
	passwordLength = 24
	// attributeNetworkInfo is GOOG-NETWORK-INFO: a network ID and a cost.
	attributeNetworkInfo stun.AttrType = 0xc057
	networkInfo                        = "\x00\x00\x03\xe7"
	// checkPriority is that of a peer-reflexive candidate on the default route.
	checkPriority = "\x6e\x00\x1e\xff"
	// tcpCheckPriority is the same for a TCP candidate.
	tcpCheckPriority = "\x50\x00\x1e\xff"
)

// Credentials are one side's ICE username fragment and password.
type Credentials struct {
	Ufrag, Password string
}

// NewCredentials returns random credentials.
func NewCredentials() Credentials {
	var random [(ufragLength + passwordLength) * 3 / 4]byte
	_, _ = rand.Read(random[:]) // It never fails.
	text := base64.StdEncoding.EncodeToString(random[:])
	return Credentials{Ufrag: text[:ufragLength], Password: text[ufragLength:]}
}

// Check describes a connectivity check.
type Check struct {
	LocalUfrag    string
	Remote        Credentials
	IsControlling bool
	IsNominating  bool
	IsTCP         bool
	TieBreaker    [8]byte
}

// Build returns the check with a new transaction ID, and with Chromium's
// attributes in Chromium's order.
func (c Check) Build() *stun.Message {
	role := stun.AttrICEControlled
	if c.IsControlling {
		role = stun.AttrICEControlling
	}
	setters := []stun.Setter{
		stunsocket.NewTransactionID(), stun.BindingRequest,
		stun.NewUsername(c.Remote.Ufrag + ":" + c.LocalUfrag),
		stun.RawAttribute{Type: attributeNetworkInfo, Value: []byte(networkInfo)},
		stun.RawAttribute{Type: role, Value: c.TieBreaker[:]},
	}
	if c.IsNominating {
		setters = append(setters, stun.RawAttribute{Type: stun.AttrUseCandidate})
	}
	priority := checkPriority
	if c.IsTCP {
		priority = tcpCheckPriority
	}
	return stun.MustBuild(append(setters, stun.RawAttribute{Type: stun.AttrPriority, Value: []byte(priority)},
		stun.NewShortTermIntegrity(c.Remote.Password), stun.Fingerprint)...)
}

// ParseUsername returns the two username fragments of a check. They are not
// authentic until IsAuthentic accepts the message.
func ParseUsername(message *stun.Message) (receiverUfrag, senderUfrag string, isCheck bool) {
	var username stun.Username
	if message.Type != stun.BindingRequest || username.GetFrom(message) != nil {
		return "", "", false
	}
	return strings.Cut(username.String(), ":")
}

// IsAuthentic checks MESSAGE-INTEGRITY. A check and its response both use the
// password of the side that receives the check.
func IsAuthentic(message *stun.Message, password string) bool {
	return stun.NewShortTermIntegrity(password).Check(message) == nil
}

// BuildResponse returns the success response to a check from source.
func BuildResponse(check *stun.Message, source netip.AddrPort, password string) *stun.Message {
	return stun.MustBuild(stun.NewTransactionIDSetter(check.TransactionID), stun.BindingSuccess,
		stunsocket.NewMappedAddress(source), stun.NewShortTermIntegrity(password), stun.Fingerprint)
}
