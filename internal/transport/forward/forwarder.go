package forward

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// LinksPerPeer spreads one peer's channels, so that a lost packet delays a
	// quarter of them and encryption can use four cores.
	LinksPerPeer = 4
	// maxLinksPerPeer includes the links that replaced stalled ones.
	maxLinksPerPeer = 2 * LinksPerPeer
	// dialWait allows one SYN retransmission before "owner unreachable".
	dialWait = 3 * time.Second
	// DialTimeout lets the handshake finish through congested queues or at a round trip of 8 s, for later
	// channels. The peer's first status then gets statusTimeout, or statusRoundTrips on a slow link.
	DialTimeout                     = 20 * time.Second
	statusTimeout, statusRoundTrips = 5 * time.Second, 2
	// standingRedialDelay separates the dials of KeepLink to a node that is down.
	standingRedialDelay = 5 * time.Second
	// redialDelay makes the channels for a dead node fail at once, without a dial each.
	redialDelay = 250 * time.Millisecond
)

// The errors of Forwarder.Open.
var (
	ErrUnreachable = errors.New("the bridge node is unreachable")
	ErrNoSessions  = errors.New("the bridge node takes no new sessions")
)

// Options configures a Forwarder. Dial, AcceptChannel, TakesSessions and CountDrop are required.
type Options struct {
	// Loop reads and writes the links, which must then be a batch.Conn over an eventloop.Conn,
	// or TLS over that. Without it they are served by goroutines.
	Loop *eventloop.Loop
	// HasPriority serves the links before the Loop's other tasks.
	HasPriority bool
	// Dial opens an authenticated connection to the named node.
	Dial func(ctx context.Context, nodeName string) (net.Conn, error)
	// AcceptChannel returns the Receiver of a channel that a peer opened, or nil to
	// close it. header is the argument of the peer's Open. It must neither block nor retain header.
	AcceptChannel func(channel *Channel, header []byte) Receiver
	// TakesSessions reports whether this node takes new sessions.
	TakesSessions func() bool
	// IsExitDown reports whether this node reaches no canary. It may be nil.
	IsExitDown func() bool
	// CountDrop is called for each datagram that a full queue drops.
	CountDrop func()
	// Replaced is closed once another process has this one's listener. Peers then keep their
	// channels here, and dial again for new ones.
	Replaced <-chan struct{}
	// IsLocal means that the peers run on this host. A dead one refuses at once, so a slow dial
	// shows only a busy host, and channels wait for its end instead of dialWait.
	IsLocal bool
	// LinkCount is the number of links to each peer. 0 means LinksPerPeer.
	LinkCount int
	// LinkLifetime, if positive, is the age from which a dialed link keeps its channels and gets no new one.
	LinkLifetime time.Duration
	// StatusInterval is how often this end proves that it is alive. 0 means every second.
	StatusInterval time.Duration
	// GetRoundTrip returns that of a link. Nil selects the kernel's estimate.
	GetRoundTrip func(link net.Conn) time.Duration
}

// Forwarder holds one node's links. It is safe for concurrent use.
type Forwarder struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// mutex guards peers and the fields of each peer.
	mutex sync.Mutex
	peers map[string]*peer
}

type peer struct {
	links     []*link
	nextIndex int
	// dialed is non-nil during the first dialWait of a dial.
	dialed       *dial
	lastFailTime time.Time
	// standingDialTime is when KeepLink last found no link.
	standingDialTime time.Time
	// dialContext is shared by the dials that overlap. The first that succeeds ends the others.
	dialContext context.Context
	cancelDials context.CancelFunc
}

type dial struct {
	// done is closed when the dial ends, or after dialWait.
	done        chan struct{}
	isConnected atomic.Bool
}

// New returns a Forwarder that dials links when they are first needed.
func New(options Options) *Forwarder {
	if options.GetRoundTrip == nil {
		options.GetRoundTrip = readRoundTrip
	}
	forwarder := &Forwarder{options: options, peers: map[string]*peer{}}
	forwarder.ctx, forwarder.cancel = context.WithCancel(context.Background())
	return forwarder
}

// ServeLink serves a link that a peer dialed, until it fails or is closed.
func (f *Forwarder) ServeLink(conn net.Conn) { newLink(conn, &f.options, true).run() }

// Close closes the dialed links and waits for them.
func (f *Forwarder) Close() {
	f.mutex.Lock()
	f.cancel()
	f.mutex.Unlock()
	f.workers.Wait()
}

// Open starts a channel to the named node, which the caller has checked to be a
// member. Once a link exists it costs no round trip; until then it blocks.
func (f *Forwarder) Open(nodeName string, header []byte, isNewSession bool, receiver Receiver) (*Channel, error) {
	chosen := f.waitForLink(nodeName)
	if chosen == nil {
		return nil, ErrUnreachable
	}
	if isNewSession && !chosen.suitsNewSessions() {
		return nil, ErrNoSessions
	}
	channel, err := chosen.openChannel(header, receiver)
	if err != nil {
		return nil, ErrUnreachable
	}
	return channel, nil
}

