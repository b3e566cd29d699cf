package bridge

import "pathfrost.org/pathfrost/internal/transport/path"

// enforceRevocation closes every carrier and path of a revoked node. Its clients then send offers, and the
// brokers' replies bring them the directory. The sessions stay until they expire, so a readmitted node can resume them.
func (n *node) enforceRevocation() {
	if !n.member.IsRevoked() {
		return
	}
	for _, open := range n.ingress.carriers.listCarriers() {
		_ = open.conn.Close() // Without carrier.SignalEnd, the relay dials another node.
	}
	// An ingress that lacks the new manifest still forwards.
	for _, owned := range n.owner.sessions.listSessions() {
		for _, stats := range owned.session.Stats().Paths {
			stats.Path.Fail(path.ErrChannelClosed)
		}
	}
}
