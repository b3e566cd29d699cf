package bridge

import (
	"encoding/binary"
	"testing"

	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/path"
)

// addSourceSessions adds sessions of one source until the table refuses one, or has maxCount more.
func addSourceSessions(table *sessionTable, sourceIndex, maxCount int) (count int) {
	match := token.Match{Source: token.SourceTag{1}}
	binary.BigEndian.PutUint32(match.Source[2:], uint32(sourceIndex))
	for ; count < maxCount; count++ {
		binary.BigEndian.PutUint32(match.ID[:], uint32(table.countSessions()))
		if _, status := table.addSession(match, DefaultConfig().MaxSessions, func() *ownedSession { return &ownedSession{} }); status != path.StatusAccepted {
			break
		}
	}
	return count
}

func TestFillingANodeTakesHundredsOfSources(t *testing.T) {
	table, maxSessions, sourceCount := newSessionTable(), DefaultConfig().MaxSessions, 0
	for ; table.countSessions() < maxSessions*98/100; sourceCount++ {
		addSourceSessions(table, sourceCount, maxSessions)
	}
	t.Logf("%d sources filled the node to 98%%", sourceCount)
	if sourceCount < 300 {
		t.Errorf("%d sources filled the node, expected at least 300", sourceCount)
	}
}

func TestCarrierNATKeepsItsShareOfABusyNode(t *testing.T) {
	// One session in 40 is the NAT's. The other sources have three each.
	const natIndex, natInterval = 1 << 30, 40
	table, maxSessions := newSessionTable(), DefaultConfig().MaxSessions
	for index := 0; table.countSessions() < maxSessions*96/100; index++ {
		if index%natInterval == 0 && table.countSessions() < maxSessions*80/100 && addSourceSessions(table, natIndex, 1) == 0 {
			t.Fatalf("the NAT was refused with %d of %d sessions in use", table.countSessions(), maxSessions)
		}
		if addSourceSessions(table, index/3, 1) == 0 {
			t.Fatalf("a small source was refused with %d of %d sessions in use", table.countSessions(), maxSessions)
		}
	}
}
