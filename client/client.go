// Package client opens TCP connections and UDP sockets through Pathfrost.
//
// A connection delivers every byte in order across any number of relay changes. If
// neither a relay nor the standby works for 60 s it fails with ErrBroken; a truncated connection
// never ends in io.EOF. A process may run any number of Clients.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/client/proxy"
	"pathfrost.org/pathfrost/internal/client/rendezvous"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/client/tunnel"
	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/logqueue"
	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/insession"
	"pathfrost.org/pathfrost/internal/transport/session"
)

const (
	// MaxMatches is the most relays that one session uses at a time.
	MaxMatches = 4
	// dialTimeout lets a dial outlast any outage that open connections survive.
	dialTimeout = session.ResumeWindow + 15*time.Second
	// defaultBufferBytes holds a dozen downloads that paused at 100 Mbit/s and 300 ms.
	defaultBufferBytes = 128 << 20
	// Three quarters of defaultSpoolBytes can be reserved, which lets the six connections of a page start at once.
	// It takes at most 1/spoolMemoryDivisor of the host's budget.
	defaultSpoolBytes, spoolMemoryDivisor = 344 << 20, 4
)

// Config configures a Client. Only Link is required.
type Config struct {
	// Link is the operator's pathfrost:// link. It may be empty if StateDirectory
	// holds one.
	Link string
	// StateDirectory keeps the link, the operator's newest directory, and the front, bridge
	// and STUN servers that last worked. Empty keeps them in memory only.
	StateDirectory string
	// Metered saves data: one relay, no frame sent twice, and a standby only after a fault.
	// A lost relay then pauses traffic for longer.
	Metered bool
	// MaxMatches limits the relays of a session, from 1 to the default, MaxMatches.
	MaxMatches int
	// IdleTimeout is how long a relay is kept while no connection is open. The
	// default is three minutes.
	IdleTimeout time.Duration
	// BufferBytes is the memory that all connections share, beyond 64 KiB in each direction
	// of each. A download needs four times the product of its rate and round trip, or
	// it slows down. The default is 128 MiB, allocated as needed.
	BufferBytes int
	// HasStrictBufferLimit lowers those 64 KiB to 8 KiB, for a process with a hard memory limit.
	// While blocked connections fill BufferBytes, the others move 4 KiB per round trip.
	HasStrictBufferLimit bool
	// SpoolBytes is further memory for slow readers, which is allocated only while the bridge's own is full.
	// A busy bridge starts a download at full speed only if it can count on up to 45 MB of it. The default is
	// 344 MiB or an eighth of the host's memory, whichever is less, and 0 with HasStrictBufferLimit.
	SpoolBytes int
	// NATClass overrides the measured class until hole punching fails: "open", "port-restricted" or "symmetric".
	NATClass string
	// AllowPrivateCandidates permits relays at private and loopback addresses. It
	// is for closed test networks.
	AllowPrivateCandidates bool
	// Logger never receives an address or a destination. Nil discards. Its Handle method runs on
	// a goroutine of its own, and may block or call the Client; records beyond 4,096 are then dropped.
	Logger *slog.Logger

	// Network opens UDP sockets, and DialFront TCP connections to fronts and relays. Nil
	// means the host's network. A VPN application sets both to bypass its own tunnel.
	Network   Network
	DialFront func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolver looks up the names of fronts and STUN servers. Nil means the system's
	// name servers, reached through DialFront.
	Resolver *net.Resolver
	// Transport, if set, carries signaling messages instead of the fronts. There is then no standby.
	Transport Transport
}

// Network opens UDP sockets. Pion's transport.Net implements it.
type Network = stunsocket.Network

// Transport carries one sealed request to a broker.
type Transport interface {
	// Post sends body once to path at a front, and passes the reply to validate. It returns the
	// error of validate, and does not modify body.
	Post(ctx context.Context, path string, body []byte, validate func(reply []byte) error) error
}

