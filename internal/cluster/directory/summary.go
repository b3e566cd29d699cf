package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
)

const (
	summaryContext    = "pathfrost directory summary v1\x00"
	credentialContext = "pathfrost bridge credential v1\x00"
	// MaxUnsummarizedSize is the largest signed directory that has no summary. With an answer and the
	// most padding, it makes a reply of about 2 kB.
	MaxUnsummarizedSize   = 1200
	maxSummarySTUNServers = 8
)

// SignSummary returns what a client needs of d until it has a session: the version, the broker key,
// the switches, and some STUN and proof servers. A bridge's credential replaces the list of bridges.
func (d *Directory) SignSummary(signer Signer, sequence uint32) ([]byte, error) {
	summary := Directory{
		BrokerKey: d.BrokerKey, IsTestNetwork: d.IsTestNetwork, Switches: d.Switches,
		STUNServers: keepFirst(d.STUNServers, maxSummarySTUNServers), ProofServers: keepFirst(d.ProofServers, maxLinkProofServers),
	}
	return summary.signAs(summaryContext, signer, sequence)
}

// parseUpdate takes a signed directory or a signed summary.
func parseUpdate(rootKey ed25519.PublicKey, signed []byte) (*Directory, error) {
	parsed, err := Parse(rootKey, signed)
	if errors.Is(err, ErrSignature) {
		if parsed, err = parseAs(summaryContext, rootKey, signed); err == nil {
			parsed.Signed, parsed.summaryRootKey = nil, rootKey
		}
	}
	return parsed, err
}

// completeFrom copies to the summary d the routes that previous knows, and keeps no bridge, which may be revoked.
func (d *Directory) completeFrom(previous *Directory) {
	d.Bridges, d.Probes = nil, nil
	d.Fronts, d.WebRoot, d.IssueDate = previous.Fronts, previous.WebRoot, previous.IssueDate
	d.Hosts, d.DoHServers, d.GatewayZones = previous.Hosts, previous.DoHServers, previous.GatewayZones
}

// IsSummary reports whether only the summary of Version is known. Bridges and Probes are
// then empty, and Fronts are those that were known before.
func (d *Directory) IsSummary() bool { return d.summaryRootKey != nil }

// GetCompleteVersion returns Version, or 0 for a summary.
func (d *Directory) GetCompleteVersion() uint64 {
	if d.IsSummary() {
		return 0
	}
	return d.Version
}

// SignCredential returns the statement that the directory with the given sequence number lists bridge.
func (s Signer) SignCredential(sequence uint32, bridge Endpoint) []byte {
	return s.Sign(credentialContext, sequence, marshalCredential(bridge))
}

func marshalCredential(bridge Endpoint) []byte {
	return append(bytes.Clone(bridge.PublicKey), bridge.Name...)
}

// CheckBridge returns nil if d lists the name and key of bridge. A summary takes instead a credential
// that is at least as new, so that a bridge which was revoked before it is refused.
func (d *Directory) CheckBridge(bridge Endpoint, credential []byte) error {
	if listed, isListed := d.FindBridge(bridge.Name); isListed && listed.PublicKey.Equal(bridge.PublicKey) {
		return nil
	}
	if !d.IsSummary() {
		return fmt.Errorf("the bridge's key is not in directory version %d", d.Version)
	}
	document, err := Verify(d.summaryRootKey, credentialContext, credential)
	switch {
	case err != nil:
		return fmt.Errorf("the bridge's credential: %w", err)
	case !bytes.Equal(document.Payload, marshalCredential(bridge)):
		return errors.New("the bridge's credential has another name or key")
	case document.Version < d.Version:
		return fmt.Errorf("the bridge's credential has version %d, expected at least %d", document.Version, d.Version)
	}
	return nil
}
