package bridge

import (
	"context"
	"errors"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/bridge/channelheader"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/forward"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// channelOutput is where an owner sends one channel's datagrams: a relay's carrier
// or a forwarding link.
type channelOutput interface {
	path.DatagramWriter
	// Close sends closeSignal to the client.
	Close(closeSignal []byte)
}

// ownedChannel is a channel that ends at this node. It implements path.Host and
// forward.Receiver.
type ownedChannel struct {
	*path.ServerChannel[*ownedSession]
	channelOutput
	node  *node
	match token.Match
	// isCounted is set once the channel has become a path or was counted as refused.
	isCounted atomic.Bool
	// isCandidate is true if another generation may own the channel, and counts its result.
	isCandidate bool
	isStandby   bool
}

func (n *node) newOwnedChannel(header channelheader.Header, output channelOutput, isCandidate bool) *ownedChannel {
	channel := &ownedChannel{channelOutput: output, node: n, match: header.Match, isCandidate: isCandidate, isStandby: header.IsStandby}
	channel.ServerChannel = n.pathServer.NewChannel(header.Channel, channel)
	channel.SetPathTraits(getPathTraits(header))
	return channel
}

// Schedule refuses a new session before it costs any public-key work.
func (c *ownedChannel) Schedule(task path.Task, run func()) path.Status {
	if status := c.node.getAdmissionStatus(); task == path.TaskHandshake && status != path.StatusAccepted {
		return status
	}
	return c.node.tasks.addTask(task, run)
}

func (c *ownedChannel) CreateSession(removeKeys func()) (*ownedSession, path.Status) {
	n := c.node
	return n.sessions.addSession(c.match, n.config.MaxSessions, func() *ownedSession { return n.newSession(c.match, removeKeys) })
}

func (c *ownedChannel) AddPath(target *ownedSession, join func(*session.Session) (*session.Path, error)) error {
	c.isCounted.Store(true)
	err := target.addPath(c.match, join)
	if errors.Is(err, session.ErrTooManyPaths) {
		c.node.metrics.countRefusal(refusalPathLimit)
	} else if err == nil {
		target.standby.recordPath(c)
	}
	return err
}

func (c *ownedChannel) EndChannel(status path.Status, closeSignal []byte) {
	isOtherOwner := c.isCandidate && (status == path.StatusUnknownSession || status == path.StatusClosed)
	if !c.isCounted.Swap(true) && !isOtherOwner {
		c.node.metrics.countRefusal(getRefusal(status))
	}
	c.Close(closeSignal)
}

// HandleClose is called when the client has closed the channel, or its carrier or link has ended.
func (c *ownedChannel) HandleClose([]byte) { c.Fail(path.ErrChannelClosed) }

func (n *node) serveForwardLink(_ context.Context, conn *cluster.Conn) {
	if conn.Peer.Role == cluster.RoleBridge {
		n.forwarder.ServeLink(conn)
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
func (n *node) acceptForwardedChannel(channel *forward.Channel, header channelheader.Header) forward.Receiver {
	n.metrics.countRoute(routeReceived)
	return &receivedChannel{channelRoute: channelRoute{node: n, header: header, output: channel, isForwarded: true}}
}

// acceptGenerationChannel never passes the channel on. A process that was replaced in the
// meantime creates its session, and tells it to move.
func (n *node) acceptGenerationChannel(channel *forward.Channel, header channelheader.Header) forward.Receiver {
	return n.newOwnedChannel(header, channel, true)
}

// getAdmissionStatus says whether a new session may start its handshake. It stops
// 2% short of max_sessions, which leaves room for the handshakes in progress.
func (n *node) getAdmissionStatus() path.Status {
	switch {
	case n.drainDeadline.Load() != nil, !n.settings.Load().AcceptSessions, n.member.IsRevoked():
		return path.StatusDraining
	case n.sessions.countSessions() >= n.config.MaxSessions-n.config.MaxSessions/50, n.capacity.getUsedPercent() >= newSessionThreshold, n.bufferBudget.IsShort():
		return path.StatusOverloaded
	}
	return path.StatusAccepted
}

// prefersSessions reports whether other nodes should forward new sessions to this one.
func (n *node) prefersSessions() bool {
	return n.canOwnSession() && !n.isOverloaded()
}

// canOwnSession reports whether this node keeps a new session that arrives on its own
// carriers. An overloaded node does, since forwarding it would cost as much.
func (n *node) canOwnSession() bool {
	return n.getAdmissionStatus() == path.StatusAccepted && n.exit.IsHealthy() && !n.isImpaired()
}
