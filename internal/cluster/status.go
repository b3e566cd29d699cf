package cluster

import (
	"context"
	"crypto/tls"
	"io"
	"time"
)

// StatusProtocol lets the operator read a node's metrics over a link: the node
// writes them in the Prometheus text format and closes.
const StatusProtocol = "pathfrost-status/1"

// maxStatusSize bounds the metrics that FetchStatus reads from one node.
const maxStatusSize = 8 << 20

// NewStatusHandler returns the handler for StatusProtocol. It answers only the operator.
func NewStatusHandler(writeMetrics func(io.Writer) error) Handler {
	return func(_ context.Context, conn *Conn) {
		if conn.Peer.Role != RoleOperator || conn.SetDeadline(time.Now().Add(handshakeTimeout)) != nil {
			return
		}
		if _, err := io.Copy(io.Discard, conn); err == nil {
			_ = writeMetrics(conn)
		}
	}
}

// FetchStatus returns the metrics of node. The certificate holds the delegated signing key.
func FetchStatus(ctx context.Context, certificate tls.Certificate, node Node) ([]byte, error) {
	conn, err := DialNode(ctx, certificate, node, StatusProtocol)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return exchange(ctx, conn, nil, maxStatusSize)
}
