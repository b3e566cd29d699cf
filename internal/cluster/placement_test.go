package cluster_test

import (
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
)

func FuzzParsePlacements(f *testing.F) {
	c := clustertest.New(f, clustertest.Options{Brokers: 2, GetPlacement: func(_ cluster.Role, index int) cluster.Placement {
		return cluster.Placement{Cell: cell.Number(index), Region: "west", BrokerURL: "http://broker.invalid:8080"}
	}})
	const headerSize, signatureSize = 105, 64
	for _, signed := range [][]byte{c.Manifest.Signed, c.Manifest.SignedBrokerTable} {
		f.Add(signed[headerSize : len(signed)-signatureSize])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		table, err := cluster.ParseBrokerTable(c.RootKey, c.Signer.Sign("pathfrost broker table v1\x00", 1, payload))
		placements := table.Brokers
		if manifest, err := cluster.ParseManifest(c.RootKey, c.Signer.Sign("pathfrost manifest v1\x00", 1, payload)); err == nil {
			for _, node := range manifest.Nodes {
				placements = append(placements, node.Placement)
			}
		}
		if slices.ContainsFunc(placements, func(placement cluster.Placement) bool { return placement.Cell >= cell.MaxCount }) {
			t.Errorf("a cell number of %+v is out of range (table error: %v)", placements, err)
		}
	})
}