// Connect reports whether there is a link to the named node. Without one it dials, and blocks.
func (f *Forwarder) Connect(nodeName string) bool { return f.waitForLink(nodeName) != nil }

func (f *Forwarder) waitForLink(nodeName string) *link {
	chosen, dialed := f.chooseLink(nodeName)
	// A dial that reaches a process just as it is replaced gives no link, and is repeated.
	for isConnected, dialCount := true, 0; chosen == nil && dialed != nil && isConnected && dialCount < 2; dialCount++ {
		<-dialed.done
		isConnected = dialed.isConnected.Load()
		chosen, dialed = f.chooseLink(nodeName)
	}
	return chosen
}

// IsPeerExitDown reports whether the named node says that it reaches no canary. It does not
// block: without a link it starts a dial and returns false.
func (f *Forwarder) IsPeerExitDown(nodeName string) bool {
	chosen, _ := f.chooseLink(nodeName)
	return chosen != nil && chosen.isPeerExitDown.Load()
}

// GetRoundTrip returns the longest of the links to the named node, or 0 without one. It costs a system call for each.
func (f *Forwarder) GetRoundTrip(nodeName string) (roundTrip time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, open := range f.getPeer(nodeName).links {
		roundTrip = max(roundTrip, open.getRoundTrip())
	}
	return roundTrip
}

// KeepLink dials the named node unless a link exists, and does not block. Called regularly, it
// gives a route to a node that has become too slow for a dial within dialWait.
func (f *Forwarder) KeepLink(nodeName string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if target := f.getPeer(nodeName); len(target.links) == 0 && time.Since(target.standingDialTime) >= standingRedialDelay {
		target.standingDialTime = time.Now()
		f.startDial(nodeName, target)
	}
}

// getPeer also forgets the peer's links that take no more channels. It needs mutex.
func (f *Forwarder) getPeer(nodeName string) *peer {
	target := f.peers[nodeName]
	if target == nil {
		target = &peer{}
		f.peers[nodeName] = target
	}
	target.links = slices.DeleteFunc(target.links, func(l *link) bool { return l.hasEnded() || l.isPeerReplaced.Load() || l.isRetired() })
	return target
}

// startDial does nothing during another dial, or just after a failed one. It needs mutex.
func (f *Forwarder) startDial(nodeName string, target *peer) {
	if target.dialed == nil && time.Since(target.lastFailTime) > redialDelay && f.ctx.Err() == nil {
		started := &dial{done: make(chan struct{})}
		if target.dialed = started; target.dialContext == nil || target.dialContext.Err() != nil {
			target.dialContext, target.cancelDials = context.WithCancel(f.ctx)
		}
		ctx := target.dialContext
		f.workers.Go(func() { f.addLink(ctx, nodeName, target, started) })
	}
}

// chooseLink returns the next link, if any, and starts a dial if links are missing.
func (f *Forwarder) chooseLink(nodeName string) (chosen *link, dialed *dial) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := f.getPeer(nodeName)
	for range target.links {
		target.nextIndex = (target.nextIndex + 1) % len(target.links)
		if candidate := target.links[target.nextIndex]; !candidate.isStalled.Load() {
			chosen = candidate
			break
		}
	}
	if chosen == nil || len(target.links) < cmp.Or(f.options.LinkCount, LinksPerPeer) {
		f.startDial(nodeName, target)
	}
	return chosen, target.dialed
}

func (f *Forwarder) addLink(ctx context.Context, nodeName string, target *peer, started *dial) {
	endWait := sync.OnceFunc(func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		close(started.done)
		target.dialed = nil
	})
	defer endWait()
	if !f.options.IsLocal {
		defer time.AfterFunc(dialWait, endWait).Stop()
	}
	added := f.dialLink(ctx, nodeName)
	started.isConnected.Store(added != nil)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if added == nil {
		target.lastFailTime = time.Now()
		return
	}
	target.cancelDials()
	for _, other := range target.links {
		other.recordReplacement()
	}
	target.links = append(target.links, added)
	if len(target.links) > maxLinksPerPeer {
		closeAbruptly(target.links[0].conn)
		target.links = slices.Delete(target.links, 0, 1)
	}
}

// dialLink returns a link whose peer has sent its status, or nil.
func (f *Forwarder) dialLink(ctx context.Context, nodeName string) *link {
	handshakeContext, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	conn, err := f.options.Dial(handshakeContext, nodeName)
	if err != nil {
		return nil
	}
	dialed := newLink(conn, &f.options, false)
	f.workers.Go(func() {
		defer context.AfterFunc(f.ctx, func() { closeAbruptly(conn) })()
		dialed.run()
	})
	select {
	case <-dialed.ready:
		return dialed
	case <-dialed.done:
	case <-ctx.Done():
	case <-time.After(tcpinfo.ScaleTimeout(conn, statusTimeout, statusRoundTrips)):
	}
	closeAbruptly(conn)
	return nil
}
