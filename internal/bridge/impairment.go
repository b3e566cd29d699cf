package bridge

import (
	"context"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/health"
	"pathfrost.org/pathfrost/internal/cluster"
)

func (n *node) newHealthMonitor() *health.Monitor {
	return health.NewMonitor(health.Options{
		ListPeers: func(role cluster.Role) []cluster.Node {
			return slices.DeleteFunc(n.member.View().ListNodes(role), func(peer cluster.Node) bool { return peer.PublicKey.Equal(n.publicKey) })
		},
		Dial: func(ctx context.Context, peer cluster.Node) (net.Conn, error) {
			return n.member.DialForHealth(ctx, peer)
		},
		UsesNameServers: n.exit.UsesNameServers, ProbeNameServers: n.exit.ProbeNameServers,
		TakesSessions: n.prefersSessions, OnChange: n.handleImpairment,
	})
}

func (n *node) serveHealthLink(_ context.Context, conn *cluster.Conn) { n.health.ServeLink(conn) }

func (n *node) handleImpairment(fault health.Fault) {
	if fault == health.NoFault {
		n.impairmentTime.Store(nil)
		n.logger.Info("this node is no longer impaired")
		return
	}
	n.impairmentTime.Store(new(time.Now()))
	n.logger.Warn("this node is impaired and another is not; new connections move to other nodes", "fault", string(fault))
	n.notifySessions()
}

func (n *node) isImpaired() bool { return n.impairmentTime.Load() != nil }

// getExitFailureTime returns since when another node would serve new streams better, or nil.
func (n *node) getExitFailureTime() *time.Time {
	if failureTime := n.exitFailureTime.Load(); failureTime != nil && !n.isEveryExitDown.Load() {
		return failureTime
	}
	return n.impairmentTime.Load()
}
