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

// serveRequest closes conn, on which the caller has set a deadline. Only the progress of a member extends
// that, or of a signing key that the root key has delegated to.
func (m *Member) serveRequest(conn *tls.Conn) {
	defer conn.Close()
	state := conn.ConnectionState()
	peerKey := getPeerKey(state)
	var link io.ReadWriter = conn
	var request []byte
	var err error
	_, isTrusted := m.View().findPeer(peerKey)
	if !isTrusted {
		if request, err = io.ReadAll(io.LimitReader(conn, maxStrangerRequestSize)); err != nil {
			return
		}
		isTrusted = directory.IsDelegatedTo(m.identity.RootKey[:], request, peerKey)
	}
	if isTrusted {
		// Reading to the half-close keeps the later Close from resetting the link.
		link = startTransfer(conn)
		rest, err := io.ReadAll(io.LimitReader(link, int64(maxMessageSize-len(request))))
		if request = append(request, rest...); err != nil {
			return
		}
	}
	_, _ = link.Write(m.HandleRequest(peerKey, state.NegotiatedProtocol, request))
}

// exchange writes request, half-closes, and reads the reply, until ctx ends or the transfer is too slow.
func exchange(ctx context.Context, conn *tls.Conn, request []byte, maxReplySize int64) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	link := startTransfer(conn)
	if _, err := link.Write(request); err != nil {
		return nil, err
	}
	if err := conn.CloseWrite(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(link, maxReplySize))
}
