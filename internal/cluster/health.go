package cluster

import (
	"context"
	"io"
)

// HealthProtocol is the link protocol over which a bridge measures its own network. Every
// node accepts it, and by default discards what arrives.
const HealthProtocol = "pathfrost-health/1"

// DialForHealth opens a link for HealthProtocol. A node that does not serve it is no version
// mismatch, since any other node will do.
func (m *Member) DialForHealth(ctx context.Context, node Node) (*Conn, error) {
	conn, err := DialNode(ctx, m.certificate, node, HealthProtocol)
	if err != nil {
		return nil, err
	}
	return m.registerLink(conn)
}

func discardInput(_ context.Context, conn *Conn) { _, _ = io.Copy(io.Discard, conn) }
