package nat

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
	"pathfrost.org/pathfrost/internal/netutil/netpolicy"
)

const (
	// MaxCandidates bounds the addresses that one peer can make another send to.
	MaxCandidates = 6
	// MaxDescriptorSize bounds an encoded Descriptor.
	MaxDescriptorSize = 1 + 1 + 2*(1+maxCredentialLength) + 32 + 1 + MaxCandidates*(1+1+16+2) + maxGuessesSize + maxLocalPortsSize + 2

	descriptorVersion  = 2
	flagMasksHelloTime = 0x01
	flagIPv6Only       = 0x02
	flagHasGuesses     = 0x04
	flagPacedGuesses   = 0x08
	flagHasLocalPorts  = 0x40
	flagHasTCPPort     = 0x80
	// flagCanRedial is always sent and never read. Released peers exchange hop states only if it is set.
	flagCanRedial = 0x20
	// RFC 8839 sets the minimum lengths. Browsers use at most 32 characters.
	minUfragLength      = 4
	minPasswordLength   = 22
	maxCredentialLength = 64
)

// CandidateType says how a candidate's address was found.
type CandidateType uint8

const (
	// CandidateHost is the address of a local interface.
	CandidateHost CandidateType = iota
	// CandidateServerReflexive is the address that a STUN server observed.
	CandidateServerReflexive
	// CandidateDeferred is a server-reflexive address of a second socket of the offerer.
	// The answerer sends to it only after DeferredCheckDelay, so the offerer's
	// packet comes first. Some routers change the mapping if it comes second.
	CandidateDeferred
	// CandidateForwarded is a port that a relay's router forwards, if a STUN server observed another.
	CandidateForwarded
)

// DeferredCheckDelay is the time from an answer's creation to the first check of
// Deferred candidates. The answer has to reach the offerer within it.
const DeferredCheckDelay = 1200 * time.Millisecond

// Candidate is an address at which a peer may be reachable.
type Candidate struct {
	Type    CandidateType
	Address netip.AddrPort
}

// Descriptor is all that a peer needs to know of the other to open a data
// channel. The offerer is ICE-controlling and the DTLS server; the answerer is
// ICE-controlled and the DTLS client. The channel is negotiated, with ID 0.
// A descriptor holds addresses and must never be logged.
type Descriptor struct {
	Ufrag    string
	Password string
	// Fingerprint is the SHA-256 digest of the DTLS certificate.
	Fingerprint [32]byte
	// Candidates may be empty: a peer can be found by the source of its checks.
	Candidates []Candidate
	// MasksHelloTime is set by a native answerer, which masks the timestamp that
	// pion puts in its ClientHello.
	MasksHelloTime bool
	// IsIPv6Only is set by a peer that cannot send to IPv4 addresses, even through NAT64.
	IsIPv6Only bool
	// Guesses is set only by an offerer behind a symmetric NAT.
	Guesses Guesses
	// LocalPorts is set by a peer without a public IPv4 candidate.
	LocalPorts []LocalPort
	// TCPPort is 0 for a data channel over UDP. An offer for one over TCP has ActiveTCPPort, and its
	// answer has the relay's public TCP port and TCP candidates. An answer to a prober has
	// that port beside UDP candidates.
	TCPPort uint16
}

// ActiveTCPPort is the discard port, which RFC 6544 gives a candidate that only dials.
const ActiveTCPPort = 9

// IsTCP reports whether an offer, or the answer to a client, is for a data channel over TCP.
func (d Descriptor) IsTCP() bool { return d.TCPPort != 0 }

// IsAllowedTCPPort reports whether a relay's TCP candidate may have port. Like browsers, clients
// and probers dial no system port but those of HTTP and HTTPS.
func IsAllowedTCPPort(port uint16) bool { return port >= MinGuessPort || port == 80 || port == 443 }

// Validate checks every limit of the wire format. The fields of a valid
// descriptor are safe to embed in SDP.
func (d Descriptor) Validate() error {
	if err := validateCredential("ufrag", d.Ufrag, minUfragLength); err != nil {
		return err
	}
	if err := validateCredential("password", d.Password, minPasswordLength); err != nil {
		return err
	}
	if len(d.Candidates) > MaxCandidates {
		return fmt.Errorf("descriptor has %d candidates, limit is %d", len(d.Candidates), MaxCandidates)
	}
	for index, candidate := range d.Candidates {
		if !candidate.IsValid() {
			return fmt.Errorf("descriptor candidate %d has an invalid type, address or port", index)
		}
	}
	return cmp.Or(validateLocalPorts(d.LocalPorts), d.Guesses.validate())
}

func validateCredential(name, value string, minLength int) error {
	const iceCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	if len(value) < minLength || len(value) > maxCredentialLength {
		return fmt.Errorf("descriptor %s has length %d, expected %d to %d", name, len(value), minLength, maxCredentialLength)
	}
	if strings.Trim(value, iceCharacters) != "" {
		return fmt.Errorf("descriptor %s has a character other than a letter, digit, + or /", name)
	}
	return nil
}

// IsValid reports whether a Descriptor may hold c.
func (c Candidate) IsValid() bool {
	address := c.Address.Addr()
	return c.Type <= CandidateForwarded && address.IsValid() && !address.Is4In6() && address.Zone() == "" && c.Address.Port() != 0
}

// IsAllowedAddress reports whether ICE packets may be sent to address. With
// allowPrivate, for closed networks, that includes loopback and private ranges.
func IsAllowedAddress(address netip.Addr, allowPrivate bool) bool {
	if allowPrivate {
		return address.IsGlobalUnicast() || address.IsLoopback()
	}
	return netpolicy.IsPublic(address)
}

