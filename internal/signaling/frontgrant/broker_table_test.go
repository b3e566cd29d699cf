package frontgrant

import (
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
)

func FuzzParseTableReply(f *testing.F) {
	c := clustertest.New(f, clustertest.Options{Brokers: 1, GetPlacement: func(cluster.Role, int) cluster.Placement {
		return cluster.Placement{Cell: 1, BrokerURL: "http://broker.invalid:8080"}
	}})
	view, version := c.Nodes["broker-1"].Member.View(), c.Manifest.Directory.Version
	if reply := MarshalTableReply(view, c.RootKey, version); len(reply) > 0 {
		f.Errorf("a front that has the current table gets %d bytes", len(reply))
	}
	f.Add(MarshalTableReply(view, c.RootKey, version-1))
	f.Add(MarshalTableRequest(1))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, isRequest := ParseTableRequest(body); isRequest && !IsReservedRequest(body) {
			t.Error("a user could send a request for the table")
		}
		if rootKey, table, err := ParseTableReply(body); err == nil && rootKey == cluster.Key(c.RootKey) && (table.Version != version || len(table.Brokers) != 1) {
			t.Errorf("the operator did not sign %+v", table)
		}
	})
}
