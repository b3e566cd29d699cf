package matching

import (
	"pathfrost.org/pathfrost/internal/broker/membership"
	"pathfrost.org/pathfrost/internal/broker/pool"
	"pathfrost.org/pathfrost/internal/cluster/cell"
	"pathfrost.org/pathfrost/internal/signaling"
)

// A node sends each event to the nodes of the cells that it concerns, and all others get summaries:
//
//	waiter, admission, withdrawal   the own cell
//	outcome                         the relay's cell
//	first post of an answer         the own cell, the relay's and the offer's
//	repost of an answer             the same, and all others with the next summary
//	the same, if the node has it    every cell, with the next summary
//	slot counts, waitlistSummary    all other cells, every summaryTicks
//
// Every node thus sees one pool and one queue, and may claim a slot in any cell. Reposts reach every
// node, so that a client finds its answer in whichever cell its next request arrives.

// summaryTicks is 250 ms, a third of membership.PeerTimeout.
const summaryTicks = 2

// cellTable assigns the members to cells.
type cellTable struct {
	own cell.Number
	// all has the cells with a member, and span is one more than the highest of them.
	all  cell.Set
	span int
	// nodes is indexed by cell, and numbers like the members.
	nodes   [cell.MaxCount][]*membership.Node
	numbers []cell.Number
	// remotePeers are the nodes of other cells.
	remotePeers []remotePeer
	// deferredAnswers are the reposts since the last summary.
	deferredAnswers []deferredAnswer
	// summarizedResumeGroups are those for which resumes waited at the last summary.
	summarizedResumeGroups signaling.GroupSet
	// isSummaryEmpty means that the last summary had no waiter and no recent admission.
	isSummaryEmpty bool
	hasDuePeer     bool
}

// remotePeer is what this node has told a node of another cell.
type remotePeer struct {
	*membership.Node
	// freeGroups are those in which the peer believes this node to have a free slot.
	freeGroups signaling.GroupSet
	// isDue means that the peer gets a heartbeat at the end of this turn.
	isDue bool
}

type deferredAnswer struct {
	Answer
	// sentCells have it already.
	sentCells cell.Set
}

func newCellTable(members *membership.Membership, numberByName map[string]cell.Number) cellTable {
	t := cellTable{own: numberByName[members.GetSelf().Name]}
	for _, node := range members.ListNodes() {
		number := numberByName[node.Name]
		t.all.Add(number)
		t.span, t.numbers, t.nodes[number] = max(t.span, int(number)+1), append(t.numbers, number), append(t.nodes[number], node)
		if number != t.own {
			t.remotePeers = append(t.remotePeers, remotePeer{Node: node})
		}
	}
	return t
}

// listOwnNodes returns the nodes of this node's cell, this one included.
func (t *cellTable) listOwnNodes() []*membership.Node { return t.nodes[t.own] }

func (t *cellTable) isRemote(node *membership.Node) bool { return t.numbers[node.Index] != t.own }

// listUnheardCells returns the other cells without a live node.
func (t *cellTable) listUnheardCells() cell.Set {
	unheard := t.all &^ cell.NewSet(t.own)
	for _, peer := range t.remotePeers {
		if peer.IsLive {
			unheard &^= cell.NewSet(t.numbers[peer.Index])
		}
	}
	return unheard
}

// countLiveOwnNodes includes this node.
func (t *cellTable) countLiveOwnNodes() int {
	count := 1
	for _, node := range t.listOwnNodes() {
		if node.IsLive {
			count++
		}
	}
	return count
}

// markDue has a peer of another cell get a heartbeat at the end of this turn.
func (t *cellTable) markDue(peer *membership.Node) {
	for index := range t.remotePeers {
		if t.remotePeers[index].Node == peer {
			t.remotePeers[index].isDue, t.hasDuePeer = true, true
		}
	}
}

// sendToCells includes the peers that are not live, since a link may work one way.
func (e *Engine) sendToCells(cells cell.Set, message Message) {
	for number := range cells.All() {
		for _, peer := range e.cells.nodes[number] {
			if peer != e.members.GetSelf() {
				e.sendMessage(peer, message)
			}
		}
	}
}

// broadcastMessage sends message to the peers of this node's cell.
func (e *Engine) broadcastMessage(message Message) { e.sendToCells(cell.NewSet(e.cells.own), message) }

// distributeAnswer sends one post of answer to the other nodes that need it.
func (e *Engine) distributeAnswer(answer Answer, isRepost bool) {
	relayCell, offerCell := e.getMatchCells(answer.Match)
	cells := cell.NewSet(e.cells.own, relayCell, offerCell)
	isForAllCells := isRepost && answer.Encoded != nil
	if isForAllCells && e.findAnswer(answer.Offer, answer.Match) != nil {
		cells = 0 // An earlier post has reached these cells, unless a node or a link has failed.
	}
	e.sendToCells(cells, answerMessage{answer})
	if isForAllCells && e.cells.all&^cells != 0 {
		e.cells.deferredAnswers = append(e.cells.deferredAnswers, deferredAnswer{answer, cells})
	}
}

// sendSummaries runs at each tick. A summary is early if resumes have begun to wait for a
// group, so that other cells leave them the slots that bridges take back.
func (e *Engine) sendSummaries() {
	t, resumeGroups := &e.cells, e.waitlist.trees[signaling.RankResume].counts.listGroups()
	if e.tickCount%summaryTicks != 0 && resumeGroups&^t.summarizedResumeGroups == 0 {
		return
	}
	for _, deferred := range t.deferredAnswers {
		e.sendToCells(t.all&^deferred.sentCells, answerMessage{deferred.Answer})
	}
	t.deferredAnswers, t.summarizedResumeGroups = truncate(t.deferredAnswers), resumeGroups
	if len(t.remotePeers) == 0 {
		return
	}
	summary := e.waitlist.summarize(e.now)
	if !summary.isEmpty() || !t.isSummaryEmpty {
		e.sendToCells(t.all&^cell.NewSet(t.own), summary)
	}
	t.isSummaryEmpty, t.hasDuePeer = summary.isEmpty(), true
	for index := range t.remotePeers {
		t.remotePeers[index].isDue = true
	}
}

// sendRemoteHeartbeats sends status to the peers of other cells that are due, or that know of no free
// slot in a group which has one. Between two due heartbeats that happens at most once for each group.
func (e *Engine) sendRemoteHeartbeats(status *nodeStatus) {
	var freeGroups signaling.GroupSet
	for group := range allGroups.All() {
		if status.supply[group].freeSlots[pool.GradeNormal] > 0 {
			freeGroups.Add(group)
		}
	}
	for index := range e.cells.remotePeers {
		switch peer := &e.cells.remotePeers[index]; {
		case peer.isDue:
			peer.freeGroups, peer.isDue = freeGroups, false
			e.sendHeartbeat(peer.Node, status)
		case freeGroups&^peer.freeGroups != 0:
			peer.freeGroups |= freeGroups
			e.sendHeartbeat(peer.Node, status)
		}
	}
	e.cells.hasDuePeer = false
}