// applicationTransport implements signaling.Transport.
type applicationTransport struct{ transport Transport }

func (t applicationTransport) Post(ctx context.Context, request signaling.Request) (signaling.PostResult, error) {
	return signaling.PostResult{CopyCount: 1}, t.transport.Post(ctx, request.Path, request.Body, request.Validate)
}

// adaptTransport returns nil if transport is nil.
func adaptTransport(transport Transport) signaling.Transport {
	if transport == nil {
		return nil
	}
	return applicationTransport{transport}
}

// Client is safe for concurrent use.
type Client struct {
	state    *state.State
	bridges  *state.BridgeRecorder
	dialer   *rendezvous.Dialer
	manager  *tunnel.Manager
	logQueue *logqueue.Queue
	// stopDialer ends Dialer.Run and State.RetrySaves, which then close dialerDone.
	stopDialer context.CancelFunc
	dialerDone chan struct{}
	dials      *dialLifetime
}

// New returns a Client that has begun to connect. The caller must Close it.
func New(config Config) (*Client, error) {
	if config.MaxMatches < 0 || config.MaxMatches > MaxMatches {
		return nil, fmt.Errorf("MaxMatches is %d, expected 1 to %d", config.MaxMatches, MaxMatches)
	}
	if config.IdleTimeout < 0 {
		return nil, fmt.Errorf("IdleTimeout is %v, expected a positive duration", config.IdleTimeout)
	}
	if config.BufferBytes < 0 || config.SpoolBytes < 0 {
		return nil, fmt.Errorf("BufferBytes is %d and SpoolBytes is %d, expected positive sizes", config.BufferBytes, config.SpoolBytes)
	}
	class, err := nat.ParseClass(config.NATClass)
	if err != nil {
		return nil, fmt.Errorf("NATClass: %w", err)
	}
	stored, err := state.Open(config.StateDirectory, config.Link)
	if err != nil {
		return nil, err
	}
	logQueue, logger := logqueue.New(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Handler())
	c := &Client{state: stored, logQueue: logQueue, dialerDone: make(chan struct{}), dials: bindDialers(&config)}
	c.bridges = state.NewBridgeRecorder(config.StateDirectory, stored.GuardHintSave)
	inSession := &insession.Transport{}
	c.dialer = rendezvous.NewDialer(rendezvous.Config{
		Store: stored.Store, Logger: logger, StateDirectory: config.StateDirectory, Class: class,
		AllowPrivate: config.AllowPrivateCandidates, Network: config.Network, DialContext: config.DialFront, Transport: adaptTransport(config.Transport),
		Resolver: config.Resolver, GuardSave: stored.GuardHintSave, Alternatives: []signaling.Alternative{inSession},
	})
	c.manager = tunnel.Start(tunnel.Config{
		Source: tunnel.NewMatchSource(c.dialer), Brokers: c.dialer, Standby: c.dialer, Bridges: c.bridges, Store: stored.Store, Logger: logger, Metered: config.Metered, InSession: inSession,
		Pool:       newBufferPool(config),
		MaxMatches: cmp.Or(config.MaxMatches, MaxMatches), IdleTimeout: cmp.Or(config.IdleTimeout, tunnel.DefaultIdleTimeout),
	})
	var ctx context.Context
	ctx, c.stopDialer = context.WithCancel(context.Background())
	go func() {
		defer close(c.dialerDone)
		var saves sync.WaitGroup
		defer saves.Wait()
		saves.Go(func() { stored.RetrySaves(ctx, logger) })
		c.dialer.Run(ctx, c.manager.RetryNow)
	}()
	return c, nil
}

// DialContext connects to address, a "host:port" whose name the exit resolves.
// network must be "tcp". The result is a *Conn. It fits http.Transport.DialContext.
//
// The error is an *OpenError if the exit could not connect, and an *UnavailableError
// if ctx ended, or 75 s passed, before the exit answered.
func (c *Client) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if network != "tcp" {
		return nil, net.UnknownNetworkError(network)
	}
	return c.DialWithHello(ctx, address, nil)
}

