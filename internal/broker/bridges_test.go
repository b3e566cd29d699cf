package broker

import (
	"testing"

	"pathfrost.org/pathfrost/internal/signaling/feedback"
)

func TestOneBridgeCannotFillTheReputationTable(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 1}, func(c *testCluster) {
		node := c.getNode(0)
		newReport := func(firstRelay, count int) (report feedback.Report) {
			for index := range count {
				report.ConfirmedMatches = append(report.ConfirmedMatches, node.getKeys().encodeMatchID(matchRecord{relay: relayID(firstRelay + index)}, 0))
			}
			return report
		}
		const reportSize, reportCount = 2000, 20
		for index := range reportCount {
			node.handleBridgeReport("bridge-1", newReport(index*reportSize, reportSize))
		}
		node.handleBridgeReport("bridge-2", newReport(reportCount*reportSize, 1))
		node.lock()
		defer node.unlock()
		other, _ := node.reputations.get(reportCount*reportSize, node.now)
		if count := node.reputations.estimateCount(); count > 5000 || !other.isConfirmed {
			c.t.Errorf("%d records, expected at most 5,000; other bridge's match confirmed: %t", count, other.isConfirmed)
		}
	})
}
