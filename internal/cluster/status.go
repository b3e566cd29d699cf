package cluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"slices"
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
		if acceptOperatorRequest(conn) && writeMetrics(conn) == nil {
			_, _ = conn.Write(conn.member.formatMismatches())
		}
	}
}

// acceptOperatorRequest reads the operator's empty request, and refuses other peers.
func acceptOperatorRequest(conn *Conn) bool {
	return conn.Peer.Role == RoleOperator && readEmptyRequest(conn)
}

// readEmptyRequest reads to the half-close, which keeps the later Close from resetting the link.
func readEmptyRequest(conn *Conn) bool {
	if conn.SetDeadline(time.Now().Add(2*handshakeTimeout)) != nil {
		return false
	}
	_, err := io.Copy(io.Discard, conn)
	return err == nil
}

// FetchStatus returns the metrics of node. The certificate holds the delegated signing key.
func FetchStatus(ctx context.Context, certificate tls.Certificate, node Node) ([]byte, error) {
	return fetchReply(ctx, certificate, node, StatusProtocol)
}

// linkReportProtocol makes a node dial its ListLinkTestPeers. It replies with a
// LinkReport in JSON, and only to the operator.
const linkReportProtocol = "pathfrost-links/1"

// linkTestPeerCount keeps the dials of a test of all nodes in proportion to their number.
const linkTestPeerCount = 32

// ListLinkTestPeers returns the nodes that the named one dials for its LinkReport: the brokers, and up
// to linkTestPeerCount nodes that are evenly spaced in the manifest. Each node is thus dialed by as many.
func (m *Manifest) ListLinkTestPeers(name string) (peers []Node) {
	ownIndex, otherCount := slices.IndexFunc(m.Nodes, func(node Node) bool { return node.Name == name }), len(m.Nodes)-1
	for offset := range otherCount {
		node := m.Nodes[(ownIndex+1+offset)%len(m.Nodes)]
		if isSampled := offset*linkTestPeerCount%otherCount < linkTestPeerCount; isSampled || node.Role == RoleBroker {
			peers = append(peers, node)
		}
	}
	return peers
}

// LinkReport is a node's own test of its links.
type LinkReport struct {
	// Time is the node's clock when the request arrived.
	Time time.Time
	// Version is the version of the node's manifest.
	Version uint64
	// Digest is that of the node's manifest.
	Digest Key
	// SaveError is the reason why the manifest is not on disk, or empty.
	SaveError string
	// Failures holds an error text for each node that could not be reached or keeps another manifest.
	Failures map[string]string
	// RevokedNames has the nodes that the manifest lists although a revocation record names them.
	RevokedNames []string
	// SettingsError is the text of an ErrNotApplied, or empty.
	SettingsError string
}

func (m *Member) serveLinkReport(ctx context.Context, conn *Conn) {
	if !acceptOperatorRequest(conn) {
		return
	}
	report := LinkReport{Time: time.Now(), Failures: map[string]string{}}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	m.syncAllPeers(ctx, m.callPeer, m.View().ListLinkTestPeers(m.Name()), func(node Node, _ *Vote, err error) {
		if err != nil {
			report.Failures[node.Name] = err.Error()
		}
	})
	view := m.View()
	report.Version, report.Digest, report.RevokedNames = view.Directory.Version, view.GetDigest(), view.listOverriddenNames()
	if err := m.saveState(); err != nil {
		report.SaveError = err.Error()
	}
	if err := m.getSettingsError(); err != nil {
		report.SettingsError = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(report)
}

// FetchLinkReport asks node to test its links. The certificate holds the delegated signing key.
func FetchLinkReport(ctx context.Context, certificate tls.Certificate, node Node) (LinkReport, error) {
	var report LinkReport
	reply, err := fetchReply(ctx, certificate, node, linkReportProtocol)
	if err == nil {
		err = json.Unmarshal(reply, &report)
	}
	return report, err
}

func fetchReply(ctx context.Context, certificate tls.Certificate, node Node, protocol string) ([]byte, error) {
	conn, err := DialNode(ctx, certificate, node, protocol)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	reply, err := exchange(ctx, conn, nil, maxStatusSize)
	if err == nil && len(reply) == 0 {
		return nil, errors.New("node closed the link without a reply: it does not accept this signing key")
	}
	return reply, err
}
