package cluster

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/batch"
	"pathfrost.org/pathfrost/internal/netutil/eventloop"
	"pathfrost.org/pathfrost/internal/netutil/pending"
	"pathfrost.org/pathfrost/internal/netutil/rawconn"
	"pathfrost.org/pathfrost/internal/netutil/tcpinfo"
)

const (
	// handshakeTimeout bounds a dial, and how long an unauthenticated connection holds a descriptor.
	// On a slow link the limit is handshakeRoundTrips, twice those of TCP and TLS.
	handshakeTimeout, handshakeRoundTrips = 5 * time.Second, 4
	// maxUnauthenticatedLinks bounds the descriptors and memory that unknown peers can
	// hold. Each further connection replaces an older one.
	maxUnauthenticatedLinks = 512
	// maxLinksPerPeer keeps a seized node from taking every descriptor before it is
	// revoked. Two bridges have eight forwarding links.
	maxLinksPerPeer = 128
	// acceptRetryDelay keeps the accept loop from spinning while descriptors are short.
	acceptRetryDelay = 50 * time.Millisecond
)

// ErrNotMember reports a peer whose key is not in the current manifest.
var ErrNotMember = errors.New("peer is not a member of the cluster")

// Conn is a mutually authenticated link. It is closed when Peer is revoked.
type Conn struct {
	*tls.Conn
	Peer   Node
	member *Member
	// credential is set only for FrontProtocol, whose Peer has only a key.
	credential FrontCredential
}

// Close closes the link.
func (c *Conn) Close() error {
	c.member.mutex.Lock()
	delete(c.member.links, c)
	c.member.mutex.Unlock()
	return c.Conn.Close()
}

// Handler serves one accepted link. Any member may connect, so a handler checks
// conn.Peer.Role. The link is closed when the handler returns or ctx ends.
type Handler func(ctx context.Context, conn *Conn)

// Dial opens a link to the named node for the given protocol.
func (m *Member) Dial(ctx context.Context, nodeName, protocol string) (*Conn, error) {
	return m.DialWithTimeout(ctx, nodeName, protocol, handshakeTimeout)
}

// DialWithTimeout is Dial with connectTimeout for TCP's handshake. A long one reaches a node with a
// long round trip. It suits a caller that starts further dials meanwhile, since TCP's repetitions back off.
func (m *Member) DialWithTimeout(ctx context.Context, nodeName, protocol string, connectTimeout time.Duration) (*Conn, error) {
	node, found := m.View().FindNode(nodeName)
	if !found {
		return nil, fmt.Errorf("dial node %q: %w", nodeName, ErrNotMember)
	}
	return m.dialMember(ctx, node, protocol, connectTimeout)
}

// DialSelf opens a link to another process of this node, which listens on address.
func (m *Member) DialSelf(ctx context.Context, address, protocol string) (*Conn, error) {
	self := m.View().Self
	self.LinkAddress = address
	return m.dialMember(ctx, self, protocol, handshakeTimeout)
}

func (m *Member) dialMember(ctx context.Context, node Node, protocol string, connectTimeout time.Duration) (*Conn, error) {
	conn, err := DialNodeWithTimeout(ctx, m.certificate, node, protocol, connectTimeout)
	m.recordDialResult(linkTarget{node.Name, protocol}, err)
	if err != nil {
		return nil, err
	}
	return m.registerLink(conn)
}

// DialNode opens a link to node as the holder of certificate. The operator's
// tools call it with the delegated signing key. If node has another version of protocol,
// the error is a protocol.MismatchError.
func DialNode(ctx context.Context, certificate tls.Certificate, node Node, protocol string) (*tls.Conn, error) {
	return DialNodeWithTimeout(ctx, certificate, node, protocol, handshakeTimeout)
}

// DialNodeWithTimeout is DialNode with the connectTimeout of Member.DialWithTimeout.
func DialNodeWithTimeout(ctx context.Context, certificate tls.Certificate, node Node, protocol string, connectTimeout time.Duration) (*tls.Conn, error) {
	conn, err := dialTLS(ctx, node.LinkAddress, connectTimeout, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		NextProtos:   []string{protocol, versionsProtocol},
		// VerifyConnection pins the key, which replaces chain verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !node.PublicKey.Equal(getPeerKey(state)) {
				return errors.New("its key differs from the manifest")
			}
			return nil
		},
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("dial node %s: %w", node.Name, err)
	case conn.ConnectionState().NegotiatedProtocol == versionsProtocol:
		return nil, readMismatch(ctx, conn, node, protocol)
	}
	return conn, nil
}