// DialWithHello is DialContext followed by a Write of hello, which saves a round trip by sending both
// at once. A dial that moves to another bridge sends hello again on a new connection, so the destination
// must tolerate that, as it does for a TLS ClientHello. hello has at most 4,096 bytes.
func (c *Client) DialWithHello(ctx context.Context, address string, hello []byte) (net.Conn, error) {
	if err := proxy.ValidateDestination(address); err != nil {
		return nil, err
	}
	if len(hello) > proxy.MaxHelloSize {
		return nil, fmt.Errorf("hello has %d bytes, expected at most %d", len(hello), proxy.MaxHelloSize)
	}
	// The open or the first read reports a failed write.
	sentSizes := map[*session.Stream]int{}
	stream, err := c.openStreamEarly(ctx, address, func(pending *session.Stream) { sentSizes[pending], _ = pending.TryWrite(hello) })
	if err != nil {
		return nil, err
	}
	if sentSize := sentSizes[stream]; sentSize < len(hello) {
		_, _ = stream.Write(hello[sentSize:])
	}
	return &Conn{stream: stream}, nil
}

func (c *Client) openStream(ctx context.Context, destination string) (*session.Stream, error) {
	return c.openStreamEarly(ctx, destination, func(*session.Stream) {})
}

func (c *Client) openStreamEarly(ctx context.Context, destination string, sendEarly func(*session.Stream)) (*session.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stream, err := c.manager.OpenStreamEarly(ctx, destination, sendEarly)
	if err == nil {
		return stream, nil
	}
	if _, isRejected := errors.AsType[*OpenError](err); !isRejected && ctx.Err() != nil {
		return nil, &UnavailableError{Status: c.Status(), Err: ctx.Err()}
	}
	return nil, err
}

// SetLink adopts a fresh link of the same operator without disturbing connections.
// It reports false if the Client already knows everything that the link says. If the link
// cannot be saved, SetLink returns an error, and the Client uses the link and retries the save.
func (c *Client) SetLink(link string) (isNewer bool, err error) {
	isNewer, err = c.state.ReplaceLink(link)
	if isNewer {
		c.manager.RetryNow()
	}
	return isNewer, err
}

// NotifyNetworkChange says that the device has moved to another network. The Client
// notices most changes by itself, but later than the operating system does.
func (c *Client) NotifyNetworkChange() { c.dialer.HandleNetworkChange() }

// Link returns the operator's newest link, for passing on to another user.
func (c *Client) Link() string { return c.state.GetLink().String() }

// Close breaks every open connection, releases the relays and stops all goroutines.
// Bytes that the exit has not acknowledged are lost; Conn.Drain waits for them. Close
// waits up to 3 s to deliver the clean end of a connection that was drained and closed,
// up to 1 s to tell the exit, and up to 10 s for each state file that is being written.
func (c *Client) Close() error {
	c.manager.Close()
	c.stopDialer()
	<-c.dialerDone
	c.dials.close()
	c.dialer.Close()
	c.bridges.Flush()
	c.logQueue.Flush()
	return nil
}

// getHostBudget stops the world and reads /proc, so the clients of a process share its result.
var getHostBudget = sync.OnceValue(memorybudget.GetHostBudget)

func newBufferPool(config Config) *session.BufferPool {
	limitBytes := cmp.Or(config.BufferBytes, defaultBufferBytes)
	pool, spoolBytes := session.NewStrictBufferPool(limitBytes), 0
	if !config.HasStrictBufferLimit {
		pool, spoolBytes = session.NewBufferPool(limitBytes), int(min(defaultSpoolBytes, getHostBudget()/spoolMemoryDivisor))
	}
	pool.AddSpoolBytes(cmp.Or(config.SpoolBytes, spoolBytes))
	return pool
}
