package carrier

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"pathfrost.org/pathfrost/internal/nat"
)

// SDPType selects the side that an SDP text describes.
type SDPType uint8

const (
	// SDPOffer describes the offerer, which is the DTLS server.
	SDPOffer SDPType = iota
	// SDPAnswer describes the answerer, which is the DTLS client.
	SDPAnswer
	// SDPBackupAnswer describes the offerer to a Backup, which has made an offer itself and is still the DTLS client.
	SDPBackupAnswer
)

// FormatSDP returns d, which must be valid, as a browser's remote description.
// A browser answers an SDPOffer as the DTLS client.
func FormatSDP(d nat.Descriptor, sdpType SDPType) string {
	setup := [...]string{SDPOffer: "actpass", SDPAnswer: "active", SDPBackupAnswer: "passive"}[sdpType]
	lines := []string{
		"v=0", "o=- 1 2 IN IP4 127.0.0.1", "s=-", "t=0 0", "a=group:BUNDLE 0",
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0", "a=mid:0",
		"a=ice-ufrag:" + d.Ufrag, "a=ice-pwd:" + d.Password,
		"a=fingerprint:sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", d.Fingerprint[:]), " ", ":"),
		"a=setup:" + setup, "a=sctp-port:5000", "a=max-message-size:" + strconv.Itoa(MaxDatagramSize),
	}
	for _, attribute := range FormatCandidates(d) {
		lines = append(lines, "a="+attribute)
	}
	return strings.Join(lines, "\r\n") + "\r\n"
}

// FormatCandidates returns the candidates that FormatSDP lists, for addIceCandidate.
func FormatCandidates(d nat.Descriptor) (attributes []string) {
	for index, candidate := range d.Candidates {
		if candidate.Type != nat.CandidateDeferred {
			attributes = append(attributes, formatAttribute(candidate, index))
		}
	}
	return attributes
}

// FormatDeferredCandidates returns the candidates that FormatSDP omits. A browser
// that has not connected after DeferredCheckDelay passes each to
// addIceCandidate, with sdpMid "0".
func FormatDeferredCandidates(d nat.Descriptor) (attributes []string) {
	for index, candidate := range d.Candidates {
		if candidate.Type == nat.CandidateDeferred {
			attributes = append(attributes, formatAttribute(candidate, index))
		}
	}
	return attributes
}

// FormatGuess returns the guess at index as a candidate for addIceCandidate. Each has
// its own foundation, or Firefox would check them one after the other.
func FormatGuess(address netip.AddrPort, index int) string {
	return formatAttribute(nat.Candidate{Type: nat.CandidateServerReflexive, Address: address}, nat.MaxCandidates+index)
}

// formatAttribute computes the priority as in RFC 8445, section 5.1.2.1, with a
// local preference that falls with index.
func formatAttribute(c nat.Candidate, index int) string {
	typePreference, suffix := 126, "host"
	if c.Type != nat.CandidateHost {
		typePreference, suffix = 100, "srflx raddr 0.0.0.0 rport 0"
	}
	return fmt.Sprintf("candidate:%d 1 udp %d %s %d typ %s", index+1,
		typePreference<<24|(0x7fff-index)<<8|0xff, c.Address.Addr(), c.Address.Port(), suffix)
}

// ParseSDP extracts a descriptor from a browser's local description. It skips
// the candidates that ParseCandidate skips.
func ParseSDP(text string) (nat.Descriptor, error) {
	var (
		descriptor  nat.Descriptor
		fingerprint []byte
		err         error
	)
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		switch name {
		case "a=ice-ufrag":
			descriptor.Ufrag = value
		case "a=ice-pwd":
			descriptor.Password = value
		case "a=fingerprint":
			if digest, isSHA256 := strings.CutPrefix(strings.ToLower(value), "sha-256 "); isSHA256 {
				fingerprint, err = hex.DecodeString(strings.ReplaceAll(digest, ":", ""))
			}
		case "a=candidate":
			if candidate, isUsable := ParseCandidate(value); isUsable {
				descriptor.AddCandidate(candidate)
			}
		}
		if err != nil {
			return nat.Descriptor{}, fmt.Errorf("SDP attribute %s: %w", name, err)
		}
	}
	if len(fingerprint) != len(descriptor.Fingerprint) {
		return nat.Descriptor{}, errors.New("SDP has no SHA-256 fingerprint")
	}
	copy(descriptor.Fingerprint[:], fingerprint)
	if err := descriptor.Validate(); err != nil {
		return nat.Descriptor{}, err
	}
	return descriptor, nil
}

// ParseCandidate reads an SDP candidate attribute or RTCIceCandidate.candidate.
// It returns false for TCP, TURN and mDNS candidates and for malformed text.
func ParseCandidate(text string) (nat.Candidate, bool) {
	candidate, isUDP := parseUDPCandidate(text)
	if !isUDP || !candidate.Address.IsValid() {
		return nat.Candidate{}, false
	}
	return candidate, candidate.IsValid()
}

// ParseLocalPort is ParseCandidate for the port of a host candidate that may be IPv4, even if mDNS hides its address.
func ParseLocalPort(text string) (nat.LocalPort, bool) {
	candidate, isUDP := parseUDPCandidate(text)
	return nat.LocalPort{Type: nat.CandidateServerReflexive, Port: candidate.Address.Port()}, isUDP && candidate.Type == nat.CandidateHost && !candidate.Address.Addr().Is6()
}

// parseUDPCandidate leaves the address zero if it is a name.
func parseUDPCandidate(text string) (nat.Candidate, bool) {
	// foundation component transport priority address port "typ" type
	fields := strings.Fields(text)
	if len(fields) < 8 || fields[1] != "1" || !strings.EqualFold(fields[2], "udp") {
		return nat.Candidate{}, false
	}
	address, _ := netip.ParseAddr(fields[4])
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	candidate := nat.Candidate{Type: nat.CandidateHost, Address: netip.AddrPortFrom(address.Unmap(), uint16(port))}
	if fields[7] == "srflx" {
		candidate.Type = nat.CandidateServerReflexive
	}
	return candidate, portErr == nil && (fields[7] == "host" || fields[7] == "srflx")
}
