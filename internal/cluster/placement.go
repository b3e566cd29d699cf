package cluster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const brokerTableContext = "pathfrost broker table v1\x00"

// Placement is a node's position in a deployment with several cells or regions. The zero value
// is cell 0, in no region.
type Placement struct {
	// Cell is 0 unless the node is a broker.
	Cell   cell.Number
	Region string
	// BrokerURL is where fronts reach a broker. It is empty for other roles, and in a manifest without placements.
	BrokerURL string
}

// BrokerTable tells fronts, which hold no manifest, where the brokers are.
type BrokerTable struct {
	// Version is that of the manifest.
	Version uint64
	// Brokers is empty if each front's configuration decides.
	Brokers []Placement
}

// ParseBrokerTable verifies Manifest.SignedBrokerTable against rootKey and decodes it.
func ParseBrokerTable(rootKey ed25519.PublicKey, signed []byte) (BrokerTable, error) {
	document, err := directory.Verify(rootKey, brokerTableContext, signed)
	if err != nil {
		return BrokerTable{}, fmt.Errorf("broker table: %w", err)
	}
	table := BrokerTable{Version: document.Version}
	if !directory.ReadList(&document.Payload, &table.Brokers, readPlacement) {
		return BrokerTable{}, errors.New("broker table: payload is malformed")
	}
	return table, nil
}

func addPlacement(builder *cryptobyte.Builder, placement Placement) {
	if len(placement.BrokerURL) > math.MaxUint8 {
		builder.SetError(fmt.Errorf("broker URL has %d characters, limit %d", len(placement.BrokerURL), math.MaxUint8))
	}
	builder.AddUint8(uint8(placement.Cell))
	directory.AddStrings(builder, placement.Region, placement.BrokerURL)
}

func readPlacement(input *cryptobyte.String, placement *Placement) bool {
	return input.ReadUint8((*uint8)(&placement.Cell)) && placement.Cell < cell.MaxCount && directory.ReadStrings(input, &placement.Region, &placement.BrokerURL)
}

// addPlacements encodes each node's Placement, and then those of the brokers as a document of its own. It signs
// an empty table too, since fronts may hold one that this copy of the operator directory has never seen.
func addPlacements(builder *cryptobyte.Builder, signer directory.Signer, sequence uint32, nodes []Node) {
	var brokers []Placement
	for _, node := range nodes {
		addPlacement(builder, node.Placement)
		if node.Role == RoleBroker && node.BrokerURL != "" {
			brokers = append(brokers, node.Placement)
		}
	}
	var table cryptobyte.Builder
	directory.AddList(&table, brokers, addPlacement)
	payload, err := table.Bytes()
	if err != nil {
		builder.SetError(fmt.Errorf("broker table: %w", err))
	}
	builder.AddUint24LengthPrefixed(func(builder *cryptobyte.Builder) {
		builder.AddBytes(signer.Sign(brokerTableContext, sequence, payload))
	})
}

// readPlacements accepts a manifest that ends before the placements.
func readPlacements(input *cryptobyte.String, manifest *Manifest) bool {
	if input.Empty() {
		return true
	}
	for index := range manifest.Nodes {
		if !readPlacement(input, &manifest.Nodes[index].Placement) {
			return false
		}
	}
	return input.ReadUint24LengthPrefixed((*cryptobyte.String)(&manifest.SignedBrokerTable))
}
