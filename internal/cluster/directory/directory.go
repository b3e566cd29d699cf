// Package directory holds the operator-signed list of fronts, STUN servers,
// bridges and keys, and the link that bootstraps it.
//
// Trust runs from the offline root key to a delegated signing key, to the
// directory, to each node's key. Nothing expires, so a wrong clock locks nobody
// out; versions only increase, so an old directory cannot be replayed.
package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// MaxSignedSize bounds a signed directory, so that it fits in one signaling reply. It holds
// 1,000 bridges with 85 characters in name and URL, and 40 fronts.
const MaxSignedSize = 128 << 10

const directoryContext = "pathfrost directory v1\x00"

// Bits of the flags byte. A clear bit is the default.
const (
	flagTestNetwork = 1 << iota
	flagDisablePortPrediction
	flagEnableBirthdayPunching
	flagDisableBrowserSCTP
	// flagPacedPunchingDiffers is relative to port prediction, which a directory of 0.2.0 can switch off.
	flagPacedPunchingDiffers
	flagDisableStandby
	flagDisablePublicResolvers
)

// Directory is immutable once parsed.
type Directory struct {
	// Version increases with every publication. It is 0 for the partial
	// directory in a link.
	Version uint64
	Fronts  []Front
	// InheritedFrontCount is how many fronts at the end of Fronts are not in the newest link, and may be withdrawn.
	// It is never encoded, so it is 0 once a directory or a summary has arrived.
	InheritedFrontCount int
	// STUNServers are host:port pairs.
	STUNServers []string
	// BrokerKey is the X25519 key that signaling messages are sealed to.
	BrokerKey [32]byte
	// WebRoot is an optional DER certificate authority that is trusted, beside
	// the system's roots, for the URLs in this directory.
	WebRoot []byte
	// IsTestNetwork makes the ranges of netpolicy.IsInTestRange count as public.
	IsTestNetwork bool
	Switches      Switches
	// Hosts has the addresses of host names in Fronts, STUNServers and DoHServers,
	// for networks whose DNS is poisoned.
	Hosts []Host
	// DoHServers are the URLs of DNS over HTTPS servers (RFC 8484).
	DoHServers []string
	// ProofServers are the ip:port pairs of the probes that sign proofs of a client's
	// address. It is empty if Switches allow no technique that needs a proof.
	ProofServers []string
	// IssueDate is the start, in UTC, of the day on which the operator signed the directory. It may be
	// zero. It is a time that a client with a wrong clock knows to be past.
	IssueDate time.Time
	// GatewayZones are the DNS zones under which gateways take signaling requests.
	GatewayZones []string
	Bridges      []Endpoint
	Probes       []Endpoint
	// Signed is the document that this value was parsed from; nil in a link and after a summary.
	Signed []byte

	// summaryRootKey verifies bridges' credentials. It is nil unless this is a summary.
	summaryRootKey ed25519.PublicKey
}

// Switches turn techniques on or off for all clients and relays. The zero value
// holds the defaults.
type Switches struct {
	// DisablePortPrediction stops symmetric clients from announcing predicted ports.
	DisablePortPrediction bool
	// DisablePacedPunching leaves clients behind random ports to open and IPv6 relays.
	DisablePacedPunching bool
	// EnableBirthdayPunching lets such a client without a path connect in 4 s instead of 20,
	// by a burst of 1,024 mappings. It is off because a censor recognizes the burst easily, and
	// because it fills a carrier's quota of mappings. Turn it on if open relays are short and
	// the users' carriers have no quota. See journal/paced-punching.md.
	EnableBirthdayPunching bool
	// DisableBrowserSCTP turns off the carrier's techniques that depend on a browser's
	// SCTP implementation: hiding loss, probe SACKs and restarts.
	DisableBrowserSCTP bool
	// DisableStandby stops fronts from carrying sessions that have no working relay.
	DisableStandby bool
	// DisablePublicResolvers leaves clients the system's resolver and Directory.DoHServers.
	DisablePublicResolvers bool
}

// Front is one route to the brokers.
type Front struct {
	// URL is what a client dials; its host is the name that a censor sees.
	URL string
	// Host is the Host header that a client sends.
	Host string
	// RelayURL is the CORS endpoint for relays.
	RelayURL string
	// BrowserURL, when set, replaces RelayURL for relays in web pages.
	BrowserURL string
	// ServerName, when set, replaces the host of URL in a client's ClientHello. The certificate
	// must still be valid for that host. NoServerName omits the extension.
	ServerName string
	// IsBehindCDN means that another company's server ends the connections to URL.
	IsBehindCDN bool
	// RegionNumber is equal for the fronts of one region, and 0 for a front in none.
	RegionNumber uint8
}

// Endpoint is a bridge or a probe.
type Endpoint struct {
	Name string
	URL  string
	// BrowserURL, when set, replaces URL for relays in web pages.
	BrowserURL string
	PublicKey  ed25519.PublicKey
	// RegionNumber is that of the fronts in a bridge's region, or 0.
	RegionNumber uint8
}

// FindBridge returns the bridge with the given name.
func (d *Directory) FindBridge(name string) (Endpoint, bool) { return findEndpoint(d.Bridges, name) }

// FindProbe returns the probe with the given name.
func (d *Directory) FindProbe(name string) (Endpoint, bool) { return findEndpoint(d.Probes, name) }

