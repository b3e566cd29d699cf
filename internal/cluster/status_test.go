package cluster

import (
	"fmt"
	"testing"
)

func TestEveryNodeDialsAndIsDialedByABoundedNumberOfPeers(t *testing.T) {
	const brokerCount = 1
	for _, nodeCount := range []int{1, 2, 7, 33, 34, 281, 1024} {
		var manifest Manifest
		for index := range nodeCount {
			manifest.Nodes = append(manifest.Nodes, Node{Name: fmt.Sprint(index), Role: RoleBridge})
		}
		manifest.Nodes[0].Role = RoleBroker
		dialCounts, expected := map[string]int{}, min(nodeCount-1, linkTestPeerCount)
		for _, node := range manifest.Nodes {
			peers := manifest.ListLinkTestPeers(node.Name)
			for _, peer := range peers {
				dialCounts[peer.Name]++
			}
			if len(peers) < expected || len(peers) > expected+brokerCount {
				t.Fatalf("of %d nodes, node %s dials %d", nodeCount, node.Name, len(peers))
			}
		}
		for _, node := range manifest.Nodes {
			if count := dialCounts[node.Name]; node.Role == RoleBroker && count != nodeCount-1 || node.Role != RoleBroker && count != expected {
				t.Fatalf("of %d nodes, %d dial the %s %s", nodeCount, count, node.Role, node.Name)
			}
		}
	}
}
