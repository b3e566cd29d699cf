package cluster

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
)

// GetShortestDirectory returns the signed summary, or the signed directory if there is none.
func (m *Manifest) GetShortestDirectory() []byte {
	if len(m.SignedSummary) > 0 {
		return m.SignedSummary
	}
	return m.Directory.Signed
}

// FindCredential returns what the named bridge shows to a client that has only the summary, or nil.
func (m *Manifest) FindCredential(bridgeName string) []byte {
	index := slices.IndexFunc(m.Directory.Bridges, func(bridge directory.Endpoint) bool { return bridge.Name == bridgeName })
	if index < 0 || index >= len(m.bridgeCredentials) {
		return nil
	}
	return m.bridgeCredentials[index]
}

// addSummary encodes the summary of public, and then a credential for each of its bridges.
func addSummary(builder *cryptobyte.Builder, signer directory.Signer, sequence uint32, public *directory.Directory) {
	summary, err := public.SignSummary(signer, sequence)
	if err != nil {
		builder.SetError(err)
	}
	builder.AddBytes(lengthprefix.AppendLong(nil, summary))
	directory.AddList(builder, public.Bridges, func(builder *cryptobyte.Builder, bridge directory.Endpoint) {
		builder.AddBytes(lengthprefix.AppendLong(nil, signer.SignCredential(sequence, bridge)))
	})
}

// readSummary accepts a manifest that ends before the summary.
func readSummary(input *cryptobyte.String, manifest *Manifest) bool {
	return input.Empty() || lengthprefix.ReadLong(input, &manifest.SignedSummary) && directory.ReadList(input, &manifest.bridgeCredentials, lengthprefix.ReadLong)
}
