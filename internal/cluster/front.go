package cluster

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// FrontProtocol is the one link protocol of fronts, which are not members. After the handshake
	// a front sends its FrontCredential.
	FrontProtocol = "pathfrost-standby/1"
	// frontCredentialLifetime applies in either direction, so a clock that is off by a time zone locks no front out.
	frontCredentialLifetime = 24 * time.Hour
	// FrontLinkLifetime is how long a front gives a link new carriers. Few of them outlive the credential, which ends them all at once.
	FrontLinkLifetime = frontCredentialLifetime / 3
	// maxFrontLinks is far above one for each front.
	maxFrontLinks = 512
)

// FrontCredential lets the holder of one key open links to bridges. It is the time of issue and a
// MAC under the bridge secret, so every revocation ends it.
type FrontCredential [8 + sha256.Size]byte

// IssueFrontCredential is for a front that a broker trusts.
func IssueFrontCredential(bridgeSecret [32]byte, frontKey ed25519.PublicKey, now time.Time) FrontCredential {
	key, issueTime := DeriveKey(bridgeSecret, "front credential"), binary.BigEndian.AppendUint64(nil, uint64(now.Unix()))
	mac := hmac.New(sha256.New, key[:])
	mac.Write(issueTime)
	mac.Write(frontKey)
	return FrontCredential(mac.Sum(issueTime))
}

func (c FrontCredential) getIssueTime() time.Time {
	return time.Unix(int64(binary.BigEndian.Uint64(c[:])), 0)
}

func (c FrontCredential) isValid(view *View, frontKey ed25519.PublicKey) bool {
	expected := IssueFrontCredential(view.BridgeSecret, frontKey, c.getIssueTime())
	return hmac.Equal(c[:], expected[:]) && time.Since(c.getIssueTime()).Abs() < frontCredentialLifetime
}

// authenticateFront returns nil unless the peer sends a valid credential for its key.
func (m *Member) authenticateFront(conn *tls.Conn) *Conn {
	link := &Conn{Conn: conn, member: m, Peer: Node{PublicKey: getPeerKey(conn.ConnectionState())}}
	if _, err := io.ReadFull(conn, link.credential[:]); err != nil || !link.credential.isValid(m.View(), link.Peer.PublicKey) {
		return nil
	}
	_ = conn.SetDeadline(time.Time{}) // If it fails, so does the first read.
	return link
}

// NewFrontHandler returns the Handler for FrontProtocol. It closes a link when its credential
// has expired, or when the bridge secret was replaced.
func (m *Member) NewFrontHandler(serve func(net.Conn)) Handler {
	slots := semaphore.NewWeighted(maxFrontLinks)
	return func(ctx context.Context, conn *Conn) {
		if !slots.TryAcquire(1) {
			return
		}
		defer slots.Release(1)
		ctx, cancel := context.WithDeadline(ctx, conn.credential.getIssueTime().Add(frontCredentialLifetime))
		defer cancel()
		go func() {
			defer conn.NetConn().Close()
			for view := m.View(); conn.credential.isValid(view, conn.Peer.PublicKey); view = m.View() {
				select {
				case <-view.changed:
				case <-ctx.Done():
					return
				}
			}
		}()
		serve(conn)
	}
}

// RootKey returns the key that signs the deployment's signing keys. It is in the link.
func (m *Member) RootKey() ed25519.PublicKey { return m.identity.RootKey[:] }