func findEndpoint(endpoints []Endpoint, name string) (Endpoint, bool) {
	index := slices.IndexFunc(endpoints, func(endpoint Endpoint) bool { return endpoint.Name == name })
	if index < 0 {
		return Endpoint{}, false
	}
	return endpoints[index], true
}

// Sign encodes and signs d under the given sequence number, ignoring d.Version
// and d.Signed.
func (d *Directory) Sign(signer Signer, sequence uint32) ([]byte, error) {
	return d.signAs(directoryContext, signer, sequence)
}

func (d *Directory) signAs(context string, signer Signer, sequence uint32) ([]byte, error) {
	var builder cryptobyte.Builder
	d.addBootstrap(&builder)
	AddList(&builder, d.Bridges, addEndpoint)
	AddList(&builder, d.Probes, addEndpoint)
	d.addOptionalFields(&builder)
	payload, err := builder.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode directory, which holds at most %d bytes and 255 in a name or URL: %w", MaxSignedSize, err)
	}
	signed := signer.Sign(context, sequence, payload)
	return signed, checkSize(signed)
}

// Parse verifies a signed directory against rootKey and decodes it. Bytes after
// the known fields are ignored, so that a later release can append fields.
func Parse(rootKey ed25519.PublicKey, signed []byte) (*Directory, error) {
	return parseAs(directoryContext, rootKey, signed)
}

func parseAs(context string, rootKey ed25519.PublicKey, signed []byte) (*Directory, error) {
	if err := checkSize(signed); err != nil {
		return nil, err
	}
	signed = bytes.Clone(signed)
	document, err := Verify(rootKey, context, signed)
	if err != nil {
		return nil, fmt.Errorf("directory: %w", err)
	}
	parsed := &Directory{Version: document.Version, Signed: signed}
	input := &document.Payload
	if !parsed.readBootstrap(input) || !ReadList(input, &parsed.Bridges, readEndpoint) || !ReadList(input, &parsed.Probes, readEndpoint) ||
		!parsed.readOptionalFields(input) {
		return nil, errors.New("directory: payload is malformed")
	}
	return parsed, nil
}

func checkSize(signed []byte) error {
	if len(signed) > MaxSignedSize {
		return fmt.Errorf("directory of %d bytes exceeds the limit of %d: list fewer servers, or shorten their names and URLs", len(signed), MaxSignedSize)
	}
	return nil
}

// addBootstrap encodes the fields that a link carries too.
func (d *Directory) addBootstrap(builder *cryptobyte.Builder) {
	builder.AddBytes(d.BrokerKey[:])
	AddList(builder, d.Fronts, func(builder *cryptobyte.Builder, front Front) {
		AddStrings(builder, front.URL, front.Host, front.RelayURL, front.BrowserURL)
	})
	addStringList(builder, d.STUNServers)
	builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(d.WebRoot) })
	var flags uint8
	for bit, isSet := range d.getFlagFields() {
		if *isSet {
			flags |= bit
		}
	}
	if d.Switches.DisablePacedPunching != d.Switches.DisablePortPrediction {
		flags |= flagPacedPunchingDiffers
	}
	builder.AddUint8(flags)
}

func (d *Directory) getFlagFields() map[uint8]*bool {
	return map[uint8]*bool{
		flagTestNetwork:            &d.IsTestNetwork,
		flagDisablePortPrediction:  &d.Switches.DisablePortPrediction,
		flagEnableBirthdayPunching: &d.Switches.EnableBirthdayPunching,
		flagDisableBrowserSCTP:     &d.Switches.DisableBrowserSCTP,
		flagDisableStandby:         &d.Switches.DisableStandby,
		flagDisablePublicResolvers: &d.Switches.DisablePublicResolvers,
	}
}

func (d *Directory) readBootstrap(input *cryptobyte.String) bool {
	var flags uint8
	isComplete := input.CopyBytes(d.BrokerKey[:]) &&
		ReadList(input, &d.Fronts, func(input *cryptobyte.String, front *Front) bool {
			return ReadStrings(input, &front.URL, &front.Host, &front.RelayURL, &front.BrowserURL)
		}) &&
		readStringList(input, &d.STUNServers) &&
		input.ReadUint16LengthPrefixed((*cryptobyte.String)(&d.WebRoot)) && input.ReadUint8(&flags)
	for bit, isSet := range d.getFlagFields() { // Other bits are for later releases.
		*isSet = flags&bit != 0
	}
	d.Switches.DisablePacedPunching = d.Switches.DisablePortPrediction != (flags&flagPacedPunchingDiffers != 0)
	return isComplete
}

func addEndpoint(builder *cryptobyte.Builder, endpoint Endpoint) {
	if len(endpoint.PublicKey) != ed25519.PublicKeySize {
		builder.SetError(fmt.Errorf("public key of %q has %d bytes, expected %d", endpoint.Name, len(endpoint.PublicKey), ed25519.PublicKeySize))
	}
	AddStrings(builder, endpoint.Name, endpoint.URL, endpoint.BrowserURL)
	builder.AddBytes(endpoint.PublicKey)
}

func readEndpoint(input *cryptobyte.String, endpoint *Endpoint) bool {
	return ReadStrings(input, &endpoint.Name, &endpoint.URL, &endpoint.BrowserURL) &&
		input.ReadBytes((*[]byte)(&endpoint.PublicKey), ed25519.PublicKeySize)
}
