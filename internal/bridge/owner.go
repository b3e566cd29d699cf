package bridge

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/bridge/channelheader"
	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/bridge/health"
	"pathfrost.org/pathfrost/internal/netutil/splice"
	"pathfrost.org/pathfrost/internal/netutil/splice/tuning"
	"pathfrost.org/pathfrost/internal/signaling/brokerlink"
	"pathfrost.org/pathfrost/internal/signaling/token"
	"pathfrost.org/pathfrost/internal/transport/path"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// sessionOwner runs sessions and their exit. It knows no carrier, and no other node's sessions.
type sessionOwner struct {
	*nodeState
	pathServer *path.Server[*ownedSession]
	tasks      taskQueue
	exit       *exit.Exit
	health     *health.Monitor
	sessions   *sessionTable
	reporter   *nodeReporter
	// brokerLinks carries the sessions' signaling requests. An old generation keeps its own.
	brokerLinks  brokerlink.Pool
	bufferBudget *session.MemoryBudget
	copyBudget   *splice.CopyBudget
	spoolBudget  *tuning.SpoolBudget
	streamCount  atomic.Int64
	// pathCount and disconnectedCount, the sessions for which isDisconnected holds, are from the last maintenance.
	pathCount, disconnectedCount atomic.Int64
	// fairShare is in bytes per second, and 0 unless the node is overloaded.
	fairShare atomic.Int64
	// exitFailureTime is nil while the exit reaches its canaries.
	exitFailureTime atomic.Pointer[time.Time]
	// impairmentTime is nil unless this node's network or name servers are much worse than another node's.
	impairmentTime atomic.Pointer[time.Time]
	// isEveryExitDown means that this node and all others that take sessions reach no canary.
	isEveryExitDown atomic.Bool
	// shutdown ends when the sessions have been closed, shortly before the process exits.
	shutdown      context.Context
	startShutdown context.CancelFunc
}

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
	owner *sessionOwner
	match token.Match
	// isCounted is set once the channel has become a path or was counted as refused.
	isCounted atomic.Bool
	hasEnded  atomic.Bool
	// isCandidate is true if another generation may own the channel, and counts its result.
	isCandidate bool
	isStandby   bool
	relayHop
}

func (o *sessionOwner) newOwnedChannel(header channelheader.Header, output channelOutput, hop relayHop, isCandidate bool) *ownedChannel {
	channel := &ownedChannel{channelOutput: output, owner: o, match: header.Match, isCandidate: isCandidate, isStandby: header.IsStandby, relayHop: hop}
	channel.ServerChannel = o.pathServer.NewChannel(header.Channel, channel)
	channel.SetPathTraits(getPathTraits(header))
	return channel
}

// Schedule refuses a new session before it costs any public-key work.
func (c *ownedChannel) Schedule(task path.Task, run func()) path.Status {
	if status := c.owner.getAdmissionStatus(); task == path.TaskHandshake && status != path.StatusAccepted {
		return status
	}
	return c.owner.tasks.addTask(c.owner.loop, task, run)
}

func (c *ownedChannel) CreateSession(removeKeys func()) (*ownedSession, path.Status) {
	owner := c.owner
	return owner.sessions.addSession(c.match, owner.config.MaxSessions, func() *ownedSession { return owner.newSession(c.match, removeKeys) })
}

func (c *ownedChannel) AddPath(target *ownedSession, join func(*session.Session) (*session.Path, error)) error {
	c.isCounted.Store(true)
	err := target.addPath(c.match, join)
	if errors.Is(err, session.ErrTooManyPaths) {
		c.owner.metrics.countRefusal(refusalPathLimit)
	} else if err == nil {
		target.standby.recordPath(c)
	}
	return err
}

func (c *ownedChannel) EndChannel(status path.Status, closeSignal []byte) {
	c.hasEnded.Store(true)
	isOtherOwner := c.isCandidate && (status == path.StatusUnknownSession || status == path.StatusClosed)
	if !c.isCounted.Swap(true) && !isOtherOwner {
		c.owner.metrics.countRefusal(getRefusal(status))
	}
	c.Close(closeSignal)
}

// HandleClose is called when the client has closed the channel, or its carrier or link has ended.
func (c *ownedChannel) HandleClose([]byte) { c.Fail(path.ErrChannelClosed) }

// getAdmissionStatus says whether a new session may start its handshake. It stops
// 2% short of max_sessions, which leaves room for the handshakes in progress.
func (o *sessionOwner) getAdmissionStatus() path.Status {
	switch {
	case o.drainDeadline.Load() != nil, !o.settings.Load().AcceptSessions, o.member.IsRevoked():
		return path.StatusDraining
	case o.sessions.countSessions() >= o.config.MaxSessions-o.config.MaxSessions/50, o.capacity.getUsedPercent() >= newSessionThreshold, o.bufferBudget.IsShort():
		return path.StatusOverloaded
	}
	return path.StatusAccepted
}

// prefersSessions reports whether other nodes should forward new sessions to this one.
func (o *sessionOwner) prefersSessions() bool {
	return o.canOwnSession() && !o.isOverloaded()
}

// canOwnSession reports whether this node keeps a new session that arrives on its own
// carriers. An overloaded node does, since forwarding it would cost as much.
func (o *sessionOwner) canOwnSession() bool {
	return o.getAdmissionStatus() == path.StatusAccepted && o.exit.IsHealthy() && !o.isImpaired()
}

func (o *sessionOwner) handleExitHealth(isHealthy bool) {
	if isHealthy {
		o.exitFailureTime.Store(nil)
		o.logger.Info("the exit reaches its canaries again")
		return
	}
	o.exitFailureTime.Store(new(time.Now()))
	o.logger.Error("the exit reaches none of exit_canaries; sessions move to other nodes")
}

func (o *sessionOwner) isExitDown() bool { return o.exitFailureTime.Load() != nil }

// getLoadPercent is 100 where the node stops taking sessions.
func (o *sessionOwner) getLoadPercent() int {
	return max(100*o.sessions.countSessions()/o.config.MaxSessions, 100*o.capacity.getUsedPercent()/newSessionThreshold)
}