// FilterCandidates returns d without the candidates that IsAllowedAddress
// rejects. It does not modify d.
func (d Descriptor) FilterCandidates(allowPrivate bool) Descriptor {
	d.Candidates = slices.DeleteFunc(slices.Clone(d.Candidates), func(candidate Candidate) bool {
		return !IsAllowedAddress(candidate.Address.Addr(), allowPrivate)
	})
	return d
}

// FilterTestCandidates returns d without its candidates in test ranges, unless
// allowTestRanges is set. It does not modify d.
func (d Descriptor) FilterTestCandidates(allowTestRanges bool) Descriptor {
	d.Candidates = slices.DeleteFunc(slices.Clone(d.Candidates), func(candidate Candidate) bool {
		return !allowTestRanges && netpolicy.IsInTestRange(candidate.Address.Addr())
	})
	return d
}

// AddCandidate appends candidate, unless it is invalid, its address is already
// listed, or d has MaxCandidates. In the last case a server-reflexive candidate
// replaces a host candidate, since it is the one that works across a NAT.
func (d *Descriptor) AddCandidate(candidate Candidate) {
	if !candidate.IsValid() || slices.ContainsFunc(d.Candidates, func(c Candidate) bool { return c.Address == candidate.Address }) {
		return
	}
	if len(d.Candidates) < MaxCandidates {
		d.Candidates = append(d.Candidates, candidate)
		return
	}
	hostIndex := slices.IndexFunc(d.Candidates, func(c Candidate) bool { return c.Type == CandidateHost })
	if candidate.Type != CandidateHost && hostIndex >= 0 {
		d.Candidates[hostIndex] = candidate
	}
}

// Marshal returns the encoding that ParseDescriptor reads. ParseDescriptor
// rejects the encoding of a descriptor that is not valid.
func (d Descriptor) Marshal() []byte {
	flags := uint8(flagCanRedial)
	if d.MasksHelloTime {
		flags |= flagMasksHelloTime
	}
	if d.IsIPv6Only {
		flags |= flagIPv6Only
	}
	if d.Guesses.Count > 0 {
		flags |= flagHasGuesses
	}
	if d.Guesses.IsPaced {
		flags |= flagPacedGuesses
	}
	if len(d.LocalPorts) > 0 {
		flags |= flagHasLocalPorts
	}
	if d.IsTCP() {
		flags |= flagHasTCPPort
	}
	encoded := append(make([]byte, 0, MaxDescriptorSize/2), descriptorVersion, flags)
	encoded = lengthprefix.AppendShort(encoded, d.Ufrag)
	encoded = lengthprefix.AppendShort(encoded, d.Password)
	encoded = append(encoded, d.Fingerprint[:]...)
	encoded = append(encoded, uint8(len(d.Candidates)))
	for _, candidate := range d.Candidates {
		port := candidate.Address.Port()
		encoded = lengthprefix.AppendShort(append(encoded, uint8(candidate.Type)), candidate.Address.Addr().AsSlice())
		encoded = append(encoded, uint8(port>>8), uint8(port))
	}
	if d.Guesses.Count > 0 {
		encoded = d.Guesses.appendTo(encoded)
	}
	if len(d.LocalPorts) > 0 {
		encoded = appendLocalPorts(encoded, d.LocalPorts)
	}
	if d.IsTCP() {
		encoded = binary.BigEndian.AppendUint16(encoded, d.TCPPort)
	}
	return encoded
}

// ParseDescriptor decodes and validates a descriptor. The result does not
// alias encoded.
func ParseDescriptor(encoded []byte) (Descriptor, error) {
	var (
		descriptor                     Descriptor
		input                          = cryptobyte.String(encoded)
		version, flags, candidateCount uint8
		ufrag, password                cryptobyte.String
	)
	if !input.ReadUint8(&version) || version != descriptorVersion {
		return Descriptor{}, fmt.Errorf("descriptor has version %d, expected %d", version, descriptorVersion)
	}
	isComplete := input.ReadUint8(&flags) && input.ReadUint8LengthPrefixed(&ufrag) && input.ReadUint8LengthPrefixed(&password) &&
		input.CopyBytes(descriptor.Fingerprint[:]) && input.ReadUint8(&candidateCount)
	for ; isComplete && candidateCount > 0; candidateCount-- {
		var (
			candidateType uint8
			addressBytes  cryptobyte.String
			port          uint16
		)
		isComplete = input.ReadUint8(&candidateType) && input.ReadUint8LengthPrefixed(&addressBytes) && input.ReadUint16(&port)
		address, _ := netip.AddrFromSlice(addressBytes) // Validate rejects the zero address.
		descriptor.Candidates = append(descriptor.Candidates, Candidate{CandidateType(candidateType), netip.AddrPortFrom(address, port)})
	}
	isComplete = isComplete && (flags&flagHasGuesses == 0 || descriptor.Guesses.readFrom(&input))
	isComplete = isComplete && (flags&flagHasLocalPorts == 0 || readLocalPorts(&input, &descriptor.LocalPorts))
	isComplete = isComplete && (flags&flagHasTCPPort == 0 || (input.ReadUint16(&descriptor.TCPPort) && descriptor.IsTCP()))
	if !isComplete { // Trailing bytes are fields of later versions.
		return Descriptor{}, errors.New("descriptor is truncated")
	}
	descriptor.Ufrag, descriptor.Password = string(ufrag), string(password)
	descriptor.Guesses.IsPaced = flags&flagHasGuesses != 0 && flags&flagPacedGuesses != 0
	descriptor.IsIPv6Only = flags&flagIPv6Only != 0
	descriptor.MasksHelloTime = flags&flagMasksHelloTime != 0 // Other flags are for later versions.
	if err := descriptor.Validate(); err != nil {
		return Descriptor{}, err
	}
	return descriptor, nil
}