// dialTLS adds the layers below TLS with which a bridge moves a link to its event loop.
func dialTLS(ctx context.Context, address string, connectTimeout time.Duration, config *tls.Config) (*tls.Conn, error) {
	startTime := time.Now()
	socket, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(getHandshakeTimeout(socket)))
	defer cancel()
	config.ServerName, _, _ = net.SplitHostPort(address)
	conn := tls.Client(&batch.Conn{Conn: eventloop.NewConn(rawconn.Wrap(socket))}, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

func getHandshakeTimeout(conn net.Conn) time.Duration {
	return tcpinfo.ScaleTimeout(conn, handshakeTimeout, handshakeRoundTrips)
}

// Serve is ServeLinks, and also keeps the manifest current.
func (m *Member) Serve(ctx context.Context, listener net.Listener, handlers map[string]Handler) error {
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poller.Go(func() { m.pollPeers(ctx) })
	return m.ServeLinks(ctx, listener, handlers)
}

// ServeLinks accepts links on listener and passes each to the handler of its protocol.
// It closes listener and returns nil when ctx ends, after all handlers have returned.
func (m *Member) ServeLinks(ctx context.Context, listener net.Listener, handlers map[string]Handler) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	allHandlers := map[string]Handler{linkReportProtocol: m.serveLinkReport, HealthProtocol: discardInput}
	maps.Copy(allHandlers, handlers)
	// TLS selects the first of protocols that the dialer offers.
	protocols := slices.Concat(slices.Sorted(maps.Keys(allHandlers)), listRequestProtocols(), []string{versionsProtocol})
	allHandlers[versionsProtocol] = newVersionsHandler(protocols)
	tlsConfig := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{m.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		NextProtos:             protocols,
		SessionTicketsDisabled: true,
	}
	unauthenticated := pending.NewSet(maxUnauthenticatedLinks)
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptRetryDelay)
			continue
		}
		unauthenticated.Add(socket)
		workers.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
			link := m.authenticateLink(tls.Server(socket, tlsConfig))
			unauthenticated.Remove(socket)
			if link == nil {
				_ = socket.Close()
				return
			}
			defer link.Close()
			if handler := allHandlers[link.ConnectionState().NegotiatedProtocol]; handler != nil {
				handler(ctx, link)
			}
		})
	}
}

// authenticateLink returns nil unless the peer is a member. It serves listRequestProtocols to anyone.
func (m *Member) authenticateLink(conn *tls.Conn) *Conn {
	if conn.SetDeadline(time.Now().Add(getHandshakeTimeout(conn))) != nil || conn.Handshake() != nil {
		return nil
	}
	switch conn.ConnectionState().NegotiatedProtocol {
	case fetchProtocol, publishProtocol, voteProtocol:
		m.serveRequest(conn)
		return nil
	case FrontProtocol:
		return m.authenticateFront(conn)
	case StatusProtocol, linkReportProtocol:
		if _, isMember := m.View().findPeer(getPeerKey(conn.ConnectionState())); !isMember {
			// A Close before the empty request's half-close resets the link, which hides the refusal.
			_, _ = conn.Read(make([]byte, 1))
			return nil
		}
	}
	if conn.SetDeadline(time.Time{}) != nil {
		return nil
	}
	link, _ := m.registerLink(conn)
	return link
}

// registerLink checks membership under the mutex, so that no link escapes a
// concurrent revocation.
func (m *Member) registerLink(conn *tls.Conn) (*Conn, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer, isMember := m.View().findPeer(getPeerKey(conn.ConnectionState()))
	if !isMember {
		_ = conn.NetConn().Close()
		return nil, ErrNotMember
	}
	linkCount := 0
	for other := range m.links {
		if other.Peer.PublicKey.Equal(peer.PublicKey) {
			linkCount++
		}
	}
	if linkCount >= maxLinksPerPeer {
		_ = conn.NetConn().Close()
		return nil, fmt.Errorf("node %s already has %d links with this node", peer.Name, linkCount)
	}
	link := &Conn{Conn: conn, Peer: peer, member: m}
	m.links[link] = struct{}{}
	return link, nil
}

// getPeerKey returns nil for a certificate with another kind of key.
func getPeerKey(state tls.ConnectionState) ed25519.PublicKey {
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
