package bridge

import (
	"context"
	"net"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/health"
	"pathfrost.org/pathfrost/internal/cluster"
)

func (o *sessionOwner) newHealthMonitor() *health.Monitor {
	return health.NewMonitor(health.Options{
		ListPeers: func(role cluster.Role) []cluster.Node {
			return slices.DeleteFunc(o.member.View().ListNodes(role), func(peer cluster.Node) bool { return peer.PublicKey.Equal(o.publicKey) })
		},
		Dial: func(ctx context.Context, peer cluster.Node) (net.Conn, error) {
			return o.member.DialForHealth(ctx, peer)
		},
		UsesNameServers: o.exit.UsesNameServers, ProbeNameServers: o.exit.ProbeNameServers,
		TakesSessions: o.prefersSessions, OnChange: o.handleImpairment,
	})
}

func (o *sessionOwner) serveHealthLink(_ context.Context, conn *cluster.Conn) {
	o.health.ServeLink(conn)
}

func (o *sessionOwner) handleImpairment(fault health.Fault) {
	if fault == health.NoFault {
		o.impairmentTime.Store(nil)
		o.logger.Info("this node is no longer impaired")
		return
	}
	o.impairmentTime.Store(new(time.Now()))
	o.logger.Warn("this node is impaired and another is not; new connections move to other nodes", "fault", string(fault))
	o.notifySessions()
}

func (o *sessionOwner) isImpaired() bool { return o.impairmentTime.Load() != nil }

// getExitFailureTime returns since when another node would serve new streams better, or nil.
func (o *sessionOwner) getExitFailureTime() *time.Time {
	if failureTime := o.exitFailureTime.Load(); failureTime != nil && !o.isEveryExitDown.Load() {
		return failureTime
	}
	return o.impairmentTime.Load()
}
