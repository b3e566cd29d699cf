package cluster

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// maxMessageSize bounds a request and a reply of listRequestProtocols.
	maxMessageSize = maxManifestSize
	// maxStrangerRequestSize applies instead to a key that neither the manifest nor the root key vouches for.
	maxStrangerRequestSize = 256 << 10
)

// listRequestProtocols returns the protocols of one request and one reply. A node serves them to any
// key, because their documents are signed and a new signing key is not yet a member.
func listRequestProtocols() []string { return []string{fetchProtocol, publishProtocol, voteProtocol} }

// Caller sends one request to node, and returns the result of its Member.HandleRequest.
type Caller func(ctx context.Context, node Node, protocol string, request []byte) ([]byte, error)

// NewCaller returns a Caller that opens a link for each request, as the holder of certificate.
func NewCaller(certificate tls.Certificate) Caller {
	return func(ctx context.Context, node Node, protocol string, request []byte) ([]byte, error) {
		conn, err := DialNode(ctx, certificate, node, protocol)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		return exchange(ctx, conn, request, maxMessageSize)
	}
}

// callPeer is this node's Caller.
func (m *Member) callPeer(ctx context.Context, node Node, protocol string, request []byte) ([]byte, error) {
	conn, err := m.dialMember(ctx, node, protocol, handshakeTimeout)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return exchange(ctx, conn.Conn, request, maxMessageSize)
}

// HandleRequest returns the reply to a Caller that has authenticated as peerKey.
func (m *Member) HandleRequest(peerKey ed25519.PublicKey, protocol string, request []byte) []byte {
	switch protocol {
	case fetchProtocol:
		return m.handleFetch(peerKey, request)
	case publishProtocol:
		return m.handlePublication(request)
	case voteProtocol:
		return m.handleVote(peerKey, request)
	}
	return nil
}

// serveRequest closes conn, on which the caller has set a deadline.
func (m *Member) serveRequest(conn *tls.Conn) {
	defer conn.Close()
	// Reading to the half-close keeps the later Close from resetting the link.
	state := conn.ConnectionState()
	if request, err := m.readRequest(conn, getPeerKey(state)); err == nil {
		_, _ = conn.Write(m.HandleRequest(getPeerKey(state), state.NegotiatedProtocol, request))
	}
}

// readRequest truncates a request at the limit for peerKey.
func (m *Member) readRequest(conn io.Reader, peerKey ed25519.PublicKey) ([]byte, error) {
	request, err := io.ReadAll(io.LimitReader(conn, maxStrangerRequestSize))
	if err != nil || len(request) < maxStrangerRequestSize {
		return request, err
	}
	if _, isMember := m.View().findPeer(peerKey); !isMember && !directory.IsDelegatedTo(m.identity.RootKey[:], request, peerKey) {
		return request, nil
	}
	rest, err := io.ReadAll(io.LimitReader(conn, maxMessageSize-maxStrangerRequestSize))
	return append(request, rest...), err
}

// exchange writes request, half-closes, and reads the reply until ctx ends.
func exchange(ctx context.Context, conn *tls.Conn, request []byte, maxReplySize int64) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	if _, err := conn.Write(request); err != nil {
		return nil, err
	}
	if err := conn.CloseWrite(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(conn, maxReplySize))
}
