package bridge

import (
	"context"
	"slices"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/bridge/channelheader"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/transport/forward"
)

// channelRouter finds the owner of each channel that a relay, a front or another process opens.
type channelRouter struct {
	*nodeState
	localOwner *sessionOwner
	forwarder  *forward.Forwarder
	// closedNodes names the bridges that, by the manifest, take no new sessions.
	closedNodes         atomic.Pointer[[]string]
	generationForwarder *forward.Forwarder
}

func (r *channelRouter) serveForwardLink(_ context.Context, conn *cluster.Conn) {
	if conn.Peer.Role == cluster.RoleBridge {
		r.forwarder.ServeLink(conn)
	}
}

// withParsedHeader returns a forward.Options.AcceptChannel that refuses a channel whose header is malformed.
func withParsedHeader(accept func(*forward.Channel, channelheader.Header) forward.Receiver) func(*forward.Channel, []byte) forward.Receiver {
	return func(channel *forward.Channel, encoded []byte) forward.Receiver {
		header, err := channelheader.Parse(encoded)
		if err != nil {
			return nil
		}
		return accept(channel, header)
	}
}

// acceptForwardedChannel admits the channel at any load, since it takes no descriptor and may
// resume a session. Schedule refuses a new session.
func (r *channelRouter) acceptForwardedChannel(channel *forward.Channel, header channelheader.Header) forward.Receiver {
	r.metrics.countRoute(routeReceived)
	return &receivedChannel{channelRoute: channelRoute{router: r, header: header, output: channel, isForwarded: true}}
}

// acceptGenerationChannel never passes the channel on. A process that was replaced in the
// meantime creates its session, and tells it to move.
func (r *channelRouter) acceptGenerationChannel(channel *forward.Channel, header channelheader.Header) forward.Receiver {
	return r.localOwner.newOwnedChannel(header, channel, relayHop{}, true)
}

// hasAlternativeExit counts a node that gives no status, since relays may reach one that this node cannot.
func (r *channelRouter) hasAlternativeExit() bool {
	closedNodes := *r.closedNodes.Load()
	for _, bridge := range r.member.View().Directory.Bridges {
		if !bridge.PublicKey.Equal(r.publicKey) && !slices.Contains(closedNodes, bridge.Name) && !r.forwarder.IsPeerExitDown(bridge.Name) {
			return true
		}
	}
	return false
}
