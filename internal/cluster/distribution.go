package cluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// fetchProtocol: the dialer sends its version (8 bytes), and the peer sends its
	// manifest if that is newer, or its member list to a dialer that is not a member, then closes.
	fetchProtocol = "pathfrost-fetch/1"
	// publishProtocol: the dialer sends a manifest and half-closes. The peer sends
	// the version that it then has (8 bytes) and the text of any error, then closes.
	publishProtocol = "pathfrost-publish/1"
	// fetchInterval is how often a node asks one random peer. A publication that
	// reached one of 25 nodes reaches all in about six intervals.
	fetchInterval = 2 * time.Second
	// catchUpTimeout bounds the delay that unreachable peers add to a node's start.
	catchUpTimeout = time.Second
	// maxPublishReplySize covers the version and one error text.
	maxPublishReplySize = 1024
)

func (m *Member) catchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	for _, node := range m.View().Nodes {
		fetches.Go(func() { _ = m.fetchManifest(ctx, node.Name) })
	}
	fetches.Wait()
}

func (m *Member) pollPeers(ctx context.Context) {
	ticker := time.NewTicker(fetchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		nodes := m.View().Nodes
		fetchContext, cancel := context.WithTimeout(ctx, fetchInterval)
		// An unreachable peer is no error: the next interval asks another.
		_ = m.fetchManifest(fetchContext, nodes[rand.IntN(len(nodes))].Name)
		cancel()
	}
}

// fetchManifest returns an error if the link to the peer failed.
func (m *Member) fetchManifest(ctx context.Context, nodeName string) error {
	if nodeName == m.Name() {
		return nil
	}
	conn, err := m.Dial(ctx, nodeName, fetchProtocol)
	if err != nil {
		return err
	}
	defer conn.Close()
	signed, err := exchange(ctx, conn.Conn, binary.BigEndian.AppendUint64(nil, m.View().Directory.Version), maxManifestSize)
	if err != nil || len(signed) == 0 || m.readMemberList(signed) {
		return err
	}
	if err := m.Update(signed); err != nil {
		m.logger.Warn("manifest from a peer was not stored", "peer", nodeName, "error", err)
	}
	return nil
}

func (m *Member) serveFetch(_ context.Context, conn *Conn) {
	var peerVersion uint64
	if conn.SetDeadline(time.Now().Add(handshakeTimeout)) != nil || binary.Read(conn, binary.BigEndian, &peerVersion) != nil {
		return
	}
	// Reading to the half-close keeps the later Close from resetting the link.
	if _, err := io.Copy(io.Discard, conn); err != nil {
		return
	}
	if view := m.View(); view.Directory.Version > peerVersion {
		_, _ = conn.Write(view.Signed)
	}
}

func (m *Member) servePublication(conn *tls.Conn) {
	defer conn.Close()
	signed, err := io.ReadAll(io.LimitReader(conn, maxManifestSize))
	if err != nil {
		return
	}
	if err = m.Update(signed); err == nil {
		err = m.getSettingsError()
	}
	reply := binary.BigEndian.AppendUint64(nil, m.View().Directory.Version)
	if err != nil {
		reply = append(reply, err.Error()...)
	}
	_, _ = conn.Write(reply)
}

// Publish sends manifest to node and returns nil once the node has saved and applied it.
func Publish(ctx context.Context, certificate tls.Certificate, node Node, manifest *Manifest) error {
	conn, err := DialNode(ctx, certificate, node, publishProtocol)
	if err != nil {
		return err
	}
	defer conn.Close()
	reply, err := exchange(ctx, conn, manifest.Signed, maxPublishReplySize)
	switch {
	case err != nil:
		return err
	case len(reply) < 8:
		return errors.New("node closed the link without a reply")
	case bytes.HasPrefix(reply[8:], []byte(ErrNotApplied.Error())):
		return fmt.Errorf("%w: %q", ErrNotApplied, bytes.TrimLeft(reply[8+len(ErrNotApplied.Error()):], ": "))
	case len(reply) > 8:
		return fmt.Errorf("node reports: %q", reply[8:])
	}
	if version := binary.BigEndian.Uint64(reply); version != manifest.Directory.Version {
		return fmt.Errorf("node has version %d, which is newer than %d: the operator directory is out of date", version, manifest.Directory.Version)
	}
	return nil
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
